"""The Python side of `treadle submit`.

`python -m treadle._job_runner pack FOLDER` writes an archive of a job's working folder to standard output.

`python -m treadle._job_runner run SCRATCH` is how a node runs a submitted job. The runner reads a `Submission` and
the archive from its standard input, runs the command, and exits with the command's status. If its standard input closes
first, because the job was stopped or the node is gone, it ends the command. In both cases it also ends every process
that the command has started, and removes the folder SCRATCH. If the command has exited by itself, those processes are
first given time to finish, and the job does not succeed if one has to be ended with its output unfinished.

The runner is two processes, each of which adopts orphans, and ends the command if the other is killed.
"""

from __future__ import annotations

import contextlib
import ctypes
import json
import os
import select
import shutil
import signal
import stat
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from treadle._runtime_env import archives
from treadle._runtime_env.places import Places
from treadle.exceptions import RuntimeEnvSetupError

_PR_SET_CHILD_SUBREAPER = 36
_SECONDS_BEFORE_KILL = 3.0
# After the command has exited, what it has left running gets this long to finish. A filter gets longer.
_SECONDS_TO_FINISH, _MINUTES_FOR_FILTERS = 3.0, 10
_POLL_SECONDS = 0.02
# These are the statuses that a shell gives.
_CANNOT_RUN, _NOT_FOUND, _SIGNAL_BASE = 126, 127, 128
_OUTCOME_UNKNOWN = 75


class Submission(NamedTuple):
    """What to run. It arrives as one line of JSON, because every user of the machine can read a process's arguments."""

    command: list[str]
    archive_bytes: int
    client_folder: str
    client_folder_identity: str | None
    client_user: str | None


class _Descendant(NamedTuple):
    pid: int
    group: int
    root: int
    """The runner's child that this process is, or descends from."""
    birth: tuple[int, int]
    """This is greater for a younger process."""


def pack(folder: str) -> None:
    if not os.path.isdir(folder):
        sys.exit(f"{folder} is not a folder")
    try:
        sys.stdout.buffer.write(archives.pack(Path(os.path.abspath(folder)), under="", excludes=()))
    except RuntimeEnvSetupError as error:
        sys.exit(str(error))


def run(scratch: str, submission: Submission) -> int:
    command = submission.command
    # A process that signals its parent must not end the runner. Unlike SIG_IGN, a handler is not inherited.
    for number in (signal.SIGCHLD, signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda _number, _frame: None)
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
        variables = _enter_folder(scratch, sys.stdin.buffer.read(submission.archive_bytes), submission)
        status = _wait(_spawn(command, variables), woken, parent_gone)
        if status is None:
            return _SIGNAL_BASE + signal.SIGTERM
        is_complete = _let_descendants_finish(woken, parent_gone)
        if not submission.archive_bytes and (name := _first_file_in(scratch)):
            print(
                f"treadle: the job could not run in {submission.client_folder}, so the files that it has left in its "
                f"current folder, such as {name}, are deleted. Write results by absolute paths, and remove the rest",
                file=sys.stderr,
            )
            is_complete = False
        return status or (0 if is_complete else _OUTCOME_UNKNOWN)
    except (OSError, RuntimeEnvSetupError) as error:
        print(f"treadle: cannot run {command[0]} at {os.environ['TREADLE_ADDRESS']}: {error}", file=sys.stderr)
        return _NOT_FOUND if isinstance(error, FileNotFoundError) else _CANNOT_RUN
    finally:
        _end_descendants()
        shutil.rmtree(scratch, ignore_errors=True)


def _first_file_in(folder: str) -> str | None:
    return next((name for _, _, names in os.walk(folder) for name in names), None)


def _adopt_orphans() -> None:
    """Makes orphaned descendants this process's children, so that not even a daemon can escape."""
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, *map(ctypes.c_ulong, (1, 0, 0, 0)))


def _shell_status(wait_status: int) -> int:
    code = os.waitstatus_to_exitcode(wait_status)
    return code if code >= 0 else _SIGNAL_BASE - code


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
    except OSError as error:
        if isinstance(error, PermissionError):
            print(f"treadle: not running in {folder}, as the node may not enter it. Use --working-dir", file=sys.stderr)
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
        setpgroup=_new_process_group(),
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


def _wait(command: int, woken: int, parent_gone: int) -> int | None:
    """Reaps children until the command has exited, and returns its status, or None once the job is no longer wanted."""
    while True:
        pid, status = os.waitpid(-1, os.WNOHANG)
        if pid == command:
            return _shell_status(status)
        if pid == 0 and not _sleep_while_wanted(woken, parent_gone):
            return None


