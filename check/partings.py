"""What may fail when some hosts are parted and the rest reach both sides: by design, or because a heal came late."""

from check.history import HEAL_S, REPAIR_S, History, Process, Request, process_of


def parted_late(history: History, request: Request, name: str) -> bool:
    """Whether the probe found those who had to talk, or the reader and all copies, parted during the request."""
    pairs = [
        late.hosts for late in history.late_heals if late.start <= request.end and request.start <= late.end + HEAL_S
    ]
    hosts, reader = {host for host, _ in _parties(history, request, name)}, request.ask["host"]
    beyond = {host for pair in pairs if reader in pair for host in pair} - {reader}
    return any(pair <= hosts for pair in pairs) or _copies_may_be_on(history, request, name, beyond)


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
    return len(nodes) >= copies and bool(failures or nodes & history.makers(name))
