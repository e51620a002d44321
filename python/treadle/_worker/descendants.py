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
import threading
import time
from collections.abc import Container, Iterator
from pathlib import Path

from treadle import _libc

_RLIMIT_LOCKS = 10
_MOST_WORKERS = 1 << 32
_MOST_LISTINGS = 100
_PF_EXITING = 4
_LONGEST_EXEC_SECONDS = 1
_HELPERS = (b"resource_tracker import main", b"forkserver import main")
_SPAWNED = (b"--multiprocessing-fork", b"popen_loky_posix")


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
        yield from (child for child in news if not _is_idle_helper(child[0]))


def of_this_worker() -> list[int]:
    """Lists the calling worker's children, and its orphans, which the zygote has adopted."""
    pids = [pid for pid in _own_children() if not _is_idle_helper(pid)]
    return pids + [pid for pid, _ in left_running({_own_number()}, os.getppid()) if pid != os.getpid()]


def family_of_this_worker() -> dict[int, list[int]]:
    """Gives the children of the calling worker, with its orphans, and of each descendant. It judges none."""
    worker = os.getpid()
    family = {worker: _own_children() + orphans_of_this_worker()}
    unread = list(family[worker])
    while unread:
        if (pid := unread.pop()) not in family:
            family[pid] = _children(pid, pid)
            unread += family[pid]
    return family


def orphans_of_this_worker() -> list[int]:
    worker, own_number = os.getpid(), _own_number()
    return [pid for pid, number in _marked_children(os.getppid()) if number == own_number and pid != worker]


def children_of_this_thread() -> list[int]:
    return _children(os.getpid(), threading.get_native_id())


def _own_number() -> int:
    return resource.getrlimit(_RLIMIT_LOCKS)[0] % _MOST_WORKERS


def _own_children() -> list[int]:
    return [pid for thread in os.listdir("/proc/self/task") for pid in _children(os.getpid(), int(thread))]


def _children(pid: int, thread: int) -> list[int]:
    try:
        with open(f"/proc/{pid}/task/{thread}/children", "rb", buffering=0) as file:
            return list(map(int, file.read().split()))
    except OSError:
        return []


def has_children(pid: int) -> bool:
    try:
        return bool(Path(f"/proc/{pid}/task/{pid}/children").read_bytes())
    except OSError:
        return False


def may_have_a_pool(pid: int) -> bool:
    """Whether this process has the semaphores that a pool's queues need. One that is exiting no longer shows that."""
    try:
        # An exit cuts the listing short with no error, so it is whole only if the process has its memory after it.
        return b"/dev/shm/sem." in _read_from_memory(pid, "maps") or not _read_from_memory(pid, "maps")
    except OSError as error:
        return not isinstance(error, PermissionError)


def is_in_a_pool(pid: int) -> bool:
    """Judges a process whose worker `may_have_a_pool`. A pool outlives the tasks that use it, as joblib's does."""
    try:
        command, children = _read_from_memory(pid, "cmdline"), Path(f"/proc/{pid}/task/{pid}/children").read_bytes()
    except OSError:  # It has exited by itself, since its pipe has closed.
        return True
    # One that was not forked has no semaphores while it starts.
    belongs = any(start in command for start in (*_HELPERS, *_SPAWNED)) or may_have_a_pool(pid)
    return belongs and all(is_in_a_pool(int(child)) for child in children.split())


def _marked_children(zygote: int) -> Iterator[tuple[int, int]]:
    """Yields the pid of each child that is a worker or descends from one, with that worker's number."""
    with contextlib.suppress(OSError):
        mark = _libc.soft_limit(zygote, _RLIMIT_LOCKS)
        for pid in map(int, Path(f"/proc/{zygote}/task/{zygote}/children").read_text().split()):
            with contextlib.suppress(OSError):
                if 0 < (number := _libc.soft_limit(pid, _RLIMIT_LOCKS) - mark) < _MOST_WORKERS:
                    yield pid, number


def _is_idle_helper(pid: int) -> bool:
    """`multiprocessing` keeps helpers for its process's life. No task can wait for them, and they hold no work."""
    try:
        command, children = _read_from_memory(pid, "cmdline"), Path(f"/proc/{pid}/task/{pid}/children").read_bytes()
    except OSError:
        return False
    # A helper may be exiting already, since its pipe has closed. A process that is exiting has no command line.
    return not children and (not command or any(start in command for start in _HELPERS))


def _read_from_memory(pid: int, name: str) -> bytes:
    """Reads `cmdline` or `maps`. The result is empty only if the process is exiting, and not during `exec`."""
    deadline = time.monotonic() + _LONGEST_EXEC_SECONDS
    while not (contents := Path(f"/proc/{pid}", name).read_bytes()):
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
        is_exiting, threads = int(fields[6]) & _PF_EXITING, int(fields[17])
        if is_exiting and threads <= 1:  # A program can go on without its main thread.
            break
        if time.monotonic() > deadline:
            return b"unknown"
        time.sleep(0.001)
    return contents
