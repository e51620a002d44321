"""Tests the rules on streams, files and the job history. Each case has a sound history and a broken one."""

from typing import Any

import pytest

from check import result_rules, submitted_jobs
from check.history import Event, History
from support.histories import event, fault

Cases = dict[str, tuple[list[Event], list[Event]]]
ITEMS, FILE = ["job/stream/0", "job/stream/1"], "job/file"
BASE = [event("cluster", 0, nodes=["n0", "n1", "n2"]), event("hello", 0, job="job")]
BASE += [event("declare", 1, names=ITEMS), event("declare", 1, names=[FILE])]
BASE += [event("yielded", 2, name=name, digest=run, run=run) for name in ITEMS for run in ("first", "second")]


def stream_of(*runs: str) -> list[Event]:
    return [event("answer", 3, request=name, digests={name: run}) for name, run in zip(ITEMS, runs, strict=True)]


STREAMS: Cases = {"a retry continues another run": (stream_of("second", "second"), stream_of("first", "second"))}


def file_after(*events: Event, is_whole: bool = False) -> list[Event]:
    """The run on n1 never reached its end, and the one on n2 did."""
    runs = [event("started", 2, "n1", names=[FILE]), event("started", 5, "n2", names=[FILE])]
    made = event("made", 6, "n2", digests={FILE: "200:0"})
    return [*runs, made, *events, event("file", 60, name=FILE, is_whole=is_whole)]


PAUSE = fault("freeze", 2.5, 9, "n1")
FILES: Cases = {
    "a run that was superseded is interrupted": (file_after(PAUSE, is_whole=True), file_after(PAUSE)),
    "only a run that is still paused may have left it short": (
        file_after(fault("freeze", 2.5, 58, "n1")),
        file_after(fault("freeze", 2.5, 40, "n1")),
    ),
    "another job uses up the memory": (file_after(fault("kill", 3, 4, "n1")), file_after(fault("memory", 3, 9, "n1"))),
    "a kill comes long after the run": (file_after(fault("kill", 3, 4, "n1")), file_after(fault("kill", 30, 31, "n1"))),
    "the run that was killed had ended": (file_after(fault("kill", 3, 4, "n1")), file_after(fault("kill", 7, 8, "n2"))),
}


def compared(seen: Any) -> list[Event]:
    return [event("compared", 3, about="a host", name="job/task", expected="n1", seen=seen)]


ANSWERS: Cases = {"a task runs on another host": (compared("n1"), compared("n2"))}


def gave_up(error: str, *faults: Event) -> list[Event]:
    return [event("gave_up", 50, name="job/gang", start=20, error=error, message=""), *faults]


SHORT_CUT = fault("cut", 30, 35, "n1")
CALM: Cases = {
    "a gang hangs with no fault": (gave_up("GetTimeoutError", SHORT_CUT), gave_up("GetTimeoutError", PAUSE)),
    "a short partition fails a gang": (
        gave_up("NodeDiedError", fault("kill", 30, 31, "n1")),
        gave_up("NodeDiedError", SHORT_CUT),
    ),
}


def held_from(start: float, node: str) -> list[Event]:
    return [event("held", 5, start=4, node="a"), event("held", 7, "n0", 2, start=start, node=node)]


BUNDLES: Cases = {
    "two gangs overlap in time": (held_from(5.1, "a"), held_from(4.9, "a")),
    "two gangs share a node": (held_from(4, "b"), held_from(4, "a")),
}


def listings(*outcomes: tuple[float, str | None]) -> list[Event]:
    lists = [event("listed", time, outcomes={"nightly": outcome} if outcome else {}) for time, outcome in outcomes]
    return [event("job", 10, name="nightly", outcome="failed"), *lists]