def _sleep_while_wanted(woken: int, parent_gone: int, seconds: float | None = None) -> bool:
    """Sleeps until a signal comes or the time is up, and returns whether the job is still wanted."""
    ready = select.select([sys.stdin, parent_gone, woken], [], [], seconds)[0]
    if ready == [woken]:
        os.read(woken, 4096)
    return ready in ([], [woken])


def _let_descendants_finish(woken: int, parent_gone: int) -> bool:
    """Waits for what the command has left running, and returns False if the job's output may be incomplete.

    A shell exits without waiting for a filter such as `>(gzip > file)`, which may have much left to write. Any other
    process may be what keeps a filter's input from ending, so the others are ended first.
    """
    exited_at, was_finishing, is_complete = time.monotonic(), True, True
    while _has_children():
        processes = list(_descendants())
        unwanted, is_finishing, cuts_input_short = _plan_ending(processes)
        waited = time.monotonic() - exited_at
        # A single look can miss the moment at which one filter's exit ends the next one's input.
        if waited >= _SECONDS_TO_FINISH and not is_finishing and not was_finishing:
            pids = {process.pid for process in processes if process.root in unwanted}
            if is_complete and (names := _unfinished_writers(pids, processes)):
                is_complete = False
                print(
                    "treadle: the job's output may be incomplete, because processes that wrote to a file or a pipe "
                    f"still ran after the command's exit, and were ended: {', '.join(sorted(names))}. Make the command "
                    "wait for them, or end them itself",
                    file=sys.stderr,
                )
            if len(pids) == len(processes):
                break
            if cuts_input_short and is_complete:
                is_complete = False
                print(
                    "treadle: the job's output may be incomplete, because a process that wrote to a named pipe still "
                    "ran after the command's exit, and was ended. Make the command wait for it",
                    file=sys.stderr,
                )
            _end_only(pids)
            is_finishing = True
        elif waited >= 60 * _MINUTES_FOR_FILTERS:
            print(
                f"treadle: the job's output may be incomplete, because a process that reads a pipe still ran "
                f"{_MINUTES_FOR_FILTERS} minutes after the command's exit, and was ended. Make the command wait for "
                "it, or give it /dev/null as its standard input",
                file=sys.stderr,
            )
            return False
        was_finishing = is_finishing
        if _has_children() and not _sleep_while_wanted(woken, parent_gone, seconds=0.5):
            return False
    return is_complete


class _Plan(NamedTuple):
    unwanted: set[int]
    """The roots to end first."""
    is_finishing: bool
    """Whether some process's input has no writer left in the job."""
    cuts_input_short: bool
    """Whether what is spared may be a pipeline's later stage, joined to an unwanted one by a named pipe."""


def _plan_ending(processes: list[_Descendant]) -> _Plan:
    """A filter is a root that reads a pipe, as its standard input or by name.

    It is started before what writes to it, unlike a later stage of a pipeline, which shares the fate of the stage
    before it, or it would take that stage's end for the end of the data.
    """
    inputs, writers = [], dict[tuple[int, int], dict[int, bool]]()
    for process in sorted(processes, key=lambda process: process.birth):
        for descriptor, pipe, is_named, is_written in _pipes_of(process.pid):
            if is_written:
                is_output = writers.setdefault(pipe, {})
                is_output[process.root] = is_output.get(process.root, False) or descriptor == 1
            elif is_named or descriptor == 0:
                inputs.append((process, pipe, is_named))
    births = {process.pid: process.birth for process in processes}
    filters, feeders, producers, stages = set[int](), set[int](), set[int](), dict[int, set[int]]()
    for reader, pipe, is_named in inputs:
        roots = writers.get(pipe, {})
        earlier = {root for root in roots if births[root] < births[reader.root]}
        if is_named:
            filters.add(reader.root)
            feeders.update(roots)
            producers.update(root for root in earlier if roots[root])
        elif reader.pid == reader.root and earlier <= filters:
            filters.add(reader.root)
            feeders.update(roots.keys() - earlier)
            stages[reader.root] = earlier
    others = {process.root for process in processes} - filters
    # If only filters are left, and each waits for another, the youngest of those that are waited for gives way.
    unwanted = others or set(sorted(feeders, key=births.__getitem__)[-1:])
    for stage, earlier in stages.items():
        if earlier & unwanted:
            unwanted.add(stage)
    return _Plan(unwanted, any(pipe not in writers for _, pipe, _ in inputs), bool(producers & unwanted))


