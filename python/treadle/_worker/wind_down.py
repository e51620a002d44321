"""Ends a worker's program as Python ends any other. A forked worker cannot leave that to the interpreter."""

from __future__ import annotations

import atexit
import collections
import contextlib
import gc
import io
import os
import stat
import sys
import threading
import time
import traceback
from collections.abc import Callable
from itertools import compress, repeat
from types import FunctionType, ModuleType
from typing import Any

from treadle import _native
from treadle._worker import unfinished_files

# A worker that has not wound down after 25 s is halted, so the threads get less, and the later steps still run.
_WAIT_FOR_THREADS_SECONDS = 20
_WAIT_BESIDE_CALLS_SECONDS = 4
_IO_BASE = io.IOBase.__mro__[1]
# These bound the search for the file that a writer writes to.
_MOST_LINKS = 3
_MOST_MEMBERS = 64
# The objects whose finalizers have been called. Python would call those again if the objects were freed.
_finalized: list[Any] = []


def wind_down(close_actor: Callable[[], None]) -> None:
    """Closes the actor, waits for threads, runs the `atexit` functions and finishes the open files.

    A step that fails does not keep the others from running.
    """
    # The collector may close the layers of a file in an order that drops what is buffered, so the files are held here.
    files = _writable_files()
    steps = close_actor, gc.collect, lambda: _flush(files), join_threads, atexit._run_exitfuncs, _finish_files
    for step in steps:
        try:
            step()
        except BaseException:
            traceback.print_exc()


def _other_threads() -> list[threading.Thread]:
    return [thread for thread in threading.enumerate() if not thread.daemon and thread is not threading.main_thread()]


def _pool_exits() -> list[Callable[[], object]]:
    """Returns the functions with which the standard library's pools finish their work."""
    return list(getattr(threading, "_threading_atexits", ()))


def finish_pools() -> None:
    for finish in reversed(_pool_exits()):
        finish()


def join_threads() -> None:
    def join() -> None:
        finish_pools()  # A pool that a daemon thread has started has only daemon threads.
        while threads := _other_threads():
            threads[0].join()

    if _pool_exits() or _other_threads():
        run_for_limited_time(join)


def run_for_limited_time(step: Callable[[], object]) -> None:
    thread = threading.Thread(target=step, name="treadle-wind-down", daemon=True)
    thread.start()
    thread.join(_WAIT_FOR_THREADS_SECONDS)


def _instances_of(*kinds: type) -> list[Any]:
    """Runs no Python code for each object, since the heap may be large and a running call shares the GIL."""
    everything = gc.get_objects()
    return list(compress(everything, map(issubclass, map(type, everything), repeat(kinds))))


def _writable_files(candidates: list[Any] | None = None) -> list[Any]:
    files = []
    for candidate in _instances_of(_IO_BASE) if candidates is None else candidates:
        if issubclass(type(candidate), _IO_BASE) and candidate is not sys.stdout and candidate is not sys.stderr:
            with contextlib.suppress(Exception):
                if not candidate.closed and candidate.writable():
                    files.append(candidate)
    return files


def _flush(files: list[Any]) -> None:
    for file in files:
        with contextlib.suppress(Exception):
            file.flush()


def flush_files() -> None:
    """Runs beside calls that are about to be cut short. They may yet write, so it closes nothing."""
    # The other writers of endings are files, and their classes are abstract ones, which are slow to test for.
    found = _instances_of(_IO_BASE, *(it for it in unfinished_files.classes() if not issubclass(it, _IO_BASE)))
    unfinished = unfinished_files.among(found)
    files, held_back, streams = [], [], collections.defaultdict[int, list[Any]](list)
    for file in _writable_files(found):
        if (descriptor := _descriptor_of_stream(file)) is not None:
            streams[descriptor].append(file)
        elif any(it.is_written_by(file) for it in unfinished):
            held_back.append(file)  # The call may yet finish it, and a flush from this thread could damage it.
        else:
            files.append(file)
    _flush(files)
    # A stream that nobody reads blocks for ever, so each has a thread of its own.
    threads = [threading.Thread(target=_flush, args=[layers], daemon=True) for layers in streams.values()]
    for thread in threads:
        thread.start()
    _native.flush_c_streams()
    deadline = time.monotonic() + _WAIT_BESIDE_CALLS_SECONDS
    if (path := unfinished_files.first_that_stays(unfinished, deadline)) is not None:
        _native.report_failed_ending(
            f"had no handle left, and was cut short in a call before it had closed {path}. That file has no "
            "ending. Wait for the call, or end the actor with kill()."
        )
    _flush(held_back)
    for thread in threads:
        thread.join(deadline - time.monotonic())


def _descriptor_of_stream(file: Any) -> int | None:
    """Returns the descriptor of the pipe, socket or device that a file writes to, if it does."""
    with contextlib.suppress(Exception):
        if not stat.S_ISREG(os.fstat(descriptor := int(file.fileno())).st_mode):
            return descriptor
    return None


def _finish_files() -> None:
    """Flushes every file. A compressed file, an archive or a library's writer adds its ending when it is closed."""
    files = _writable_files()
    _flush(files)
    everything, archive = gc.get_objects(), getattr(sys.modules.get("tarfile"), "TarFile", ())
    self_closing = {kind for kind in set(map(type, everything)) if _closes_itself(kind)}
    writers = [it for it in everything if type(it) in self_closing or issubclass(type(it), archive)]
    for writer in _outermost_first([*files, *writers]):
        with contextlib.suppress(Exception):
            if type(writer) in self_closing:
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
