"""Starts Treadle's own threads, which a program needs for as long as any of its threads runs."""

from __future__ import annotations

import functools
import sys
import threading
from collections.abc import Callable
from typing import Any

# These releases refuse new threads as soon as the main thread has ended, although the program's other threads go on.
_REFUSES_TOO_EARLY = (3, 12) <= sys.version_info < (3, 12, 3)
_unstarted: list[Callable[[], None]] = []


class DaemonThread(threading.Thread):
    """A daemon thread that can be started after the main thread has ended, on every version of Python."""

    def __init__(self, target: Callable[[], object], name: str) -> None:
        super().__init__(target=target, name=name, daemon=True)

    def start(self) -> None:
        try:
            super().start()
        except RuntimeError as error:
            if not _REFUSES_TOO_EARLY or "interpreter shutdown" not in str(error) or sys.is_finalizing():
                raise
            _start_natively(self)


def _start_natively(thread: Any) -> None:
    """Does what `Thread.start` does in those releases, through the C API, which does not refuse."""
    import ctypes

    threading._limbo[thread] = thread  # type: ignore[attr-defined]
    _unstarted.append(thread._bootstrap)
    if ctypes.pythonapi.PyThread_start_new_thread(_entry_point(), None) == -1:
        _unstarted.remove(thread._bootstrap)
        del threading._limbo[thread]  # type: ignore[attr-defined]
        raise RuntimeError("can't start new thread")
    thread._started.wait()


@functools.cache  # The function must outlive every thread that runs in it.
def _entry_point() -> object:
    import ctypes

    return ctypes.CFUNCTYPE(None, ctypes.c_void_p)(lambda _: _unstarted.pop()())
