"""Helpers for the benchmarks that run on one machine: running a command, starting nodes and measuring memory."""

import contextlib
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import patch

BENCH = Path(__file__).resolve().parent
TREADLE = Path(sys.executable).with_name("treadle")
MIB = 1 << 20


def output_of(*command: object) -> list[str]:
    """Runs a command in bench/, where Spark can import the job, and returns its output. A failure is fatal."""
    words = list(map(str, command))
    done = subprocess.run(words, cwd=BENCH, stdout=subprocess.PIPE, text=True)
    if done.returncode != 0:
        sys.exit(f"{' '.join(words)} failed:\n{done.stdout}")
    return done.stdout.splitlines()


@contextlib.contextmanager
def cluster(nodes: int, *options: str, cpus: int = 1) -> Iterator[str | None]:
    """Starts nodes in a state folder of their own, so that `init()` finds these and no others.

    It yields the first node's address. If `nodes` is 0, each `init()` starts a node for itself.
    """
    with tempfile.TemporaryDirectory(prefix="treadle-") as home, patch.dict(os.environ, TREADLE_HOME=home):
        os.environ.pop("TREADLE_ADDRESS", None)
        try:
            yield output_of(TREADLE, "up", "--nodes", nodes, "--cpus", cpus, *options)[-1] if nodes else None
        finally:
            output_of(TREADLE, "down")


def fields(path: str, *names: str) -> int:
    """Returns the sum, in bytes, of the named lines of a file in /proc."""
    return sum(int(line.split()[1]) << 10 for line in Path(path).read_text().splitlines() if line.startswith(names))


def own_bytes(pid: int) -> int:
    """Returns a process's anonymous memory, plus each shared-memory file that it has open, whether mapped or not."""
    files = {}
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(descriptor).startswith("/memfd:"):
                status = descriptor.stat()
                files[status.st_ino] = status.st_blocks * 512
    status_file = f"/proc/{pid}/status"
    return fields(status_file, "RssAnon") + max(sum(files.values()), fields(status_file, "RssShmem"))
