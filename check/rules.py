"""The main rules of PROMISES.md, one function each. A rule reads only the history, and yields each violation."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise

from check.allowed_errors import justify_error, ways_to_fail
from check.history import (
    BACKLOG_BYTES,
    BLOCKED_S,
    BOUND_S,
    HEAL_S,
    SKEW_S,
    SLOW_TO_WAKE_S,
    Event,
    Fault,
    Findings,
    History,
    Process,
    Request,
    process_of,
)
from check.patience import deadline_with_patience, patience_holds


def exact_bytes(history: History) -> Findings:
    made = {pair for event in history.events["made"] for pair in event["digests"].items()}
    for name, digest, event in _readings(history):
        if (name, digest) not in made:
            yield f"{process_of(event)} read {digest} for {name} at {event['time']:.2f}, which nobody made"


def readers_agree(history: History) -> Findings:
    readers: dict[str, dict[str, tuple[Process, float]]] = defaultdict(dict)
    for name, digest, event in _readings(history):
        readers[name].setdefault(digest, (process_of(event), event["time"]))
    yield from (f"{name} was read as {seen}" for name, seen in readers.items() if len(seen) > 1)


def inputs_first(history: History) -> Findings:
    finished = _finished(history, failures=False)
    for event in history.events["started"]:
        for name in history.objects[event["names"][0]].get("inputs", []):
            if name not in finished or finished[name] > event["time"] + SKEW_S:
                yield f"{event['names'][0]} started at {event['time']:.2f}, before its input {name} was made"


def ready_means_saved(history: History) -> Findings:
    finished = _finished(history, failures=True)
    for request in history.requests:
        if (
            request.ask["verb"] == "wait"
            and "ready" in request.answer
            and len(request.confirmed) != request.ask["count"]
        ):
            yield f"Not as many as were asked for: {request}"
        for name in request.answer.get("ready", []):
            causes = [name, *(each for each in history.lineage(name) if history.objects[each].get("fails"))]
            unmade = all(each not in finished or finished[each] > request.end + SKEW_S for each in causes)
            # A failure is an outcome too, and so is ready, but only if something could have caused it.
            if unmade and not any(ways_to_fail(history, each, request) for each in history.lineage(name)):
                yield f"{name} was ready before its task had finished: {request}"


def ready_stays_ready(history: History) -> Findings:
    told: dict[tuple[Process, str], float] = {}
    for request in history.requests:
        reader = process_of(request.ask)
        if request.ask["verb"] == "poll" and "ready" in request.answer:
            for name in set(request.ask["names"]) - set(request.confirmed):
                if told.get((reader, name), request.end) <= request.start:
                    yield f"{name} was pending again: {request}"
        for name in request.confirmed:
            told.setdefault((reader, name), request.end)


def thirty_seconds(history: History) -> Findings:
    for request in history.requests:
        if (
            request.end - request.start > BOUND_S
            and (late := request.end - deadline_with_patience(history, request)) > 0
        ):
            yield f"{late:.1f} s late: {request}"


def errors_are_typed(history: History) -> Findings:
    for request in history.requests:
        if request.error and not {"RayError", "PlannedError"} & set(request.error):
            yield f"Not one of Treadle's errors: {request}"
        if "interrupted" in request.answer and history.is_driver(process_of(request.ask)):
            yield f"A driver was interrupted: {request}"
        direct = not any(history.needs(name) or history.objects[name].get("streamed") for name in request.ask["names"])
        # When an actor is unreachable, `get` names the actor. `wait` must still say which refs are affected.
        names_actor = request.ask["verb"] == "get" and "ActorUnavailableError" in request.error
        if (
            request.tells_of_loss
            and direct
            and request.ask["verb"] != "put"
            and not (names_actor or request.answer["blamed"])
        ):
            yield f"The error names no object: {request}"
    yield from (
        f"{process_of(event)} met an unexpected problem: {event['message']}" for event in history.events["surprise"]
    )


def no_needless_error(history: History) -> Findings:
    """Every error is an allowed one. The rereads of an object that never came back are left to `nothing_stays_lost`."""
    for request in history.requests:
        is_left = request.ask.get("again") and request.tells_of_loss and not _comes_back(history, request)
        if request.error and not is_left and not is_planned(history, request) and not justify_error(history, request):
            yield str(request)


def nothing_stays_lost(history: History) -> Findings:
    """An object that was reported lost comes back, unless its last reread also has an allowed error."""
    rereads = {(process_of(each.ask), each.ask["names"][0]): each for each in history.requests if each.ask.get("again")}
    for request in rereads.values():
        if request.tells_of_loss and not _comes_back(history, request) and not justify_error(history, request):
            yield str(request)


def is_planned(history: History, request: Request) -> bool:
    """Whether the request's error is the exception that a task was told to raise."""
    planned = "PlannedError" in request.error and request.ask["verb"] == "get"
    return planned and any(map(history.must_fail, request.ask["names"]))


