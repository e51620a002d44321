"""Names and dates processes, for the notices that say what a job waits for, and what was killed."""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path

_MOST_NAMED = 5


def start_of_process(pid: int | str) -> float:
    """Returns a time by which the process had started, in seconds of `CLOCK_BOOTTIME`."""
    ticks = int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[19]) + 1  # The kernel rounds down.
    return ticks / os.sysconf("SC_CLK_TCK")


def name_processes(pids: Sequence[int]) -> str:
    """Names the first few by their programs, on one line. Their arguments may hold secrets."""
    names = []
    for pid in pids[:_MOST_NAMED]:
        with contextlib.suppress(OSError):
            names.append(f"{Path(f'/proc/{pid}/comm').read_text(errors='replace').strip()!r} (pid {pid})")
    return ", ".join(names) + (f" and {len(pids) - len(names)} more" if len(pids) > _MOST_NAMED else "")
