"""Reads a history, and indexes it for the rules."""

import contextlib
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import Any

# The longest wait, and the longest silence that must cause no error.
BOUND_S, PAUSE_S = 30, 10
# A repair is due within 30 s plus the time to copy, and the load keeps only a few hundred MiB.
REPAIR_S = BOUND_S + 5
# How long after a fault has healed its source may still count as out of reach.
HEAL_S = 5
# How long a worker may outlive its node.
DYING_S = 1
# How long a caller has to acknowledge a record that was still pending when it was returned.
_ACKNOWLEDGE_S = 2
# What a process may have of unfinished tasks, and how long a submission beyond that is blocked.
BACKLOG_BYTES, BLOCKED_S = 768 << 20, 10
# How far the clocks of two machines, or a fault and its record, may be apart.
SKEW_S = 0.25
# What a busy machine may add to a timeout.
SLOW_TO_WAKE_S = 2
# The documents do not say how small a value is kept with its owner. The load has none between this and 64 KiB.
_SMALL_BYTES = 1024

Event = dict[str, Any]
Process = tuple[str, int]
Findings = Iterator[str]


def process_of(event: Event) -> Process:
    return event["host"], event["pid"]


@dataclass(frozen=True)
class Fault:
    """`kind` is kill, power, drain, freeze, cut, loss (of some packets), clock, or a disk's: full, stall or damage.

    A kill, a freeze or a drain spares a node's drivers. A disk's fault spares all its processes. Reads that fail for a
    while count as a stall. A cut parts its `nodes`, or its `processes`, from all others or, if it has two `sides`,
    parts only those from each other. `repaired` is when an operator could rely on `treadle status`, which had listed
    the restarted nodes as alive.
    """

    kind: str
    label: str
    start: float
    end: float
    nodes: frozenset[str]
    processes: frozenset[Process]
    sides: tuple[frozenset[str], ...]
    repaired: float

    def beyond(self, host: str) -> frozenset[str]:
        """The other side, for a host that is on one."""
        return next((self.nodes - side for side in self.sides if host in side), frozenset())

    @property
    def harmless(self) -> bool:
        """Whether it must cause no error: it destroys nothing, and silences nothing for longer than a short pause."""
        return not self.destroys and (self.kind in ("full", "clock") or self.end - self.start <= PAUSE_S + SKEW_S)

    @property
    def destroys(self) -> bool:
        return self.kind in ("kill", "power", "drain", "damage")

    @property
    def destroys_copies(self) -> bool:
        """A drain moves every copy first. A pause, a partition or a stalled disk destroys nothing."""
        return self.kind in ("kill", "power", "damage") and bool(self.nodes)

    @property
    def breaks_links(self) -> bool:
        return self.kind in ("cut", "loss")

    @property
    def takes_effect_at(self) -> float:
        """A drain takes nothing away until it ends."""
        return self.end if self.kind == "drain" else self.start

    @property
    def repair_due(self) -> float:
        """Damage counts from its detection, which is before the nemesis undoes it, or never."""
        return min(self.repaired - SKEW_S, (self.end if self.kind == "damage" else self.start) + REPAIR_S)

    @property
    def of_disks(self) -> bool:
        return self.kind in ("full", "stall", "damage")

    def overlaps(self, start: float, end: float, *, lingering: float = 0) -> bool:
        return self.start - SKEW_S <= end and start <= self.end + lingering + SKEW_S


@dataclass(frozen=True)
class LateHeal:
    """Two hosts that the probe found to be still parted, both ways, after their cut was recorded as healed."""

    hosts: frozenset[str]
    start: float
    end: float


