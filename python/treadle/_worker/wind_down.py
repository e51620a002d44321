"""Ends a worker's program as Python ends any other. A forked worker cannot leave that to the interpreter."""

from __future__ import annotations

import atexit
import contextlib
import gc
import io
import sys
import threading
import traceback
from collections.abc import Callable
from typing import Any

# A worker that has not wound down after 25 s is halted, so the threads get less, and the later steps still run.
_WAIT_FOR_THREADS_SECONDS = 20
_IO_BASE = io.IOBase.__mro__[1]


def wind_down(close_actor: Callable[[], None]) -> None:
    """Closes the actor, waits for threads, runs the `atexit` functions and finishes the open files.

    A step that fails does not keep the others from running.
    """
    # The collector may close the layers of a file in an order that drops what is buffered, so the files are held here.
    files = _writable_files()
    steps = close_actor, gc.collect, lambda: _flush(files), _join_threads, atexit._run_exitfuncs, _finish_files
    for step in steps:
        try:
            step()
        except BaseException:
            traceback.print_exc()


def _other_threads() -> list[threading.Thread]:
    return [thread for thread in threading.enumerate() if not thread.daemon and thread is not threading.main_thread()]


def _join_threads() -> None:
    # These are the functions with which the standard library's pools finish their work. A pool that a daemon thread
    # has started has only daemon threads.
    pool_exits = list(getattr(threading, "_threading_atexits", ()))
    if not pool_exits and not _other_threads():
        return

    def join() -> None:
        for finish in reversed(pool_exits):
            finish()
        while threads := _other_threads():
            threads[0].join()

    joiner = threading.Thread(target=join, name="treadle-wind-down", daemon=True)
    joiner.start()
    joiner.join(_WAIT_FOR_THREADS_SECONDS)


def _writable_files() -> list[Any]:
    files = []
    for candidate in gc.get_objects():
        if issubclass(type(candidate), _IO_BASE) and candidate is not sys.stdout and candidate is not sys.stderr:
            with contextlib.suppress(Exception):
                if not candidate.closed and candidate.writable():
                    files.append(candidate)
    return files


def _flush(files: list[Any]) -> None:
    for file in files:
        with contextlib.suppress(Exception):
            file.flush()


def _finish_files() -> None:
    """Flushes every file. A compressed file or an archive writes its ending only when it is closed."""
    files = _writable_files()
    _flush(files)
    archives = getattr(sys.modules.get("zipfile"), "ZipFile", ()), getattr(sys.modules.get("tarfile"), "TarFile", ())
    wrappers = [file for file in files if type(file).__module__ != "_io"]
    for wrapper in [*(it for it in gc.get_objects() if issubclass(type(it), archives)), *wrappers]:
        with contextlib.suppress(Exception):
            wrapper.close()
    _flush(files)