def _comes_back(history: History, request: Request) -> bool:
    return history.last_read_at(request.ask["names"][0]) > request.end


def healthy_nodes_stay(history: History) -> Findings:
    for event in history.events["given_up"]:
        recent = (
            each for each in history.harmful_faults if each.overlaps(event["time"], event["time"], lingering=BOUND_S)
        )
        if not any(_silences(history, fault, event) for fault in recent if not fault.of_disks):
            yield f"{process_of(event)} was told at {event['time']:.2f} that {event['node']} is dead"


def _silences(history: History, fault: Fault, report: Event) -> bool:
    observer = process_of(report)
    if fault.sides:
        places = history.nodes_of(observer, fault.start, report["time"])
        return any(report["node"] in fault.beyond(place) for place in places)
    return report["node"] in fault.nodes or (history.isolates(fault, observer) and not history.pauses(fault, observer))


def refused_never_runs(history: History) -> Findings:
    refused = {event["names"][0] for event in history.events["refused"]}
    yield from (
        f"{each['names']} was refused, and ran" for each in history.events["started"] if each["names"][0] in refused
    )


def backlog_is_bounded(history: History) -> Findings:
    """The backlog's limit holds to within a tenth, since a flood counts its padding but not a task's other bytes."""
    opened = _finished(history, failures=False)
    for flood in history.events["flooded"]:
        held = opened.get(flood["gate"], math.inf) > flood["time"]
        if flood["bytes"] < 0.9 * BACKLOG_BYTES or (held and flood["bytes"] > 1.1 * BACKLOG_BYTES):
            yield f"{process_of(flood)} had {flood['bytes'] >> 20} MiB of tasks taken at {flood['time']:.2f}"
    floods = {process_of(event) for event in history.events["hello"] if event.get("floods")}
    for refusal in history.events["refused"]:
        start, end, process = refusal["start"], refusal["time"], process_of(refusal)
        if process not in floods or history.time_awake(process, start, end) > BLOCKED_S + SLOW_TO_WAKE_S:
            yield f"{process} was refused at {start:.2f}, after {end - start:.1f} s"


def calls_in_order(history: History) -> Findings:
    for calls in history.grouped("called", "instance").values():
        latest: dict[str, int] = {}
        for call in calls:
            if call["number"] <= latest.get(call["caller"], 0):
                yield f"{call['name']} ran at {call['time']:.2f}, after call {latest[call['caller']]} of its caller"
            latest[call["caller"]] = call["number"]


def calls_run_once(history: History) -> Findings:
    for name, runs in history.grouped("called", "name").items():
        if len(runs) > 1 and not history.actors[runs[0]["actor"]]["retries"]:
            yield f"{name} ran {len(runs)} times, with no retries allowed"


