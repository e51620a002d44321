"""When the documents allow an error. Any other error breaks a promise."""

import math
from itertools import pairwise

from check.actors import call_may_fail
from check.history import HEAL_S, REPAIR_S, Fault, History, Request, process_of
from check.partings import parted_late, parted_unseen

_CRASHES = {"NodeDiedError", "WorkerCrashedError"}


def excuse(history: History, request: Request) -> str | None:
    reader = process_of(request.ask)
    if any(history.hits(fault, reader) and _during(fault, request) for fault in history.harms):
        return "the reader was hit"
    # An error that names some of the objects has to be excused by those.
    for name in request.answer.get("blamed") or request.ask["names"]:
        for ancestor in sorted(history.lineage(name)):
            if failures := ways_to_fail(history, ancestor, request) & set(request.error):
                return f"its task could end with {min(failures)}"
            if reason := _excuse_object(history, request, name, ancestor):
                return reason
            if parted_late(history, request, ancestor):
                return "the probe found the network still cut"
    return None


def ways_to_fail(history: History, name: str, request: Request) -> set[str]:
    """The errors that may be the outcome of the task that makes an object, by the end of the request."""
    declared, until = history.objects[name], request.end
    faults = [each for each in history.faults if each.overlaps(declared["time"], until, lingering=HEAL_S)]
    # Only its owner cancels a task, and notes that first, by its own clock.
    cancelled = history.cancelled.get(name, math.inf)
    allowed = {
        "TaskCancelledError": cancelled < until + history.proven_lead(declared["host"], request.ask["host"]),
        "TaskTimeoutError": declared.get("timeout"),
        "OutOfDiskError": any(
            each.kind == "full" and len(history.nodes - each.nodes) < 2 and each.start < history.saved_at(name)
            for each in faults
        ),
    }
    crashed = declared.get("once") and not all(each.harmless or each.of_disks for each in faults)
    return {error for error, may in allowed.items() if may} | (_CRASHES if crashed else set())


def harms_in_life(history: History, name: str, request: Request) -> list[Fault]:
    born = history.objects[name]["time"]
    return [
        fault for fault in history.harms if fault.overlaps(born, request.end, lingering=0 if fault.destroys else HEAL_S)
    ]


def _during(fault: Fault, request: Request) -> bool:
    return fault.overlaps(request.start, request.end, lingering=HEAL_S)


def _excuse_object(history: History, request: Request, name: str, ancestor: str) -> str | None:
    declared = history.objects[ancestor]
    owner, driver = process_of(declared), history.driver_of(ancestor)
    harms = harms_in_life(history, ancestor, request)
    # Once a cut or a freeze is over, what was saved before it can be read again.
    felt = [each for each in harms if each.destroys or _during(each, request) or history.saved_at(name) > each.start]
    if owner != driver and any(history.hits(fault, owner) for fault in felt):
        return "its owner was hit"
    if "OwnerDiedError" in request.error and history.released_at(owner) < request.end:
        return "its owner was an actor that its driver had let go"
    if any(history.hits(fault, driver) for fault in felt):
        return "its driver was hit"
    if _job_was_orphaned(history, request, ancestor):
        return "its driver was hit"
    if "actor" in declared and history.saved_at(name) > request.end and call_may_fail(history, request, ancestor):
        return "its actor was hit"
    for cut in (each for each in felt if each.sides):
        if reason := parted_unseen(history, request, name, ancestor, cut):
            return reason
    # A drain moves every copy first.
    failures = [fault for fault in harms if fault.nodes and fault.kind != "drain" and not fault.sides]
    if not declared.get("pure") and any(fault in felt for fault in failures):
        if declared.get("copies") == 1:
            return "its only copy may have been hit"
        if _overwhelming(failures):
            return "both copies may have been hit"
    return None


def _job_was_orphaned(history: History, request: Request, name: str) -> bool:
    """A task that outlives its driver, or its link to it, can expect nothing of what it goes on to make."""
    driver = history.driver_of(name)
    return process_of(request.ask) != driver and any(
        history.hits(fault, driver) and fault.destroys and fault.start < request.end for fault in history.harms
    )


def _overwhelming(faults: list[Fault]) -> bool:
    """Whether two nodes failed with no time between them to repair copies. Damage is not found until it is read."""
    return any(len(fault.nodes) > 1 for fault in faults) or any(
        later.start - earlier.end < REPAIR_S or earlier.kind == "damage" for earlier, later in pairwise(faults)
    )
