"""Decides which errors a fault may cause for an actor.

Only a death ends an actor. A partition or a freeze only makes it unavailable, whether or not it has started.
"""

from check.history import HEAL_S, PAUSE_S, SKEW_S, Event, Fault, History, process_of
from check.reachability import are_partitioned

# A node is given up on after 15 s of silence, and is still given work during the first 2 s.
_GIVEN_UP_S, _TRUSTED_S = 15, 2
# When more than 8 peers are late together, a silent node is still given work during the first 4 s.
_MANY_PEERS, _TRUSTED_AMONG_MANY_S = 8, 4


def may_have_died(history: History, name: str, until: float) -> bool:
    """Whether the actor's owner had died or dropped it or, if it cannot restart, its process may have been killed."""
    actor, births = history.actors[name], history.births[name]
    owner = process_of(actor)
    harmful_faults = (
        each for each in history.harmful_faults if each.overlaps(actor["time"], until, lingering=_TRUSTED_S)
    )
    kills = [each for each in harmful_faults if each.destroys]
    if _was_let_go(history, name, until) or any(history.hits(kill, owner) for kill in kills):
        return True
    if actor["restarts"]:
        return False
    if not births:
        return any(_kills_workers(history, kill) for kill in kills)
    return any(
        history.hits(kill, process_of(birth)) and kill.overlaps(birth["time"], until)
        for kill in kills
        for birth in births
    )


def call_may_fail(history: History, call: str, error: str, until: float) -> bool:
    """Whether by `until` the call may have ended with `error`, which is ActorDiedError or ActorUnavailableError."""
    declared = history.objects[call]
    name, called = declared["actor"], declared["time"]
    actor, births = history.actors[name], history.births[name]
    if error == "ActorDiedError" and not may_have_died(history, name, until):
        return False
    if error == "ActorDiedError" and (actor["restarts"] or _was_let_go(history, name, until)):
        return True
    # An actor that restarts fails only the calls made before it is back. Any other carries on unless it was killed.
    earlier = [birth["time"] for birth in births if birth["time"] < called]
    since = earlier[-1] if actor["restarts"] and earlier else actor["time"]
    owners, instances = {process_of(actor), process_of(declared)}, set(map(process_of, births))
    for fault in history.harmful_faults:
        is_felt = fault.destroys or fault.start + PAUSE_S - SKEW_S <= until
        if not is_felt or not fault.overlaps(
            since if actor["restarts"] or fault.destroys else called, until, lingering=HEAL_S
        ):
            continue
        # A call that may be retried fails only if its caller or the actor's owner, which knows where it is, was hit.
        # Their pause excuses nothing, since a process that is paused gives up on nobody.
        awake = {each for each in owners if not history.pauses(fault, each)}
        endpoints = awake if actor["retries"] else awake | instances
        if any(history.hits(fault, each) or history.isolates(fault, each) for each in endpoints):
            return True
        if are_partitioned(history, fault, owners | instances, until):
            return True
        if not actor["retries"] and _may_hold_up_start(history, actor, fault, error, until):
            return True
    return False


def start_may_be_held_up(history: History, call: str, told: float) -> bool:
    """Whether, at the time `told`, the call's actor may have been waiting to start on an unreachable node."""
    actor = history.actors[history.objects[call]["actor"]]
    active = (each for each in history.harmful_faults if each.overlaps(told, told, lingering=HEAL_S))
    return any(_may_hold_up_start(history, actor, each, "ActorUnavailableError", told) for each in active)


def _was_let_go(history: History, name: str, until: float) -> bool:
    ends = [each for each in history.events["bye"] if process_of(each) == process_of(history.actors[name])]
    ends += [each for each in history.events["released"] if each["actor"] == name]
    return any(each["time"] < until for each in ends)


def _may_hold_up_start(history: History, actor: Event, fault: Fault, error: str, told: float) -> bool:
    """Whether the fault may have delayed the actor's start.

    Until an actor starts, the history does not say where it was sent, so it may be on any node that was still given
    work.
    """
    births = history.births[actor["actor"]]
    if fault.of_disks or fault.start >= (births[0]["time"] if births else told):
        return False
    if fault.destroys:
        return _kills_workers(history, fault) and (actor["restarts"] or not births)
    until, silent = min(told, fault.end + HEAL_S), fault.nodes
    if fault.sides:
        owners = history.nodes_of(process_of(actor), fault.start, until)
        silent = frozenset(host for place in owners for host in fault.beyond(place) if not actor["restarts"])
    if births and not actor["restarts"] and births[0]["time"] < min(told, fault.end):
        silent &= {births[0]["host"]}
    given_up = bool(silent & history.nodes) and _may_be_given_up(history, fault, actor["time"], until)
    return given_up and error == "ActorUnavailableError"


def _may_be_given_up(history: History, fault: Fault, trusted_at: float, until: float) -> bool:
    """Whether a node that was still given work at `trusted_at` may have been silent for 15 s by `until`.

    A healthy node is heard often enough to be given work, so its silence began at most 2 s before the fault.
    """
    many = sum(len(event["nodes"]) for event in history.events["cluster"]) > _MANY_PEERS
    trusted = _TRUSTED_AMONG_MANY_S if many else _TRUSTED_S
    last_heard = max(fault.start - _TRUSTED_S, trusted_at - min(trusted + SKEW_S, _TRUSTED_AMONG_MANY_S))
    return until - last_heard > _GIVEN_UP_S


def _kills_workers(history: History, fault: Fault) -> bool:
    return not fault.of_disks and (bool(fault.nodes) or not all(map(history.is_driver, fault.processes)))