def _unfinished_writers(pids: set[int], processes: list[_Descendant]) -> set[str]:
    """Names those of `pids` that have a file open for writing, or have begun to write and feed another's input.

    A process that has never written anything may only have inherited its pipe. A deleted file is nobody's output.
    `sleep` has no output, and a watchdog that its script has killed leaves one behind.
    """
    readers, names = dict[tuple[int, int], set[int]](), set[str]()
    for process in processes:
        for descriptor, pipe, is_named, is_written in _pipes_of(process.pid):
            if not is_written and (is_named or descriptor == 0):
                readers.setdefault(pipe, set()).add(process.pid)
    for pid in pids:
        with contextlib.suppress(OSError):
            outputs = [file for _, _, file, is_written in _open_files_of(pid) if is_written]
            has_file = any(stat.S_ISREG(file.st_mode) and file.st_nlink for file in outputs)
            has_reader = any(readers.get((file.st_dev, file.st_ino), set()) - {pid} for file in outputs)
            if has_file or (has_reader and "wchar: 0\n" not in Path(f"/proc/{pid}/io").read_text()):
                names.add(Path(f"/proc/{pid}/comm").read_text(errors="replace").strip())
    return names - {"sleep"}


def _pipes_of(pid: int) -> Iterator[tuple[int, tuple[int, int], bool, bool]]:
    """Yields each open pipe's descriptor and identity, whether it has a name, and whether it is open for writing."""
    for descriptor, path, file, is_written in _open_files_of(pid):
        if stat.S_ISFIFO(file.st_mode):
            yield descriptor, (file.st_dev, file.st_ino), path.is_absolute(), is_written


def _open_files_of(pid: int) -> Iterator[tuple[int, Path, os.stat_result, bool]]:
    """Yields each open file's descriptor, path and status, and whether it is open for writing."""
    with contextlib.suppress(OSError):
        for descriptor in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                link = Path(f"/proc/{pid}/fd/{descriptor}")
                yield int(descriptor), link.readlink(), link.stat(), bool(link.lstat().st_mode & stat.S_IWUSR)


def _end_only(pids: set[int]) -> None:
    """Sends these descendants SIGTERM, and SIGKILL if they are still there a few seconds later."""
    kill_at = time.monotonic() + _SECONDS_BEFORE_KILL
    _signal_together(pids, signal.SIGTERM)
    while pids and _has_children() and time.monotonic() < kill_at:
        time.sleep(_POLL_SECONDS)
        pids = pids & {process.pid for process in _descendants()}
    _signal_together(pids & {process.pid for process in _descendants()}, signal.SIGKILL)


def _signal_together(pids: set[int], number: int) -> None:
    """Stops the processes first, so that none can see another's end before it has its own signal."""
    for each in (signal.SIGSTOP, number, signal.SIGCONT):
        for pid in pids:
            with contextlib.suppress(OSError):
                os.kill(pid, each)


def _end_descendants() -> None:
    """Sends every descendant SIGTERM, and SIGKILL a few seconds later. Returns when none is left.

    Whole process groups are signalled as soon as they are found, because a busy job leaves this process very little
    time on a CPU.
    """
    kill_at, groups = time.monotonic() + _SECONDS_BEFORE_KILL, set()
    for _, group, *_ in _descendants() if _has_children() else ():
        if group not in groups:
            groups.add(group)
            _signal_group(group, signal.SIGTERM)
        if time.monotonic() >= kill_at:
            break
    while _has_children():
        if time.monotonic() >= kill_at:
            for _, group, *_ in _descendants():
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


def _descendants() -> Iterator[_Descendant]:
    """Yields each descendant after its parent. Most pids follow this one's, so those come first."""
    me = os.getpid()
    roots, unplaced = dict[int, int](), dict[int, list[tuple[int, int, int, int]]]()
    for pid in sorted(map(int, filter(str.isdigit, os.listdir("/proc"))), key=lambda pid: (pid < me, pid)):
        try:
            with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
                fields = file.read(1024).rpartition(b")")[2].split()
            parent, group, started = int(fields[1]), int(fields[2]), int(fields[19])
        except (OSError, IndexError):  # The process has exited meanwhile.
            continue
        unplaced.setdefault(parent, []).append((pid, group, parent, started))
        found = unplaced.pop(parent) if parent == me or parent in roots else []
        for descendant, its_group, its_parent, its_start in found:
            roots[descendant] = roots.get(its_parent, descendant)
            found += unplaced.pop(descendant, [])
            yield _Descendant(descendant, its_group, roots[descendant], (its_start, descendant))


def _signal_group(group: int, number: int) -> None:
    if group > 0 and group != os.getpgrp():
        with contextlib.suppress(OSError):
            os.killpg(group, number)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["pack", folder]:
            pack(folder)
        case ["run", scratch]:
            line = sys.stdin.buffer.readline()
            if not line.endswith(b"\n"):  # The job was stopped before it had arrived.
                sys.exit(_SIGNAL_BASE + signal.SIGTERM)
            fields = json.loads(line)
            fields["client_folder"] = os.fsdecode(bytes(fields["client_folder"]))
            sys.exit(run(scratch, Submission(**fields)))
