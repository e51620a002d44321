"""By when a waiter must have heard: 30 s after it asked, unless a fault or a moving queue gives it longer."""

import math
from bisect import bisect_left
from collections.abc import Iterable

from check.history import BOUND_S, Fault, History, Process, Request, process_of


def deadline(history: History, request: Request) -> float:
    """A queue excuses a slow task, but never a late word of a loss: there it only lets a later fault count."""
    due = request.start + BOUND_S
    due_after_queue = due + _time_queued(history, request)
    for fault in history.faults:
        if fault.overlaps(request.start, max(due, due_after_queue)):
            due = max(due, _due_after(history, request, fault, due))
    return due if "ObjectLostError" in request.error else max(due, due_after_queue)


def _due_after(history: History, request: Request, fault: Fault, due: float) -> float:
    """A fault that may have taken something from the waiter starts the 30 s anew. Others add their length at most."""
    if fault.kind == "clock" or not _concerns(history, request, fault):
        return due
    actors = {history.objects[name].get("actor") for name in request.ask["names"]}
    called = {process_of(birth) for actor in actors if actor for birth in history.births[actor]}
    # The time of a frozen waiter does not count, and a call whose process is frozen is merely slow.
    still = fault.kind == "freeze" and (history.hits(fault, process_of(request.ask)) or called & fault.processes)
    # A drain takes nothing away until it ends.
    anew = (fault.end if still or fault.kind == "drain" else fault.start) + BOUND_S
    return min(anew, due + fault.end - max(fault.start, request.start)) if fault.harmless else anew


def _concerns(history: History, request: Request, fault: Fault) -> bool:
    """The history does not say which nodes hold copies or queue tasks, so any may, as long as an owner lives."""
    reader = process_of(request.ask)
    if all(_died_before(history, process_of(history.objects[name]), fault) for name in request.ask["names"]):
        return reader in fault.processes or reader[0] in fault.nodes
    cast = history.cast_of(request.ask["names"][0])
    return bool(fault.nodes & history.nodes) or any(history.hits(fault, process) for process in cast)


def _died_before(history: History, process: Process, fault: Fault) -> bool:
    return any(each.destroys and each.start < fault.start and _ends(history, each, process) for each in history.harms)


def _ends(history: History, fault: Fault, process: Process) -> bool:
    """A host's later processes are not those that died with its node."""
    return history.hits(fault, process) and history.first_seen(process) < fault.start


def _time_queued(history: History, request: Request) -> float:
    """For how long a task that it needed had yet to start, while older tasks of that job ran to their end.

    It is counted only until one of those may be lost, since the waiter must then be told, queue or no queue.
    """
    needed = {
        history.objects[each]["names"][0]: history.objects[each]
        for name in request.ask["names"]
        for each in history.lineage(name)
    }
    losses = (each for each in history.harms if any(_may_lose(history, request, each, name) for name in needed))
    until = min([request.end, *(each.start for each in losses)])
    runs = history.first_runs(request.ask["names"][0].partition("/")[0])
    runs = runs[bisect_left(runs, request.start, key=lambda run: run["time"]) :]
    longest = 0.0
    for name, declared in needed.items():
        began = min(until, history.began_at(name))
        if "actor" in declared:  # A call queues behind tasks only while its actor does.
            began = min(began, next((birth["time"] for birth in history.births[declared["actor"]]), math.inf))
        older = (run for run in runs if history.objects[run["name"]]["time"] < declared["time"])
        spans = ((max(run["start"], request.start), min(run["time"], began)) for run in older)
        longest = max(longest, _covered(spans))
    return longest


def _may_lose(history: History, request: Request, fault: Fault, name: str) -> bool:
    """Whether it took the object's owner, or an only copy that cannot be made again, from the waiter."""
    declared, reader = history.objects[name], process_of(request.ask)
    if fault.end < (declared["time"] if fault.destroys else request.start):
        return False
    if fault.sides:
        readers, owners = (history.nodes_of(each, fault.start, fault.end) for each in (reader, process_of(declared)))
        return name in request.ask["names"] and any(fault.beyond(place) & owners for place in readers)
    if history.hits(fault, process_of(declared)) or (fault.kind == "cut" and history.hits(fault, reader)):
        return True
    fragile = declared.get("copies") == 1 and not declared.get("pure")
    return fragile and fault.kind != "drain" and bool(fault.nodes & history.makers(name))


def _covered(spans: Iterable[tuple[float, float]]) -> float:
    total, reached = 0.0, -math.inf
    for start, end in sorted(span for span in spans if span[0] < span[1]):
        total += max(0, end - max(start, reached))
        reached = max(reached, end)
    return total
