"""What may fail when some hosts are parted and the rest reach both sides: by design, or because a heal came late."""

from check.history import HEAL_S, REPAIR_S, SKEW_S, Fault, History, Process, Request, process_of

# A task that has missed an input for so long fails.
MISSED_S = 18
# The owner's node fetches an object for a reader that has heard from no holder for so long.
ROUND_S = 10


def parted_late(history: History, request: Request, name: str) -> bool:
    """Whether the probe found those who had to talk still parted, or both the reader and the owner from all copies."""
    pairs = [
        late.hosts for late in history.late_heals if late.start <= request.end and request.start <= late.end + HEAL_S
    ]
    hosts, declared = {host for host, _ in _parties(history, request, name)}, history.objects[name]
    if any(pair <= hosts for pair in pairs):
        return True
    seekers = {request.ask["host"], *history.nodes_of(process_of(declared), request.start, request.end)}
    beyond = [{host for pair in pairs if seeker in pair for host in pair} - {seeker} for seeker in seekers]
    out_of_reach = all(_copies_may_be_on(history, request, name, far) for far in beyond)
    return "ObjectLostError" in request.error and not declared.get("pure") and out_of_reach


def parted_unseen(history: History, request: Request, name: str, ancestor: str, cut: Fault) -> str | None:
    """Why a cut with two `sides` may have failed the request for `name`, by way of that object or an input of it.

    A driver stays with a node that answers it, so each party is where its node is. A reader that is parted only from
    the copies has no excuse: the owner's node fetches one for it.
    """
    declared, until = history.objects[ancestor], min(request.end, cut.end + HEAL_S)
    parties = _parties(history, request, ancestor) | _parties(history, request, name) | {history.driver_of(ancestor)}
    places = {node for party in parties for node in history.nodes_of(party, cut.start, until)}
    if any(cut.beyond(place) & places for place in places):
        return "a cut parted those who had to talk"
    # The rest is a loss, and what was saved can be read again once the cut has healed.
    healed = not cut.overlaps(request.start, request.end, lingering=HEAL_S) and history.saved_at(name) < request.start
    if healed or "ObjectLostError" not in request.error:
        return None
    # A task may have missed its input before anyone asked for its result.
    since = max(cut.start, min(request.start, until) - HEAL_S) if ancestor == name else cut.start
    beyond_owner = [cut.beyond(place) for place in history.nodes_of(process_of(declared), since, until)]
    # An owner that misses every copy computes it again if it can.
    if not declared.get("pure") and any(_copies_may_be_on(history, request, ancestor, far) for far in beyond_owner):
        return "all its copies may have been beyond a cut from its owner"
    # The history does not say where a task waited: on any node that its own owner could reach.
    submitters = history.nodes_of(process_of(history.objects[name]), cut.start, until)
    stranded = any(far & history.nodes - cut.beyond(place) for far in beyond_owner for place in submitters)
    borrowed = process_of(declared) != process_of(history.objects[name])
    if borrowed and stranded and until - cut.start > MISSED_S - SKEW_S:
        return "its task may have been beyond a cut from the owner of an input"
    return None


def went_round(history: History, request: Request) -> bool:
    """Whether a borrower's `get` seems to have had a value by way of the owner's node. Counted, and excuses nothing."""
    if request.end - request.start < ROUND_S:
        return False
    return any(
        cut.start + ROUND_S < request.end < cut.end
        and history.made_at(name) < request.end - ROUND_S
        and set() < history.makers(name) <= cut.beyond(request.ask["host"])
        and not history.nodes_of(process_of(history.objects[name]), request.start, request.end) & cut.nodes
        for name in request.answer.get("digests", [])
        for cut in history.faults
    )


def _parties(history: History, request: Request, name: str) -> set[Process]:
    """The reader, the object's owner, and its actor."""
    declared = history.objects[name]
    births = [each for each in history.births[declared.get("actor", "")] if each["time"] <= request.end]
    # Instances that had been replaced before the call was made have no part in it.
    replaced = max(0, sum(each["time"] < declared["time"] for each in births) - 1)
    return set(map(process_of, [request.ask, declared, *births[replaced:]]))


def _copies_may_be_on(history: History, request: Request, name: str, hosts: set[str] | frozenset[str]) -> bool:
    """One copy is where the object was made, and one on any other node, unless a failure has moved or taken them."""
    declared, nodes = history.objects[name], hosts & history.nodes
    if not (nodes and history.makers(name)) or history.is_small(name):
        return False
    failures = [
        fault
        for fault in history.harms
        if fault.nodes and fault.overlaps(declared["time"], request.end) and not nodes <= fault.nodes
    ]
    unrepaired = any(
        fault.kind == "damage" or (fault.kind in ("kill", "power") and request.start - fault.end < REPAIR_S)
        for fault in failures
    )
    copies = 1 if unrepaired else declared.get("copies", 2)
    # Nothing is deleted for another node's fault, so the first copy stays unless its own node was hit, or had no room.
    upsets = failures + [each for each in history.faults if each.kind == "full" and each.end > declared["time"]]
    hit = {node for fault in upsets if fault.start < request.end for node in fault.nodes}
    return len(nodes) >= copies and bool((nodes | hit) & history.makers(name))
