"""The Python side of `treadle submit`.

`python -m treadle._job_runner pack FOLDER` writes an archive of a job's working folder to standard output.

`serve_node(SCRATCH)` is how a node runs a submitted job. The runner reads a `Submission` and
the archive from its standard input, and runs the command while the node gives it a lease. When the last of the job's
processes has exited, it removes the folder SCRATCH, and exits with the command's status. If its standard input closes
first, because the job was stopped or the node is gone, it ends those processes.

The job's output is the runner's standard output. Its standard error is for notices, one to a line, which the node shows
apart from that output. A notice that begins with `error: ` fails the job. The job's own processes can add one through
the path in `TREADLE_JOB_FAILURES`. A driver that hears of its job's stop writes to the path in `TREADLE_JOB_STOPS`.

The runner is two processes, each of which adopts orphans, and ends the command if the other is killed.
"""

from __future__ import annotations

import contextlib
import ctypes
import functools
import json
import math
import os
import select
import shutil
import signal
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple, TextIO

from treadle import _native
from treadle._process_names import name_processes
from treadle._runtime_env import archives, submitted_env
from treadle._runtime_env.places import Places
from treadle.exceptions import RuntimeEnvSetupError

_PR_SET_CHILD_SUBREAPER = 36
_SECONDS_BEFORE_KILL = 3.0
_SECONDS_BEFORE_NOTICE = 3.0
_POLL_SECONDS = 0.02
# A sleep does not count the time for which the machine is suspended, and a lease does.
_LONGEST_SLEEP_UNDER_LEASE_SECONDS = 0.1
# These are the statuses that a shell gives.
_CANNOT_RUN, _NOT_FOUND, _SIGNAL_BASE = 126, 127, 128


class Submission(NamedTuple):
    """What to run. It arrives as one line of JSON, because every user of the machine can read a process's arguments."""

    command: list[str]
    archive_bytes: int
    client_folder: str
    client_folder_identity: str | None
    client_user: str | None
    kill_leftovers: bool
    discard_files: bool
    may_be_replaced: bool
    runtime_env: str | None


class _Lease:
    """The time until which no other command can have taken this one's place. The command is suspended beyond it."""

    def __init__(self, submission: Submission, notices: TextIO) -> None:
        self._ends_at = -math.inf if submission.may_be_replaced else math.inf
        self._notices = notices
        self._suspended: set[int] = set()
        self.has_begun = False
        self.group_of_command: int | None = None

    def extend(self, lines: bytes) -> bool:
        """Takes what was read from the node, and returns whether the node still wants the job."""
        self._ends_at = max([self._ends_at, *(int(microseconds) / 1e6 for microseconds in lines.split())])
        return bool(lines)

    def seconds_left(self) -> float:
        return max(0.0, self._ends_at - time.clock_gettime(time.CLOCK_BOOTTIME))

    def enforce(self) -> float | None:
        """Suspends or resumes the job's processes. Returns the time after which this must be called again, if any."""
        if not (left := self.seconds_left()):
            if self.has_begun and not self._suspended:
                self._suspend()
            return None
        if self._suspended:
            while self._suspended:
                _signal_group(self._suspended.pop(), signal.SIGCONT)
            print("The command goes on.", file=self._notices)
        return None if left == math.inf else min(left, _LONGEST_SLEEP_UNDER_LEASE_SECONDS)

    def _suspend(self) -> None:
        # The search takes a while, so the group that is known stops first. A process may make a new one meanwhile.
        _signal_group(self.group_of_command or 0, signal.SIGSTOP)
        while groups := {group for _, group in _descendants()} - self._suspended:
            for group in groups:
                _signal_group(group, signal.SIGSTOP)
            self._suspended |= groups
        print(
            "The command is suspended until its node is in touch with half of the cluster again. If the silent nodes "
            "are gone for good, give them to `treadle forget`.",
            file=self._notices,
        )


