"""The Python side of `treadle submit`.

`python -m treadle._job_runner pack FOLDER` writes an archive of a job's working folder to standard output.

`python -m treadle._job_runner run SCRATCH` is how a node runs a submitted job. The runner reads a `Submission` and
the archive from its standard input, runs the command, and exits with the command's status. If its standard input closes
first, because the job was stopped or the node is gone, it ends the command. In both cases it also ends every process
that the command has started, and removes the folder SCRATCH.
"""

from __future__ import annotations

import contextlib
import ctypes
import json
import os
import select
import shutil
import signal
import sys
import time
from pathlib import Path
from typing import NamedTuple

from treadle._runtime_env import archives
from treadle._runtime_env.places import Places
from treadle.exceptions import RuntimeEnvSetupError

_PR_SET_CHILD_SUBREAPER = 36
_SECONDS_BEFORE_KILL = 3.0
_POLL_SECONDS = 0.02
# These are the statuses that a shell gives.
_CANNOT_RUN, _NOT_FOUND, _SIGNAL_BASE = 126, 127, 128


class Submission(NamedTuple):
    """What to run. It arrives as one line of JSON, because every user of the machine can read a process's arguments."""

    command: list[str]
    archive_bytes: int
    client_folder: str
    client_folder_identity: str | None
    client_user: str | None


def pack(folder: str) -> None:
    if not os.path.isdir(folder):
        sys.exit(f"{folder} is not a folder")
    try:
        sys.stdout.buffer.write(archives.pack(Path(os.path.abspath(folder)), under="", excludes=()))
    except RuntimeEnvSetupError as error:
        sys.exit(str(error))


def run(scratch: str, submission: Submission) -> int:
    command = submission.command
    # Orphaned descendants become this process's children, so not even a daemon that the command starts can escape.
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    woken, wake_up = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    signal.set_wakeup_fd(wake_up, warn_on_full_buffer=False)
    # A command that signals its own process group must not end the runner. Unlike SIG_IGN, a handler is not inherited.
    for number in (signal.SIGCHLD, signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda _number, _frame: None)
    try:
        variables = _enter_folder(scratch, sys.stdin.buffer.read(submission.archive_bytes), submission)
        return _wait(_spawn(command, variables), woken)
    except (OSError, RuntimeEnvSetupError) as error:
        print(f"treadle: cannot run {command[0]} at {os.environ['TREADLE_ADDRESS']}: {error}", file=sys.stderr)
        return _NOT_FOUND if isinstance(error, FileNotFoundError) else _CANNOT_RUN
    finally:
        _end_descendants()
        shutil.rmtree(scratch, ignore_errors=True)


def _enter_folder(scratch: str, archive: bytes, submission: Submission) -> dict[str, str]:
    """Changes to the folder in which the command is to run, and returns the variables that describe that folder."""
    if archive:
        archives.unpack(archive, scratch)
        os.chdir(scratch)
        return {"PWD": scratch, "TREADLE_WORKING_DIR": scratch}
    folder = submission.client_folder
    spot = Places(submission.client_user, {folder: submission.client_folder_identity}).weak_spot(folder)
    if spot is not None and os.path.exists(folder):
        print(
            f"treadle: not running in {folder}, as another user can change {spot}. Use --working-dir", file=sys.stderr
        )
    try:
        os.chdir(folder if spot is None else scratch)
    except OSError:
        os.makedirs(scratch)
        os.chdir(scratch)
    return {"PWD": os.getcwd()}


def _spawn(command: list[str], variables: dict[str, str]) -> int:
    # The command's `python` must be the node's own, because a driver and its workers need the same one.
    os.environ["PATH"] = os.pathsep.join([os.path.dirname(sys.executable), os.environ.get("PATH", os.defpath)])
    os.environ.pop("TREADLE_WORKING_DIR", None)
    return os.posix_spawnp(
        command[0],
        command,
        os.environ | variables | {"PYTHONUNBUFFERED": "1"},
        file_actions=[(os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0)],
        setsigdef=[signal.SIGPIPE, signal.SIGXFSZ],  # Python ignores these two, and the command would inherit that.
    )


def _wait(command: int, woken: int) -> int:
    """Reaps children until the command has exited or standard input has closed, and returns the job's status."""
    while True:
        pid, status = os.waitpid(-1, os.WNOHANG)
        if pid == command:
            code = os.waitstatus_to_exitcode(status)
            return code if code >= 0 else _SIGNAL_BASE - code
        if pid == 0:
            if sys.stdin in select.select([sys.stdin, woken], [], [])[0]:
                return _SIGNAL_BASE + signal.SIGTERM
            os.read(woken, 4096)


def _end_descendants() -> None:
    """Sends every descendant SIGTERM, and SIGKILL a few seconds later. Returns when none is left."""
    kill_at = time.monotonic() + _SECONDS_BEFORE_KILL
    if _has_children():
        _signal_descendants(signal.SIGTERM)
    while _has_children():
        if time.monotonic() >= kill_at:
            _signal_descendants(signal.SIGKILL)
        time.sleep(_POLL_SECONDS)


def _has_children() -> bool:
    """Reaps the children that have exited, and returns whether any are left."""
    try:
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    except ChildProcessError:
        return False
    return True


def _signal_descendants(number: int) -> None:
    children: dict[int, list[int]] = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):  # The process has exited meanwhile.
            parent = Path("/proc", pid, "stat").read_bytes().rpartition(b")")[2].split()[1]
            children.setdefault(int(parent), []).append(int(pid))
    found = [os.getpid()]
    for parent_pid in found:
        found += children.pop(parent_pid, [])
    for descendant in found[1:]:
        with contextlib.suppress(OSError):
            os.kill(descendant, number)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["pack", folder]:
            pack(folder)
        case ["run", scratch]:
            line = sys.stdin.buffer.readline()
            if not line.endswith(b"\n"):  # The job was stopped before it had arrived.
                sys.exit(_SIGNAL_BASE + signal.SIGTERM)
            sys.exit(run(scratch, Submission(**json.loads(line))))