def one_instance(history: History) -> Findings:
    calls = history.grouped("called", "instance")
    for actor, births in history.births.items():
        successors = [each for each in births if calls[each["instance"]] or not _woke_too_late(history, each, births)]
        for old, new in pairwise(successors):
            faults = (
                each for each in history.harmful_faults if each.overlaps(old["time"], new["time"], lingering=HEAL_S)
            )
            if not any(_may_end_instance(history, fault, old) for fault in faults):
                yield f"{actor} was started again at {new['time']:.2f}, though nothing had happened to it"
        for old, new in pairwise(births):
            if not history.actors[actor]["restarts"] and calls[old["instance"]]:
                yield f"{actor} was started again at {new['time']:.2f}, with no restarts allowed"
            harmful_faults = [
                each for each in history.harmful_faults if each.overlaps(old["time"], new["time"], lingering=HEAL_S)
            ]
            # A frozen process cannot avoid finishing the call that it had begun, so one late call is allowed.
            thawed = any(fault.kind == "freeze" and history.hits(fault, process_of(old)) for fault in harmful_faults)
            taken_over = min((call["time"] for call in calls[new["instance"]]), default=None)
            late = [call for call in calls[old["instance"]] if taken_over and call["time"] > taken_over + SKEW_S]
            if len(late) > thawed:
                yield f"{actor} on {process_of(old)} ran {len(late)} calls after {process_of(new)} did at {taken_over}"


def _woke_too_late(history: History, birth: Event, births: list[Event]) -> bool:
    """Whether a silence held up this instance's constructor while the instance that replaced it was starting."""
    return any(
        fault.start < other["time"] < birth["time"] < fault.end + HEAL_S
        for fault in history.harmful_faults
        if not fault.destroys and (birth["host"] in fault.nodes or process_of(birth) in fault.processes)
        for other in births
    )


def _may_end_instance(history: History, fault: Fault, birth: Event) -> bool:
    """Whether the fault ended the actor's process, or may have got its node given up on."""
    if fault.destroys:
        return history.hits(fault, process_of(birth))
    # If there are only two machines, each loses the other when the links of either fail.
    is_mutual = fault.breaks_links and len(history.nodes) == 2 and bool(fault.nodes & history.nodes)
    return is_mutual or (not fault.of_disks and birth["host"] in fault.nodes)


def everything_recovers(history: History) -> Findings:
    byes = {process_of(event): event for event in history.events["bye"]}
    for job, driver in history.jobs.items():
        if bye := byes.get(driver):
            if (idle := set(history.node_counts - Counter(bye["working"]))) or bye["stuck"]:
                yield f"{job} ended with {bye['stuck']} threads stuck, and no work from {idle}"
        elif not any(fault.destroys and history.hits(fault, driver) for fault in history.harmful_faults):
            yield f"{job} never finished, though it was not killed"
    if not byes:
        yield "No driver finished"


def _readings(history: History) -> Iterator[tuple[str, str, Event]]:
    for event in history.events["answer"] + history.events["started"]:
        for name, digest in event.get("digests", {}).items():
            yield name, digest, event


def _finished(history: History, *, failures: bool) -> dict[str, float]:
    """Returns when each object was first made or, with `failures`, when a task that was told to fail first started."""
    times = {name: event["time"] for event in reversed(history.events["made"]) for name in event["digests"]}
    for event in reversed(history.events["started"] if failures else []):
        if history.objects[event["names"][0]].get("fails"):
            times[event["names"][0]] = event["time"]
    return times


RULES: list[Callable[[History], Findings]] = [
    exact_bytes,
    readers_agree,
    inputs_first,
    ready_means_saved,
    ready_stays_ready,
    thirty_seconds,
    patience_holds,
    errors_are_typed,
    no_needless_error,
    nothing_stays_lost,
    healthy_nodes_stay,
    refused_never_runs,
    backlog_is_bounded,
    calls_in_order,
    calls_run_once,
    one_instance,
    everything_recovers,
]
