"""Loads a recorded history, and indexes it for the rules. README.md lists the kinds of event."""

import contextlib
import json
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import Any, TypeVar

# The longest allowed wait, and the longest silence that must cause no error.
BOUND_S, PAUSE_S = 30, 10
# A repair is due within 30 s plus the time to copy, and the workloads keep only a few hundred MiB.
REPAIR_S = BOUND_S + 5
# For how long after a fault has healed the hosts that it hit may still count as unreachable.
HEAL_S = 5
# How long a worker may outlive its node.
DYING_S = 1
# How long a caller has to acknowledge a record that was still pending when it was returned.
_ACKNOWLEDGE_S = 2
# The limit on a process's unfinished tasks, and how long a submission beyond that limit may block.
BACKLOG_BYTES, BLOCKED_S = 768 << 20, 10
# How far apart the clocks of two machines, or a fault and its record, may be.
SKEW_S = 0.25
# What a busy machine may add to a timeout.
SLOW_TO_WAKE_S = 2
# A value under this size stays in its owner's memory. The documents do not give the real threshold, so no workload
# makes a value between this size and 64 KiB.
_SMALL_BYTES = 1024
# No real pid is this large.
_PID_LIMIT = 10_000_000

Event = dict[str, Any]
Process = tuple[str, int]
Findings = Iterator[str]
_Key = TypeVar("_Key")


def process_of(event: Event) -> Process:
    return event["host"], event["pid"]


@dataclass(frozen=True)
class Fault:
    """One injected fault.

    `kind` is kill, power, drain, freeze, cut (a partition), loss (of some packets), slow (a link), clock, memory, or
    one of the disk faults: full, stall or damage. Reads that fail for a while count as a stall.

    A kill, a freeze or a drain of a node spares its drivers, and a disk fault spares every process. A partition
    separates its `nodes`, or its `processes`, from all others. If it has two `sides`, it separates only those from each
    other. `repaired` is when an operator could go on, because `treadle status` had listed the restarted nodes as alive.
    `stopped` is when the nodes of a drain had exited, which is before their successors were started.
    """

    kind: str
    label: str
    start: float
    end: float
    nodes: frozenset[str]
    processes: frozenset[Process]
    sides: tuple[frozenset[str], ...]
    repaired: float
    stopped: float

    def beyond(self, host: str) -> frozenset[str]:
        """Returns the far side of a partial partition from this host. It is empty if the host is on neither side."""
        return next((self.nodes - side for side in self.sides if host in side), frozenset())

    @property
    def harmless(self) -> bool:
        """Whether the fault must cause no error, because it destroys nothing and silences nothing for over 10 s."""
        is_short = self.end - self.start <= PAUSE_S + SKEW_S
        return not self.destroys and (self.kind in ("full", "clock", "slow", "memory") or is_short)

    @property
    def destroys(self) -> bool:
        return self.kind in ("kill", "power", "drain", "damage")

    @property
    def crashes(self) -> bool:
        """Whether processes ended with no chance to hand anything over. A drain is no crash."""
        return self.kind in ("kill", "power")

    @property
    def destroys_copies(self) -> bool:
        """Whether copies were destroyed. A drain moves them first, and a pause, partition or stall destroys nothing."""
        return self.kind in ("kill", "power", "damage") and bool(self.nodes)

    @property
    def breaks_links(self) -> bool:
        return self.kind in ("cut", "loss")

    @property
    def takes_effect_at(self) -> float:
        """The time at which the fault takes something away. For a drain, that is its end."""
        return self.end if self.kind == "drain" else self.start

    @property
    def repair_due(self) -> float:
        """The time by which lost copies must be replaced. Damage can be detected only until the nemesis undoes it."""
        return min(self.repaired - SKEW_S, (self.end if self.kind == "damage" else self.start) + REPAIR_S)

    @property
    def of_disks(self) -> bool:
        return self.kind in ("full", "stall", "damage")

    def overlaps(self, start: float, end: float, *, lingering: float = 0) -> bool:
        return self.start - SKEW_S <= end and start <= self.end + lingering + SKEW_S


@dataclass(frozen=True)
class LateHeal:
    """Two hosts that the probe found still partitioned, both ways, after their partition was recorded as healed."""

    hosts: frozenset[str]
    start: float
    end: float


