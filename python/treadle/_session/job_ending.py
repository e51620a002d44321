"""Works out how a driver's program is ending, for the job history."""

from __future__ import annotations

import os
import sys
import traceback
from collections.abc import Callable
from typing import NoReturn

# The kernel's `PF_FORKNOEXEC`, in the ninth field of a process's `stat` file.
_FORKED_WITHOUT_EXEC = 0x40
_process_that_wrapped_exit: int | None = None


def describe(is_exiting: bool) -> tuple[str | None, int | None]:
    """Returns the traceback and the exit status with which the job is ending. Each is `None` if there is none.

    `is_exiting` says that the interpreter has finished the program. Otherwise the program has called `shutdown`, and it
    has failed if it did so because of an exception, as in a `finally` clause or at the end of `with init():`.
    """
    error = _uncaught_exception() if is_exiting else sys.exception()
    if error is None or isinstance(error, GeneratorExit):
        return None, None
    if isinstance(error, SystemExit):
        return (None, (error.code or 0) & 0xFF) if isinstance(error.code, int | None) else (_encodable(error.code), 1)
    return _encodable("".join(traceback.format_exception(error))), None


def call_before_forked_exit(leave: Callable[[int], None]) -> None:
    """In a forked process, such as a child of `multiprocessing`, has `os._exit` call `leave` with its status first.

    That is the orderly way for such a process to end, but it runs no exit handler, so it would look like a crash.
    """
    global _process_that_wrapped_exit
    pid, exit_at_once = os.getpid(), os._exit
    if pid == _process_that_wrapped_exit or not _is_forked():
        return

    def leave_and_exit(status: int) -> NoReturn:
        try:
            if os.getpid() == pid:
                leave(status)
        finally:
            exit_at_once(status)

    os._exit, _process_that_wrapped_exit = leave_and_exit, pid


def _is_forked() -> bool:
    try:
        with open("/proc/self/stat", "rb") as stat:
            return bool(int(stat.read().rpartition(b")")[2].split()[6]) & _FORKED_WITHOUT_EXEC)
    except OSError:
        return False


def _uncaught_exception() -> BaseException | None:
    """Returns the exception that ended the program.

    Interactive shells and test runners also leave exceptions in `sys.last_value`, and then carry on.
    """
    frames = getattr(sys, "last_traceback", None)
    is_fatal = frames is not None and frames.tb_frame.f_back is None and not hasattr(sys, "ps1")
    return sys.last_value if is_fatal else None


def _encodable(text: object) -> str:
    return str(text).encode(errors="backslashreplace").decode()
