"""The nemesis, which injects faults from a shuffled schedule and records each one in the history.

Two losses of copies in quick succession make the loss of saved data an allowed error, which could hide a bug. So a
fault that destroys copies is injected only after the last such fault is repaired: `treadle status` has listed every
node as alive again, or a repair has become due. Other faults are injected meanwhile. Only the first fault of a run
kills any two machines at once, because there is no earlier loss for it to hide.
"""

import contextlib
import itertools
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

import psutil

from check import recorder
from check.cluster import Cluster, Machine, signal_all
from check.driver import EXIT_S
from check.history import BOUND_S, HEAL_S, PAUSE_S, REPAIR_S
from check.history_tail import HistoryTail
from faultkit.disk import Disk
from faultkit.processes import out_of_descriptors

# A fault of this length outlasts the 30 s limit, so a waiter that is answered only when it ends is late.
_LONG_S = BOUND_S + 8
# One targeted partition follows the schedule for each period of this length that the schedule ran.
_TARGETED_PARTITION_EVERY_S = 200
_CLOCK_ERRORS_S = (20, 2 * 3600, 400 * 86400)
_DIRECTIONS = ("both", "in", "out")
# An operator's rolling restart goes on this long after `treadle status` lists every node as alive.
_OPERATOR_S = 3
_CATCH_UP_S = 60
_SHORT_DRAIN_S = 5
# The long notice is ample, so it may lose nothing. The short one is a kill if it says that it left something behind.
_LONG_NOTICE_S, _SHORT_NOTICE_S = 60, 1
# The driver's load fills a link of this speed within a few seconds.
_SLOW_MBIT_S, _CLOGGED_S = 2, 3
_NEED_THREE_MACHINES = {"kill-two", "kill-unattended", "partial-partition", "targeted-partition"}
_NEED_THREE_MACHINES |= {"restart-beside-degraded", "restart-beside-bad-disk"}
_Fault = Callable[[float], None]
# An impairment of a machine lasts until the function that it is given returns.
_Impairment = Callable[[Machine, Callable[[], object]], None]


@dataclass(frozen=True)
class _ScheduledFault:
    """One entry of the schedule.

    `--only` selects entries by `name`. `seconds` is passed to `inject`, and is roughly how long the fault takes.
    """

    name: str
    inject: _Fault
    seconds: float
    destroys_copies: bool = False