@dataclass
class Request:
    ask: Event
    answer: Event = field(default_factory=dict)
    # When the request was answered, or was last known to be waiting.
    end: float = 0

    @property
    def start(self) -> float:
        return float(self.ask["time"])

    @property
    def error(self) -> list[str]:
        """The names of the exception's class and of its bases. The list is empty if there was no error."""
        return list(self.answer.get("error", []))

    @property
    def tells_of_loss(self) -> bool:
        return "ObjectLostError" in self.error

    @property
    def tells_of_failure(self) -> bool:
        """Whether the error is a task's outcome, as opposed to a loss or the reader's own timeout."""
        return bool(self.error) and not {"ObjectLostError", "GetTimeoutError"} & set(self.error)

    @property
    def confirmed(self) -> list[str]:
        return [*self.answer.get("digests", []), *self.answer.get("ready", [])]

    def __str__(self) -> str:
        outcome = f"{self.error[0]}: {self.answer['message']}" if self.error else "done" if self.answer else "no answer"
        asked = f"{self.ask['verb']} of {self.ask['names'][:3]} by {process_of(self.ask)} at {self.start:.2f}"
        return f"{asked}, after {self.end - self.start:.1f} s: {outcome}"


class History:
    def __init__(self, events: Iterable[Event]) -> None:
        self.events: dict[str, list[Event]] = defaultdict(list)
        for event in _with_distinct_pids(sorted(events, key=lambda event: event["time"])):
            self.events[event["event"]].append(event)
        # A host is listed once for each of its nodes.
        self.node_counts = Counter(host for event in self.events["cluster"] for host in event["nodes"])
        self.nodes = set(self.node_counts)
        self.zones = {host: zone for event in self.events["cluster"] for host, zone in event.get("zones", {}).items()}
        # An outage is recorded again each time that it grows, so only its last record is kept.
        self.outages = list({(e["host"], e["peer"], e["start"]): e for e in self.events["outage"]}.values())
        self.faults = sorted(map(_fault, self.events["fault"]), key=lambda fault: fault.start)
        self.harmful_faults = [fault for fault in self.faults if not fault.harmless]
        self.late_heals = [late for fault in self.faults for late in self._late_heals(fault)]
        self.objects = {name: event for event in self.events["declare"] for name in event["names"]}
        self.actors = {event["actor"]: event for event in self.events["actor"]}
        self.jobs = {event["job"]: process_of(event) for event in self.events["hello"]}
        self.job_starts = {event["job"]: event["time"] for event in self.events["hello"]}
        self.patience = {event["job"]: float(event.get("patience", 0)) for event in self.events["hello"]}
        self._forwarded = {process_of(event): event["via"] for event in self.events["hello"] if event.get("via")}
        self.births = self.grouped("born", "actor")
        self.cancelled = {event["name"]: event["time"] for event in self.events["cancelled"]}
        self.requests = self._requests()
        self._saved: dict[str, float] = {}
        for request in sorted(self.requests, key=lambda request: -request.end):
            self._saved |= dict.fromkeys(request.confirmed, request.end)

    @classmethod
    def load(cls, folder: Path) -> "History":
        return cls(event for path in folder.rglob("*.jsonl") for event in _events(path))

    def grouped(self, kind: str, key: str) -> dict[str, list[Event]]:
        return _indexed(self.events[kind], lambda event: [event[key]])

    def saved_at(self, name: str) -> float:
        """Returns when a client was first told that the object was saved."""
        return self._saved.get(name, math.inf)

    def last_read_at(self, name: str) -> float:
        """Returns when a client last got the object's value."""
        return self._last_read.get(name, -math.inf)

    def began_at(self, name: str) -> float:
        """Returns when the task with this first result first started, or when the object was put."""
        return min([self._began.get(name, math.inf), *(float(event["time"]) for event in self._made.get(name, []))])

    def made_at(self, name: str) -> float:
        """Returns when the object was first made or put."""
        return min((float(event["time"]) for event in self._made.get(name, [])), default=math.inf)

    def makings(self, name: str) -> list[Event]:
        return self._made.get(name, [])

    def makers(self, name: str) -> set[str]:
        """Returns the nodes on which the object was made, or may have been put.

        If a fault holds up a put, its driver may store the value on any of the nodes that it uses until it is saved.
        """
        nodes: set[str] = set()
        for event in self._made.get(name, []):
            maker, time = process_of(event), event["time"]
            # A driver records a move to another node up to a second late.
            used = self.nodes_of(maker, time, time + 1)
            if used != (until_saved := self.nodes_of(maker, time, max(time, self.saved_at(name)) + 1)):
                faults = (each for each in self.faults if each.overlaps(time, time + HEAL_S, lingering=HEAL_S))
                used = until_saved if any(each.kind != "clock" for each in faults) else used
            nodes |= used
        return nodes

    def moved_during_put(self, name: str) -> bool:
        return len(self._made.get(name, [])) == 1 and len(self.makers(name)) > 1

    def attempts(self, name: str) -> list[Event]:
        """Returns the `started` events of the task that makes the object."""
        return self._attempts.get(self.objects[name]["names"][0], [])

    def heirs(self, name: str) -> set[Process]:
        """Returns the callers to which a task or a method returned a ref to the object."""
        return set(map(process_of, self._receipts.get(name, [])))

    def inherited_at(self, name: str) -> float:
        """Returns from when the object must outlive its creator, because the driver had acknowledged its record.

        A result is not saved until the saved objects inside it are safe. So an object that its creator knew to be saved
        has been safe all along if the driver received it. Any other object is safe shortly after the driver saw it
        saved.
        """
        declared, driver = self.objects[name], self.driver_of(name)
        received = min(
            (each["time"] for each in self._receipts.get(name, []) if process_of(each) == driver), default=None
        )
        if received is None:
            return math.inf
        is_small_put = "pure" not in declared and self.is_small(name)
        if is_small_put or self._confirmed.get((process_of(declared), name), math.inf) < received:
            return -math.inf
        return max(float(received), self._confirmed.get((driver, name), math.inf)) + _ACKNOWLEDGE_S

    def is_in_owners_memory(self, name: str, time: float) -> bool:
        declared = self.objects[name]
        return self.is_small(name) and not self.has_ended(process_of(declared), declared["time"], time)

    def is_ownerless(self, name: str, time: float) -> bool:
        """Whether the object's owner had died by then, before the driver had acknowledged its record."""
        declared = self.objects[name]
        died = self.death_of(process_of(declared), declared["time"])
        return died < time and not self.inherited_at(name) < died

    def is_small(self, name: str) -> bool:
        return any(int(each["digests"][name].partition(":")[0]) < _SMALL_BYTES for each in self._made.get(name, []))

    def first_runs(self, job: str) -> list[Event]:
        """Returns the first run of each of a job's tasks, in the order of their ends. A rerun is not progress."""
        firsts = {run["name"]: run for run in reversed(self.events["ran"]) if run["name"].startswith(f"{job}/")}
        return sorted(firsts.values(), key=lambda run: run["time"])

    def participants_of(self, name: str) -> set[Process]:
        """Returns every process that took part in the same run of a workload as this object."""
        return self._participants[_workload_run(name)]

    def death_of(self, process: Process, alive: float) -> float:
        """Returns the earliest time at which a process that was running at the time `alive` may have died.

        A process may go on for a moment after that. Any earlier death was that of another process with the same pid.
        A drain, a retirement, an actor's orderly exit and its replacement after a silence are Treadle's own acts. None
        is a death, since Treadle must first hand over what the process owns.
        """
        kills = (each for each in self.harmful_faults if each.crashes and self.hits(each, process))
        times = [each.start - SKEW_S for each in kills if alive < each.start + DYING_S]
        exits = [each["time"] for each in self.events["bye"] if process_of(each) == process]
        died = min([*times, *(each for each in exits if alive < each + HEAL_S)], default=math.inf)
        # A process that a drain has ended is not there to be killed.
        return math.inf if any(each.stopped < died for each in self._drains_of(process, alive)) else died

    def has_retired(self, process: Process, alive: float, time: float) -> bool:
        """Whether Treadle itself may have ended the process by then.

        It does so in a drain, and to a worker that is idle or an actor that is no longer wanted.
        """
        is_released = any(alive < each + HEAL_S and each < time for each in self._releases.get(process, []))
        return is_released or any(each.start - SKEW_S < time for each in self._drains_of(process, alive))

    def was_short_of_memory(self, process: Process, alive: float, time: float) -> bool:
        """Whether its node may have retired the process for its memory. That interrupts no task, and loses nothing."""
        return any(
            alive < each.end and each.start - SKEW_S < time and self.hits(each, process)
            for each in self._memory_shortages
        )

    def has_ended(self, process: Process, alive: float, time: float) -> bool:
        return self.has_died(process, alive, time) or self.has_retired(process, alive, time)

    def has_died(self, process: Process, alive: float, time: float) -> bool:
        return self.death_of(process, alive) < time

    def proven_lead(self, host: str, other: str) -> float:
        """Returns a lower bound on how far one host's clock is ahead of another's. It is 0 for a shared clock."""
        return min(self._leads.get((host, other), 0), SKEW_S)

    def driver_of(self, name: str) -> Process:
        return self.jobs[name.partition("/")[0]]

    def nodes_of(self, process: Process, start: float, end: float) -> set[str]:
        """Returns the nodes that a process used in that period. Only a driver can use a node on another host."""
        moves = [event for event in self._moves.get(process, []) if event["time"] <= end]
        earlier = max(0, sum(event["time"] < start for event in moves) - 1)
        return {event["node"] for event in moves[earlier:]} or {process[0]}

    def is_driver(self, process: Process) -> bool:
        return process in self.jobs.values()

    def needs(self, name: str) -> list[str]:
        """Returns the inputs of the object's task, and the objects that the task reads without catching errors."""
        return [*self.objects[name].get("inputs", []), *self.objects[name].get("needs", [])]

    def lineage(self, name: str) -> set[str]:
        """Returns the object, and everything that its task needs, directly or indirectly."""
        return {name}.union(*map(self.lineage, self.needs(name)))

    def must_fail(self, name: str) -> bool:
        return any(self.objects[each].get("fails") for each in self.lineage(name))

    def hits(self, fault: Fault, process: Process) -> bool:
        spared = (
            fault.of_disks or fault.sides or (self.is_driver(process) and fault.kind in ("kill", "freeze", "drain"))
        )
        return process in fault.processes or (process[0] in fault.nodes and not spared)

    def pauses(self, fault: Fault, process: Process) -> bool:
        return fault.kind == "freeze" and self.hits(fault, process)

    def isolates(self, fault: Fault, process: Process) -> bool:
        """Whether the fault silences a process that lives on.

        A driver leaves a node that is isolated or frozen, unless a forwarder leads it to that node alone. It may stay
        with a node that only loses packets.
        """
        if fault.of_disks or fault.sides or fault.kind in ("clock", "slow", "memory"):
            return False
        if self._forwarded.get(process) in fault.nodes:
            return fault.end - fault.start > PAUSE_S
        if fault.kind == "loss" and self.nodes_of(process, fault.start, fault.end) & fault.nodes:
            return True
        return not fault.destroys and self.hits(fault, process)

    def time_awake(self, process: Process, start: float, end: float) -> float:
        freezes = (each for each in self.faults if self.pauses(each, process))
        return end - start - sum(max(0, min(end, each.end) - max(start, each.start)) for each in freezes)

    def _drains_of(self, process: Process, alive: float) -> list[Fault]:
        drains = (each for each in self.harmful_faults if each.kind == "drain" and alive < each.stopped + DYING_S)
        return [each for each in drains if self.hits(each, process)]

    @cached_property
    def _releases(self) -> dict[Process, list[float]]:
        """When each worker was left idle for good, or its actor was replaced or lost its last handle."""
        times = defaultdict(list)
        for event in self.events["released"]:
            for birth in self.births[event["actor"]]:
                times[process_of(birth)].append(event["time"])
        for old, new in (pair for births in self.births.values() for pair in pairwise(births)):
            times[process_of(old)].append(new["time"])
        for event in self.events["idle"]:
            times[process_of(event)].append(event["time"])
        return times

    @cached_property
    def _memory_shortages(self) -> list[Fault]:
        return [fault for fault in self.faults if fault.kind == "memory"]

    @cached_property
    def _attempts(self) -> dict[str, list[Event]]:
        return _indexed(self.events["started"], lambda event: [event["names"][0]])

    @cached_property
    def _receipts(self) -> dict[str, list[Event]]:
        return _indexed(self.events["received"], lambda event: event["names"])

    @cached_property
    def _moves(self) -> dict[Process, list[Event]]:
        return _indexed(self.events["attached"], lambda event: [process_of(event)])

    @cached_property
    def _confirmed(self) -> dict[tuple[Process, str], float]:
        """When each process was first told that each object was saved."""
        latest_first = sorted(self.requests, key=lambda request: -request.end)
        return {(process_of(each.ask), name): each.end for each in latest_first for name in each.confirmed}

    @cached_property
    def _last_read(self) -> dict[str, float]:
        return {name: event["time"] for event in self.events["answer"] for name in event.get("digests", [])}

    @cached_property
    def _began(self) -> dict[str, float]:
        return {event["names"][0]: event["time"] for event in reversed(self.events["started"])}

    @cached_property
    def _made(self) -> dict[str, list[Event]]:
        return _indexed(self.events["made"], lambda event: event["digests"])

    @cached_property
    def _participants(self) -> dict[str, set[Process]]:
        participants = defaultdict(set)
        for event in self.events["declare"] + self.events["started"] + self.events["ask"] + self.events["born"]:
            participants[_workload_run(event["names"][0] if "names" in event else event["actor"])].add(
                process_of(event)
            )
        return participants

    @cached_property
    def _leads(self) -> dict[tuple[str, str], float]:
        """The proven offsets between clocks. A task that seems to start before it was declared shows such an offset."""
        leads: dict[tuple[str, str], float] = defaultdict(float)
        for started in self.events["started"]:
            declared = self.objects[started["names"][0]]
            hosts = declared["host"], started["host"]
            leads[hosts] = max(leads[hosts], declared["time"] - started["time"])
        return leads

    def _late_heals(self, fault: Fault) -> Iterator[LateHeal]:
        """Yields the late heals of a partition. Each ends at the earlier of the two hosts' last failed probes."""
        ends = {
            (outage["host"], outage["peer"]): outage["end"]
            for outage in self.outages
            if fault.kind == "cut" and outage["start"] < fault.end < outage["end"]
        }
        for (host, peer), end in ends.items():
            if host < peer and (peer, host) in ends:
                yield LateHeal(frozenset((host, peer)), fault.end, min(end, ends[peer, host]))

    def _requests(self) -> list[Request]:
        requests = {event["request"]: Request(event, end=event["time"]) for event in self.events["ask"]}
        for event in self.events["waiting"] + self.events["answer"]:
            # A task can be interrupted while it records a request, and then the request is never made.
            if request := requests.get(event["request"]):
                request.end = event["time"]
                request.answer = event if event["event"] == "answer" else {}
        return list(requests.values())


