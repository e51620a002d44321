"""The only errors that Treadle's promises allow, each named after its clause in PROMISES.md.

Any other error breaks a promise. Adding an allowed error here weakens the check.
"""

import math
from collections.abc import Iterator

from check.actors import call_may_fail, may_have_died, start_may_be_held_up
from check.copies import can_be_recomputed, had_one_copy, may_all_be_on
from check.history import DYING_S, HEAL_S, SKEW_S, Fault, History, Request, process_of
from check.reachability import COPIES, LATE_HEAL, OWNER, is_felt_by, out_of_reach

ALL_DESTROYED = "final (a): every copy may have been destroyed before a repair was due"
ONE_COPY = "final (b): it had one copy, which may have been destroyed"
JOB_ENDED = "final (c): its job had ended"
NO_HEIR = "final (d): its owner died, and no living caller had its record"
NO_RETRY = "process died: a task with no retry left"
ACTOR = "process died: an actor, or a call in flight"
DYING_READER = "process died: the reader's own, with its node"
NO_ROOM = "exhausted: fewer than two disks had room"
AS_ASKED = "no exception: the task was cancelled or timed out, as its caller asked"
ALLOWED_ERRORS = [ALL_DESTROYED, ONE_COPY, JOB_ENDED, NO_HEIR, OWNER, COPIES, LATE_HEAL, NO_RETRY, ACTOR, DYING_READER]
ALLOWED_ERRORS += [NO_ROOM, AS_ASKED]

# The number of retries that a task has by default.
_RETRIES = 3


def justify_error(history: History, request: Request) -> str | None:
    """Returns the clause that allows the request's error, if any. Clause (a) is named only if no other applies."""
    if _job_has_ended(history, request):
        return JOB_ENDED
    if _reader_is_dying(history, request):
        return DYING_READER
    # If an error names some of the objects, the reason must apply to one of those.
    names = request.answer.get("blamed") or request.ask["names"]
    if any(_lost_its_only_run(history, request, name) for name in names):
        return NO_RETRY
    if request.tells_of_loss:
        reasons = (
            _justify_loss(history, request, name, each) for name in names for each in _sources(history, request, name)
        )
    else:
        reasons = (_justify_failure(history, request, each) for name in names for each in history.lineage(name))
    return min(filter(None, reasons), key=lambda reason: (reason == ALL_DESTROYED, reason), default=None)


def ways_to_fail(history: History, name: str, request: Request) -> dict[str, str]:
    """Returns the errors with which the object's task may have ended by the end of the request, with reasons."""
    declared, until = history.objects[name], request.end
    faults = [each for each in history.faults if each.overlaps(declared["time"], until, lingering=HEAL_S)]
    ways = {}
    # Only its owner cancels a task, and it records the cancellation beforehand, by its own clock.
    if history.cancelled.get(name, math.inf) < until + history.proven_lead(declared["host"], request.ask["host"]):
        ways["TaskCancelledError"] = AS_ASKED
    if declared.get("timeout"):
        ways["TaskTimeoutError"] = AS_ASKED
    full = (each for each in faults if each.kind == "full" and len(history.nodes - each.nodes) < 2)
    if any(each.start < history.saved_at(name) for each in full):
        ways["OutOfDiskError"] = NO_ROOM
    if "actor" in declared:
        errors = ("ActorDiedError", "ActorUnavailableError")
        return ways | {error: ACTOR for error in errors if call_may_fail(history, name, error, until)}
    retries = 0 if declared.get("once") else declared.get("retries", _RETRIES)
    if sum(_retries_taken(history, fault) for fault in faults if _may_cost_a_retry(history, fault, name)) > retries:
        ways |= dict.fromkeys(["NodeDiedError", "WorkerCrashedError"], NO_RETRY)
    return ways


def _lost_its_only_run(history: History, request: Request, name: str) -> bool:
    """Whether the item belongs to a nondeterministic stream whose run died after its first item, and before this one.

    No other run can continue such a stream, so it has no retry left. It may end with GeneratorDivergedError once
    another run has been tried. An error that is not final is allowed only while the fault keeps the run out of reach,
    as for any other source. Nothing allows another failure, a final loss, or an error for an item that was saved.
    """
    declared, until = history.objects[name], request.end
    is_late = request.tells_of_loss and not request.answer.get("is_final")
    has_diverged = "GeneratorDivergedError" in request.error and len(history.attempts(name)) > 1
    if not declared.get("varies") or not (is_late or has_diverged) or history.saved_at(name) < request.start:
        return False
    began = history.made_at(declared["names"][0])
    faults = (each for each in history.harmful_faults if each.overlaps(began, until))
    if is_late:
        felt = [each for each in faults if is_felt_by(history, request, each)]
    else:
        felt = [each for each in faults if each.destroys]
    return any(_may_cost_a_retry(history, fault, name) for fault in felt)


