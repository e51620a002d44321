"""A named run, whose script a test starts once for each life."""

import collections
import contextlib
import os
import socket
import subprocess
import sys
import textwrap
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from support import command

_PRELUDE = """
import os, signal, socket, sys, time, treadle
LIFE, LARGE = int(os.environ["LIFE"]), 100_000

def ran(name):
    '''Tells the test that a task has run.'''
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(name.encode(), {address})

def marked(function=None, **options):
    decorate = treadle.remote(resume=True, **options)
    return decorate(function) if function else decorate

def finish(refs):
    treadle.wait(refs, num_returns=len(refs), fetch_local=False)

def settle():
    '''Returns once the driver's node has the ledger's last page, which is sent within 10 ms.'''
    for _ in range(2):
        treadle.get(treadle.remote(num_cpus=0)(lambda: time.sleep(0.02)).remote())

def crash_in(*lives):
    if LIFE in lives:
        settle()
        os.kill(os.getpid(), signal.SIGKILL)
"""


class Life(NamedTuple):
    status: int
    ran: dict[str, int]
    stdout: str
    stderr: str


class Run:
    def __init__(self, address: str, folder: Path, listener: socket.socket) -> None:
        self.address, self.folder, self.name = address, folder, os.urandom(4).hex()
        self._listener, self._lives = listener, 0

    def start(self, script: str) -> "subprocess.Popen[str]":
        self._lives += 1
        path = self.folder / "nightly.py"
        path.write_text(_PRELUDE.format(address=self._listener.getsockname()) + textwrap.dedent(script))
        variables = {"TREADLE_ADDRESS": self.address, "TREADLE_RESUME": self.name, "LIFE": str(self._lives)}
        pipes: dict[str, Any] = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        return subprocess.Popen(
            [sys.executable, "-uB", path], cwd=self.folder, env=os.environ | variables, text=True, **pipes
        )

    def live(self, script: str, status: int = 0) -> Life:
        """Runs the script to its end, which must have this exit status."""
        with self.start(script) as process:
            try:
                stdout, stderr = process.communicate(timeout=100)
            finally:
                process.kill()
        assert process.returncode == status, stderr
        return Life(process.returncode, self.take_runs(), stdout, stderr)

    def take_runs(self) -> dict[str, int]:
        """Counts the calls of `ran` since this was last called."""
        counts: collections.Counter[str] = collections.Counter()
        with contextlib.suppress(BlockingIOError):
            while True:
                counts[self._listener.recv(100, socket.MSG_DONTWAIT).decode()] += 1
        return dict(counts)

    def listed(self) -> list[Any]:
        return [run for run in command.ask("jobs", "--address", self.address)["runs"] if run["name"] == self.name]


@contextlib.contextmanager
def named_run(address: str, folder: Path) -> Iterator[Run]:
    with socket.socket(type=socket.SOCK_DGRAM) as listener:
        listener.bind(("127.0.0.1", 0))
        yield Run(address, folder, listener)
