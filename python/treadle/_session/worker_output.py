"""Shows what a job's workers print, on its driver's own `sys.stdout` and `sys.stderr`."""

from __future__ import annotations

import contextlib
import sys
from functools import partial

from treadle import _native
from treadle._runtime_env import job_setup, package_versions
from treadle._terminal import escape_for_terminal
from treadle._threads import DaemonThread

_FINISH_SECONDS = 2.0
# Of the lines with these labels, only the first that begins with a given word is shown.
SAID_ONCE_LABEL = "treadle: warning"
_SAID_ONCE = (SAID_ONCE_LABEL, package_versions.WARNING_LABEL, job_setup.PATHS_LABEL)
# Treadle's own warnings are shown whatever `log_to_driver` says.
_OWN_LABELS = ("treadle", *_SAID_ONCE)


class OutputPrinter:
    """Prints the lines of one session. They go through Python's own streams, so that a notebook shows them too."""

    def __init__(self, shows_task_output: bool) -> None:
        self._thread = DaemonThread(partial(_run, _native.PrintedLinesReceiver(), shows_task_output), "treadle-echo")
        self._thread.start()

    def finish(self) -> None:
        """Waits for the last lines to be shown. Call this after the session has ended."""
        self._thread.join(_FINISH_SECONDS)


def _run(receiver: _native.PrintedLinesReceiver, shows_task_output: bool) -> None:
    warned_of: set[str] = set()
    while batch := receiver.take():
        for label, is_stderr, lines, omitted in batch:
            if label in _SAID_ONCE and lines:
                subject = lines[0].partition(" ")[0]
                if subject in warned_of:
                    continue
                warned_of.add(subject)
            if shows_task_output or label in _OWN_LABELS:
                _show(label, is_stderr, lines)
            if shows_task_output and omitted:
                _show(label, True, [f"... {omitted:,} more lines are only in the nodes' logs"])


def _show(label: str, is_stderr: bool, lines: list[str]) -> None:
    stream, prefix = sys.stderr if is_stderr else sys.stdout, f"({escape_for_terminal(label)}) "
    # A progress bar redraws itself after each carriage return, so only its last state is worth a line.
    text = "".join(prefix + escape_for_terminal(line.rstrip("\r").rpartition("\r")[2]) + "\n" for line in lines)
    encoding = getattr(stream, "encoding", None) or "utf-8"
    with contextlib.suppress(OSError, ValueError, AttributeError):  # The stream is closed, or there is none.
        stream.write(text.encode(encoding, "backslashreplace").decode(encoding))
        stream.flush()