def pack(folder: str) -> None:
    if not os.path.isdir(folder):
        sys.exit(f"{folder} is not a folder")
    try:
        sys.stdout.buffer.write(archives.pack(Path(os.path.abspath(folder)), under="", excludes=()))
    except RuntimeEnvSetupError as error:
        sys.exit(str(error))


def run(scratch: str, submission: Submission, notices: TextIO) -> int:
    command, lease = submission.command, _Lease(submission, notices)
    # A process that signals its parent must not end the runner. Unlike SIG_IGN, a handler is not inherited.
    for number in (signal.SIGCHLD, signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda _number, _frame: None)
    stopped, stop = os.pipe()
    try:
        _adopt_orphans()
        parent_gone, parent_lives = os.pipe()
        if child := os.fork():
            return _shell_status(os.waitpid(child, 0)[1])
        os.close(parent_lives)
        # In a session of its own, no descendant can join a process group that has other processes in it.
        os.setsid()
        _adopt_orphans()
        woken, wake_up = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(wake_up, warn_on_full_buffer=False)
        variables = _enter_folder(scratch, sys.stdin.buffer.read(submission.archive_bytes), submission, notices)
        if not lease.extend(sys.stdin.buffer.readline()):
            return _SIGNAL_BASE + signal.SIGTERM
        for name, descriptor in {"TREADLE_JOB_FAILURES": notices.fileno(), "TREADLE_JOB_STOPS": stop}.items():
            variables[name] = f"/proc/{os.readlink('/proc/self')}/fd/{descriptor}"
        variables[submitted_env.DISCARDS_FILES] = "1" if submission.discard_files else ""
        # The command's `python` must be the node's own, because a driver and its workers need the same one.
        os.environ["PATH"] = os.pathsep.join([os.path.dirname(sys.executable), os.environ.get("PATH", os.defpath)])
        if submission.runtime_env is not None:
            submitted_env.apply(submission.runtime_env, scratch, Places(submission.client_user, {}))
        sleep = functools.partial(_sleep_while_wanted, woken, parent_gone, stopped, lease, notices)
        while not lease.seconds_left():  # The node may have been paused since it gave the word to begin.
            if not sleep(None):
                return _SIGNAL_BASE + signal.SIGTERM
        lease.has_begun, lease.group_of_command = True, _new_process_group()
        status = _wait(_spawn(command, variables, lease.group_of_command), sleep)
        lease.group_of_command = None
        if status is None:
            return _SIGNAL_BASE + signal.SIGTERM
        if submission.kill_leftovers:
            if names := _name_descendants():
                print(f"Ending what the command has left running: {names}.", file=notices)
            _end_descendants(lease)
        elif not _wait_for_descendants(status, sleep, notices):
            return _SIGNAL_BASE + signal.SIGTERM
        return status
    except (OSError, RuntimeEnvSetupError) as error:
        print(f"treadle: cannot run {command[0]} at {os.environ['TREADLE_ADDRESS']}: {error}", file=sys.stderr)
        return _NOT_FOUND if isinstance(error, FileNotFoundError) else _CANNOT_RUN
    finally:
        # A stopped driver raises nothing while this is a pipe, so that it cannot exit ahead of its SIGTERM.
        _end_descendants(lease, after_sigterm=lambda: os.dup2(os.open(os.devnull, os.O_WRONLY), stop))
        kept = _native.clear_copy(scratch, os.path.basename(scratch))
        shutil.rmtree(submitted_env.packages_folder(scratch), ignore_errors=True)
        if kept is not None:
            with contextlib.suppress(OSError):  # The node may be gone.
                print(_describe_kept(*kept, submission), file=notices, flush=True)


