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
from collections.abc import Container, Sequence
from pathlib import Path

_RLIMIT_LOCKS = 10
_MOST_WORKERS = 1 << 32
_MOST_NAMED = 5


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
    zygote, _ = resource.getrlimit(_RLIMIT_LOCKS)
    killed = []
    with contextlib.suppress(OSError):
        for pid in map(int, Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()):
            with contextlib.suppress(OSError):
                number = resource.prlimit(pid, _RLIMIT_LOCKS)[0] - zygote
                if 0 < number < _MOST_WORKERS and number not in living_workers:
                    os.kill(pid, signal.SIGKILL)
                    killed.append(pid)
    return killed


def name_processes(pids: Sequence[int]) -> str:
    """Names the first few by their programs, on one line. Their arguments may hold secrets."""
    names = []
    for pid in pids[:_MOST_NAMED]:
        with contextlib.suppress(OSError):
            names.append(f"{Path(f'/proc/{pid}/comm').read_text(errors='replace').strip()!r} (pid {pid})")
    return ", ".join(names) + (f" and {len(pids) - len(names)} more" if len(pids) > _MOST_NAMED else "")
