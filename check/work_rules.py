"""The rules of PROMISES.md for how tasks run and end, and for the values that readers keep."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise

from check.actors import may_have_died
from check.allowed_errors import justify_error
from check.history import (
    BLOCKED_S,
    HEAL_S,
    PAUSE_S,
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

# The probe tries twice a second, and needs two failures in a row.
_VISIBLE_PARTITION_S = 2.9
# A worker that is silent for this long gives up its slot.
_SUSPECT_S = 2
_PING_EVERY_S = 0.5
# A task that asks for its stream's next value cannot have lent its CPUs any sooner than this.
_BLOCKED_AFTER_S = 0.001


def held_values_stay(history: History) -> Findings:
    made = {pair for event in history.events["made"] for pair in event["digests"].items()}
    first: dict[tuple[Process, str], str] = {}
    for look in history.events["looked"]:
        for name, digest in look["digests"].items():
            if (name, digest) not in made or first.setdefault((process_of(look), name), digest) != digest:
                yield f"{name} was {digest} as held by {process_of(look)} at {look['time']:.2f}"
        yield from (f"{process_of(look)} could write to {name}" for name in look["writable"])


def outcomes_never_change(history: History) -> Findings:
    outcomes: dict[str, dict[str, Request]] = defaultdict(dict)
    for request in history.requests:
        for name in request.answer.get("digests", []):
            outcomes[name].setdefault("a value", request)
        if request.ask["verb"] == "get" and len(request.ask["names"]) == 1 and request.tells_of_failure:
            outcomes[request.ask["names"][0]].setdefault(request.error[0], request)
    for name, seen in outcomes.items():
        if len(seen) > 1:
            yield f"{name} had the outcomes {sorted(seen)}: {max(seen.values(), key=lambda each: each.end)}"


def failures_have_a_cause(history: History) -> Findings:
    """A task that may be retried waits for what is unreachable, so a transient error is never its outcome."""
    for request in history.requests:
        is_outcome = request.tells_of_failure or "RayTaskError" in request.error
        if request.ask["verb"] != "get" or not is_outcome or "PlannedError" in request.error:
            continue
        reason = justify_error(history, request)
        if not reason or reason.startswith("not final"):
            yield str(request)


def actors_outlast_partitions(history: History) -> Findings:
    """ActorDiedError is final, so no partition or freeze allows it, whether of the reader, the owner or the actor."""
    for request in history.requests:
        if "ActorDiedError" in request.error:
            needed = (history.objects[each] for name in request.ask["names"] for each in history.lineage(name))
            if not any(may_have_died(history, each["actor"], request.end) for each in needed if "actor" in each):
                yield str(request)


def tasks_run_once(history: History) -> Findings:
    runs: dict[str, int] = defaultdict(int)
    for event in history.events["started"]:
        runs[event["names"][0]] += 1
    for name, count in runs.items():
        if count > 1 and history.objects[name].get("once"):
            yield f"{name} ran {count} times, with no retries allowed"


def repeats_have_a_cause(history: History) -> Findings:
    """Unless its job is idempotent, a task starts again only after something has died, or has been silent for long."""
    idempotent = {hello["job"] for hello in history.events["hello"] if hello.get("idempotent")}
    for name, runs in _runs_of_tasks(history):
        for earlier, later in pairwise(runs if name.partition("/")[0] not in idempotent else []):
            start, end = earlier["time"], later["time"]
            if not any(_may_cause_a_repeat(each, start, end) for each in history.faults):
                yield f"{name} started at {start:.2f} and again at {end:.2f}, though nothing could be given up on"


def _may_cause_a_repeat(fault: Fault, start: float, end: float) -> bool:
    if not fault.overlaps(start, end, lingering=HEAL_S):
        return False
    # An attempt is over if it was killed for its memory. Only a lasting lack of room repeats a rerun.
    is_fatal = fault.destroys or fault.kind == "memory"
    return is_fatal or (fault.kind != "clock" and min(fault.end, end) - fault.start > PAUSE_S + SKEW_S)


def repeats_are_counted(history: History) -> Findings:
    """A job that has succeeded is listed with at least as many repeats as its driver's tasks were seen to have."""
    seen: Counter[str] = Counter()
    for name, runs in _runs_of_tasks(history):
        if process_of(history.objects[name]) == history.driver_of(name):
            seen[name.partition("/")[0]] += len(runs[1:])
    for listing in history.events["listed"][-1:]:
        for job, count in seen.items():
            if listing["outcomes"].get(job) == "succeeded" and (listed := listing["repeats"].get(job, 0)) < count:
                yield f"{job} was listed with {listed} repeats at {listing['time']:.2f}, but had {count}"


