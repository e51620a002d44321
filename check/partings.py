"""What may fail when some hosts are parted and the rest reach both sides: by design, or because a heal came late."""

from check.history import HEAL_S, REPAIR_S, SKEW_S, Fault, History, Process, Request, process_of

# A task that has missed an input for so long fails, unless its owner can have a copy passed round the cut.
_MISSED_S = 18
# A reader that cannot reach a copy that the owner can is told no sooner than that, and no later than this.
_TOLD_S = 25


def parted_late(history: History, request: Request, name: str) -> bool:
    """Whether the probe found those who had to talk, or the reader and all copies, parted during the request."""
    pairs = [
        late.hosts for late in history.late_heals if late.start <= request.end and request.start <= late.end + HEAL_S
    ]
    hosts, reader = {host for host, _ in _parties(history, request, name)}, request.ask["host"]
    beyond = {host for pair in pairs if reader in pair for host in pair} - {reader}
    if any(pair <= hosts for pair in pairs):
        return True
    declared = history.objects[name]
    can_remake = declared.get("pure") and process_of(declared) == process_of(request.ask)
    return "ObjectLostError" in request.error and not can_remake and _copies_may_be_on(history, request, name, beyond)


def parted_unseen(history: History, request: Request, name: str, ancestor: str, cut: Fault) -> str | None:
    """Why a cut with two `sides` may have failed the request for `name`, by way of that object or an input of it.

    Nothing is relayed, and a driver stays with a node that answers it, so each party is where its node is.
    """
    declared, until = history.objects[ancestor], min(request.end, cut.end + HEAL_S)
    parties = _parties(history, request, ancestor) | _parties(history, request, name) | {history.driver_of(ancestor)}
    places = {node for party in parties for node in history.nodes_of(party, cut.start, until)}
    owners = history.nodes_of(process_of(declared), cut.start, until)
    if any(cut.beyond(place) & places for place in places):
        return "a cut parted those who had to talk"
    # The rest is a loss, and what was saved can be read again once the cut has healed.
    healed = not cut.overlaps(request.start, request.end, lingering=HEAL_S) and history.saved_at(name) < request.start
    if healed or "ObjectLostError" not in request.error:
        return None
    # An owner that misses every copy computes it again if it can. A reader cannot.
    seekers = places - owners if declared.get("pure") else places
    if any(_copies_may_be_on(history, request, ancestor, cut.beyond(place)) for place in seekers):
        return "all its copies may have been beyond a cut"
    if ancestor == name and _only_the_reader_is_parted(history, request, name, cut):
        return "its owner had left the reader's side of a cut, and all its copies may have been beyond"
    borrowed = process_of(declared) != process_of(history.objects[name])
    missed = ancestor != name and until - cut.start > _MISSED_S - SKEW_S
    at_the_cut = owners & cut.nodes or any(_copies_may_be_on(history, request, ancestor, side) for side in cut.sides)
    if missed and at_the_cut and (borrowed or declared.get("copies") == 1):
        return "its task may have missed an input that cannot be passed round a cut"
    return None


def _only_the_reader_is_parted(history: History, request: Request, name: str, cut: Fault) -> bool:
    """Whether the owner reached both sides throughout the request, wherever it was before, and the error was on time.

    Such an owner misses no copy, so it computes nothing again, and neither it nor a `wait` has a loss to tell of.
    """
    if request.ask["verb"] != "get" or "ObjectFetchTimedOutError" not in request.error:
        return False
    owners = history.nodes_of(process_of(history.objects[name]), request.start, request.end)
    if owners & cut.nodes or not cut.overlaps(request.end, request.end, lingering=HEAL_S):
        return False
    missed_for = request.end - max(request.start, cut.start, history.made_at(name))
    readers = history.nodes_of(process_of(request.ask), request.start, request.end)
    return _MISSED_S - SKEW_S <= missed_for <= _TOLD_S + SKEW_S and all(
        history.makers(name) <= far and _copies_may_be_on(history, request, name, far)
        for far in map(cut.beyond, readers)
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
