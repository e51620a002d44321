"""Jobs that race for the name of one detached actor, and the rules of PROMISES.md for them."""

import itertools
import random
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Any

import treadle
from check import recorder
from check.clock import now
from check.history import BOUND_S, Event, Findings, History
from treadle.exceptions import ActorAlreadyExistsError, RayError

_NAME = "contested"


class Contested:
    def __init__(self) -> None:
        self._instance, self._counts = recorder.unique(), itertools.count(1)

    def add(self) -> tuple[str, int]:
        return self._instance, next(self._counts)


def _record(verb: str, operation: Callable[[], Any], actor: Any = None) -> Any:
    """Records what an operation has found. Returns the handle that it gave, if it gave one."""
    began, found = now(), {}
    try:
        result = operation()
    except ActorAlreadyExistsError:
        return recorder.note("name_used", verb=verb, began=began, outcome="taken")
    except RayError as error:
        return recorder.note("name_used", verb=verb, began=began, outcome="error", error=type(error).__name__)
    except ValueError:
        return recorder.note("name_used", verb=verb, began=began, outcome="free")
    if verb == "call":
        found = {"instance": result[0], "count": result[1]}
    recorder.note(
        "name_used", verb=verb, began=began, outcome="done", holder=(actor or result)._actor_id.hex(), **found
    )
    return result


def race(address: str, seconds: float, kills_per_round: float) -> None:
    """Creates, finds, calls and kills the actor at random. It also calls through its last handle, however old."""
    treadle.init(address=address, namespace="race")
    remote: Any = treadle.remote(name=_NAME, lifetime="detached")(Contested)
    actor, deadline = None, time.monotonic() + seconds
    while time.monotonic() < deadline:
        restarts = random.choice([0, 2, -1, -1])
        operations = {
            "create": remote.options(max_restarts=restarts).remote,
            "find or create": remote.options(max_restarts=restarts, get_if_exists=True).remote,
            "find": lambda: treadle.get_actor(_NAME),
        }
        actor = _record(*random.choice(list(operations.items()))) or actor
        for _ in range(random.choice([1, 1, 1, 60]) if actor else 0):
            if time.monotonic() > deadline or not _call(actor):
                break
            time.sleep(random.random())
        if actor and random.random() < kills_per_round:
            _kill(actor)


def _call(actor: Any) -> Any:
    return _record("call", lambda: treadle.get(actor.add.remote(), timeout=2 * BOUND_S), actor)


def _kill(actor: Any) -> None:
    _record("kill", lambda: treadle.kill(actor), actor)


def _done(history: History, *verbs: str) -> list[Event]:
    return [each for each in history.events["name_used"] if each["outcome"] == "done" and each["verb"] in verbs]


def grouped(events: Iterable[Event], field: str) -> dict[str, list[Event]]:
    groups = defaultdict(list)
    for event in events:
        groups[event[field]].append(event)
    return groups


def interleaved(groups: dict[str, list[Event]]) -> Iterable[tuple[str, str]]:
    """Yields the pairs of groups of which neither can have come wholly before the other."""
    zones = {name: (min(it["time"] for it in seen), max(it["began"] for it in seen)) for name, seen in groups.items()}
    for (one, (first_end, last_start)), (other, (others_end, others_start)) in itertools.combinations(zones.items(), 2):
        if first_end < others_start and others_end < last_start:
            yield one, other


def names_are_linearizable(history: History) -> Findings:
    """The name has one holder at a time, which is seen neither before it was created nor after it was killed."""
    holders = grouped(_done(history, "create", "find or create", "find", "call"), "holder")
    misses = {f"nobody, at {it['time']}": [it] for it in history.events["name_used"] if it["outcome"] == "free"}
    for one, other in interleaved(holders | misses):
        yield f"the name was held by {one} and by {other} at once"
    for holder, (created, *again) in grouped(_done(history, "create"), "holder").items():
        if again or any(seen["time"] < created["began"] for seen in holders[holder]):
            yield f"{holder} was created at {created['time']:.2f}, although it existed"
    for kill in _done(history, "kill"):
        if any(seen["began"] > kill["time"] for seen in holders[kill["holder"]]):
            yield f"{kill['holder']} was seen after it had been killed at {kill['time']:.2f}"


def one_detached_instance(history: History) -> Findings:
    """An instance never answers a call that began after a later instance had answered, and it counts in order."""
    instances = grouped(_done(history, "call"), "instance")
    for one, other in interleaved(instances):
        yield f"the instances {one} and {other} both answered"
    for instance, calls in instances.items():
        for earlier, later in itertools.pairwise(sorted(calls, key=lambda call: call["count"])):
            if earlier["count"] == later["count"] or later["time"] < earlier["began"]:
                yield f"{instance} gave the count {later['count']} out of turn"