JOBS: Cases = {
    "a job never appears": (listings((11, None), (20, "failed")), listings((11, None), (20, None))),
    "a job disappears": (listings((11, None), (12, "failed")), listings((11, "failed"), (12, None))),
    "a failure is listed as a success": (listings((20, "failed")), listings((20, "succeeded"))),
    "a job stays lost": (listings((11, "lost"), (20, "failed")), listings((11, "lost"), (20, "lost"))),
}


def listed_as(*names: str) -> list[Event]:
    jobs = [event("job", time, name=name, outcome="succeeded") for time, name in enumerate(["first", "second"])]
    return [*jobs, event("listed", 20, outcomes=dict.fromkeys(names, "succeeded"))]


ORDERS: Cases = {"two jobs are swapped": (listed_as("first", "other", "second"), listed_as("second", "other", "first"))}


def lives(first_ends_at: float, *faults: Event) -> list[Event]:
    """One life runs on n1 from time 1, and another begins on n2 at time 30."""
    first = [event("living", time, "n1", name="nightly", life="first") for time in (1, first_ends_at)]
    return [*first, event("living", 30, "n2", name="nightly", life="second"), *faults]


KILLED, PAUSED = fault("kill", 5, 6, "n1"), fault("freeze", 5, 40, "n1")
STARTS: Cases = {
    "a job starts again after a short pause": (lives(4, PAUSED), lives(4, fault("freeze", 5, 13, "n1"))),
    "a job starts again after another node's death": (lives(4, KILLED), lives(4, fault("kill", 5, 6, "n0"))),
    "a job starts again after another node's partition": (
        lives(4, fault("cut", 5, 40, "n1")),
        lives(4, fault("cut", 5, 40, "n0")),
    ),
    "a job starts again after its success": (
        lives(4, KILLED, event("listed", 20, outcomes={"nightly": "lost"})),
        lives(4, KILLED, event("listed", 20, outcomes={"nightly": "succeeded"})),
    ),
}
OVERLAPS: Cases = {
    "a life goes on after its pause": (lives(41, PAUSED), lives(50, PAUSED)),
    "a life goes on during another node's pause": (lives(41, PAUSED), lives(41, fault("freeze", 5, 40, "n0"))),
    "a life goes on behind a partition": (lives(14, fault("cut", 5, 40, "n1")), lives(35, fault("cut", 5, 40, "n1"))),
    "a life takes two steps after its pause": (
        lives(41, PAUSED),
        lives(41, PAUSED, event("living", 42, "n1", name="nightly", life="first")),
    ),
    "a life outlives its node": (lives(8, KILLED), lives(31, KILLED)),
}
LOSSES: Cases = {
    "a job with retries stays lost": (
        lives(4, fault("kill", 31, 32, "n2"), event("listed", 99, outcomes={"nightly": "lost"})),
        lives(4, fault("kill", 90, 91, "n0"), event("listed", 99, outcomes={"nightly": "lost"})),
    )
}

CASES = {
    name: (rule, *histories)
    for rule, cases in [
        (result_rules.streams_are_one_run, STREAMS),
        (result_rules.files_stay_whole, FILES),
        (result_rules.answers_match, ANSWERS),
        (result_rules.calm_work_succeeds, CALM),
        (result_rules.bundles_are_exclusive, BUNDLES),
        (result_rules.jobs_stay_listed, JOBS),
        (result_rules.jobs_stay_in_order, ORDERS),
        (submitted_jobs.ids_run_once, STARTS),
        (submitted_jobs.earlier_lives_end, OVERLAPS),
        (submitted_jobs.lost_jobs_start_again, LOSSES),
    ]
    for name, histories in cases.items()
}


@pytest.mark.parametrize("case", CASES)
def test_a_rule_accepts_the_sound_history_and_rejects_the_broken_one(case: str) -> None:
    rule, sound, broken = CASES[case]
    assert not list(rule(History(BASE + sound)))
    assert list(rule(History(BASE + broken)))


def test_every_rule_is_broken_by_some_case() -> None:
    assert {rule for rule, *_ in CASES.values()} == set(result_rules.RESULT_RULES)