def _describe_kept(kept_in: str, example: str | None, submission: Submission) -> str:
    where = f"kept in {kept_in!r} on the machine of {os.environ['TREADLE_ADDRESS']}"
    if example is None:
        return f"The links that the job made in its folder are {where}."
    folder = "a copy of its --working-dir"
    if not submission.archive_bytes:
        folder = f"an empty folder, as it could not run in {submission.client_folder!r}"
    return (
        f"error: The job ran in {folder}, and wrote files there, such as {example!r}. They are not in your folder, but "
        f"are {where}. Write results by absolute paths, or submit with --discard-files if those files are not needed."
    )


def _adopt_orphans() -> None:
    """Makes orphaned descendants this process's children, so that not even a daemon can escape."""
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, *map(ctypes.c_ulong, (1, 0, 0, 0)))


def _shell_status(wait_status: int) -> int:
    code = os.waitstatus_to_exitcode(wait_status)
    return code if code >= 0 else _SIGNAL_BASE - code


def _note_discarding(enclosure: str, submission: Submission) -> None:
    if submission.discard_files:
        _native.discard_files_of(enclosure)


def _enter_folder(enclosure: str, archive: bytes, submission: Submission, notices: TextIO) -> dict[str, str]:
    """Changes to the folder in which the command is to run, and returns the variables that describe that folder."""
    scratch = _native.copy_within(enclosure)
    if archive:
        # The node waits for one of these two lines, so that it can still leave the job to another.
        try:
            _note_discarding(enclosure, submission)
            archives.unpack(archive, scratch)
            _native.seal_copy(enclosure)
        except OSError as error:
            shutil.rmtree(enclosure, ignore_errors=True)  # The command has not begun.
            print(f"cannot unpack: {error.strerror}", file=notices)
            raise
        print(file=notices)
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
    except OSError as error:
        if isinstance(error, PermissionError):
            print(f"treadle: not running in {folder}, as the node may not enter it. Use --working-dir", file=sys.stderr)
        _note_discarding(enclosure, submission)
        os.makedirs(scratch)
        os.chdir(scratch)
    return {"PWD": os.getcwd()}


def _spawn(command: list[str], variables: dict[str, str], group: int) -> int:
    os.environ.pop("TREADLE_WORKING_DIR", None)
    return os.posix_spawnp(
        command[0],
        command,
        os.environ | variables | {"PYTHONUNBUFFERED": "1"},
        file_actions=[(os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0)],
        setpgroup=group,
        setsigdef=[signal.SIGPIPE, signal.SIGXFSZ],  # Python ignores these two, and the command would inherit that.
    )


def _new_process_group() -> int:
    """Makes a group whose leader exits at once. The group lasts until that process is reaped, or while it has members.

    The command must not lead its group, because a leader cannot start a session. `setsid` would then run its program in
    the background and report success at once.
    """
    if (leader := os.fork()) == 0:
        try:
            os.setpgid(0, 0)
        finally:
            os._exit(0)
    os.waitid(os.P_PID, leader, os.WEXITED | os.WNOWAIT)
    return leader


def _wait(command: int, sleep_while_wanted: Callable[[float | None], bool]) -> int | None:
    """Reaps children until the command has exited, and returns its status, or None once the job is no longer wanted."""
    while True:
        pid, status = os.waitpid(-1, os.WNOHANG)
        if pid == command:
            return _shell_status(status)
        if pid == 0 and not sleep_while_wanted(None):
            return None


def _sleep_while_wanted(
    woken: int, parent_gone: int, stopped: int, lease: _Lease, notices: TextIO, seconds: float | None
) -> bool:
    """Sleeps until a signal comes or the time is up, and returns whether the job is still wanted."""
    limits = [limit for limit in (seconds, lease.enforce()) if limit is not None]
    ready = select.select([sys.stdin, parent_gone, stopped, woken], [], [], min(limits, default=None))[0]
    if stopped in ready:
        print("stopped", file=notices)
        return False
    if woken in ready:
        os.read(woken, 4096)
    return parent_gone not in ready and (sys.stdin not in ready or lease.extend(os.read(sys.stdin.fileno(), 1 << 20)))


