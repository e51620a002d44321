"""Ends a worker's program as Python ends any other. A forked worker cannot leave that to the interpreter."""

from __future__ import annotations

import atexit
import contextlib
import gc
import io
import operator
import os
import sys
import threading
import time
import traceback
from collections.abc import Callable
from functools import partial
from itertools import filterfalse, repeat
from types import FunctionType, ModuleType
from typing import Any

from treadle import _native
from treadle._worker import doubted_writers, kept_files, left_work, writers
from treadle._worker.native_exit import finish_native_files
from treadle._worker.writers import all_objects, closes_itself, other_writers, writable_among, writable_files

# A worker that has not wound down after 25 s is halted, so the threads get less, and the later steps still run.
_WAIT_FOR_THREADS_SECONDS = 20
# A process that outlives its program by this long is killed with the worker.
_WAIT_FOR_PROCESSES_SECONDS = 2
# These bound the search for the file that a writer writes to.
_MOST_LINKS = 3
_MOST_MEMBERS = 64
# The objects whose finalizers have been called. Python would call those again if the objects were freed.
_finalized: list[Any] = []
# This holds an object from the last settling of files. While it is in a young generation, so are all newer ones.
_since_settling: list[list[None]] = []


def settle_files() -> None:
    """Implements `Hooks.settle_files`. The flush of a pipe could block."""
    kept_files.give_up_stale(after_a_task=True)
    if _may_have_new_writers():
        doubted_writers.give_up_stale(is_ending=False)
        _flush_for_a_failed_task()
        gc.collect()
        confirmed = kept_files.of_returned_tasks()
        doubted_writers.hold([it for it in writers.all_open() if not any(map(operator.is_, confirmed, repeat(it)))])
    gc.collect(1)
    with contextlib.suppress(OSError):  # The task may have left no descriptor free.
        kept_files.note_failure()
    _since_settling[:] = [[]]


def _may_have_new_writers() -> bool:
    """A search of the whole heap is too slow for each of many tasks that fail."""
    new = gc.get_objects(0) + gc.get_objects(1)
    if not (_since_settling and any(map(operator.is_, new, repeat(_since_settling[0])))):
        new = all_objects()
    has_files = any(type(it) not in (io.BytesIO, io.StringIO) for it in writable_among(new))
    return has_files or any(map(doubted_writers.has_an_ending, other_writers(new)))


def _flush_for_a_failed_task() -> None:
    """An error here may be the one that the task has failed for. A file of a task that has returned is judged apart."""
    confirmed = set(map(id, kept_files.of_returned_tasks()))
    for file in filter(_is_seekable, writable_files()):
        if id(file) not in confirmed:
            with contextlib.suppress(Exception):
                file.flush()


def _is_seekable(file: Any) -> bool:
    with contextlib.suppress(Exception):
        return bool(file.seekable())
    return False


def wind_down(close_actor: Callable[[], None] | None) -> None:
    """Closes the actor, waits for threads, runs the `atexit` functions, finishes the open files, and says what is left.

    An actor that is still in use is not closed, and its threads are not waited for, since nothing has told them to end.
    A step that fails does not keep the others from running.
    """
    kept_files.give_up_stale()
    doubted_writers.give_up_stale(is_ending=True)
    changed = kept_files.changed_by_others()
    _hear_of_failed_writes()
    # The collector may close the layers of a file in an order that drops what is buffered, so the files are held here.
    files = writable_files()
    steps: list[Callable[[], object]] = [lambda: run_for_limited_time(finish_pools)]
    if close_actor is not None:
        steps = [close_actor, gc.collect, lambda: _flush(files), _end_main_thread, join_threads]
    steps += [_run_exit_handlers, partial(_finish_files, changed), _say_what_is_left]
    for step in steps:
        try:
            step()
        except BaseException:
            traceback.print_exc()


def _hear_of_failed_writes() -> None:
    """Python only prints the error of a finalizer or of an `atexit` function, which may be what closes a file."""
    show = sys.unraisablehook

    def hear(unraisable: sys.UnraisableHookArgs) -> None:
        writers.report_if_of_a_disk(error := unraisable.exc_value)
        for frame, _ in traceback.walk_tb(unraisable.exc_traceback):
            if error and frame.f_code.co_name == "close" and writers.is_an_upload(file := frame.f_locals.get("self")):
                writers.report_failed_write(ascii(writers.name_of(file)), error)
        show(unraisable)

    sys.unraisablehook = hear


