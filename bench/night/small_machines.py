"""Stands in for small machines, as root. Each has a network namespace, one core and a limit on its memory.

Each runs its own copy of the node's program, whose pages count towards that limit. A shared copy would never be
evicted, as it is on a real machine that is short of memory. The nodes lack root's right to priority and locked memory.
"""

import contextlib
import itertools
import os
import shlex
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

from timetable import BENCH

sys.path.append(str(BENCH.parent / "tests"))
from faultkit import Fleet
from faultkit.fleet import Member
from support.control_groups import MemoryGroups
from treadle import _daemon

UNPRIVILEGED = ["prlimit", f"--memlock={8 << 20}", "setpriv", "--bounding-set=-sys_nice,-ipc_lock"]


class SmallMachines:
    def __init__(self, fleet: Fleet, groups: MemoryGroups, cores: list[int], memory: int) -> None:
        self.fleet, self.groups = fleet, groups
        self.core_of: dict[Member, int] = {}
        self._cores, self._memory = itertools.cycle(cores), memory
        self._programs = fleet.folder / "programs"
        shutil.copytree(_daemon.PROGRAM.parent, self._programs)
        subprocess.run(["strip", "--strip-debug", *self._programs.iterdir()], check=True)

    def add(self) -> Member:
        core, host = next(self._cores), self.fleet.network.add_host()
        programs = self.fleet.folder / f"programs-{len(self.core_of)}"
        launcher = programs / "launch"
        with self.groups.new(self._memory):
            subprocess.run(["cp", "--recursive", self._programs, programs], check=True)
            subprocess.run(["sync", programs / "treadle"], check=True)
        joins = f"echo 0 > {self.groups.latest() / 'cgroup.procs'}"
        runs = shlex.join(["taskset", "--cpu-list", str(core), *UNPRIVILEGED, str(programs / "treadle")])
        # A file that this process had open for writing could not be run while another thread's child had it too.
        subprocess.run(["install", "/dev/stdin", launcher], input=f'#!/bin/sh\n{joins}\nexec {runs} "$@"\n', text=True)
        with mock.patch.object(_daemon, "PROGRAM", launcher):
            node = self.fleet.start_on(host)
        self.core_of[node] = core
        return node

    def launch(self, node: Member, program: str, *words: object) -> subprocess.Popen:
        """Runs one of the benchmarks' programs on a node's machine, though outside the limit on its memory."""
        command = ["taskset", "--cpu-list", self.core_of[node], sys.executable, BENCH / program, *words]
        with node.host.entered():
            return subprocess.Popen(
                [*map(str, command), "--address", node.address], stdout=subprocess.PIPE, start_new_session=True
            )


@contextlib.contextmanager
def small_machines(cores: list[int], memory: int) -> Iterator[SmallMachines]:
    with MemoryGroups() as groups, Fleet(networked=True, object_store_memory=None) as fleet:
        yield SmallMachines(fleet, groups, cores, memory)


def disk_faults(node: Member, thread_name: str) -> int:
    """Returns how often the node's threads of this name have waited for a page to be read from the disk."""
    faults = 0
    for thread in os.listdir(f"/proc/{node.pid}/task"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name, _, fields = Path(f"/proc/{node.pid}/task/{thread}/stat").read_text().rpartition(")")
            faults += int(fields.split()[9]) if name.endswith(f"({thread_name}") else 0
    return faults
