"""The rules of PROMISES.md for a patient job, which is judged as a job that asks again after each transient error."""

import math

from check.allowed_errors import DYING_READER, JOB_ENDED, justify_error
from check.deadlines import deadline
from check.history import BOUND_S, HEAL_S, PAUSE_S, SKEW_S, Event, Findings, History, Request, process_of

# This outlasts most long faults, and runs out in the longest.
PATIENCE_S = 45
_TRANSIENT = {"error": ["ActorUnavailableError", "ObjectLostError"], "is_final": False}


def patience_holds(history: History) -> Findings:
    """A transient error needs a fault that could already have caused one when the patience began."""
    for request in history.requests:
        if request.answer.get("is_final") is not False or not (patience := _patience(history, request)):
            continue
        began = request.end - patience
        has_run_out = any(
            fault.start + (0 if fault.destroys else PAUSE_S) - SKEW_S <= began <= fault.end + HEAL_S + BOUND_S
            for fault in history.harmful_faults
        )
        if not has_run_out and justify_error(history, request) not in (JOB_ENDED, DYING_READER):
            yield f"Its patience had not run out: {request}"


def deadline_with_patience(history: History, request: Request) -> float:
    """The request counts as made again at the last moment at which a fault allowed an error that was held back."""
    due, patience = deadline(history, request), _patience(history, request)
    for fault in history.harmful_faults if patience else []:
        # A driver that dies where no node sees it stays silent after the fault has ended.
        driver = history.driver_of(request.ask["names"][0])
        is_unseen = fault.kind == "power" or driver[0] not in history.nodes
        is_lasting = fault.crashes and is_unseen and history.hits(fault, driver)
        healed = math.inf if is_lasting else fault.end + HEAL_S
        again = min(healed, max(fault.start, request.start) + BOUND_S + patience, request.end)
        if request.start < again and fault.start < due and (last := _last_sat_out(history, request, again)):
            due = max(due, deadline(history, Request(request.ask | {"time": last}, request.answer, request.end)))
    return due


def _last_sat_out(history: History, request: Request, time: float) -> float | None:
    """Returns `time` if a transient error was allowed then, to this request or to one that its task was making.

    A request of the task that had just ended counts only until its end.
    """
    attempts = [
        each for name in request.ask["names"] if history.saved_at(name) > time for each in history.attempts(name)
    ]
    inner = (each for each in history.requests if each.start < time <= each.end + HEAL_S)
    waits = [request, *(each for each in inner if any(_is_made_by(history, each, it) for it in attempts))]
    errors = (Request(each.ask, _TRANSIENT, min(time, each.end)) for each in waits if request.start < each.end)
    return max((each.end for each in errors if justify_error(history, each) not in (None, DYING_READER)), default=None)


def _is_made_by(history: History, request: Request, attempt: Event) -> bool:
    """Whether the attempt is the last that the request's process had started."""
    worker, began = process_of(attempt), attempt["time"]
    later = (each for each in history.events["started"] if began < each["time"] <= request.start)
    return process_of(request.ask) == worker and began <= request.start and worker not in map(process_of, later)


def _patience(history: History, request: Request) -> float:
    return history.patience.get(request.ask["names"][0].partition("/")[0], 0)
