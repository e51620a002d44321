"""Helpers for other processes: checking that one has ended, pausing one, and running a driver that a test talks to."""

import contextlib
import os
import signal
import subprocess
import sys
import textwrap
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import psutil


def is_gone(pid: int) -> bool:
    try:
        process = psutil.Process(pid)
        # The main thread shows as a zombie while the others still hold the process's files and locks.
        return bool(process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1)
    except psutil.NoSuchProcess:
        return True


def freeze(pid: int) -> None:
    """Stops a process with SIGSTOP, and returns once that has taken effect."""
    os.kill(pid, signal.SIGSTOP)
    await_stop(pid)


def await_stop(pid: int) -> None:
    """The kernel gives SIGSTOP to one thread. Until that thread has had a CPU, the others go on answering."""
    # A thread that waits for a stalled disk takes no signal.
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline and not is_gone(pid):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if any("(stopped)" in each.read_text() for each in Path(f"/proc/{pid}/task").glob("*/status")):
                return
        time.sleep(0.001)


@contextlib.contextmanager
def paused(process: "subprocess.Popen[Any]") -> Iterator[None]:
    """Stops the process with SIGSTOP during the block."""
    freeze(process.pid)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


class Driver:
    """A Python program that talks to its test in lines.

    The program calls `say(...)` to send a line, which `hear` returns. Anything else that it prints is ignored.
    """

    PREFIX = "said: "
    PRELUDE = f"import treadle\ndef say(*words): print({PREFIX!r} + ' '.join(map(str, words)), flush=True)\n"

    def __init__(self, program: str, environment: Mapping[str, str] | None = None) -> None:
        command = [sys.executable, "-c", self.PRELUDE + textwrap.dedent(program)]
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment
        )

    def hear(self) -> str:
        assert self.process.stdout
        for line in self.process.stdout:
            if line.startswith(self.PREFIX):
                return line.removeprefix(self.PREFIX).strip()
        raise AssertionError(f"the driver ended with status {self.process.wait()}")

    def resume(self) -> None:
        """Lets the program past an `input()`."""
        assert self.process.stdin
        print(file=self.process.stdin, flush=True)


@contextlib.contextmanager
def driver(program: str, environment: Mapping[str, str] | None = None) -> Iterator[Driver]:
    started = Driver(program, environment)
    with started.process:
        try:
            yield started
        finally:
            started.process.kill()


def has_few_spare_stacks(process: psutil.Process) -> bool:
    """Whether the process has few stacks beyond those of its threads, judging by the stacks' guard pages.

    Each thread has two stacks, one of which is for signals.
    """
    stacks = sum(each.perms == "---p" and each.size <= 64 << 10 for each in process.memory_maps(grouped=False))
    return stacks <= 2 * process.num_threads() + 6


def page_faults(pid: int) -> int:
    with open(f"/proc/{pid}/stat") as stat:
        return int(stat.read().rpartition(")")[2].split()[7])
