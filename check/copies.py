"""Decides whether every copy of an object may have been on the hosts that some faults hit.

The history does not say where copies are. It says where an object was made, and Treadle promises that one copy stays
there and that a second is on another machine, in another zone if there are zones. This module is as strict as those
facts allow.
"""

from collections.abc import Set

from check.history import HEAL_S, REPAIR_S, Fault, History


def may_all_be_on(history: History, name: str, hosts: Set[str], time: float) -> bool:
    """Whether at that time each copy may have been on one of `hosts`, or destroyed with its repair not yet due."""
    declared, makers = history.objects[name], history.makers(name)
    if not (hosts & history.nodes and makers) or history.is_in_owners_memory(name, time):
        return False
    earlier = [fault for fault in history.faults if fault.overlaps(declared["time"], time)]
    destroyed = {node for fault in earlier if fault.destroys_copies and time < fault.repair_due for node in fault.nodes}
    affected = (hosts | destroyed) & history.nodes
    first_copy_moved = any(fault.nodes & makers and _may_move(history, name, fault, hosts) for fault in earlier)
    # Copies share a zone only if a fault other than this one has left no other zone within reach, or with room.
    were_apart = not any(fault.of_disks or fault.breaks_links for fault in earlier if fault.nodes != hosts)
    domains = {history.zones.get(host, host) for host in affected} if were_apart else affected
    enough = len(domains) >= (1 if had_one_copy(history, name, time) else 2)
    if len(affected) < 3 and _has_a_third_copy(history, name, hosts, time):
        return False
    return enough and (first_copy_moved or bool(affected & makers))


def _has_a_third_copy(history: History, name: str, hosts: Set[str], time: float) -> bool:
    """Whether the result is owed one, and a repair's time had passed with no fault when the fault of `hosts` began."""
    if not history.objects[name].get("holds_ref") or len(history.nodes) < 3:
        return False
    present = [fault for fault in history.faults if fault.nodes == hosts and fault.overlaps(time, time)]
    calm_from = min((fault.start for fault in present), default=time) - REPAIR_S
    others = (fault for fault in history.faults if fault not in present)
    return history.saved_at(name) < calm_from and not any(fault.overlaps(calm_from, time) for fault in others)


def had_one_copy(history: History, name: str, time: float) -> bool:
    """Whether the object had one copy, by the user's choice or because it was made on an isolated node.

    The second reason holds only until a repair is due.
    """
    made, makers = history.made_at(name), history.makers(name)
    return history.objects[name].get("copies") == 1 or any(
        fault.breaks_links
        and not fault.sides
        and len(fault.nodes & history.nodes) == 1
        and fault.nodes & makers
        and fault.overlaps(made, history.saved_at(name), lingering=HEAL_S)
        and history.saved_at(name) > fault.start
        and time < fault.end + REPAIR_S
        for fault in history.harmful_faults
    )


def can_be_recomputed(history: History, name: str, time: float) -> bool:
    """Whether the task is deterministic, its rerun can be counted on, and its owner or an heir lives."""
    declared = history.objects[name]
    is_doubtful = declared.get("may_be_cut") or declared.get("holds_ref")
    return bool(declared.get("pure")) and not is_doubtful and not history.is_ownerless(name, time)


def _may_move(history: History, name: str, fault: Fault, hosts: Set[str]) -> bool:
    """Whether a fault of the node that made the object may have left its copies on other nodes.

    An only copy moves in a drain, or if its node has no room for it. One of two copies is also replaced when it is
    destroyed or given up on, though the new copy is not put on `hosts` if those were silent as well.
    """
    if fault.kind == "drain" or (fault.of_disks and fault.start < history.saved_at(name)):
        return True
    is_replaced = fault.destroys or not (fault.harmless or hosts <= fault.nodes)
    return is_replaced and history.objects[name].get("copies") != 1
