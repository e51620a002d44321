"""Deals faults from a shuffled deck, and writes each into the history.

Two losses of copies in quick succession would excuse the loss of saved data, and so hide it. So a fault that destroys
copies is dealt only once the last such fault is repaired: `treadle status` has listed every node as alive again, or a
repair has fallen due. Other faults are dealt meanwhile. Only the first fault of a run kills two machines at once,
when there is no earlier loss for it to hide.
"""

import contextlib
import os
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

import psutil

from check import journal
from check.cluster import Cluster, Machine, signal_all
from check.driver import EXIT_S
from check.history import BOUND_S, HEAL_S, PAUSE_S, REPAIR_S
from check.onlooker import Onlooker
from faultkit.processes import out_of_descriptors

# Long enough that a waiter who is freed only by the fault's end is late.
_LONG_S = BOUND_S + 8
# For each so many seconds of the deck, there is an ambush after it.
_AMBUSH_EVERY_S = 200
_CLOCK_ERRORS_S = (20, 2 * 3600, 400 * 86400)
_WAYS = ("both", "in", "out")
# An operator's rolling restart goes on this long after `treadle status` lists every node as alive.
_OPERATOR_S = 3
_CATCH_UP_S = 60
_SHORT_DRAIN_S = 5
_Fault = Callable[[float], None]


@dataclass(frozen=True)
class _Card:
    """`name` is what `--only` selects. `seconds` is given to `deal`, and is roughly how long it takes."""

    name: str
    deal: _Fault
    seconds: float
    destroys_copies: bool = False


