"""Compares what a writer has left with a direct write, and ends a write at a chosen point."""

import os
import re
import signal
from pathlib import Path
from typing import Any

POINTS = ("staged", "committing", "committed")
_MARKER = re.compile(r"_started_treadle_[0-9a-f]{32}")


def tree_of(folder: Path) -> dict[str, tuple[Any, ...]]:
    """Returns all that any reader could find under the folder, with who may read it. A folder's content is None."""
    return {
        str(path.relative_to(folder)): (
            path.read_bytes() if path.is_file() else None,
            oct(path.stat().st_mode),
            path.stat().st_gid,
            {name: os.getxattr(path, name) for name in os.listxattr(path)},
        )
        for path in folder.rglob("*")
    }


def files_under(folder: Path) -> dict[str, tuple[Any, ...]]:
    """Leaves out markers and their signs."""
    files = {name: entry for name, entry in tree_of(folder).items() if entry[0] is not None}
    return {
        name: entry for name, entry in files.items() if not _MARKER.fullmatch(Path(name).stem) or ".treadle-" in name
    }


def markers_in(folder: Path) -> list[str]:
    return sorted(str(path) for path in folder.iterdir() if _MARKER.fullmatch(path.name))


def end_write_at(point: str, how: str, patch: Any = setattr) -> None:
    """Makes this process "raise" or "die" when its next batch of files has reached one of the `POINTS`."""
    from treadle._output.staging import Staging

    start_commit = Staging.start_commit

    def start_and_end(staging: Any, batch: Any) -> Any:
        if not batch.files:
            return start_commit(staging, batch)
        if point != "staged":
            commit = start_commit(staging, batch)
        if point == "committed":
            commit.finish()
        if how == "die":
            signal.raise_signal(signal.SIGKILL)
        raise InterruptedError

    patch(Staging, "start_commit", start_and_end)
