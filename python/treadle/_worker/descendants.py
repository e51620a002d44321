"""Finds and kills the processes that an ended worker has left behind.

Each worker carries a mark, which is the soft value of a resource limit that Linux has not enforced since 2.4. Every
descendant inherits the mark, even if it leaves the worker's session, forks twice or clears its environment. The node
gives the zygote a mark of its own, and a worker's mark is that plus the worker's number. The zygote adopts the orphans
of its workers, so it need only look at its own children.
"""

from __future__ import annotations

import contextlib
import os
import resource
import signal
import time
from collections.abc import Container, Iterator
from pathlib import Path

from treadle import _libc

_RLIMIT_LOCKS = 10
_MOST_WORKERS = 1 << 32
_MOST_LISTINGS = 100
_PF_EXITING = 4
_PF_SIGNALED = 0x400
_LONGEST_EXEC_SECONDS = 1
_HELPERS = (b"resource_tracker import main", b"forkserver import main")


def mark_this_worker(number: int) -> None:
    """A worker that starts Python afresh calls this a second time."""
    os.setpgid(0, 0)
    mark, hard = resource.getrlimit(_RLIMIT_LOCKS)
    if mark >= _MOST_WORKERS:
        resource.setrlimit(_RLIMIT_LOCKS, (mark - mark % _MOST_WORKERS + number, hard))


def kill_group(worker_pid: int) -> None:
    """Kills what is left of an ended worker's process group. Linux never reuses the id of a group with members."""
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(worker_pid, signal.SIGKILL)


def kill_orphans(living_workers: Container[int]) -> list[int]:
    """Kills this zygote's children that descend from any worker whose number is not given, and returns their pids.

    The zygote adopts their children in turn, so call this again when they have ended.
    """
    killed = []
    for pid, number in _marked_children(os.getpid()):
        if number not in living_workers:
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)
                killed.append(pid)
    return killed


def left_running(workers: Container[int], zygote: int) -> Iterator[tuple[int, int]]:
    """Yields each process that these workers have left running, with its worker's number. Judge each as it comes.

    One that exits before it is judged leaves its children to the zygote, so the list is read until it has no news.
    """
    seen: set[tuple[int, int]] = set()
    for _ in range(_MOST_LISTINGS):
        news = [child for child in _marked_children(zygote) if child[1] in workers and child not in seen]
        if not news:
            return
        seen.update(news)
        yield from (child for child in news if not _is_idle(child[0]))


def of_this_worker() -> dict[int, int | None]:
    """Gives the calling worker's children, each with its parent thread, and its orphans, which the zygote has."""
    worker, own_number = os.getpid(), resource.getrlimit(_RLIMIT_LOCKS)[0] % _MOST_WORKERS
    threads = map(int, os.listdir("/proc/self/task"))
    children = {pid: thread for thread in threads for pid in _children(worker, thread)}
    found: dict[int, int | None] = {pid: thread for pid, thread in children.items() if is_running(pid)}
    seen = {worker}
    # One that has ended has left its children to the zygote, so that list is read last, and again after such an end.
    for _ in range(_MOST_LISTINGS):
        news = [pid for pid, number in _marked_children(os.getppid()) if number == own_number and pid not in seen]
        seen.update(news)
        running = list(filter(is_running, news))
        found |= dict.fromkeys(running)
        if running == news:
            break
    return found


def of_workers(workers: Container[int]) -> Iterator[int]:
    """Yields these workers of this zygote, and their descendants. Each comes before its children are listed."""
    found = [pid for pid, number in _marked_children(os.getpid()) if number in workers]
    for pid in found:
        yield pid
        found.extend(children_of(pid))


def children_of(pid: int) -> list[int]:
    try:
        return [child for thread in os.listdir(f"/proc/{pid}/task") for child in _children(pid, int(thread))]
    except OSError:
        return []


def is_running(pid: int) -> bool:
    """One that is exiting, or has been killed, counts until it has left its children to the zygote."""
    try:
        fields = _stat_of(pid)
    except OSError as error:
        return isinstance(error, PermissionError)
    is_killed = int(fields[6]) & _PF_SIGNALED or int(fields[28]) & 1 << (signal.SIGKILL - 1)
    is_exiting = int(fields[6]) & _PF_EXITING and int(fields[17]) <= 1  # A program can go on without its main thread.
    return not (is_killed or is_exiting) or bool(children_of(pid))


def _children(pid: int, thread: int) -> list[int]:
    try:
        with open(f"/proc/{pid}/task/{thread}/children", "rb", buffering=0) as file:
            return list(map(int, file.read().split()))
    except OSError:
        return []


def _marked_children(zygote: int) -> Iterator[tuple[int, int]]:
    """Yields the pid of each child that is a worker or descends from one, with that worker's number."""
    with contextlib.suppress(OSError):
        mark = _libc.soft_limit(zygote, _RLIMIT_LOCKS)
        for pid in map(int, Path(f"/proc/{zygote}/task/{zygote}/children").read_text().split()):
            with contextlib.suppress(OSError):
                if 0 < (number := _libc.soft_limit(pid, _RLIMIT_LOCKS) - mark) < _MOST_WORKERS:
                    yield pid, number


def is_helper(pid: int) -> bool:
    """`multiprocessing` keeps helpers for its process's life. No task can wait for them, and they hold no work."""
    try:
        command = _command_of(pid)
    except OSError:
        return False
    return any(start in command for start in _HELPERS)


def _is_idle(pid: int) -> bool:
    """A helper may be exiting already, since its pipe has closed."""
    with contextlib.suppress(OSError):
        return (is_helper(pid) or _is_exiting(pid)) and not children_of(pid)
    return False


def _command_of(pid: int) -> bytes:
    """The result is empty only if the process is exiting, and not during `exec`."""
    deadline = time.monotonic() + _LONGEST_EXEC_SECONDS
    while not (command := Path(f"/proc/{pid}/cmdline").read_bytes()) and not _is_exiting(pid):
        if time.monotonic() > deadline:
            return b"unknown"
        time.sleep(0.001)
    return command


def _is_exiting(pid: int) -> bool:
    fields = _stat_of(pid)
    return bool(int(fields[6]) & _PF_EXITING) and int(fields[17]) <= 1


def _stat_of(pid: int) -> list[bytes]:
    """Returns the fields that follow the name."""
    with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
        return file.read().rpartition(b")")[2].split()