class Nemesis:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self._cluster, self._rng = cluster, Random(seed)
        self._tail = HistoryTail(cluster.history)
        self._repaired_at = 0.0
        self._history_readers = itertools.cycle(cluster.nodes)
        self._first_schedule = self._schedule_for(seed)

    def run(self, seconds: float, only: Sequence[str] = ()) -> None:
        self._await_drivers()
        until = time.time() + seconds
        if self._cluster.network and ("wave" in only or (self._zones() and not only)):
            time.sleep(3)
            self._power_off_together(
                self._rng.sample(self._cluster.nodes, max(2, len(self._cluster.nodes) // 3)), BOUND_S
            )
            self._tail.await_waiters()
        elif self._is_wanted("kill-two", only):
            time.sleep(3)
            self._kill_nodes(2, True, 1)
            self._tail.await_waiters()
        for name, inject in {"crash-in-drain": self._crash_in_drain, "churn": self._churn}.items():
            if name in only:
                time.sleep(max(3, self._repaired_at - time.time()))
                inject()
                self._tail.await_waiters()
        while "kill-two-later" in only and time.time() + REPAIR_S < until:
            # Only what was saved a repair's time earlier must have its further copy.
            time.sleep(REPAIR_S + 20)
            self._kill_nodes(2, True, 1)
            self._tail.await_waiters()
        schedule = [entry for entry in self._first_schedule if self._is_wanted(entry.name, only)]
        while time.time() < until:
            time.sleep(self._rng.uniform(1, 3))
            schedule = [entry for entry in schedule if time.time() + entry.seconds < until]
            schedule = schedule or [entry for entry in self._draw_schedule() if self._is_wanted(entry.name, only)]
            is_repaired = time.time() > self._repaired_at
            eligible = (entry for entry in schedule if is_repaired or not entry.destroys_copies)
            if (entry := next(eligible, None)) and time.time() + entry.seconds < until:
                schedule.remove(entry)
                entry.inject(entry.seconds)
                self._tail.await_waiters()
                self._cluster.check_job_history(next(self._history_readers), 2)
        time.sleep(HEAL_S + 1)
        self._cluster.check_job_history(next(self._history_readers), 0)
        if self._cluster.network and self._is_wanted("targeted-partition", only):
            for _ in range(int(seconds // _TARGETED_PARTITION_EVERY_S)):
                self._targeted_partition()

    def _is_wanted(self, name: str, only: Sequence[str]) -> bool:
        return (not only or name in only) and (len(self._cluster.nodes) > 2 or name not in _NEED_THREE_MACHINES)

    def _zones(self) -> list[str]:
        return sorted({machine.zone for machine in self._cluster.nodes if machine.zone})

    def _schedule_for(self, seed: int) -> list[_ScheduledFault]:
        """Returns a seed's first schedule.

        Seeds 1 to 3 start at different thirds of the same schedule, as do 4 to 6, so that three short runs cover all of
        it.
        """
        shuffle, third = divmod(seed - 1, 3)
        self._rng.seed(f"deck {shuffle}")  # Changing this string would change every seed's schedule.
        schedule = self._draw_schedule()
        self._rng.seed(seed)
        start = third * len(schedule) // 3
        return schedule[start:] + schedule[:start]

    def _draw_schedule(self) -> list[_ScheduledFault]:
        """Draws a shuffled schedule. Every kind of fault is in it briefly, and most outages also for over 30 s."""
        schedule = self._kills() + self._pauses() + self._disk_faults() + self._network_faults()
        schedule += [_ScheduledFault("clocks", self._jump_clocks, 3)] * 2
        schedule += [] if self._cluster.is_basic else self._further_faults()
        for zone in self._zones() if self._cluster.network else []:
            lose = partial(self._power_off_together, [each for each in self._cluster.nodes if each.zone == zone])
            schedule += [_ScheduledFault("lose-zone", lose, self._rng.choice([3, _LONG_S]), True)]
        self._rng.shuffle(schedule)
        return schedule

    def _further_faults(self) -> list[_ScheduledFault]:
        """Returns the faults that a basic run leaves out."""
        entries = [_ScheduledFault("drain-owner", self._drain_owner, 10, True)] * 2
        entries += [
            _ScheduledFault("notice", fault, 10, True) for fault in (self._give_notice, self._give_short_notice)
        ]
        entries += [_ScheduledFault("hasty-restart", self._replace_each_in_turn, 10, True)]
        entries += [_ScheduledFault("memory", self._use_up_memory, 12)] * 2
        if self._cluster.nodes[0].disk:
            entries += [_ScheduledFault("dead-disk", self._kill_disk, _LONG_S + 7, True)]
            beside = partial(self._restart_beside, self._fail_reads_of)
            entries += [_ScheduledFault("restart-beside-bad-disk", beside, BOUND_S, True)]
            entries += [_ScheduledFault("read-errors", self._fail_reads, _LONG_S)]
        if self._cluster.network:
            beside = partial(self._restart_beside, partial(self._lose_packets_of, "large"))
            entries += [_ScheduledFault("restart-beside-degraded", beside, BOUND_S, True)]
            entries += [_ScheduledFault("slow-driver", self._slow_driver, _LONG_S + 7)]
            entries += [_ScheduledFault("suspend", self._suspend, seconds) for seconds in (6, _LONG_S)]
            power_off = partial(self._power_off_machine, self._cluster.large)
            entries += [_ScheduledFault("power-large", power_off, 3, True)]
            entries += [_ScheduledFault("forget", self._power_off_and_forget, 6, True)]
        return entries

    def _kills(self) -> list[_ScheduledFault]:
        nodes: list[_Fault] = [partial(self._kill_nodes, 1, empty) for empty in (False, True) * 3]
        nodes += [self._roll_back_node] * 2
        entries = [_ScheduledFault("kill-node", fault, self._rng.uniform(0, 3), True) for fault in nodes]
        entries += [_ScheduledFault("rolling-restart", self._restart_each_in_turn, 20, True)]
        entries += [_ScheduledFault("kill-unattended", self._kill_while_a_driver_is_paused, REPAIR_S + 1, True)]
        entries += [
            _ScheduledFault("drain", self._drain, BOUND_S, True),
            _ScheduledFault("drain", self._drain_twice, 15, True),
        ]
        entries += [_ScheduledFault("kill-worker", fault, 0) for fault in (self._kill_workers, self._kill_owner) * 3]
        return [*entries, _ScheduledFault("kill-driver", self._kill_driver, 0)]

    def _pauses(self) -> list[_ScheduledFault]:
        pauses: dict[str, _Fault] = {
            "freeze-node": self._freeze_node,
            "freeze-owner": self._freeze_owner,
            "freeze-driver": self._freeze_driver,
            "freeze-workers": self._freeze_workers,
        }
        short = [*pauses.items(), ("freeze-all", self._freeze_cluster)]
        entries = [_ScheduledFault(name, fault, self._rng.choice([1, 3, 6, PAUSE_S - 0.2])) for name, fault in short]
        entries += [_ScheduledFault(name, fault, _LONG_S) for name, fault in pauses.items()]
        return [*entries, _ScheduledFault("freeze-driver", self._freeze_driver, 20)]

    def _disk_faults(self) -> list[_ScheduledFault]:
        entries = [
            _ScheduledFault("damage", self._damage_files, 6, True),
            _ScheduledFault("descriptors", self._exhaust_descriptors, 6),
        ]
        if self._cluster.nodes[0].disk:
            counts = self._rng.sample(range(1, len(self._cluster.nodes) + 1), min(3, len(self._cluster.nodes)))
            entries += [
                _ScheduledFault("full", partial(self._fill_disks, count), self._rng.choice([6, 14])) for count in counts
            ]
            entries += [_ScheduledFault("stall", self._stall_disk, self._rng.choice([6, 14, _LONG_S]))]
            entries += [_ScheduledFault("read-errors", self._fail_reads, seconds) for seconds in (6, 14)]
        return entries

    def _network_faults(self) -> list[_ScheduledFault]:
        if not self._cluster.network:
            return []
        partitions: list[_Fault] = [partial(self._isolate_hosts, direction, 1) for direction in _DIRECTIONS]
        partitions += [partial(self._isolate_hosts, "both", 2), self._isolate_owner]
        entries = [_ScheduledFault("partition", fault, self._rng.choice([1, 3, 6, 14])) for fault in partitions]
        entries += [_ScheduledFault("partition", fault, _LONG_S) for fault in self._rng.sample(partitions, 2)]
        entries += [_ScheduledFault("partition", partitions[0], 120)] if self._rng.random() < 0.2 else []
        # A partial partition has an effect only after 15 to 25 s, so most of them are long.
        entries += [
            _ScheduledFault("partial-partition", partial(self._partition_partly, *sizes), _LONG_S)
            for sizes in ((1, 1), (2, 2))
        ]
        entries += [
            _ScheduledFault("partial-partition", partial(self._partition_partly, 1, 2), self._rng.choice([6, 14, 22]))
        ]
        for which in ("large", "random", "tcp"):
            lengths = self._rng.choice([3, 6]), _LONG_S
            entries += [
                _ScheduledFault(f"lose-{which}", partial(self._lose_packets, which), seconds) for seconds in lengths
            ]
        entries += [
            _ScheduledFault("reset", self._reset_driver, seconds) for seconds in (0, self._rng.choice([12, 20]))
        ]
        entries += [
            _ScheduledFault("forwarder", self._drop_forwarded, seconds) for seconds in (0, self._rng.choice([12, 20]))
        ]
        return entries + [_ScheduledFault("power", self._power_off, seconds, True) for seconds in (3, _LONG_S)]

    def _kill_nodes(self, count: int, empty: bool, seconds: float) -> None:
        label = f"{count} killed, back with {'no' if empty else 'the old'} folder"
        self._restart(label, self._rng.sample(self._cluster.nodes, count), seconds, empty=empty)

    def _crash_in_drain(self) -> None:
        machine = self._rng.choice(self._cluster.nodes)
        with self._recorded("kill", "1 killed in mid-drain", [machine]) as fault:
            signal_all(machine.daemons(), "terminate")
            time.sleep(0.3)
            self._cluster.kill_node(machine)
            time.sleep(_OPERATOR_S)
            self._cluster.start_node(machine, empty=True)
            self._await_catching_up([machine], fault)

    def _churn(self) -> None:
        """Replaces three machines, each 3 s after the last, and waits for no repair."""
        machines = self._rng.sample(self._cluster.nodes, min(3, len(self._cluster.nodes)))
        with contextlib.ExitStack() as stack:
            faults = []
            for machine in machines:
                faults.append(stack.enter_context(self._recorded("kill", "1 replaced in steady churn", [machine])))
                self._cluster.kill_node(machine)
                self._cluster.start_node(machine, empty=True)
                time.sleep(_OPERATOR_S)
            for fault in faults:
                self._await_catching_up(machines, fault)

    def _restart_each_in_turn(self, _seconds: float) -> None:
        for machine in self._rng.sample(self._cluster.nodes, min(5, len(self._cluster.nodes))):
            time.sleep(max(0, self._repaired_at - time.time()))
            self._restart("1 killed in a rolling restart", [machine], 0, empty=False)

    def _replace_each_in_turn(self, _seconds: float) -> None:
        """Restarts each machine with no folder, the moment that `status` lists the last one as alive."""
        for machine in self._rng.sample(self._cluster.nodes, min(5, len(self._cluster.nodes))):
            with self._recorded("kill", "1 killed in a hasty rolling restart", [machine]) as fault:
                self._cluster.kill_node(machine)
                self._cluster.start_node(machine, empty=True)
                self._await_catching_up([machine], fault)
                fault["repaired"] = time.time()

    def _restart(self, label: str, machines: Sequence[Machine], seconds: float, *, empty: bool) -> None:
        with self._recorded("kill", label, machines) as fault:
            for machine in machines:
                self._cluster.kill_node(machine)
            time.sleep(seconds)
            for machine in machines:
                machine.back_up()
                self._cluster.start_node(machine, empty=empty)
            self._await_catching_up(machines, fault)

    def _restart_beside(self, impair: _Impairment, seconds: float) -> None:
        """Restarts a machine while another is impaired, and then that one as soon as the first is listed as alive."""
        # A node joins through one of the first two machines.
        impaired = self._rng.choice(self._cluster.nodes[2:])
        first = self._rng.choice([each for each in self._cluster.nodes if each is not impaired])
        is_killed = threading.Event()
        impairment = threading.Thread(target=impair, args=(impaired, partial(is_killed.wait, seconds)))
        impairment.start()
        time.sleep(4)
        with self._recorded("kill", "1 killed beside an impaired machine", [first]) as fault:
            self._cluster.kill_node(first)
            self._cluster.start_node(first)
            self._await_catching_up([first], fault, alone=True)
        time.sleep(max(0, self._repaired_at - time.time()))
        with self._recorded("kill", "1 impaired machine killed in a rolling restart", [impaired]) as fault:
            self._cluster.kill_node(impaired)
            is_killed.set()
            impairment.join()
            self._cluster.start_node(impaired, empty=True)
            self._await_catching_up([impaired], fault)

    def _await_catching_up(self, machines: Sequence[Machine], fault: dict[str, Any], *, alone: bool = False) -> None:
        """Waits until `status` lists the restarted nodes as alive, which means that their lost copies are replaced.

        Unless they may be alive `alone`, it must list every other node as alive too.
        """
        deadline = time.time() + _CATCH_UP_S
        is_alive = self._cluster.lists_itself_as_alive if alone else self._cluster.lists_all_as_alive
        while not all(map(is_alive, machines)):
            if time.time() > deadline:
                message = f"`status` did not list every node as alive at {deadline:.2f}, {_CATCH_UP_S} s after a start"
                recorder.append(self._cluster.history, "nemesis", "surprise", message=message)
                return
            time.sleep(0.2)
        self._repaired_at = fault["repaired"] = time.time() + _OPERATOR_S

    def _kill_while_a_driver_is_paused(self, seconds: float) -> None:
        """Kills a second machine just after the first one's repair was due. Neither is restarted before then."""
        first, second = self._rng.sample(self._cluster.nodes, 2)
        client = self._rng.choice(self._cluster.clients)
        assert client.driver
        with self._recorded("freeze", "driver frozen", processes=[(client.name, client.driver.pid)]):
            signal_all([client.driver], "suspend")
            with self._recorded("kill", "1 killed while a driver is frozen", [first]) as earlier:
                self._cluster.kill_node(first)
                time.sleep(seconds)
                with self._recorded("kill", "1 killed while a driver is frozen", [second]) as later:
                    self._cluster.kill_node(second)
                    for machine in (first, second):
                        self._cluster.start_node(machine)
                    self._await_catching_up([first, second], later)
                earlier["repaired"] = later.get("repaired")
            signal_all([client.driver], "resume")
        time.sleep(HEAL_S)

    def _power_off(self, seconds: float) -> None:
        """Powers off the machine with several nodes, or the machine to which the remote driver is attached."""
        attached = self._tail.node_of_driver_on("outside")
        machine = self._rng.choice([each for each in self._cluster.nodes if each.others or each.name == attached])
        self._power_off_machine(machine, seconds)

    def _power_off_machine(self, machine: Machine, seconds: float, forget_through: Machine | None = None) -> None:
        label = f"machine of {1 + len(machine.others)} powered off{' and forgotten' if forget_through else ''}"
        with self._recorded("power", label, [machine]) as fault:
            self._cluster.power_off(machine)
            if forget_through:
                self._cluster.forget(machine, forget_through)
            time.sleep(seconds)
            self._cluster.power_on(machine)
            self._await_catching_up([machine], fault)
        self._await_drivers()

    def _power_off_and_forget(self, seconds: float) -> None:
        machine, other = self._rng.sample(self._cluster.nodes, 2)
        self._power_off_machine(machine, seconds, forget_through=other)

    def _power_off_together(self, machines: Sequence[Machine], seconds: float) -> None:
        """The machines come back without their folders."""
        with self._recorded("power", f"{len(machines)} machines powered off together", machines) as fault:
            for machine in machines:
                self._cluster.power_off(machine)
            time.sleep(seconds)
            for machine in machines:
                self._cluster.power_on(machine, empty=True)
            self._await_catching_up(machines, fault)
        self._await_drivers()

    def _lose_packets(self, which: str, seconds: float) -> None:
        self._lose_packets_of(which, self._rng.choice(self._cluster.nodes), partial(time.sleep, seconds))

    def _lose_packets_of(self, which: str, machine: Machine, last: Callable[[], object]) -> None:
        network = self._cluster.network
        assert network
        assert machine.network_host
        faults: dict[str, tuple[str, Callable[..., None]]] = {
            "large": ("packets over 1,500 bytes lost", network.drop_large_packets),
            "random": ("30% of packets lost", partial(network.drop_at_random, percent=30)),
            "tcp": ("TCP lost, UDP passing", network.drop_tcp),
        }
        label, lose = faults[which]
        with self._recorded("loss", label, [machine]):
            lose(machine.network_host)
            last()
            network.heal()

    def _slow_driver(self, seconds: float) -> None:
        """Slows the remote driver's link, and kills an actor that it waits for once values have queued on it."""
        network, outside = self._cluster.network, self._cluster.machines[-1]
        assert network
        assert outside.network_host
        with self._recorded("slow", "driver's link slowed", [outside]):
            network.throttle(outside.network_host, _SLOW_MBIT_S)
            time.sleep(_CLOGGED_S)
            self._kill_processes("actor killed in a long call", self._latest_worker(self._tail.long_callees()))
            time.sleep(seconds - _CLOGGED_S)
            network.unthrottle(outside.network_host)

    def _reset_driver(self, seconds: float) -> None:
        """Resets the remote driver's link. Its node sees that at once, and it cannot reconnect for `seconds`."""
        outside = self._cluster.machines[-1]
        assert self._cluster.network
        assert outside.network_host
        with self._probed([outside], self._cluster.nodes[:2]), self._recorded("cut", "driver's link reset", [outside]):
            self._cluster.partition([outside], self._cluster.nodes, "in")
            outside.network_host.reset_connections()
            time.sleep(seconds)
            self._cluster.network.heal()

    def _drop_forwarded(self, seconds: float) -> None:
        machine = self._cluster.forwarded
        assert self._cluster.forwarder
        assert machine.driver
        victims = [(machine.name, machine.driver.pid)]
        with self._recorded("cut", "forwarder dropped its link", processes=victims), self._cluster.forwarder.refusing():
            time.sleep(seconds)

    def _fail_reads(self, seconds: float) -> None:
        self._fail_reads_of(self._fullest(), partial(time.sleep, seconds))

    def _fail_reads_of(self, machine: Machine, last: Callable[[], object]) -> None:
        assert machine.disk
        with self._recorded("stall", "reads of spilled files failed", [machine]):
            machine.disk.fail_reads(machine.node_folder / "spill")
            last()
            machine.disk.resume()

    def _kill_disk(self, seconds: float) -> None:
        """Makes a disk fail every read and refuse every write for good. Its machine is replaced only much later."""
        machine = self._fullest()
        assert machine.disk
        with self._recorded("damage", "disk died", [machine]):
            machine.disk.fail_reads()
            _keep_full([machine.disk], seconds)
            with self._recorded("kill", "1 with a dead disk replaced", [machine]) as fault:
                self._cluster.kill_node(machine)
                machine.disk.resume()
                (machine.disk.path / "filler").unlink()
                self._cluster.start_node(machine, empty=True)
                self._await_catching_up([machine], fault)

    def _use_up_memory(self, _seconds: float) -> None:
        machine = self._rng.choice(self._cluster.nodes)
        with self._recorded("memory", "another job used up a node's memory", [machine]):
            self._cluster.run_hog(machine)

    def _exhaust_descriptors(self, seconds: float) -> None:
        machine = self._fullest()
        assert machine.node
        with self._recorded("stall", "node out of descriptors", [machine]), out_of_descriptors(machine.node.pid):
            time.sleep(seconds)

    def _fullest(self) -> Machine:
        """Returns the machine with the most spilled files."""
        return max(self._cluster.nodes, key=lambda machine: len(list(machine.node_folder.glob("spill/*"))))

    def _roll_back_node(self, seconds: float) -> None:
        """Restarts a node with an old folder: that of an earlier node on its host, or else its own of 3 s ago."""
        backed_up = [machine for machine in self._cluster.nodes if machine.backup.exists()]
        machine = self._rng.choice(backed_up or self._cluster.nodes)
        if not backed_up:
            machine.back_up()
            time.sleep(3)
        with self._recorded("kill", "1 killed, back with an older copy of its folder", [machine]) as fault:
            self._cluster.kill_node(machine)
            time.sleep(seconds)
            machine.restore()
            self._cluster.start_node(machine)
            self._await_catching_up([machine], fault)

    def _isolate_hosts(self, direction: str, count: int, seconds: float) -> None:
        self._isolate(str(count), self._sample(self._cluster.machines, count), direction, seconds)

    def _isolate_owner(self, seconds: float) -> None:
        for machine, _ in self._latest_lender():
            self._isolate("owner", [machine], self._rng.choice(_DIRECTIONS), seconds)

    def _isolate(self, whom: str, machines: Sequence[Machine], direction: str, seconds: float) -> None:
        assert self._cluster.network
        rest = [each for each in self._cluster.machines if each not in machines]
        with self._probed(machines, rest[:2]), self._recorded("cut", f"{whom} isolated, {direction}", machines):
            self._cluster.partition(machines, rest, direction)
            time.sleep(seconds)
            self._cluster.network.heal()

    def _partition_partly(self, near_count: int, far_count: int, seconds: float) -> None:
        """Partitions two groups from each other only. The other hosts, which include a node, reach both groups."""
        assert self._cluster.network
        bystander = self._rng.choice(self._cluster.nodes)
        others = [machine for machine in self._cluster.machines if machine is not bystander]
        partitioned = self._sample(others, near_count + far_count)
        near, far, direction = partitioned[:near_count], partitioned[near_count:], self._rng.choice(["both", "out"])
        sides = [[machine.name for machine in side] for side in (near, far)]
        label = f"{near_count} partitioned from {far_count} only, {direction}"
        with self._probed(near, far), self._recorded("cut", label, partitioned, sides=sides):
            self._cluster.partition(near, far, direction)
            time.sleep(seconds)
            self._cluster.network.heal()

    def _targeted_partition(self) -> None:
        """Partitions a node from all other nodes but one, when a new driver on each of the two is ready."""
        assert self._cluster.network
        near, bystander, *far = self._rng.sample(self._cluster.nodes, len(self._cluster.nodes))
        direction, sides = self._rng.choice(_DIRECTIONS), [[near.name], [machine.name for machine in far]]
        drivers: list[psutil.Popen] = []
        with self._probed([near], far):
            for machine in (bystander, near):
                drivers.append(self._cluster.launch_driver(machine, [f"--target-host={near.name}"]))
                self._tail.await_all("poised", {drivers[-1].pid})
            with self._recorded("cut", f"1 partitioned from all nodes but 1, {direction}", [near, *far], sides=sides):
                self._cluster.partition([near], far, direction)
                for driver in drivers:
                    driver.send_signal(signal.SIGUSR1)
                time.sleep(_LONG_S)
                self._cluster.network.heal()
        self._tail.await_waiters()
        time.sleep(HEAL_S)
        signal_all(drivers, "terminate")
        psutil.wait_procs(drivers, timeout=EXIT_S)

    def _fill_disks(self, count: int, seconds: float) -> None:
        machines = self._rng.sample(self._cluster.nodes, count)
        disks = [machine.disk for machine in machines if machine.disk]
        with self._recorded("full", f"{count} with a full disk", machines):
            _keep_full(disks, seconds)
            for disk in disks:
                (disk.path / "filler").unlink()

    def _stall_disk(self, seconds: float) -> None:
        machine = self._rng.choice(self._cluster.nodes)
        assert machine.disk
        with self._recorded("stall", "disk stalled", [machine]):
            machine.disk.stall()
            time.sleep(seconds)
            machine.disk.resume()

    def _damage_files(self, seconds: float) -> None:
        """Flips a bit in the middle of each of one node's spilled files, and flips it back in those that remain.

        A repair is due only once damage is detected, which the history cannot see. Undoing the damage bounds that time.
        """
        machine = self._fullest()
        if paths := list(machine.node_folder.glob("spill/*")):
            with self._recorded("damage", "spilled files damaged", [machine]), contextlib.ExitStack() as damage:
                for path in paths:
                    damage.enter_context(_flipped_bit(path))
                time.sleep(seconds)
            self._repaired_at = time.time() + REPAIR_S + 1

    def _drain(self, _seconds: float) -> None:
        self._drain_machine(self._rng.choice(self._cluster.nodes), None)

    def _drain_twice(self, _seconds: float) -> None:
        """Drains the machine that runs the endless task, and then the machine to which the task has moved."""
        for _ in range(2):
            host = self._tail.endless_host()
            machine = next((each for each in self._cluster.nodes if each.name == host), self._cluster.nodes[0])
            self._drain_machine(machine, _SHORT_DRAIN_S)
            time.sleep(_OPERATOR_S)

    def _drain_owner(self, _seconds: float) -> None:
        for machine, _ in self._latest_lender():
            self._drain_machine(machine, _SHORT_DRAIN_S)

    def _give_notice(self, _seconds: float) -> None:
        self._drain_machine(self._rng.choice(self._cluster.nodes), _SHORT_DRAIN_S, _LONG_NOTICE_S)

    def _give_short_notice(self, _seconds: float) -> None:
        machine = self._rng.choice(self._cluster.nodes)
        with self._recorded("drain", "machine drained with little notice", [machine]) as fault:
            if self._cluster.drain_node(machine, _SHORT_DRAIN_S, _SHORT_NOTICE_S):
                fault.update(kind="kill", label="machine drained with too little notice")
            fault["stopped"] = time.time()
            self._cluster.start_node(machine)
            self._await_catching_up([machine], fault)

    def _drain_machine(self, machine: Machine, timeout_s: int | None, deadline_s: int | None = None) -> None:
        with self._recorded("drain", "machine drained", [machine]) as fault:
            self._cluster.drain_node(machine, timeout_s, deadline_s)
            fault["stopped"] = time.time()
            self._cluster.start_node(machine)
            self._await_catching_up([machine], fault)

    def _jump_clocks(self, seconds: float) -> None:
        """Sets three clocks wrong. They stay wrong through the faults that follow."""
        machines = self._rng.sample(self._cluster.machines, 3)
        with self._recorded("clock", "3 clocks set wrong", machines):
            for machine in machines:
                self._set_clock_wrong(machine)
            time.sleep(seconds)

    def _set_clock_wrong(self, machine: Machine) -> None:
        machine.clock.set_wrong_by(self._rng.choice([-1, 1]) * self._rng.choice(_CLOCK_ERRORS_S))

    def _freeze_node(self, seconds: float) -> None:
        machine = self._rng.choice(self._cluster.nodes)
        with self._recorded("freeze", "node frozen", [machine]):
            _freeze(machine.node_processes(), seconds, [machine])

    def _suspend(self, seconds: float) -> None:
        """Suspends a whole machine with its driver. Its kernel answers nothing, and it wakes to another time of day."""
        network = self._cluster.network
        machine = self._rng.choice([each for each in self._cluster.machines if each.driver])
        assert network
        assert machine.network_host
        assert machine.driver
        processes, driver = [*machine.node_processes(), machine.driver], (machine.name, machine.driver.pid)
        with self._recorded("freeze", "machine suspended", [machine], processes=[driver]):
            network.unplug(machine.network_host)
            _hold_suspended(processes, seconds, [machine])
            self._set_clock_wrong(machine)
            network.plug_in(machine.network_host)
            signal_all(processes, "resume")
        time.sleep(HEAL_S)

    def _freeze_cluster(self, seconds: float) -> None:
        # The processes are listed first. Listing is slow, and would make a harmless pause look long enough for errors.
        processes = [each for machine in self._cluster.nodes for each in machine.node_processes()]
        with self._recorded("freeze", "all nodes frozen", self._cluster.nodes):
            _freeze(processes, seconds, self._cluster.nodes)

    def _freeze_workers(self, seconds: float) -> None:
        self._freeze_processes("workers frozen", self._some_workers(), seconds)

    def _freeze_owner(self, seconds: float) -> None:
        self._freeze_processes("owner frozen", self._latest_lender(), seconds)

    def _freeze_driver(self, seconds: float) -> None:
        machine = self._rng.choice(self._cluster.clients)
        assert machine.driver
        self._freeze_processes("driver frozen", [(machine, machine.driver)], seconds)

    def _kill_workers(self, _seconds: float) -> None:
        self._kill_processes("workers killed", self._some_workers())

    def _kill_owner(self, _seconds: float) -> None:
        self._kill_processes("owner killed", self._latest_lender())

    def _kill_driver(self, _seconds: float) -> None:
        machine = self._rng.choice(self._cluster.clients)
        assert machine.driver
        self._kill_processes("driver killed", [(machine, machine.driver)])
        self._cluster.start_driver(machine)
        self._await_drivers()

    def _freeze_processes(self, label: str, victims: Sequence[tuple[Machine, psutil.Process]], seconds: float) -> None:
        if victims:
            with self._recorded("freeze", label, processes=[(machine.name, each.pid) for machine, each in victims]):
                _freeze([each for _, each in victims], seconds)

    def _kill_processes(self, label: str, victims: Sequence[tuple[Machine, psutil.Process]]) -> None:
        if victims:
            with self._recorded("kill", label, processes=[(machine.name, each.pid) for machine, each in victims]):
                signal_all([each for _, each in victims], "kill")

    def _some_workers(self) -> list[tuple[Machine, psutil.Process]]:
        machine = self._rng.choice(self._cluster.nodes)
        return [(machine, worker) for worker in machine.workers()[self._rng.randrange(2) :: 2]]

    def _latest_lender(self) -> list[tuple[Machine, psutil.Process]]:
        return self._latest_worker(self._tail.lenders())

    def _latest_worker(self, pids: Sequence[int]) -> list[tuple[Machine, psutil.Process]]:
        workers = {worker.pid: (machine, worker) for machine in self._cluster.nodes for worker in machine.workers()}
        return [workers[pid] for pid in pids if pid in workers][-1:]

    def _sample(self, machines: Sequence[Machine], count: int) -> list[Machine]:
        """Picks machines at random. In a large cluster, the first is a driver's host at least half of the time."""
        if not self._cluster.is_large or self._rng.random() < 0.5:
            return self._rng.sample(machines, count)
        first = self._rng.choice([each for each in machines if each in self._cluster.clients])
        return [first, *self._rng.sample([each for each in machines if each is not first], count - 1)]

    @contextlib.contextmanager
    def _probed(self, near: Sequence[Machine], far: Sequence[Machine]) -> Iterator[None]:
        """In a large cluster, runs probes for one partition only. They show that it was real, and allow no error."""
        probes = [self._cluster.start_probe(machine, far) for machine in near if self._cluster.is_large]
        self._tail.await_all("probing", {probe.pid for probe in probes})
        yield
        signal_all(probes, "kill")
        psutil.wait_procs(probes)

    @contextlib.contextmanager
    def _recorded(
        self, kind: str, label: str, machines: Sequence[Machine] = (), **fields: Any
    ) -> Iterator[dict[str, Any]]:
        """Records a fault when it ends, and yields its fields for additions.

        After a network fault, links get time to heal.
        """
        fields |= {"kind": kind, "label": label, "nodes": [machine.name for machine in machines], "start": time.time()}
        try:
            yield fields
        finally:
            recorder.append(self._cluster.history, "nemesis", "fault", **fields)
        if kind in ("cut", "loss"):
            time.sleep(min(HEAL_S, time.time() - fields["start"]))

    def _await_drivers(self) -> None:
        self._tail.await_all("hello", {each.driver.pid for each in self._cluster.clients if each.driver})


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


def _keep_full(disks: Sequence[Disk], seconds: float) -> None:
    """Fills the disks again and again, since a node makes room whenever it deletes a file."""
    until = time.time() + seconds
    while time.time() < until:
        for disk in disks:
            disk.fill()
        time.sleep(0.1)


def _hold_suspended(processes: list[psutil.Process], seconds: float, machines: Sequence[Machine]) -> None:
    """What `machines` have forked since `processes` was listed is suspended too, and added to that list."""
    signal_all(processes, "suspend")
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        forked = [each for machine in machines for each in machine.node_processes() if each not in processes]
        if not forked:
            break
        processes += forked
        signal_all(forked, "suspend")
    time.sleep(max(0, until - time.monotonic()))


def _freeze(processes: list[psutil.Process], seconds: float, machines: Sequence[Machine] = ()) -> None:
    try:
        _hold_suspended(processes, seconds, machines)
    finally:
        signal_all(processes, "resume")