def superseded_attempts_stop(history: History) -> Findings:
    """An attempt that has lost to another makes nothing once every fault has healed."""
    for name, runs in _runs_of_tasks(history):
        saved = history.saved_at(history.objects[name]["names"][-1])
        for made in history.makings(name) if len(runs) > 1 else []:
            time, worker = made["time"], process_of(made)
            began = max(
                (each["time"] for each in runs if process_of(each) == worker and each["time"] < time), default=time
            )
            is_calm = not any(each.overlaps(time, time, lingering=HEAL_S) for each in history.faults)
            if began < history.made_at(name) and saved + HEAL_S < time and is_calm:
                yield f"{name} was saved at {saved:.2f}, and an attempt that had lost ran on until {time:.2f}"


def _runs_of_tasks(history: History) -> Iterator[tuple[str, list[Event]]]:
    for name in dict.fromkeys(event["names"][0] for event in history.events["started"]):
        if "actor" not in history.objects[name]:
            yield name, history.attempts(name)


def cpus_are_a_limit(history: History) -> Findings:
    """A job's tasks stay within a node's CPUs. Tasks lend their CPUs while they block or are frozen."""
    cpus = {host: count for hello in history.events["hello"] for host, count in hello.get("cpus", {}).items()}
    steps: dict[tuple[str, str, str], list[tuple[float, float, bool]]] = defaultdict(list)
    for run in history.events["ran"]:
        place = run["name"].partition("/")[0], run["host"], run["node"]
        for start, end in _holds_cpus(history, run):
            steps[place] += [(start, run["cpus"], start == run["start"]), (end, -run["cpus"], False)]
    for (job, host, _), changes in steps.items():
        used = 0.0
        for time, change, is_start in sorted(changes):
            used += change
            if is_start and change > 0 and used > cpus.get(host, used):
                yield f"{job} used {used:g} CPUs of the {cpus[host]:g} on {host} at {time:.2f}"


def _holds_cpus(history: History, run: Event) -> Iterator[tuple[float, float]]:
    """Yields the periods of the run, apart from those in which it may have counted as blocked or frozen."""
    noticed = (each for each in history.faults if each.kind == "freeze" and each.end - each.start > _SUSPECT_S)
    lent = [
        (each.start + _SUSPECT_S - _PING_EVERY_S, each.end)
        for each in noticed
        if process_of(run) in each.processes and each.overlaps(run["start"], run["time"])
    ]
    lent += [
        (asked + _BLOCKED_AFTER_S, came)
        for asked, came in run.get("waits", ())
        if came > asked + _BLOCKED_AFTER_S
        and any(each.overlaps(asked, came, lingering=HEAL_S) for each in history.faults)
    ]
    since: float = run["start"]
    for start, end in sorted(lent):
        if since < (until := min(start, run["time"])):
            yield since, until
        since = max(since, end + SLOW_TO_WAKE_S)
    if since < run["time"]:
        yield since, run["time"]


def submissions_return(history: History) -> Findings:
    """An accepted submission blocks for at most 10 s. `backlog_is_bounded` times the refused ones."""
    for event in history.events["blocked"]:
        process, start, end = process_of(event), event["start"], event["time"]
        if history.time_awake(process, start, end) > BLOCKED_S + SLOW_TO_WAKE_S:
            yield f"{process} was blocked in a submission at {start:.2f}, after {end - start:.1f} s"


def partitions_were_real(history: History) -> Findings:
    """This rule checks the check itself. A partition that separated nobody would allow errors and test nothing."""
    for partition in history.faults if history.events["probing"] else []:
        seen = (each for each in history.outages if partition.overlaps(each["start"], each["end"]))
        partitioned = {host for outage in seen for host in (outage["host"], outage["peer"])}
        if (
            partition.kind == "cut"
            and partition.end - partition.start > _VISIBLE_PARTITION_S
            and not partition.nodes <= partitioned
        ):
            yield f"The probe did not see the partition of {sorted(partition.nodes)} at {partition.start:.2f}"


WORK_RULES: list[Callable[[History], Findings]] = [
    held_values_stay,
    outcomes_never_change,
    failures_have_a_cause,
    actors_outlast_partitions,
    tasks_run_once,
    repeats_have_a_cause,
    repeats_are_counted,
    superseded_attempts_stop,
    cpus_are_a_limit,
    submissions_return,
    partitions_were_real,
]
