"""Lets a test and its tasks signal to each other through files, without relying on the runtime under test."""

import os
import time
from dataclasses import dataclass
from pathlib import Path

from support import eventually


@dataclass(frozen=True)
class Log:
    """A file of lines, to which any process may append."""

    path: Path

    def add(self, line: object = "") -> int:
        """Appends a line, and returns how many lines there are now."""
        with self.path.open("a") as file:
            file.write(f"{line}\n")
        return len(self.lines())

    def lines(self) -> list[str]:
        return self.path.read_text().splitlines() if self.path.exists() else []

    def wait_for(self, count: int) -> list[str]:
        eventually(lambda: len(self.lines()) >= count)
        return self.lines()


@dataclass(frozen=True)
class Gate:
    """Blocks every caller of `hold` until `open` is called, and records which processes have called it."""

    path: Path

    def hold(self) -> None:
        Log(self.path).add(os.getpid())
        while not self.path.with_suffix(".open").exists():
            time.sleep(0.01)

    def open(self) -> None:
        self.path.with_suffix(".open").touch()

    def arrivals(self) -> list[int]:
        """Returns the process id of each caller of `hold` so far."""
        return [int(line) for line in Log(self.path).lines()]

    def wait_for(self, count: int = 1) -> list[int]:
        Log(self.path).wait_for(count)
        return self.arrivals()
