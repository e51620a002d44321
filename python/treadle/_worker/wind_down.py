"""Ends a worker's program as Python ends any other. A forked worker cannot leave that to the interpreter."""

from __future__ import annotations

import atexit
import contextlib
import gc
import io
import operator
import sys
import threading
import time
import traceback
from collections.abc import Callable
from itertools import compress, filterfalse, repeat
from types import FunctionType, ModuleType
from typing import Any

from treadle import _native
from treadle._worker import doubted_writers, left_work

# A worker that has not wound down after 25 s is halted, so the threads get less, and the later steps still run.
_WAIT_FOR_THREADS_SECONDS = 20
# A process that outlives its program by this long is killed with the worker.
_WAIT_FOR_PROCESSES_SECONDS = 2
_IO_BASE = io.IOBase.__mro__[1]
# These bound the search for the file that a writer writes to.
_MOST_LINKS = 3
_MOST_MEMBERS = 64
# The objects whose finalizers have been called. Python would call those again if the objects were freed.
_finalized: list[Any] = []
# This holds an object that is younger than the zygote's `gc.freeze`, so only the program's own can hide it.
_witnesses: list[list[None]] = []
# This holds an object from the last settling of files. While it is in a young generation, so are all newer ones.
_since_settling: list[list[None]] = []


def note_start() -> None:
    _witnesses.append([])


def settle_files() -> None:
    """Implements `Hooks.settle_files`. The flush of a pipe could block."""
    if _may_have_new_writers():
        doubted_writers.give_up_stale(is_ending=False)
        _flush(list(filter(_is_seekable, _writable_files())))
        gc.collect()
        doubted_writers.hold([*_writable_files(), *_other_writers(gc.get_objects())])
    gc.collect(1)
    _since_settling[:] = [[]]


def _may_have_new_writers() -> bool:
    """A search of the whole heap is too slow for each of many tasks that fail."""
    new = gc.get_objects(0) + gc.get_objects(1)
    if not (_since_settling and any(map(operator.is_, new, repeat(_since_settling[0])))):
        new = _all_objects()
    has_files = any(type(it) not in (io.BytesIO, io.StringIO) for it in _writable_among(new))
    return has_files or any(map(doubted_writers.has_an_ending, _other_writers(new)))


def _is_seekable(file: Any) -> bool:
    with contextlib.suppress(Exception):
        return bool(file.seekable())
    return False


def wind_down(close_actor: Callable[[], None] | None) -> None:
    """Closes the actor, waits for threads, runs the `atexit` functions, finishes the open files, and says what is left.

    An actor that is still in use is not closed, and its threads are not waited for, since nothing has told them to end.
    A step that fails does not keep the others from running.
    """
    doubted_writers.give_up_stale(is_ending=True)
    # The collector may close the layers of a file in an order that drops what is buffered, so the files are held here.
    files = _writable_files()
    steps: list[Callable[[], object]] = [lambda: run_for_limited_time(finish_pools)]
    if close_actor is not None:
        steps = [close_actor, gc.collect, lambda: _flush(files), _end_main_thread, join_threads]
    for step in *steps, atexit._run_exitfuncs, _finish_files, _say_what_is_left:
        try:
            step()
        except BaseException:
            traceback.print_exc()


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


def _all_objects() -> list[Any]:
    everything = gc.get_objects()
    if _witnesses and not any(map(operator.is_, everything, repeat(_witnesses[0]))):
        gc.unfreeze()
        everything = gc.get_objects()
    return everything


def _writable_files() -> list[Any]:
    return _writable_among(_all_objects())


def _writable_among(objects: list[Any]) -> list[Any]:
    """Runs no Python code for each object, since the heap may be large."""
    files = []
    for file in compress(objects, map(issubclass, map(type, objects), repeat(_IO_BASE))):
        with contextlib.suppress(Exception):
            if file is not sys.stdout and file is not sys.stderr and not file.closed and file.writable():
                files.append(file)
    return files


def _other_writers(objects: list[Any]) -> list[Any]:
    archive = getattr(sys.modules.get("tarfile"), "TarFile", ())
    kinds = {kind for kind in set(map(type, objects)) if _closes_itself(kind) or issubclass(kind, archive)}
    return list(compress(objects, map(kinds.__contains__, map(type, objects))))


def _flush(files: list[Any]) -> None:
    for file in files:
        with contextlib.suppress(Exception):
            file.flush()


def _finish_files() -> None:
    """Flushes every file. A compressed file, an archive or a library's writer adds its ending when it is closed."""
    files = _writable_files()
    _flush(files)
    writers = _outermost_first([*files, *_other_writers(gc.get_objects())])
    for writer in filterfalse(doubted_writers.is_given_up, writers):
        with contextlib.suppress(Exception):
            if _closes_itself(type(writer)):
                _finalized.append(writer)
                writer.__del__()
            elif type(writer).__module__ == "_io":
                writer.flush()
            else:
                writer.close()
    _flush(files)
    _native.flush_c_streams()


def _closes_itself(kind: type) -> bool:
    """Whether the class is like a file, and has a finalizer. Other finalizers may free what a daemon thread uses."""
    if not any("__del__" in vars(base) for base in kind.__mro__):
        return False
    members = {name: member for base in reversed(kind.__mro__) for name, member in vars(base).items()}
    is_like_a_file = ("close" in members or "flush" in members) and not issubclass(kind, _IO_BASE)
    return is_like_a_file and type(members.get("__del__")) is FunctionType


def _outermost_first(writers: list[Any]) -> list[Any]:
    """Puts each writer before those that it refers to, since it may write to them as it is closed."""
    unvisited, ordered = {id(writer) for writer in writers}, []

    def visit(holder: object, links_left: int) -> None:
        if is_writer := id(holder) in unvisited:
            unvisited.remove(id(holder))
            links_left = _MOST_LINKS
        if links_left and not issubclass(type(holder), type | ModuleType | FunctionType):
            for held in filter(gc.is_tracked, gc.get_referents(holder)[:_MOST_MEMBERS]):
                visit(held, links_left - 1)
        if is_writer:
            ordered.append(holder)

    for writer in writers:
        visit(writer, 0)
    return ordered[::-1]
