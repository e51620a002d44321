"""Deals faults from a shuffled deck, one at a time, and writes each into the history."""

import contextlib
import os
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

import psutil

from check import journal
from check.cluster import Cluster, Machine, signal_all
from check.driver import FINISH_S
from check.history import BOUND_S, HEAL_S, PAUSE_S
from check.onlooker import Onlooker

# Long enough that a waiter who is freed only by the fault's end is late.
_LONG_S = BOUND_S + 8
# For each so many seconds of the deck, there is an ambush after it.
_AMBUSH_EVERY_S = 200
_CLOCK_ERRORS_S = (20, 2 * 3600, 400 * 86400)
_WAYS = ("both", "in", "out")
_Fault = Callable[[float], None]


class Nemesis:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self._cluster, self._chance = cluster, Random(seed)
        self._onlooker = Onlooker(cluster.history)

    def run(self, seconds: float) -> None:
        self._await_drivers()
        until = time.time() + seconds
        while time.time() < until:
            for fault, length in self._deck():
                if time.time() + length < until:
                    time.sleep(self._chance.uniform(1, 3))
                    fault(length)
                    self._onlooker.await_waiters()
        time.sleep(5)
        for _ in range(int(seconds // _AMBUSH_EVERY_S) if self._cluster.network else 0):
            self._ambush()

    def _deck(self) -> list[tuple[_Fault, float]]:
        pauses: list[_Fault] = [self._freeze_node, self._freeze_owner, self._freeze_driver]
        cuts: list[_Fault] = [partial(self._cut, way, 1) for way in _WAYS]
        cuts = [*cuts, partial(self._cut, "both", 2), self._cut_owner] if self._cluster.network else []
        kills: list[_Fault] = [partial(self._kill_nodes, 1, empty) for empty in (False, True) * 4]
        kills += [partial(self._kill_nodes, 2, True), self._kill_driver, *[self._kill_workers, self._kill_owner] * 3]
        kills += [self._roll_back_node] * 2
        pauses_only: list[_Fault] = [self._freeze_node, self._freeze_cluster, self._freeze_workers]
        deck = [(fault, self._chance.uniform(0, 3)) for fault in kills]
        deck += [(fault, self._chance.choice([1, 3, 6, PAUSE_S - 0.2])) for fault in pauses + pauses_only]
        deck += [(fault, self._chance.choice([1, 3, 6, 14])) for fault in cuts * 2]
        deck += [(fault, _LONG_S) for fault in self._chance.sample([*pauses, *cuts, kills[0]], 3)]
        deck += [(fault, 120) for fault in cuts[:1] if self._chance.random() < 0.2]
        deck += [(self._jump_clocks, 3)] * 3
        deck += [(self._damage_files, 3), (self._drain, BOUND_S)]
        if self._cluster.network:
            # Such a cut is felt only after 15 to 25 s, so most are long.
            deck += [(partial(self._part, *sizes), _LONG_S) for sizes in ((1, 1), (2, 2))]
            deck += [(partial(self._part, 1, 2), self._chance.choice([6, 14, 22]))]
        if self._cluster.nodes[0].disk:
            counts = sorted({1, 2, 3, len(self._cluster.nodes) - 1, len(self._cluster.nodes)})
            disks: list[_Fault] = [partial(self._fill_disks, count) for count in counts]
            deck += [(fault, self._chance.choice([6, 14])) for fault in [*disks, self._stall_disk]]
        self._chance.shuffle(deck)
        return deck

    def _kill_nodes(self, count: int, empty: bool, seconds: float) -> None:
        machines = self._chance.sample(self._cluster.nodes, count)
        with self._noted("kill", f"{count} killed, back with {'no' if empty else 'the old'} folder", machines):
            for machine in machines:
                self._cluster.kill_node(machine)
            time.sleep(seconds)
            for machine in machines:
                machine.back_up()
                self._cluster.start_node(machine, empty=empty)

    def _roll_back_node(self, seconds: float) -> None:
        """To the folder that an earlier node left on that host or, if none was killed yet, to that of 3 s ago."""
        backed_up = [machine for machine in self._cluster.nodes if machine.backup.exists()]
        machine = self._chance.choice(backed_up or self._cluster.nodes)
        if not backed_up:
            machine.back_up()
            time.sleep(3)
        with self._noted("kill", "1 killed, back with an older copy of its folder", [machine]):
            self._cluster.kill_node(machine)
            time.sleep(seconds)
            machine.restore()
            self._cluster.start_node(machine)

    def _cut(self, way: str, count: int, seconds: float) -> None:
        self._cut_off(str(count), self._sample(self._cluster.machines, count), way, seconds)

    def _cut_owner(self, seconds: float) -> None:
        for machine, _ in self._a_lender():
            self._cut_off("owner", [machine], self._chance.choice(_WAYS), seconds)

    def _cut_off(self, whom: str, machines: Sequence[Machine], way: str, seconds: float) -> None:
        assert self._cluster.network
        rest = [each for each in self._cluster.machines if each not in machines]
        with self._probed(machines, rest[:2]), self._noted("cut", f"{whom} cut off, {way}", machines):
            self._cluster.cut(machines, rest, way)
            time.sleep(seconds)
            self._cluster.network.heal()

    def _part(self, near_count: int, far_count: int, seconds: float) -> None:
        """Parts two groups from each other alone. The rest, a node among them, reach both and see no cut."""
        assert self._cluster.network
        bystander = self._chance.choice(self._cluster.nodes)
        others = [machine for machine in self._cluster.machines if machine is not bystander]
        parted = self._sample(others, near_count + far_count)
        near, far, way = parted[:near_count], parted[near_count:], self._chance.choice(["both", "out"])
        sides = [[machine.name for machine in side] for side in (near, far)]
        label = f"{near_count} parted from {far_count} only, {way}"
        with self._probed(near, far), self._noted("cut", label, parted, sides=sides):
            self._cluster.cut(near, far, way)
            time.sleep(seconds)
            self._cluster.network.heal()

    def _ambush(self) -> None:
        """Parts a node from all others but one, just when a new driver on each of the two is ready for that."""
        assert self._cluster.network
        near, bystander, *far = self._chance.sample(self._cluster.nodes, len(self._cluster.nodes))
        way, sides = self._chance.choice(_WAYS), [[near.name], [machine.name for machine in far]]
        drivers: list[psutil.Popen] = []
        with self._probed([near], far):
            for machine in (bystander, near):
                drivers.append(self._cluster.launch_driver(machine, [f"--ambush={near.name}"]))
                self._onlooker.await_all("poised", {drivers[-1].pid})
            with self._noted("cut", f"1 parted from all nodes but 1, {way}", [near, *far], sides=sides):
                self._cluster.cut([near], far, way)
                for driver in drivers:
                    driver.send_signal(signal.SIGUSR1)
                time.sleep(_LONG_S)
                self._cluster.network.heal()
        self._onlooker.await_waiters()
        time.sleep(HEAL_S)
        signal_all(drivers, "terminate")
        psutil.wait_procs(drivers, timeout=FINISH_S + 40)

    def _fill_disks(self, count: int, seconds: float) -> None:
        """They are topped up, since a node makes room whenever it deletes a file."""
        machines = self._chance.sample(self._cluster.nodes, count)
        disks = [machine.disk for machine in machines if machine.disk]
        with self._noted("full", f"{count} with a full disk", machines):
            until = time.time() + seconds
            while time.time() < until:
                for disk in disks:
                    disk.fill()
                time.sleep(0.1)
            for disk in disks:
                (disk.path / "filler").unlink()

    def _stall_disk(self, seconds: float) -> None:
        machine = self._chance.choice(self._cluster.nodes)
        assert machine.disk
        with self._noted("stall", "disk stalled", [machine]):
            machine.disk.stall()
            time.sleep(seconds)
            machine.disk.resume()

    def _damage_files(self, seconds: float) -> None:
        """A bit in the middle of each of one node's spilled files."""
        spills = {machine.name: list(machine.node_folder.glob("spill/*")) for machine in self._cluster.nodes}
        machine = max(self._cluster.nodes, key=lambda each: len(spills[each.name]))
        if spills[machine.name]:
            with self._noted("damage", "spilled files damaged", [machine]):
                for path in spills[machine.name]:
                    _flip_a_bit(path)
                time.sleep(seconds)

    def _drain(self, _seconds: float) -> None:
        machine = self._chance.choice(self._cluster.nodes)
        with self._noted("drain", "node drained", [machine]):
            self._cluster.drain_node(machine)
            self._cluster.start_node(machine)

    def _jump_clocks(self, seconds: float) -> None:
        """They stay wrong, through the faults that follow."""
        machines = self._chance.sample(self._cluster.machines, 3)
        with self._noted("clock", "3 clocks set wrong", machines):
            for machine in machines:
                machine.clock.set_wrong_by(self._chance.choice([-1, 1]) * self._chance.choice(_CLOCK_ERRORS_S))
            time.sleep(seconds)

    def _freeze_node(self, seconds: float) -> None:
        machine = self._chance.choice(self._cluster.nodes)
        with self._noted("freeze", "node frozen", [machine]):
            _freeze(machine.node_processes(), seconds)

    def _freeze_cluster(self, seconds: float) -> None:
        # Listed beforehand: that takes long enough to make a harmless pause look like one that excuses errors.
        processes = [each for machine in self._cluster.nodes for each in machine.node_processes()]
        with self._noted("freeze", "all nodes frozen", self._cluster.nodes):
            _freeze(processes, seconds)

    def _freeze_workers(self, seconds: float) -> None:
        self._freeze_processes("workers frozen", self._some_workers(), seconds)

    def _freeze_owner(self, seconds: float) -> None:
        self._freeze_processes("owner frozen", self._a_lender(), seconds)

    def _freeze_driver(self, seconds: float) -> None:
        machine = self._chance.choice(self._cluster.clients)
        assert machine.driver
        self._freeze_processes("driver frozen", [(machine, machine.driver)], seconds)

    def _kill_workers(self, _seconds: float) -> None:
        self._kill_processes("workers killed", self._some_workers())

    def _kill_owner(self, _seconds: float) -> None:
        self._kill_processes("owner killed", self._a_lender())

    def _kill_driver(self, _seconds: float) -> None:
        machine = self._chance.choice(self._cluster.clients)
        assert machine.driver
        self._kill_processes("driver killed", [(machine, machine.driver)])
        self._cluster.start_driver(machine)
        self._await_drivers()

    def _freeze_processes(self, label: str, victims: Sequence[tuple[Machine, psutil.Process]], seconds: float) -> None:
        if victims:
            with self._noted("freeze", label, processes=[(machine.name, each.pid) for machine, each in victims]):
                _freeze([each for _, each in victims], seconds)

    def _kill_processes(self, label: str, victims: Sequence[tuple[Machine, psutil.Process]]) -> None:
        if victims:
            with self._noted("kill", label, processes=[(machine.name, each.pid) for machine, each in victims]):
                signal_all([each for _, each in victims], "kill")

    def _some_workers(self) -> list[tuple[Machine, psutil.Process]]:
        machine = self._chance.choice(self._cluster.nodes)
        return [(machine, worker) for worker in machine.workers()[self._chance.randrange(2) :: 2]]

    def _a_lender(self) -> list[tuple[Machine, psutil.Process]]:
        lenders = self._onlooker.lenders()
        workers = {worker.pid: (machine, worker) for machine in self._cluster.nodes for worker in machine.workers()}
        return [workers[pid] for pid in lenders if pid in workers][-1:]

    def _sample(self, machines: Sequence[Machine], count: int) -> list[Machine]:
        """In a crowd the first is a driver's host half of the time, as it would be by chance among a few."""
        if not self._cluster.crowded or self._chance.random() < 0.5:
            return self._chance.sample(machines, count)
        first = self._chance.choice([each for each in machines if each in self._cluster.clients])
        return [first, *self._chance.sample([each for each in machines if each is not first], count - 1)]

    @contextlib.contextmanager
    def _probed(self, near: Sequence[Machine], far: Sequence[Machine]) -> Iterator[None]:
        """A crowd has probes only for the length of a cut. They show that it was real, and excuse nothing."""
        probes = [self._cluster.start_probe(machine, far) for machine in near if self._cluster.crowded]
        self._onlooker.await_all("probing", {probe.pid for probe in probes})
        yield
        signal_all(probes, "kill")
        psutil.wait_procs(probes)

    @contextlib.contextmanager
    def _noted(self, kind: str, label: str, machines: Sequence[Machine] = (), **fields: Any) -> Iterator[None]:
        fields |= {"kind": kind, "label": label, "nodes": [machine.name for machine in machines], "start": time.time()}
        try:
            yield
        finally:
            journal.append(self._cluster.history, "nemesis", "fault", **fields)

    def _await_drivers(self) -> None:
        self._onlooker.await_all("hello", {each.driver.pid for each in self._cluster.clients if each.driver})


def _flip_a_bit(path: Path) -> None:
    with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        middle = file.seek(0, os.SEEK_END) // 2
        os.pwrite(file.fileno(), bytes(byte ^ 1 for byte in os.pread(file.fileno(), 1, middle)), middle)


def _freeze(processes: Sequence[psutil.Process], seconds: float) -> None:
    signal_all(processes, "suspend")
    try:
        time.sleep(seconds)
    finally:
        signal_all(processes, "resume")
