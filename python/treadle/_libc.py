"""The system calls that Python offers only if it was built against a recent C library, which conda's Python is not."""

from __future__ import annotations

import ctypes
import os

_LIBRARY = ctypes.CDLL(None, use_errno=True)
_MFD_CLOEXEC = 1


def memfd_create(name: str) -> int:
    return _checked(_LIBRARY.memfd_create(name.encode(), _MFD_CLOEXEC))


def soft_limit(pid: int, resource: int) -> int:
    """Returns what `resource.prlimit(pid, resource)[0]` would."""
    limits = (ctypes.c_int64 * 2)()
    _checked(_LIBRARY.prlimit(pid, resource, None, limits))
    return int(limits[0])


def exit_in_the_end_with(status: int) -> None:
    """Replaces the status of a process that is exiting. Unlike `os._exit`, this lets it finish all its clean-up."""
    _LIBRARY["__cxa_atexit"](_LIBRARY.exit, ctypes.c_void_p(status), None)


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
