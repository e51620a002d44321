"""`why`, which turns the extension's chain of causes for a pending ref into one sentence."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING, Any

from treadle import _native
from treadle._native import ObjectRef
from treadle._objects.generator import ObjectRefGenerator
from treadle._serialization.values import errors
from treadle._terminal import escape_for_terminal
from treadle.exceptions import GetTimeoutError, ObjectLostError

if TYPE_CHECKING:
    from treadle._native_types import ExplanationStep, MemberState

# A long chain is shortened to this many tasks at each end.
_ENDS_SHOWN = 3
_FETCH_SECONDS = 3.0


def why(ref: ObjectRef[Any] | ObjectRefGenerator[Any]) -> str:
    """Says what a future is waiting for: which input, which resource that no node has, or where it is running.

    This follows inputs, actors' queues and tasks that are blocked in `get`, whichever process owns them, and reports a
    deadlock if it finds one. It has to ask those processes, so it takes a few round trips, or three seconds if one of
    them does not answer. In the driver of a named run, it also says whether the task was adopted, or why not.
    """
    ref = ref.completed() if isinstance(ref, ObjectRefGenerator) else ref
    if not isinstance(ref, ObjectRef):
        raise TypeError(f"why() takes an ObjectRef, not {type(ref).__name__}.")
    if (adoption := _native.adoption_of(ref)) is None:
        return _state_of(ref)
    is_adopted, sentence = adoption
    return f"{'It is ready.' if is_adopted and _native.failure_of(ref) is None else _state_of(ref)} {sentence}"


def _state_of(ref: ObjectRef[Any]) -> str:
    chain = [] if _native.is_ready(ref) else _native.explain(ref)
    if (failure := _native.failure_of(ref)) is not None:
        try:
            error = errors.failure_error(failure, _FETCH_SECONDS)
        except (GetTimeoutError, ObjectLostError):
            return "It has failed with a large exception, which could not be fetched in time."
        state = "has failed with" if failure.interruption is None else "is held up by"
        return escape_for_terminal(f"It {state} {type(error).__name__}: {str(error).splitlines()[-1]}")
    if not chain or chain[0]["cause"] == "ready":
        return "It is ready."
    nodes = {node["node_id"]: node for node in _native.membership()}
    phrases = [(name, _predicate(step, nodes)) for name, step in _final_step_of_each_task(chain)]
    clauses = [
        f"{name}{', which' if position else ''} {predicate}" for position, (name, predicate) in enumerate(phrases)
    ]
    if (skipped := len(clauses) - 2 * _ENDS_SHOWN) > 1:
        clauses[_ENDS_SHOWN:-_ENDS_SHOWN] = [f"a chain of {skipped:,} more, and behind those"]
    if chain[-1]["cause"] == "cycle":
        clauses[-1] = "one of these again: this is a deadlock"
    elif chain[-1]["cause"] == "loop":
        clauses[-1] = "one of these again, until a wait times out or returns another ref"
    elif chain[-1]["cause"] in ("input", "actor", "blocked"):
        clauses.append("more than is worth following")
    return escape_for_terminal(" ".join(clauses) + ".")


def _final_step_of_each_task(chain: list[ExplanationStep]) -> Iterator[tuple[str, ExplanationStep]]:
    name = None
    for step in chain:
        name = step.get("name") or name
        if step["cause"] != "handed_on":
            yield f"{name}()" if name else "a task", step
            name = None


def _predicate(step: ExplanationStep, nodes: Mapping[str, MemberState]) -> str:
    """Returns the words that follow a task's name. If the chain goes on, the next task's name completes them."""
    node = nodes[step["node_id"]]["address"] if step["node_id"] in nodes else step["node_id"]
    seconds, resources = step.get("seconds"), step.get("resources") or {}
    lasted = "" if seconds is None else f" for {_duration(seconds)}"
    waits = "waits" if seconds is None else f"has waited{lasted}"
    match step["cause"]:
        case "input":
            return "waits for its input from"
        case "actor":
            return "waits for its actor to be started by"
        case "earlier_call" if step["asked"] == "node":
            return f"{waits} on {node} while an earlier call's inputs are fetched"
        case "earlier_call":
            return "waits its turn behind"
        case "blocked":
            return f"has been running on {node}{lasted} and is waiting for"
        case "running":
            return f"has been running on {node}{lasted}"
        case "infeasible" if selector := step.get("label_selector"):
            needs = f"{_amounts(resources)} with " if resources else ""
            return f"{waits} because no node has {needs}labels that match {selector}"
        case "infeasible":
            return f"{waits} because {_shortfall(resources, nodes)}"
        case "busy" if step["asked"] == "node":
            return f"{waits} on {node} for {_amounts(resources) or 'a worker'} to come free"
        case "busy":
            return f"waits in line because every node that has {_amounts(resources) or 'room for it'} is busy"
        case "group":
            return "waits for its bundles from"
        case "group_busy":
            return f"{waits} until {_amounts(resources)} are free at the same time"
        case "group_infeasible":
            return f"{waits} because even idle nodes could not take its bundles ({_amounts(resources)} in all)"
        case "kept":
            return (
                f"{waits} on {node} for {_amounts(resources)}, but a process of job {step.get('job_id')} keeps some of "
                "that. The process, its owner or its users are silent, and it may not be restarted for that"
            )
        case "room":
            return f"{waits} for {step.get('room')}"
        case "fetching":
            return f"{waits} on {node} while its inputs are fetched"
        case "worker_starting":
            return f"{waits} on {node} while a worker starts"
        case "quarantined":
            return f"{waits} on {node} until that is safe, since it may have brought down the node that it was on"
        case "installing":
            return f"{waits} on {node} while the packages of its runtime_env are installed"
        case "silent":
            whom = "node" if step["asked"] == "node" else f"{step['asked']} on node"
            return f"is held up because its {whom} {node} does not answer"
        case "in_transit":
            return "is on its way to a worker, or is having its result saved"
        case "ready" | "handed_on" | "cycle" | "loop":
            return "has just finished"


def _shortfall(resources: Mapping[str, float], nodes: Mapping[str, MemberState]) -> str:
    offers = [node["resources"] for node in nodes.values() if node["status"] != "dead"]
    most = {name: max((offer.get(name, 0.0) for offer in offers), default=0.0) for name in resources}
    if lacking := {name: amount for name, amount in resources.items() if amount > most[name]}:
        some = {name: most[name] for name in lacking if most[name]}
        return f"no node has {_amounts(lacking)}" + (f" (the most is {_amounts(some)})" if some else "")
    return f"no node that it may run on has {_amounts(resources)} at once"


def _amounts(amounts: Mapping[str, float]) -> str:
    return " and ".join(f"{name}={amount:g}" for name, amount in amounts.items())


def _duration(seconds: float) -> str:
    if seconds < 120:
        return f"{seconds:.1f} s"
    hours, minutes = divmod(int(seconds) // 60, 60)
    return f"{hours} h {minutes} min" if hours else f"{minutes} min"
