"""Decides whether a fault was keeping a reader from reaching an object's owner, or every copy of the object.

That is the only time at which the promises allow a lost error that is not final. A fault counts from 10 s after it
began, since a shorter silence must cause no error, until 5 s after it healed.
"""

from check.copies import can_be_recomputed, may_all_be_on
from check.history import HEAL_S, PAUSE_S, SKEW_S, Fault, History, Process, Request, process_of

OWNER = "not final: its owner or its actor was out of reach"
COPIES = "not final: every copy may have been out of reach"
LATE_HEAL = "not final: the probe found the network still partitioned"
# A read across a partial partition must have been relayed within this time.
RELAY_AFTER_S = 10
# A partition is bypassed after this long, so a quicker read may not have met it.
BYPASS_S = 3


def out_of_reach(history: History, request: Request, name: str, source: str) -> str | None:
    """Returns the clause for what was unreachable when the request for `name` ended, if anything was.

    `source` is that object, or an object that its task needs.
    """
    for fault in history.harmful_faults:
        if is_felt_by(history, request, fault) and (reason := kept_out_of_reach(history, request, name, source, fault)):
            return reason
    return LATE_HEAL if _healed_late(history, request, name, source) else None


def is_felt_by(history: History, request: Request, fault: Fault) -> bool:
    """Whether the fault counted when the request ended."""
    has_lasted = fault.start + PAUSE_S - SKEW_S <= request.end
    return has_lasted and history.time_awake(process_of(request.ask), fault.end, request.end) <= HEAL_S + SKEW_S


def kept_out_of_reach(history: History, request: Request, name: str, source: str, fault: Fault) -> str | None:
    """Returns the clause for what this fault may have made unreachable while it lasted, if anything."""
    if fault.sides:
        return _beyond_a_partial_partition(history, request, name, source, fault)
    reader, owners = process_of(request.ask), _owners(history, request, source)
    is_direct = name == source and "actor" not in history.objects[name]
    if any(history.isolates(fault, owner) for owner in (owners - {reader} if is_direct else owners)):
        return OWNER
    # A paused reader's clock stands still, so only a broken link can make things unreachable for it.
    requesters = _requesters(history, request, name, with_worker=fault.kind == "loss")
    if any(history.isolates(fault, each) and not history.pauses(fault, each) for each in requesters):
        if owners != {reader}:
            return OWNER
        is_held_locally = history.is_in_owners_memory(source, request.end) and history.saved_at(source) < request.start
        return None if is_held_locally else COPIES
    if fault.destroys or can_be_recomputed(history, source, request.end):
        return None
    return COPIES if may_all_be_on(history, source, fault.nodes, min(request.end, fault.end)) else None


def are_partitioned(history: History, partition: Fault, endpoints: set[Process], until: float) -> bool:
    """Whether two of these were on opposite sides of a partial partition. A driver is on its node's side."""
    places = {
        node
        for endpoint in endpoints
        for node in history.nodes_of(endpoint, partition.start, min(until, partition.end + HEAL_S))
    }
    return any(partition.beyond(place) & places for place in places)


def was_relayed(history: History, request: Request) -> bool:
    """Whether a borrower's `get` seems to have been relayed. This is only counted, and allows no error."""
    if request.end - request.start < BYPASS_S:
        return False
    return any(
        partition.start + BYPASS_S < request.end < partition.end
        and history.made_at(name) < request.end - BYPASS_S
        and set() < history.makers(name) <= partition.beyond(request.ask["host"])
        and not history.nodes_of(process_of(history.objects[name]), request.start, request.end) & partition.nodes
        for name in request.answer.get("digests", [])
        for partition in history.faults
    )


def _beyond_a_partial_partition(
    history: History, request: Request, name: str, source: str, partition: Fault
) -> str | None:
    """A reader that is partitioned only from the copies gets no error, since the owner's node can relay one."""
    declared, until = history.objects[source], min(request.end, partition.end + HEAL_S)
    endpoints = _requesters(history, request, name, with_worker=True) | _owners(history, request, source)
    if are_partitioned(history, partition, endpoints, until):
        return OWNER
    # A task may have failed to read its input before anyone asked for the task's result.
    since = max(partition.start, min(request.start, until) - HEAL_S) if source == name else partition.start
    record_owners = {process_of(declared), *history.heirs(source)}
    beyond_owner = [partition.beyond(place) for each in record_owners for place in history.nodes_of(each, since, until)]
    is_beyond = any(may_all_be_on(history, source, far, until) for far in beyond_owner)
    return COPIES if is_beyond and not can_be_recomputed(history, source, until) else None


def _healed_late(history: History, request: Request, name: str, source: str) -> bool:
    """Whether the probe found two of the processes still partitioned, or both reader and owner from all copies."""
    pairs = [late.hosts for late in history.late_heals if late.start <= request.end <= late.end + HEAL_S]
    endpoints = _requesters(history, request, name, with_worker=True) | _owners(history, request, source)
    if not pairs or any(pair <= {host for host, _ in endpoints} for pair in pairs):
        return bool(pairs)
    requesters = {
        request.ask["host"],
        *history.nodes_of(process_of(history.objects[source]), request.start, request.end),
    }
    beyond = [{host for pair in pairs if requester in pair for host in pair} - {requester} for requester in requesters]
    is_beyond = all(may_all_be_on(history, source, far, request.end) for far in beyond)
    return is_beyond and not can_be_recomputed(history, source, request.end)


def _requesters(history: History, request: Request, name: str, *, with_worker: bool) -> set[Process]:
    """Returns the reader, the object's owner and, for a task that lets errors escape, its latest worker.

    That worker counts only under a partial partition or packet loss. A wholly isolated worker cannot report an error.
    """
    declared = history.objects[name]
    passes_on = with_worker and declared.get("needs") and history.saved_at(name) > request.start
    attempts = [each for each in history.attempts(name) if passes_on and each["time"] < request.end]
    return set(map(process_of, [request.ask, declared, *attempts[-1:]]))


def _owners(history: History, request: Request, name: str) -> set[Process]:
    """Returns the object's owner and heirs and, while it waits for an actor, that actor and the actor's owner.

    The driver is the heir of a process that Treadle itself has ended.
    """
    declared = history.objects[name]
    owners = {process_of(declared), *history.heirs(name)}
    life = process_of(declared), declared["time"], request.end
    if history.has_retired(*life) or history.was_short_of_memory(*life):
        owners.add(history.driver_of(name))
    actor = declared.get("actor") or declared.get("calls")
    if actor and history.saved_at(name) > request.start:
        births = [each for each in history.births[actor] if each["time"] <= request.end]
        # Instances that had been replaced before the call was made have no part in it.
        replaced = max(0, sum(each["time"] < declared["time"] for each in births) - 1)
        owners |= set(map(process_of, [history.actors[actor], *births[replaced:]]))
    return owners