def _retries_taken(history: History, fault: Fault) -> int:
    """A machine fails with all its nodes and workers, so only a fault of several machines costs several retries."""
    return max(1, len(fault.nodes & history.nodes)) if not fault.sides else 1


def _may_cost_a_retry(history: History, fault: Fault, name: str) -> bool:
    """Whether the fault may have killed an attempt of the task, or got its node given up on. A drain does not."""
    if fault.harmless or fault.of_disks or fault.kind == "drain" or history.saved_at(name) < fault.start:
        return False
    owner = process_of(history.objects[name])
    # An owner that is paused gives up on nobody.
    hears_nobody = history.isolates(fault, owner) and not history.pauses(fault, owner)
    attempts = [each for each in history.attempts(name) if each["time"] < fault.end]
    # Until an attempt has started, the history does not say which worker was given it.
    if not any(each["time"] < fault.start for each in attempts):
        return bool(fault.nodes) or not all(map(history.is_driver, fault.processes)) or hears_nobody
    workers = set(map(process_of, attempts))
    if fault.sides:
        return any(host in fault.nodes for host, _ in workers)
    return hears_nobody or any(history.hits(fault, worker) for worker in workers)


def _justify_failure(history: History, request: Request, name: str) -> str | None:
    ways = ways_to_fail(history, name, request)
    return next((ways[error] for error in request.error if error in ways), None)


def _justify_loss(history: History, request: Request, name: str, source: str) -> str | None:
    declared = history.objects[source]
    if history.is_ownerless(source, request.end):
        return NO_HEIR
    # An error that claims to be final is allowed only for a reason that is final.
    if not request.answer.get("is_final") and (reason := out_of_reach(history, request, name, source)):
        return reason
    if "actor" in declared and "ActorUnavailableError" in request.error:
        if start_may_be_held_up(history, source, request.end):
            return OWNER
        # A machine that is powered off gives no proof of the actor's death.
        return ACTOR if may_have_died(history, declared["actor"], request.end) else None
    if can_be_recomputed(history, source, request.end):
        return None
    for fault in history.harmful_faults:
        time = fault.end if fault.kind == "damage" else fault.start
        is_in_life = fault.destroys_copies and fault.overlaps(declared["time"], request.end)
        if is_in_life and may_all_be_on(history, source, fault.nodes, max(time, declared["time"])):
            return ONE_COPY if had_one_copy(history, source, time) else ALL_DESTROYED
    return None


def _sources(history: History, request: Request, name: str) -> Iterator[str]:
    """Yields the object, and the objects that its task needs if the task has yet to run or may have to run again."""
    yield name
    declared = history.objects[name]
    harmful_faults = (
        each for each in history.harmful_faults if each.nodes and each.overlaps(declared["time"], request.end)
    )
    may_run_again = declared.get("pure") and not history.is_in_owners_memory(name, request.end) and any(harmful_faults)
    if history.saved_at(name) > request.start or may_run_again:
        for needed in history.needs(name):
            yield from _sources(history, request, needed)


def _job_has_ended(history: History, request: Request) -> bool:
    """Whether the reader is a task that has outlived its driver. This never applies to the driver itself."""
    job = request.ask["names"][0].partition("/")[0]
    driver = history.jobs[job]
    return process_of(request.ask) != driver and history.has_died(driver, history.job_starts[job], request.end)


def _reader_is_dying(history: History, request: Request) -> bool:
    """A worker whose node was killed may see an error in the moment before it exits, but no verdict on an object."""
    reader = process_of(request.ask)
    if history.is_driver(reader) or request.answer.get("is_final"):
        return False
    return any(
        fault.crashes and history.hits(fault, reader) and fault.start - SKEW_S <= request.end <= fault.start + DYING_S
        for fault in history.harmful_faults
    )
