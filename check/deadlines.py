"""Works out the time by which a waiter must have an answer.

The 30 s run from the fault that made the object unreachable, or from the request if that came later. Only the waiter's
own pause stops the clock. Where the history proves which fault that was, no other fault adds any time.

A task that is merely slow has lost nothing, so Treadle promises no limit for it. But no workload has more than a few
seconds of work in it, so a wait of 30 s is a hang unless a queue or a fault explains it.
"""

import math
from bisect import bisect_left
from collections.abc import Iterable

from check.copies import can_be_recomputed, may_all_be_on
from check.history import BOUND_S, Fault, History, Request, process_of
from check.reachability import are_partitioned, kept_out_of_reach


def deadline(history: History, request: Request) -> float:
    due = _thirty_seconds_after(history, request, request.start)
    queued = _time_queued(history, request)
    for fault in history.faults:
        if fault.start > due + queued:
            break
        restarted_due = _thirty_seconds_after(history, request, max(fault.takes_effect_at, request.start))
        if _surely_loses(history, request, fault) and (fault.destroys or fault.end > restarted_due):
            return restarted_due
        if fault.overlaps(request.start, due + queued):
            due = max(due, _due_after(history, request, fault, due, restarted_due))
    # A queue can explain a slow task, but never a late report of a loss.
    queued_due = _thirty_seconds_after(history, request, request.start) + queued
    return due if request.tells_of_loss else max(due, queued_due)


def _thirty_seconds_after(history: History, request: Request, start: float) -> float:
    due = start + BOUND_S
    for fault in history.faults:
        if history.pauses(fault, process_of(request.ask)) and fault.start < due:
            due += max(0, fault.end - max(fault.start, start))
    return due


def _due_after(history: History, request: Request, fault: Fault, due: float, restarted_due: float) -> float:
    """Returns the deadline after a fault that is not known to have made anything unreachable."""
    needed = [(name, each) for name in request.ask["names"] for each in history.lineage(name)]
    overlap = fault.end - max(fault.start, request.start)
    if fault.kind == "slow":  # A value takes its time on a slow link, and so does whatever its job sends after it.
        if not history.hits(fault, history.driver_of(request.ask["names"][0])):
            return due
        # The news of a loss gets no more time, so its wait is excused only until the last possible cause.
        causes = (each.start for each in history.harmful_faults if each.start < request.end)
        return min(due + overlap, max(causes, default=due)) if request.tells_of_loss else due + overlap
    is_pending = any(history.saved_at(name) > max(fault.start, request.start) for name in request.ask["names"])
    if is_pending and _leaves_job_no_slots(history, request, fault):
        return max(due + overlap, due if fault.harmless else restarted_due)
    if is_pending and fault.kind != "clock" and _may_slow_work(history, request, fault):
        return min(restarted_due, due + overlap) if fault.harmless else restarted_due
    return (
        restarted_due
        if not fault.harmless and any(_may_lose(history, request, fault, *pair) for pair in needed)
        else due
    )


def _leaves_job_no_slots(history: History, request: Request, fault: Fault) -> bool:
    """A silent driver's job gives up its slots, so no node can run the tasks of its workers until the fault ends."""
    names = request.ask["names"]
    endpoints = {process_of(request.ask), *(process_of(history.objects[name]) for name in names)}
    driver = history.driver_of(names[0])
    needs_slots = any("actor" not in history.objects[name] for name in names)
    return needs_slots and driver not in endpoints and not fault.destroys and history.isolates(fault, driver)


def _may_slow_work(history: History, request: Request, fault: Fault) -> bool:
    """The history does not say which nodes queue a task, so a fault of any node may make it start again."""
    participants = history.participants_of(request.ask["names"][0])
    return bool(fault.nodes & history.nodes) or any(history.hits(fault, process) for process in participants)


def _may_lose(history: History, request: Request, fault: Fault, name: str, source: str) -> bool:
    if fault.destroys and history.hits(fault, process_of(history.objects[source])):
        return True
    return may_all_be_on(history, source, fault.nodes, fault.start) or bool(
        kept_out_of_reach(history, request, name, source, fault)
    )


def _surely_loses(history: History, request: Request, fault: Fault) -> bool:
    """Whether the fault certainly took away the owner, or the only copy, of something that the waiter needed."""
    if fault.harmless or (fault.kind == "loss" and history.saved_at(request.ask["names"][0]) > request.start):
        return False
    waiting = [name for name in request.ask["names"] if history.began_at(name) > fault.takes_effect_at]
    inputs = [each for name in waiting for each in history.objects[name].get("inputs", [])]
    return any(_takes(history, request, fault, name) for name in [*request.ask["names"], *inputs])


def _takes(history: History, request: Request, fault: Fault, name: str) -> bool:
    declared, reader = history.objects[name], process_of(request.ask)
    owner = process_of(declared)
    if _takes_actor(history, request, fault, name):
        return True
    if (fault.takes_effect_at < declared["time"]) if fault.destroys else (fault.end < request.start):
        return False
    if fault.sides:
        return name in request.ask["names"] and are_partitioned(history, fault, {reader, owner}, fault.end)
    if history.hits(fault, owner) and not history.pauses(fault, reader):
        return not history.inherited_at(name) < fault.takes_effect_at
    if fault.kind == "cut" and history.hits(fault, reader):
        return True
    is_fragile = declared.get("copies") == 1 and not can_be_recomputed(history, name, fault.start)
    is_on_it = bool(fault.nodes & history.makers(name)) and not history.moved_during_put(name)
    return is_fragile and fault.kind not in ("drain", "damage") and is_on_it


def _takes_actor(history: History, request: Request, fault: Fault, name: str) -> bool:
    """Whether the fault hit the actor that had yet to answer this call, and no restart could follow.

    An actor is restarted only if it dies or its node has a fault. If only its process is frozen, it stays where it is.
    """
    actor = history.objects[name].get("actor")
    if not actor or history.made_at(name) < fault.takes_effect_at or (not fault.destroys and fault.end < request.start):
        return False
    if history.actors[actor]["restarts"] and not (fault.kind == "freeze" and fault.processes):
        return False
    births = [birth for birth in history.births[actor] if birth["time"] < fault.takes_effect_at]
    return any(history.hits(fault, process_of(birth)) for birth in births[-1:])


def _time_queued(history: History, request: Request) -> float:
    """Returns for how long a task that the request needed had yet to start, while older tasks of the job ran.

    The time counts only until a needed object may have been lost, since the waiter must then be told despite the queue.
    """
    needed = {
        history.objects[each]["names"][0]: history.objects[each]
        for name in request.ask["names"]
        for each in history.lineage(name)
    }
    losses = (each for each in history.harmful_faults if any(_takes(history, request, each, name) for name in needed))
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


def _covered(spans: Iterable[tuple[float, float]]) -> float:
    total, reached = 0.0, -math.inf
    for start, end in sorted(span for span in spans if span[0] < span[1]):
        total += max(0, end - max(start, reached))
        reached = max(reached, end)
    return total