def _wait_for_descendants(status: int, sleep_while_wanted: Callable[[float | None], bool], notices: TextIO) -> bool:
    """Waits for what the command has left running. Returns False if the job is no longer wanted before that has exited.

    A forgotten server cannot be told from a filter that has yet to write its file, so neither is ended.
    """
    notice_at: float | None = time.monotonic() + _SECONDS_BEFORE_NOTICE
    while _has_children():
        if notice_at is not None and time.monotonic() >= notice_at and (names := _name_descendants()):
            notice_at = None
            print(
                f"The command has exited with status {status}, and the job is waiting for what it left running: "
                f"{names}. To have such processes ended, submit with --kill-leftovers.",
                file=notices,
            )
        seconds = None if notice_at is None else max(notice_at - time.monotonic(), _POLL_SECONDS)
        if not sleep_while_wanted(seconds):
            return False
    return True


def _name_descendants() -> str:
    return name_processes([pid for pid, _ in _descendants()]) if _has_children() else ""


def _end_descendants(lease: _Lease, after_sigterm: Callable[[], object] = lambda: None) -> None:
    """Sends every descendant SIGTERM, and SIGKILL a few seconds later. Returns when none is left.

    Whole process groups are signalled as soon as they are found, because a busy job leaves this process very little
    time on a CPU. Without a lease there is no SIGTERM, since a handler might clear up what a successor has written.
    """
    grace = min(_SECONDS_BEFORE_KILL, lease.seconds_left())
    kill_at, groups = time.monotonic() + grace, set()
    for _, group in _descendants() if grace and _has_children() else ():
        if group not in groups:
            groups.add(group)
            _signal_group(group, signal.SIGTERM)
        if time.monotonic() >= kill_at:
            break
    after_sigterm()
    while _has_children():
        if time.monotonic() >= kill_at:
            for _, group in _descendants():
                _signal_group(group, signal.SIGKILL)
        time.sleep(_POLL_SECONDS)


def _has_children() -> bool:
    """Reaps the children that have exited, and returns whether any are left."""
    try:
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    except ChildProcessError:
        return False
    return True


def _descendants() -> Iterator[tuple[int, int]]:
    """Yields each descendant's pid and group, after its parent's. Most pids follow this one's, so those come first."""
    me = os.getpid()
    family, unplaced = {me}, dict[int, list[tuple[int, int]]]()
    for pid in sorted(map(int, filter(str.isdigit, os.listdir("/proc"))), key=lambda pid: (pid < me, pid)):
        try:
            with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
                parent, group = map(int, file.read(1024).rpartition(b")")[2].split()[1:3])
        except (OSError, ValueError):  # The process has exited meanwhile.
            continue
        unplaced.setdefault(parent, []).append((pid, group))
        found = unplaced.pop(parent) if parent in family else []
        for descendant, its_group in found:
            family.add(descendant)
            found += unplaced.pop(descendant, [])
            yield descendant, its_group


def _signal_group(group: int, number: int) -> None:
    if group > 0 and group != os.getpgrp():
        with contextlib.suppress(OSError):
            os.killpg(group, number)


def serve_node(scratch: str) -> int:
    line = sys.stdin.buffer.readline()
    if not line.endswith(b"\n"):  # The job was stopped before it had arrived.
        return _SIGNAL_BASE + signal.SIGTERM
    fields = json.loads(line)
    fields["client_folder"] = os.fsdecode(bytes(fields["client_folder"]))
    with open(os.dup(2), "w", buffering=1, encoding="utf-8", errors="backslashreplace") as to_node:
        os.dup2(1, 2)
        return run(scratch, Submission(**fields), to_node)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["pack", folder]:
            pack(folder)
        case _:
            sys.exit("error: The node's Python has another release of Treadle. Install one release for both.")
