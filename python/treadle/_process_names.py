"""Names processes in the notices that say what a job waits for, and what was killed."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

_MOST_NAMED = 5


def name_processes(pids: Sequence[int]) -> str:
    """Names the first few by their programs, on one line. Their arguments may hold secrets."""
    names = []
    for pid in pids[:_MOST_NAMED]:
        with contextlib.suppress(OSError):
            names.append(f"{Path(f'/proc/{pid}/comm').read_text(errors='replace').strip()!r} (pid {pid})")
    return ", ".join(names) + (f" and {len(pids) - len(names)} more" if len(pids) > _MOST_NAMED else "")