@dataclass
class Request:
    ask: Event
    answer: Event = field(default_factory=dict)
    # When it was answered, or last known to be waiting.
    end: float = 0

    @property
    def start(self) -> float:
        return float(self.ask["time"])

    @property
    def error(self) -> list[str]:
        """The exception's class, and its bases."""
        return list(self.answer.get("error", []))

    @property
    def tells_of_loss(self) -> bool:
        return "ObjectLostError" in self.error

    @property
    def tells_of_failure(self) -> bool:
        """Whether its error is how a task ended, and not a loss or the reader's own impatience."""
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
        for event in sorted(events, key=lambda event: event["time"]):
            self.events[event["event"]].append(event)
        # A host is listed once for each of its nodes.
        self.node_counts = Counter(host for event in self.events["cluster"] for host in event["nodes"])
        self.nodes = set(self.node_counts)
        # An outage is noted again each time that it grows.
        self.outages = list({(e["host"], e["peer"], e["start"]): e for e in self.events["outage"]}.values())
        self.faults = sorted(map(_fault, self.events["fault"]), key=lambda fault: fault.start)
        self.harmful_faults = [fault for fault in self.faults if not fault.harmless]
        self.late_heals = [late for fault in self.faults for late in self._late_heals(fault)]
        self.objects = {name: event for event in self.events["declare"] for name in event["names"]}
        self.actors = {event["actor"]: event for event in self.events["actor"]}
        self.jobs = {event["job"]: process_of(event) for event in self.events["hello"]}
        self.job_starts = {event["job"]: event["time"] for event in self.events["hello"]}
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
        groups = defaultdict(list)
        for event in self.events[kind]:
            groups[event[key]].append(event)
        return groups

    def saved_at(self, name: str) -> float:
        """When a client was first told that it was saved."""
        return self._saved.get(name, math.inf)

    def last_read_at(self, name: str) -> float:
        """When a client last got its value."""
        return self._last_read.get(name, -math.inf)

    def began_at(self, name: str) -> float:
        """When the task with this first result first started, or the object was put."""
        return min([self._began.get(name, math.inf), *(float(event["time"]) for event in self._made.get(name, []))])

    def made_at(self, name: str) -> float:
        """When it was first made or put."""
        return min((float(event["time"]) for event in self._made.get(name, [])), default=math.inf)

    def makers(self, name: str) -> set[str]:
        """The nodes on which it was made or put."""
        # A driver notes that it has moved up to a second late.
        spans = [(process_of(event), event["time"], event["time"] + 1) for event in self._made.get(name, [])]
        return {node for span in spans for node in self.nodes_of(*span)}

    def attempts(self, name: str) -> list[Event]:
        """The starts of the task that makes it."""
        return self._attempts.get(self.objects[name]["names"][0], [])

    def heirs(self, name: str) -> set[Process]:
        """The callers to whom a task or a method returned its ref."""
        return set(map(process_of, self._receipts.get(name, [])))

    def inherited_at(self, name: str) -> float:
        """From when its record must outlive its creator, because the job's driver had acknowledged it.

        A result is not saved until the saved objects in it are safe. So one that its creator knew to be saved has been
        safe all along if the driver received it. Any other is safe shortly after the driver has seen it saved.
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
        return self.is_small(name) and not self.has_died(process_of(declared), declared["time"], time)

    def is_small(self, name: str) -> bool:
        return any(int(each["digests"][name].partition(":")[0]) < _SMALL_BYTES for each in self._made.get(name, []))

    def first_runs(self, job: str) -> list[Event]:
        """Of each of its tasks, in the order of their ends. To run a task again is no progress."""
        firsts = {run["name"]: run for run in reversed(self.events["ran"]) if run["name"].startswith(f"{job}/")}
        return sorted(firsts.values(), key=lambda run: run["time"])

    def participants_of(self, name: str) -> set[Process]:
        """Every process that took part in the same run of a scene."""
        return self._participants[_workload_run(name)]

    def death_of(self, process: Process, alive: float) -> float:
        """The earliest time at which a process that was `alive` may have been killed, or ended as it should.

        A process goes on for a moment after that. Any earlier death was that of another process with the same pid.
        """
        kills = (each for each in self.harmful_faults if each.destroys and self.hits(each, process))
        times = [each.start - SKEW_S for each in kills if alive < each.takes_effect_at + DYING_S]
        return min([*times, *(end for end in self._ends.get(process, []) if alive < end + HEAL_S)], default=math.inf)

    def has_died(self, process: Process, alive: float, time: float) -> bool:
        return self.death_of(process, alive) < time

    def proven_lead(self, host: str, other: str) -> float:
        """How far one host's clock is ahead of another's at least. It is 0 where hosts share a clock."""
        return min(self._leads.get((host, other), 0), SKEW_S)

    def driver_of(self, name: str) -> Process:
        return self.jobs[name.partition("/")[0]]

    def nodes_of(self, process: Process, start: float, end: float) -> set[str]:
        """Those through which it spoke in that time: its host's, unless it is a driver attached to another."""
        moves = [event for event in self._moves.get(process, []) if event["time"] <= end]
        earlier = max(0, sum(event["time"] < start for event in moves) - 1)
        return {event["node"] for event in moves[earlier:]} or {process[0]}

    def is_driver(self, process: Process) -> bool:
        return process in self.jobs.values()

    def needs(self, name: str) -> list[str]:
        """The inputs of the task that makes it, and what that task reads without catching an error."""
        return [*self.objects[name].get("inputs", []), *self.objects[name].get("needs", [])]

    def lineage(self, name: str) -> set[str]:
        """With the object itself."""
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
        """Whether it silences a process that lives on.

        A driver leaves a node that is cut off or frozen, unless a forwarder leads it to that node alone. It may stay
        with one that only loses packets.
        """
        if fault.of_disks or fault.sides or fault.kind == "clock":
            return False
        if self._forwarded.get(process) in fault.nodes:
            return fault.end - fault.start > PAUSE_S
        if fault.kind == "loss" and self.nodes_of(process, fault.start, fault.end) & fault.nodes:
            return True
        return not fault.destroys and self.hits(fault, process)

    def time_awake(self, process: Process, start: float, end: float) -> float:
        freezes = (each for each in self.faults if self.pauses(each, process))
        return end - start - sum(max(0, min(end, each.end) - max(start, each.start)) for each in freezes)

    @cached_property
    def _attempts(self) -> dict[str, list[Event]]:
        attempts = defaultdict(list)
        for event in self.events["started"]:
            attempts[event["names"][0]].append(event)
        return attempts

    @cached_property
    def _receipts(self) -> dict[str, list[Event]]:
        receipts = defaultdict(list)
        for event in self.events["received"]:
            for name in event["names"]:
                receipts[name].append(event)
        return receipts

    @cached_property
    def _moves(self) -> dict[Process, list[Event]]:
        moves = defaultdict(list)
        for event in self.events["attached"]:
            moves[process_of(event)].append(event)
        return moves

    @cached_property
    def _confirmed(self) -> dict[tuple[Process, str], float]:
        """When each process was first told that each object was saved."""
        latest_first = sorted(self.requests, key=lambda request: -request.end)
        return {(process_of(each.ask), name): each.end for each in latest_first for name in each.confirmed}

    @cached_property
    def _last_read(self) -> dict[str, float]:
        return {name: event["time"] for event in self.events["answer"] for name in event.get("digests", [])}

    @cached_property
    def _ends(self) -> dict[Process, list[float]]:
        """When a driver exited, or an actor's process ended because its last handle was dropped or it was replaced."""
        ends = [(process_of(event), event["time"]) for event in self.events["bye"]]
        for event in self.events["released"]:
            ends += [(process_of(birth), event["time"]) for birth in self.births[event["actor"]]]
        for births in self.births.values():
            ends += [(process_of(old), new["time"]) for old, new in pairwise(births)]
        times = defaultdict(list)
        for process, time in ends:
            times[process].append(time)
        return times

    @cached_property
    def _began(self) -> dict[str, float]:
        return {event["names"][0]: event["time"] for event in reversed(self.events["started"])}

    @cached_property
    def _made(self) -> dict[str, list[Event]]:
        made = defaultdict(list)
        for event in self.events["made"]:
            for name in event["digests"]:
                made[name].append(event)
        return made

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
        """A task cannot start before it is declared. Where one seems to, the difference is between the clocks."""
        leads: dict[tuple[str, str], float] = defaultdict(float)
        for started in self.events["started"]:
            declared = self.objects[started["names"][0]]
            hosts = declared["host"], started["host"]
            leads[hosts] = max(leads[hosts], declared["time"] - started["time"])
        return leads

    def _late_heals(self, fault: Fault) -> Iterator[LateHeal]:
        """Each ends at the earlier of the two hosts' last failed tries, so it has no time when one got through."""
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
            # A task can be interrupted while it notes a request, which it then never makes.
            if request := requests.get(event["request"]):
                request.end = event["time"]
                request.answer = event if event["event"] == "answer" else {}
        return list(requests.values())


def _fault(event: Event) -> Fault:
    processes = frozenset((host, pid) for host, pid in event.get("processes", []))
    nodes, sides = frozenset(event["nodes"]), tuple(map(frozenset, event.get("sides", [])))
    repaired = event.get("repaired") or math.inf
    return Fault(event["kind"], event["label"], event["start"], event["time"], nodes, processes, sides, repaired)


def _workload_run(name: str) -> str:
    return "/".join(name.split("/")[:2])


def _events(path: Path) -> Iterator[Event]:
    for line in path.read_text().splitlines():
        with contextlib.suppress(ValueError):  # Its writer was killed halfway.
            yield json.loads(line)
