"""Real memory control groups, inside the group of the process that runs the tests."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from support import eventually
from support.needs import cannot_run


def _own_group() -> tuple[Path, str]:
    """Returns this process's group, and the name of the file that holds a group's limit."""
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    if "memory" in paths:
        return Path("/sys/fs/cgroup/memory" + paths["memory"]), "memory.limit_in_bytes"
    return Path("/sys/fs/cgroup" + paths[""]), "memory.max"


class MemoryGroups:
    """Makes groups, and removes them on exit. Their processes must have ended by then."""

    def __init__(self) -> None:
        self._own, self._limit_file = _own_group()
        self._made: list[Path] = []

    def __enter__(self) -> "MemoryGroups":
        return self

    def __exit__(self, *exception: object) -> None:
        eventually(lambda: not any((group / "cgroup.procs").read_text() for group in self._made))
        for group in self._made:
            group.rmdir()

    def kills_by_kernel(self) -> int:
        name = "memory.events" if self._limit_file == "memory.max" else "memory.oom_control"
        counts = [dict(line.split() for line in (group / name).read_text().splitlines()) for group in self._made]
        return sum(int(count["oom_kill"]) for count in counts)

    def latest(self) -> Path:
        return self._made[-1]

    def add_to_latest(self, pid: int) -> None:
        (self.latest() / "cgroup.procs").write_text(str(pid))

    @contextlib.contextmanager
    def new(self, limit: int) -> Iterator[None]:
        """The processes that are started inside this block share a new group with this limit."""
        group = self._own / f"treadle-{os.urandom(4).hex()}"
        try:
            group.mkdir()
            self._made.append(group)
            (group / self._limit_file).write_text(str(limit))
        except OSError:
            cannot_run("a memory limit needs root, and a control group that may have groups inside it")
        (group / "cgroup.procs").write_text("0")
        try:
            yield
        finally:
            (self._own / "cgroup.procs").write_text("0")
