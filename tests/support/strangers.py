"""Acts as another user of the machine, who has no key. That needs root."""

import contextlib
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from support.needs import cannot_run

STRANGER = 54321


@contextlib.contextmanager
def public_folder() -> Iterator[Path]:
    """A folder in which anyone may make files, like /tmp."""
    if os.geteuid() != 0:
        cannot_run("acting as another user needs root")
    with tempfile.TemporaryDirectory(prefix="public-", dir="/tmp") as folder:
        os.chmod(folder, 0o1777)
        yield Path(folder)


def as_stranger(script: str) -> str:
    """Runs a shell script as the other user, and returns what it printed."""
    done = subprocess.run(
        ["sh", "-c", script],
        capture_output=True,
        errors="replace",
        cwd="/",
        user=STRANGER,
        group=STRANGER,
        extra_groups=[],
        umask=0o022,
    )
    return done.stdout


def plant(path: Path, text: str) -> None:
    """Makes a file of the other user's, with the folders that it needs."""
    as_stranger(f"mkdir -p {path.parent}; cat > {path} <<'END'\n{text}\nEND")
    assert path.stat().st_uid == STRANGER
