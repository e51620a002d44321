"""From a pending ref to the reason, in a sentence."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING, Any

from treadle import _native
from treadle._native import ObjectRef
from treadle._objects.generator import ObjectRefGenerator
from treadle._serialization import errors
from treadle._terminal import harmless

if TYPE_CHECKING:
    from treadle._native_types import Clue, NodeListing

# A longer chain keeps this many tasks at each end.
_ENDS_SHOWN = 3


def why(ref: ObjectRef[Any] | ObjectRefGenerator[Any]) -> str:
    """Says what a future is waiting for: which input, which resource that no node has, or where it is running.

    Follows inputs, actors' queues and tasks that are blocked in `get`, whichever process owns them, and notices a
    deadlock. It asks those processes, so it takes a few round trips, or three seconds if one of them is silent.
    """
    ref = ref.completed() if isinstance(ref, ObjectRefGenerator) else ref
    if not isinstance(ref, ObjectRef):
        raise TypeError(f"why() takes an ObjectRef, not {type(ref).__name__}.")
    chain = [] if _native.is_ready(ref) else _native.explain(ref)
    if (failure := _native.failure_of(ref)) is not None:
        error = errors.failure_error(failure)
        state = "has failed with" if failure.interruption is None else "is held up by"
        return harmless(f"It {state} {type(error).__name__}: {str(error).splitlines()[-1]}")
    if not chain or chain[0]["cause"] == "ready":
        return "It is ready."
    nodes = {node["node_id"]: node for node in _native.membership()}
    steps = [(name, _predicate(clue, nodes)) for name, clue in _last_word_on_each_task(chain)]
    clauses = [f"{name}{', which' if position else ''} {predicate}" for position, (name, predicate) in enumerate(steps)]
    if (skipped := len(clauses) - 2 * _ENDS_SHOWN) > 1:
        clauses[_ENDS_SHOWN:-_ENDS_SHOWN] = [f"a chain of {skipped:,} more, and behind those"]
    if chain[-1]["cause"] == "cycle":
        clauses[-1] = "one of these again: this is a deadlock"
    elif chain[-1]["cause"] in ("input", "actor", "blocked"):
        clauses.append("more than is worth following")
    return harmless(" ".join(clauses) + ".")


def _last_word_on_each_task(chain: list[Clue]) -> Iterator[tuple[str, Clue]]:
    name = None
    for clue in chain:
        name = clue.get("name") or name
        if clue["cause"] != "handed_on":
            yield f"{name}()" if name else "a task", clue
            name = None


def _predicate(clue: Clue, nodes: Mapping[str, NodeListing]) -> str:
    """Where the chain goes on, the next task's name completes this."""
    node = nodes[clue["node_id"]]["address"] if clue["node_id"] in nodes else clue["node_id"]
    seconds, demand = clue.get("seconds"), clue.get("demand") or {}
    lasted = "" if seconds is None else f" for {_duration(seconds)}"
    waits = "waits" if seconds is None else f"has waited{lasted}"
    match clue["cause"]:
        case "input":
            return "waits for its input from"
        case "actor":
            return "waits for its actor to be started by"
        case "earlier_call" if clue["witness"] == "node":
            return f"{waits} on {node} while an earlier call's inputs are fetched"
        case "earlier_call":
            return "waits its turn behind"
        case "blocked":
            return f"has been running on {node}{lasted} and is waiting for"
        case "running":
            return f"has been running on {node}{lasted}"
        case "infeasible":
            return f"{waits} because {_shortfall(demand, nodes)}"
        case "busy" if clue["witness"] == "node":
            return f"{waits} on {node} for {_amounts(demand) or 'a worker'} to come free"
        case "busy":
            return f"waits in line because every node that has {_amounts(demand) or 'room for it'} is busy"
        case "fetching":
            return f"{waits} on {node} while its inputs are fetched"
        case "worker_starting":
            return f"{waits} on {node} while a worker starts"
        case "silent":
            whom = "node" if clue["witness"] == "node" else f"{clue['witness']} on node"
            return f"is held up because its {whom} {node} does not answer"
        case "in_transit":
            return "is on its way to a worker, or is having its result saved"
        case "ready" | "handed_on" | "cycle":
            return "has just finished"


def _shortfall(demand: Mapping[str, float], nodes: Mapping[str, NodeListing]) -> str:
    offers = [node["resources"] for node in nodes.values() if node["status"] != "dead"]
    most = {name: max((offer.get(name, 0.0) for offer in offers), default=0.0) for name in demand}
    if lacking := {name: amount for name, amount in demand.items() if amount > most[name]}:
        some = {name: most[name] for name in lacking if most[name]}
        return f"no node has {_amounts(lacking)}" + (f" (the most is {_amounts(some)})" if some else "")
    return f"no node that it may run on has {_amounts(demand)} at once"


def _amounts(amounts: Mapping[str, float]) -> str:
    return " and ".join(f"{name}={amount:g}" for name, amount in amounts.items())


def _duration(seconds: float) -> str:
    if seconds < 120:
        return f"{seconds:.1f} s"
    hours, minutes = divmod(int(seconds) // 60, 60)
    return f"{hours} h {minutes} min" if hours else f"{minutes} min"
