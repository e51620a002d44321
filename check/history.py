"""Reads a history, and indexes it for the rules."""

import contextlib
import json
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

# The documents' numbers: the longest wait, a harmless pause, the time to repair copies and to recover from a cut.
BOUND_S, PAUSE_S, REPAIR_S, HEAL_S = 30, 10, 30, 5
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
    """`kind` is kill, freeze, cut, power, drain, loss (of some packets), clock, or a disk's: full, stall or damage.

    A kill, a freeze or a drain spares a node's drivers. A disk's fault spares all its processes.
    A cut parts its `nodes` from all others or, if it has two `sides`, parts only those from each other.
    """

    kind: str
    label: str
    start: float
    end: float
    nodes: frozenset[str]
    processes: frozenset[Process]
    sides: tuple[frozenset[str], ...]

    def beyond(self, host: str) -> frozenset[str]:
        """The other side, for a host that is on one."""
        return next((self.nodes - side for side in self.sides if host in side), frozenset())

    @property
    def harmless(self) -> bool:
        """Whether it takes nothing away that was there."""
        paused = self.kind == "freeze" and self.end - self.start <= PAUSE_S + SKEW_S
        return paused or self.kind in ("loss", "full", "clock")

    @property
    def destroys(self) -> bool:
        return self.kind in ("kill", "power", "drain", "damage")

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
        self.nodes = {node for event in self.events["cluster"] for node in event["nodes"]}
        # An outage is noted again each time that it grows.
        self.outages = list({(e["host"], e["peer"], e["start"]): e for e in self.events["outage"]}.values())
        self.faults = sorted(map(_fault, self.events["fault"]), key=lambda fault: fault.start)
        self.harms = [fault for fault in self.faults if not fault.harmless]
        self.late_heals = [late for fault in self.faults for late in self._late_heals(fault)]
        self.objects = {name: event for event in self.events["declare"] for name in event["names"]}
        self.actors = {event["actor"]: event for event in self.events["actor"]}
        self.jobs = {event["job"]: process_of(event) for event in self.events["hello"]}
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

    def began_at(self, name: str) -> float:
        """When the task with this first result first started, or the object was put."""
        return min([self._began.get(name, math.inf), *(float(event["time"]) for event in self._made.get(name, []))])

    def made_at(self, name: str) -> float:
        """When it was first made or put."""
        return min((float(event["time"]) for event in self._made.get(name, [])), default=math.inf)

    def makers(self, name: str) -> set[str]:
        """The nodes on which it was made or put."""
        made = self._made.get(name, [])
        return {node for event in made for node in self.nodes_of(process_of(event), event["time"], event["time"])}

    def is_small(self, name: str) -> bool:
        return any(int(each["digests"][name].partition(":")[0]) < _SMALL_BYTES for each in self._made.get(name, []))

    def first_runs(self, job: str) -> list[Event]:
        """Of each of its tasks, in the order of their ends. To run a task again is no progress."""
        firsts = {run["name"]: run for run in reversed(self.events["ran"]) if run["name"].startswith(f"{job}/")}
        return sorted(firsts.values(), key=lambda run: run["time"])

    def cast_of(self, name: str) -> set[Process]:
        """Every process that took part in the same run of a scene."""
        return self._casts[_scene(name)]

    def first_seen(self, process: Process) -> float:
        """As an owner."""
        return next(float(event["time"]) for event in self.events["declare"] if process_of(event) == process)

    def proven_lead(self, host: str, other: str) -> float:
        """How far one host's clock is ahead of another's at least. It is 0 where hosts share a clock."""
        return min(self._leads.get((host, other), 0), SKEW_S)

    def released_at(self, process: Process) -> float:
        """When the last handle to the actor in that process was dropped, which ends it."""
        actors = {birth["actor"] for birth in self.events["born"] if process_of(birth) == process}
        return max((event["time"] for event in self.events["released"] if event["actor"] in actors), default=math.inf)

    def driver_of(self, name: str) -> Process:
        return self.jobs[name.partition("/")[0]]

    def nodes_of(self, process: Process, start: float, end: float) -> set[str]:
        """Those through which it spoke in that time: its host's, unless it is a driver attached to another."""
        moves = [event for event in self.events["attached"] if process_of(event) == process and event["time"] <= end]
        earlier = max(0, sum(event["time"] < start for event in moves) - 1)
        return {event["node"] for event in moves[earlier:]} or {process[0]}

    def is_driver(self, process: Process) -> bool:
        return process in self.jobs.values()

    def lineage(self, name: str) -> set[str]:
        """With the object itself."""
        return {name}.union(*map(self.lineage, self.objects[name].get("inputs", [])))

    def must_fail(self, name: str) -> bool:
        return any(self.objects[each].get("fails") for each in self.lineage(name))

    def hits(self, fault: Fault, process: Process) -> bool:
        spared = (
            fault.of_disks or fault.sides or (self.is_driver(process) and fault.kind in ("kill", "freeze", "drain"))
        )
        return process in fault.processes or (process[0] in fault.nodes and not spared)

    def time_awake(self, process: Process, start: float, end: float) -> float:
        freezes = (each for each in self.faults if each.kind == "freeze" and self.hits(each, process))
        return end - start - sum(max(0, min(end, each.end) - max(start, each.start)) for each in freezes)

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
    def _casts(self) -> dict[str, set[Process]]:
        casts = defaultdict(set)
        for event in self.events["declare"] + self.events["started"] + self.events["ask"] + self.events["born"]:
            casts[_scene(event["names"][0] if "names" in event else event["actor"])].add(process_of(event))
        return casts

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
    return Fault(event["kind"], event["label"], event["start"], event["time"], nodes, processes, sides)


def _scene(name: str) -> str:
    return "/".join(name.split("/")[:2])


def _events(path: Path) -> Iterator[Event]:
    for line in path.read_text().splitlines():
        with contextlib.suppress(ValueError):  # Its writer was killed halfway.
            yield json.loads(line)