def _indexed(events: Iterable[Event], keys_of: Callable[[Event], Iterable[_Key]]) -> dict[_Key, list[Event]]:
    """Lists each event under each of its keys, in order. A key with no events gives an empty list."""
    index = defaultdict(list)
    for event in events:
        for key in keys_of(event):
            index[key].append(event)
    return index


def _with_distinct_pids(events: list[Event]) -> Iterator[Event]:
    """Tells a driver from a worker that had the same pid, by adding `_PID_LIMIT` each time that the role changes.

    Faults of a node spare only its drivers, so the two must never count as one process.
    """
    was_driver: dict[Process, bool] = {}
    reuses: dict[Process, list[float]] = defaultdict(list)
    for event in events:
        if event["event"] in ("hello", "started", "born"):
            process, is_driver = process_of(event), event["event"] == "hello"
            if was_driver.get(process, is_driver) != is_driver:
                reuses[process].append(event["time"])
            was_driver[process] = is_driver

    def pid_at(time: float, host: str, pid: int) -> int:
        return pid + _PID_LIMIT * sum(reuse <= time for reuse in reuses.get((host, pid), []))

    for event in events:
        if event["event"] == "fault":
            hit = [(host, pid_at(event["start"], host, pid)) for host, pid in event.get("processes", [])]
            yield event | {"processes": hit}
        elif reuses and process_of(event) in reuses:
            yield event | {"pid": pid_at(event["time"], *process_of(event))}
        else:
            yield event


def _fault(event: Event) -> Fault:
    processes = frozenset((host, pid) for host, pid in event.get("processes", []))
    nodes, sides = frozenset(event["nodes"]), tuple(map(frozenset, event.get("sides", [])))
    repaired = event.get("repaired") or math.inf
    start, end, stopped = event["start"], event["time"], event.get("stopped") or event["time"]
    return Fault(event["kind"], event["label"], start, end, nodes, processes, sides, repaired, stopped)


def _workload_run(name: str) -> str:
    return "/".join(name.split("/")[:2])


def _events(path: Path) -> Iterator[Event]:
    for line in path.read_text().splitlines():
        with contextlib.suppress(ValueError):  # The line's writer was killed halfway through it.
            yield json.loads(line)