class Nemesis:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self._cluster, self._chance = cluster, Random(seed)
        self._onlooker = Onlooker(cluster.history)
        self._repaired_at = 0.0
        self._first_deck = self._deck_for(seed)

    def run(self, seconds: float, only: Sequence[str] = ()) -> None:
        self._await_drivers()
        until = time.time() + seconds
        if not only or "kill-two" in only:
            time.sleep(3)
            self._kill_nodes(2, True, 1)
            self._onlooker.await_waiters()
        deck = [card for card in self._first_deck if not only or card.name in only]
        while time.time() < until:
            time.sleep(self._chance.uniform(1, 3))
            deck = [card for card in deck if time.time() + card.seconds < until]
            deck = deck or [card for card in self._deck() if not only or card.name in only]
            is_repaired = time.time() > self._repaired_at
            playable = (card for card in deck if is_repaired or not card.destroys_copies)
            if (card := next(playable, None)) and time.time() + card.seconds < until:
                deck.remove(card)
                card.deal(card.seconds)
                self._onlooker.await_waiters()
        time.sleep(HEAL_S + 1)
        if self._cluster.network and (not only or "ambush" in only):
            for _ in range(int(seconds // _AMBUSH_EVERY_S)):
                self._ambush()

    def _deck_for(self, seed: int) -> list[_Card]:
        """Seeds 1 to 3 start at different thirds of the same deck, as do 4 to 6, so that short runs deal all of it."""
        shuffle, third = divmod(seed - 1, 3)
        self._chance.seed(f"deck {shuffle}")
        deck = self._deck()
        self._chance.seed(seed)
        start = third * len(deck) // 3
        return deck[start:] + deck[:start]

    def _deck(self) -> list[_Card]:
        """Every kind of fault is in it briefly, and those that keep something out of reach also for over 30 s."""
        deck = self._kills() + self._pauses() + self._disk_faults() + self._network_faults()
        deck += [_Card("clocks", self._jump_clocks, 3)] * 2
        self._chance.shuffle(deck)
        return deck

    def _kills(self) -> list[_Card]:
        nodes: list[_Fault] = [partial(self._kill_nodes, 1, empty) for empty in (False, True) * 3]
        nodes += [self._roll_back_node] * 2
        cards = [_Card("kill-node", fault, self._chance.uniform(0, 3), True) for fault in nodes]
        cards += [_Card("rolling-restart", self._restart_each_in_turn, 20, True)]
        cards += [_Card("kill-unattended", self._kill_while_a_driver_is_paused, REPAIR_S + 1, True)]
        cards += [_Card("drain", self._drain, BOUND_S, True), _Card("drain", self._drain_twice, 15, True)]
        cards += [_Card("kill-worker", fault, 0) for fault in (self._kill_workers, self._kill_owner) * 3]
        return [*cards, _Card("kill-driver", self._kill_driver, 0)]

    def _pauses(self) -> list[_Card]:
        pauses: dict[str, _Fault] = {
            "freeze-node": self._freeze_node,
            "freeze-owner": self._freeze_owner,
            "freeze-driver": self._freeze_driver,
            "freeze-workers": self._freeze_workers,
        }
        short = [*pauses.items(), ("freeze-all", self._freeze_cluster)]
        cards = [_Card(name, fault, self._chance.choice([1, 3, 6, PAUSE_S - 0.2])) for name, fault in short]
        cards += [_Card(name, fault, _LONG_S) for name, fault in pauses.items()]
        return [*cards, _Card("freeze-driver", self._freeze_driver, 20)]

    def _disk_faults(self) -> list[_Card]:
        cards = [_Card("damage", self._damage_files, 6, True), _Card("descriptors", self._exhaust_descriptors, 6)]
        if self._cluster.nodes[0].disk:
            counts = self._chance.sample(range(1, len(self._cluster.nodes) + 1), 3)
            cards += [_Card("full", partial(self._fill_disks, count), self._chance.choice([6, 14])) for count in counts]
            cards += [_Card("stall", self._stall_disk, self._chance.choice([6, 14, _LONG_S]))]
            cards += [_Card("read-errors", self._fail_reads, seconds) for seconds in (6, 14)]
        return cards

    def _network_faults(self) -> list[_Card]:
        if not self._cluster.network:
            return []
        cuts: list[_Fault] = [partial(self._cut, way, 1) for way in _WAYS]
        cuts += [partial(self._cut, "both", 2), self._cut_owner]
        cards = [_Card("cut", fault, self._chance.choice([1, 3, 6, 14])) for fault in cuts]
        cards += [_Card("cut", fault, _LONG_S) for fault in self._chance.sample(cuts, 2)]
        cards += [_Card("cut", cuts[0], 120)] if self._chance.random() < 0.2 else []
        # Such a cut is felt only after 15 to 25 s, so most are long.
        cards += [_Card("part", partial(self._part, *sizes), _LONG_S) for sizes in ((1, 1), (2, 2))]
        cards += [_Card("part", partial(self._part, 1, 2), self._chance.choice([6, 14, 22]))]
        for which in ("large", "random", "tcp"):
            lengths = self._chance.choice([3, 6]), _LONG_S
            cards += [_Card(f"lose-{which}", partial(self._lose_packets, which), seconds) for seconds in lengths]
        cards += [_Card("reset", self._reset_driver, seconds) for seconds in (0, self._chance.choice([12, 20]))]
        cards += [_Card("forwarder", self._drop_forwarded, seconds) for seconds in (0, self._chance.choice([12, 20]))]
        return cards + [_Card("power", self._power_off, seconds, True) for seconds in (3, _LONG_S)]

    def _kill_nodes(self, count: int, empty: bool, seconds: float) -> None:
        label = f"{count} killed, back with {'no' if empty else 'the old'} folder"
        self._restart(label, self._chance.sample(self._cluster.nodes, count), seconds, empty=empty)

    def _restart_each_in_turn(self, _seconds: float) -> None:
        for machine in self._chance.sample(self._cluster.nodes, min(5, len(self._cluster.nodes))):
            time.sleep(max(0, self._repaired_at - time.time()))
            self._restart("1 killed in a rolling restart", [machine], 0, empty=False)

    def _restart(self, label: str, machines: Sequence[Machine], seconds: float, *, empty: bool) -> None:
        with self._noted("kill", label, machines) as fault:
            for machine in machines:
                self._cluster.kill_node(machine)
            time.sleep(seconds)
            for machine in machines:
                machine.back_up()
                self._cluster.start_node(machine, empty=empty)
            self._await_catching_up(machines, fault)

    def _await_catching_up(self, machines: Sequence[Machine], fault: dict[str, Any]) -> None:
        """Once `status` lists restarted nodes as alive, the copies that went with the old ones have been replaced."""
        deadline = time.time() + _CATCH_UP_S
        while not all(map(self._cluster.lists_all_as_alive, machines)):
            if time.time() > deadline:
                message = f"`status` did not list every node as alive at {deadline:.2f}, {_CATCH_UP_S} s after a start"
                journal.append(self._cluster.history, "nemesis", "surprise", message=message)
                return
            time.sleep(0.2)
        self._repaired_at = fault["repaired"] = time.time() + _OPERATOR_S

    def _kill_while_a_driver_is_paused(self, seconds: float) -> None:
        """The second machine dies just after the first one's repair was due, and neither is back before then."""
        first, second = self._chance.sample(self._cluster.nodes, 2)
        client = self._chance.choice(self._cluster.clients)
        assert client.driver
        with self._noted("freeze", "driver frozen", processes=[(client.name, client.driver.pid)]):
            signal_all([client.driver], "suspend")
            with self._noted("kill", "1 killed while a driver is frozen", [first]) as earlier:
                self._cluster.kill_node(first)
                time.sleep(seconds)
                with self._noted("kill", "1 killed while a driver is frozen", [second]) as later:
                    self._cluster.kill_node(second)
                    for machine in (first, second):
                        self._cluster.start_node(machine)
                    self._await_catching_up([first, second], later)
                earlier["repaired"] = later.get("repaired")
            signal_all([client.driver], "resume")
        time.sleep(HEAL_S)

    def _power_off(self, seconds: float) -> None:
        """The machine with several nodes, or the one to which the driver with no node is attached."""
        attached = self._onlooker.node_of_driver_on("outside")
        machine = self._chance.choice([each for each in self._cluster.nodes if each.others or each.name == attached])
        with self._noted("power", f"machine of {1 + len(machine.others)} powered off", [machine]) as fault:
            self._cluster.power_off(machine)
            time.sleep(seconds)
            self._cluster.power_on(machine)
            self._await_catching_up([machine], fault)
        self._await_drivers()

    def _lose_packets(self, which: str, seconds: float) -> None:
        network, machine = self._cluster.network, self._chance.choice(self._cluster.nodes)
        assert network
        assert machine.network_host
        faults: dict[str, tuple[str, Callable[..., None]]] = {
            "large": ("packets over 1,500 bytes lost", network.drop_large_packets),
            "random": ("30% of packets lost", partial(network.drop_at_random, percent=30)),
            "tcp": ("TCP lost, UDP passing", network.drop_tcp),
        }
        label, lose = faults[which]
        with self._noted("loss", label, [machine]):
            lose(machine.network_host)
            time.sleep(seconds)
            network.heal()

    def _reset_driver(self, seconds: float) -> None:
        """Its node sees the reset at once, and for `seconds` no answer gets back to the driver's new calls."""
        outside = self._cluster.machines[-1]
        assert self._cluster.network
        assert outside.network_host
        with self._probed([outside], self._cluster.nodes[:2]), self._noted("cut", "driver's link reset", [outside]):
            self._cluster.cut([outside], self._cluster.nodes, "in")
            outside.network_host.reset_connections()
            time.sleep(seconds)
            self._cluster.network.heal()

    def _drop_forwarded(self, seconds: float) -> None:
        machine = self._cluster.forwarded
        assert self._cluster.forwarder
        assert machine.driver
        victims = [(machine.name, machine.driver.pid)]
        with self._noted("cut", "forwarder dropped its link", processes=victims), self._cluster.forwarder.refusing():
            time.sleep(seconds)

    def _fail_reads(self, seconds: float) -> None:
        machine = self._fullest()
        assert machine.disk
        with self._noted("stall", "reads of spilled files failed", [machine]):
            machine.disk.fail_reads(machine.node_folder / "spill")
            time.sleep(seconds)
            machine.disk.resume()

    def _exhaust_descriptors(self, seconds: float) -> None:
        machine = self._fullest()
        assert machine.node
        with self._noted("stall", "node out of descriptors", [machine]), out_of_descriptors(machine.node.pid):
            time.sleep(seconds)

    def _fullest(self) -> Machine:
        """The one with the most spilled files."""
        return max(self._cluster.nodes, key=lambda machine: len(list(machine.node_folder.glob("spill/*"))))

    def _roll_back_node(self, seconds: float) -> None:
        """To the folder that an earlier node left on that host or, if none was killed yet, to that of 3 s ago."""
        backed_up = [machine for machine in self._cluster.nodes if machine.backup.exists()]
        machine = self._chance.choice(backed_up or self._cluster.nodes)
        if not backed_up:
            machine.back_up()
            time.sleep(3)
        with self._noted("kill", "1 killed, back with an older copy of its folder", [machine]) as fault:
            self._cluster.kill_node(machine)
            time.sleep(seconds)
            machine.restore()
            self._cluster.start_node(machine)
            self._await_catching_up([machine], fault)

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
        psutil.wait_procs(drivers, timeout=EXIT_S)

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
        """Flips a bit in the middle of each of one node's spilled files, and flips it back in those that remain.

        A repair is due only once damage is detected, which the history cannot see. Undoing the damage bounds that time.
        """
        machine = self._fullest()
        if paths := list(machine.node_folder.glob("spill/*")):
            with self._noted("damage", "spilled files damaged", [machine]), contextlib.ExitStack() as damage:
                for path in paths:
                    damage.enter_context(_flipped_bit(path))
                time.sleep(seconds)
            self._repaired_at = time.time() + REPAIR_S + 1

    def _drain(self, _seconds: float) -> None:
        self._drain_machine(self._chance.choice(self._cluster.nodes), None)

    def _drain_twice(self, _seconds: float) -> None:
        """The machine that runs the endless task, and then the one that the task has moved to."""
        for _ in range(2):
            host = self._onlooker.endless_host()
            machine = next((each for each in self._cluster.nodes if each.name == host), self._cluster.nodes[0])
            self._drain_machine(machine, _SHORT_DRAIN_S)
            time.sleep(_OPERATOR_S)

    def _drain_machine(self, machine: Machine, timeout_s: int | None) -> None:
        with self._noted("drain", "machine drained", [machine]) as fault:
            self._cluster.drain_node(machine, timeout_s)
            self._cluster.start_node(machine)
            self._await_catching_up([machine], fault)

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
    def _noted(
        self, kind: str, label: str, machines: Sequence[Machine] = (), **fields: Any
    ) -> Iterator[dict[str, Any]]:
        """Yields the fault's line, for more fields. After a break in the network, it lets the connections recover."""
        fields |= {"kind": kind, "label": label, "nodes": [machine.name for machine in machines], "start": time.time()}
        try:
            yield fields
        finally:
            journal.append(self._cluster.history, "nemesis", "fault", **fields)
        if kind in ("cut", "loss"):
            time.sleep(min(HEAL_S, time.time() - fields["start"]))

    def _await_drivers(self) -> None:
        self._onlooker.await_all("hello", {each.driver.pid for each in self._cluster.clients if each.driver})


@contextlib.contextmanager
def _flipped_bit(path: Path) -> Iterator[None]:
    try:
        file = path.open("r+b", buffering=0)
    except FileNotFoundError:
        yield
        return
    with file:
        middle = file.seek(0, os.SEEK_END) // 2
        intact = os.pread(file.fileno(), 1, middle)
        os.pwrite(file.fileno(), bytes(byte ^ 1 for byte in intact), middle)
        yield
        os.pwrite(file.fileno(), intact, middle)


def _freeze(processes: Sequence[psutil.Process], seconds: float) -> None:
    signal_all(processes, "suspend")
    try:
        time.sleep(seconds)
    finally:
        signal_all(processes, "resume")
