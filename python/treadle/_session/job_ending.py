"""Works out how a driver's program is ending, for the job history."""

from __future__ import annotations

import os
import sys
import threading
import traceback
from collections.abc import Callable
from typing import NoReturn

_is_exit_wrapped = False


def describe(is_exiting: bool) -> tuple[str | None, int | None]:
    """Returns the traceback and the exit status with which the job is ending. Each is `None` if there is none.

    `is_exiting` says that the interpreter has finished the program. Otherwise the program has called `shutdown`, and it
    has failed if it did so because of an exception, as in a `finally` clause or at the end of `with init():`.
    """
    error = uncaught_exception() if is_exiting else sys.exception()
    if error is None or isinstance(error, GeneratorExit):
        return None, None
    if isinstance(error, SystemExit):
        return (None, (error.code or 0) & 0xFF) if isinstance(error.code, int | None) else (_encodable(error.code), 1)
    return format_error(error), None


def format_error(error: BaseException) -> str:
    return _encodable("".join(traceback.format_exception(error)))


def fail_if_submitted(reason: str) -> bool:
    """Has the job's node fail the job, whatever status the program exits with. Returns whether there is such a node."""
    if path := os.environ.get("TREADLE_JOB_FAILURES"):
        with open(path, "a", encoding="utf-8") as file:
            print(f"error: {reason}", file=file)
    return bool(path)


def is_in_exit_handler() -> bool:
    """The main thread counts as having ended when the program does, and only then runs the exit handlers."""
    return threading.current_thread() is threading.main_thread() and not threading.main_thread().is_alive()


def call_before_immediate_exit(report: Callable[[int], None]) -> None:
    """Has `os._exit` call `report` with its status first.

    A child of `multiprocessing` ends in that way, as does a script that will not wait for its threads. No exit handler
    runs then, so the end would look like a crash.
    """
    global _is_exit_wrapped
    if _is_exit_wrapped:
        return
    exit_at_once = os._exit

    def _exit(status: int) -> NoReturn:
        try:
            report(status)
        finally:
            exit_at_once(status)

    # With these names it is pickled by reference, as the original is.
    _exit.__module__, _exit.__qualname__ = "os", "_exit"
    os._exit, _is_exit_wrapped = _exit, True


def uncaught_exception() -> BaseException | None:
    """Returns the exception that ended the program.

    Interactive shells and test runners also leave exceptions in `sys.last_value`, and then carry on.
    """
    frames = getattr(sys, "last_traceback", None)
    is_fatal = frames is not None and frames.tb_frame.f_back is None and not hasattr(sys, "ps1")
    return sys.last_value if is_fatal else None


def _encodable(text: object) -> str:
    return str(text).encode(errors="backslashreplace").decode()
