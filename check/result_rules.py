"""The rules of PROMISES.md for streams, files, the job history, and answers that are not an object's value."""

from collections import defaultdict
from collections.abc import Callable
from itertools import pairwise

from check.history import HEAL_S, Event, Fault, Findings, History, process_of
from check.shared_names import names_are_linearizable, one_detached_instance
from check.submitted_jobs import earlier_lives_end, ids_run_once, lost_jobs_start_again

# A task that writes a file takes about a second, and this is far longer.
_WRITING_S = 10


def streams_are_one_run(history: History) -> Findings:
    runs = {(each["name"], each["digest"]): each["run"] for each in history.events["yielded"]}
    read: dict[str, dict[str, float]] = defaultdict(dict)
    for answer in history.events["answer"]:
        for item in answer.get("digests", {}).items():
            if item in runs:
                read[history.objects[item[0]]["names"][0]].setdefault(runs[item], answer["time"])
    for first, times in read.items():
        if len(times) > 1:
            yield f"The stream of {first} went on with the items of another run at {max(times.values()):.2f}"


def files_stay_whole(history: History) -> Findings:
    """A file that every run writes alike is whole, unless a fault ended or was still holding up one of those runs."""
    for file in history.events["file"]:
        attempts = history.attempts(file["name"])
        if not file["is_whole"] and not any(_may_be_unfinished(history, each, file["time"]) for each in attempts):
            yield f"The file of {file['name']} was cut short, after {len(attempts)} runs at {attempts[-1]['time']:.2f}"


def _may_be_unfinished(history: History, attempt: Event, time: float) -> bool:
    worker, start = process_of(attempt), attempt["time"]
    if any(process_of(each) == worker and start < each["time"] < time for each in history.makings(attempt["names"][0])):
        return False
    running_until = start + _WRITING_S
    for fault in history.faults:
        if history.pauses(fault, worker) and fault.overlaps(start, running_until):
            running_until = fault.end + _WRITING_S
    return time < running_until or history.has_ended(worker, start, running_until)


def answers_match(history: History) -> Findings:
    for each in history.events["compared"]:
        if each["seen"] != each["expected"]:
            yield f"{each['name']}, {each['about']}: {each['seen']} and not {each['expected']} at {each['time']:.2f}"


def calm_work_succeeds(history: History) -> Findings:
    """Work whose objects are not recorded fails only around a harmful fault. A lesser one can only make it late."""
    for each in history.events["gave_up"]:
        faults = (fault for fault in history.faults if fault.overlaps(each["start"], each["time"], lingering=HEAL_S))
        if not any(_may_cause(fault, each["error"]) for fault in faults):
            yield f"{each['name']} ended at {each['time']:.2f} with {each['error']}: {each['message']}"


def _may_cause(fault: Fault, error: str) -> bool:
    if error in ("GetTimeoutError", "TimeoutExpired"):
        return fault.kind != "clock"
    return fault.kind == "full" if error == "OutOfDiskError" else not fault.harmless


def bundles_are_exclusive(history: History) -> Findings:
    for holds in history.grouped("held", "node").values():
        for earlier, later in pairwise(holds):
            if later["start"] < earlier["time"]:
                yield f"{process_of(earlier)} and {process_of(later)} had one resource at {later['start']:.2f}"


def jobs_stay_listed(history: History) -> Findings:
    """A job that has ended is listed with its true outcome, within 5 s and from then on."""
    known: set[str] = set()
    for listing in history.events["listed"]:
        outcomes, time = listing["outcomes"], listing["time"]
        due = [job for job in history.events["job"] if job["name"] in known or job["time"] + HEAL_S < time]
        if wrong := [job for job in due if outcomes.get(job["name"]) != job["outcome"]]:
            name, outcome = wrong[0]["name"], wrong[0]["outcome"]
            example = f"{name} {outcome}, and is {outcomes.get(name, 'missing')}"
            yield f"{len(wrong)} of {len(due)} jobs were not listed rightly at {time:.2f}: {example}"
        known |= {job["name"] for job in history.events["job"] if outcomes.get(job["name"]) == job["outcome"]}


def jobs_stay_in_order(history: History) -> Findings:
    """The short jobs run one after another, and are listed in that order whatever the clocks say."""
    turns = {job["name"]: turn for turn, job in enumerate(history.events["job"])}
    for listing in history.events["listed"]:
        names = [name for name in listing["outcomes"] if name in turns]
        if swapped := next((pair for pair in pairwise(names) if turns[pair[0]] > turns[pair[1]]), None):
            yield f"{swapped[0]} was listed before {swapped[1]} at {listing['time']:.2f}, but ran after it"


RESULT_RULES: list[Callable[[History], Findings]] = [
    streams_are_one_run,
    files_stay_whole,
    answers_match,
    calm_work_succeeds,
    bundles_are_exclusive,
    jobs_stay_listed,
    jobs_stay_in_order,
    ids_run_once,
    earlier_lives_end,
    lost_jobs_start_again,
    names_are_linearizable,
    one_detached_instance,
]