def _run_exit_handlers() -> None:
    _native.run_exit_handlers(atexit._run_exitfuncs)


def _end_main_thread() -> None:
    """Does what `threading._shutdown` does first. A thread may run for as long as the main one is alive."""
    main: Any = threading.main_thread()
    if sys.version_info < (3, 13):
        main._tstate_lock.release()
        main._stop()
    else:
        (main._handle if sys.version_info < (3, 14) else main._os_thread_handle)._set_done()


def _pool_exits() -> list[Callable[[], object]]:
    """Returns the functions with which pools finish their work, in the order in which Python calls them."""
    return list(getattr(threading, "_threading_atexits", ()))[::-1]


def finish_pools() -> None:
    for finish in _pool_exits():
        finish()


def _is_of(modules: list[str], finish: Callable[[], object]) -> bool:
    module = getattr(getattr(finish, "func", finish), "__module__", None)
    cells = [getattr(it.cell_contents, "__module__", None) for it in getattr(finish, "__closure__", None) or ()]
    return not {module, *cells}.isdisjoint(modules)


def join_threads() -> None:
    """Unlike in Python, the executors take work until the other threads have ended. Those would otherwise fail."""

    def join_others() -> None:
        while threads := left_work.working_threads():
            threads[0].join()

    def join() -> None:
        early = [it for it in _pool_exits() if not _is_of([left_work.THREAD_POOLS, *left_work.PROCESS_POOLS], it)]
        for finish in *early, join_others:
            finish()
        for finish in *(it for it in _pool_exits() if it not in early), join_others:
            if not (_is_of([left_work.THREAD_POOLS], finish) and left_work.is_all_work_excused()):
                finish()

    if _pool_exits() or left_work.working_threads():
        run_for_limited_time(join)


def _say_what_is_left() -> None:
    """Warns only of threads, since the zygote names the processes as it kills them."""
    deadline = time.monotonic() + _WAIT_FOR_PROCESSES_SECONDS
    try:
        while left_work.has_working_processes() and time.monotonic() < deadline:
            time.sleep(0.01)
        if work := left_work.left_work(has_descendants=False, is_alone=True, excuses=False, may_wait=False)[0]:
            print(f"This worker is ending, and cuts short {work}. Have the task wait for it.", file=sys.stderr)
            _native.drain_output()
    finally:
        _native.declare_last_debts()


def run_for_limited_time(step: Callable[[], object]) -> None:
    thread = threading.Thread(target=step, name="treadle-wind-down", daemon=True)
    thread.start()
    thread.join(_WAIT_FOR_THREADS_SECONDS)


def _flush(files: list[Any]) -> None:
    for file in filterfalse(doubted_writers.is_given_up, files):
        with contextlib.suppress(Exception):
            writers.attempt(file, file.flush)


def _finish_files(changed: dict[int, str | None]) -> None:
    """Flushes every file. A compressed file, an archive or a library's writer adds its ending when it is closed."""
    files = writable_files()
    _flush(files)
    for writer in filterfalse(doubted_writers.is_given_up, _outermost_first(files + other_writers(gc.get_objects()))):
        with contextlib.suppress(Exception):
            if closes_itself(type(writer)):
                _finalized.append(writer)
                finish = writer.__del__
            else:
                finish = partial(_write_out, writer) if type(writer).__module__ == "_io" else writer.close
            writers.attempt(writer, finish, writers.output_of(writer))
    finish_native_files(changed)
    _flush(files)
    writers.flush_c_streams()


def _write_out(file: Any) -> None:
    """The file stays open for daemon threads, but NFS reports a full disk only as a descriptor is closed."""
    file.flush()
    if type(file) is io.FileIO and writers.is_a_named_file(file.fileno()):
        os.close(os.dup(file.fileno()))


def _outermost_first(found: list[Any]) -> list[Any]:
    """Puts each writer before those that it refers to, since it may write to them as it is closed."""
    unvisited, ordered = {id(writer) for writer in found}, []

    def visit(holder: object, links_left: int) -> None:
        if is_writer := id(holder) in unvisited:
            unvisited.remove(id(holder))
            links_left = _MOST_LINKS
        if links_left and not issubclass(type(holder), type | ModuleType | FunctionType):
            for held in filter(gc.is_tracked, gc.get_referents(holder)[:_MOST_MEMBERS]):
                visit(held, links_left - 1)
        if is_writer:
            ordered.append(holder)

    for writer in found:
        visit(writer, 0)
    return ordered[::-1]
