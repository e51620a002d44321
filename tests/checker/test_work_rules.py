"""Tests the checker's rules on work. Each case is a history that keeps a rule, and a few more events that break it."""

import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from check import rules, work_rules
from check.clock import Clock
from check.history import Event, Findings, History
from support.histories import event, fault

LOST, DIED = ["OwnerDiedError", "ObjectLostError", "RayError"], ["NodeDiedError", "RayError"]
FIRST, SECOND = "200000:first", "200000:second"
CANCELLED, NO_ROOM = ["TaskCancelledError", "RayError"], ["OutOfDiskError", "RayError"]


def declare(name: str, **fields: Any) -> Event:
    return event("declare", 1, names=[name], **fields)


def request(time: float, name: str = "job/x", verb: str = "get", took: float = 0.1, **answer: Any) -> list[Event]:
    return [
        event("ask", time, request=time, verb=verb, names=[name], count=1),
        event("answer", time + took, request=time, message="", blamed=[], **answer),
    ]


def lost(name: str, time: float) -> list[Event]:
    return request(time, name, error=LOST)


def look(time: float, digest: str, *writable: str) -> Event:
    return event("looked", time, digests={"job/x": digest}, writable=writable)


def ran(start: float, end: float, cpus: float, name: str = "job/x", node: str = "first") -> Event:
    return event("ran", end, start=start, cpus=cpus, name=name, node=node)


def run_of_x(time: float, host: str) -> Event:
    return event("started", time, host, names=["job/x"])


def outage(start: float, end: float, near: str, far: str) -> list[Event]:
    return [event("outage", end, start=start, end=end, host=a, peer=b) for a, b in ((near, far), (far, near))]


BASE = [
    event("cluster", 0, nodes=["n0", "n1", "n2"]),
    event("hello", 0, job="job", cpus={"n0": 2}),
    declare("job/x", pure=True),
    *(event("made", 2, digests={"job/x": digest}) for digest in (FIRST, SECOND)),
]
VALUE = {"job/x": FIRST}
Y_MADE = event("made", 1, digests={"job/y": FIRST})
ONCE = [declare("job/once", once=True), event("started", 2, names=["job/once"], pid=7)]
FULL = fault("full", 2, 10, "n0", "n1", "n2")
FREEZE = fault("freeze", 10, 19, processes=[("n0", 1)])
# In this history, an actor moved from n2 to n1 before it was called, and two outages outlasted their partition.
MOVED = [
    event("actor", 0, actor="job/a", restarts=True, retries=True),
    event("born", 0.1, actor="job/a", instance="old", host="n2"),
    event("born", 0.2, actor="job/a", instance="new", host="n1"),
    declare("job/call", actor="job/a"),
    fault("cut", 5, 10, "n1"),
    *outage(5, 40, "n0", "n2"),
    *outage(5, 20, "n0", "n1"),
]
LOAN = [declare("job/loan", host="n1"), *request(2, "job/loan", digests={"job/loan": ""}), fault("cut", 10, 30, "n1")]

Rule = Callable[[History], Findings]
CASES: dict[str, tuple[Rule, list[Event], list[Event]]] = {
    "a held value is overwritten": (work_rules.held_values_stay, [], [look(3, "nobody's")]),
    "a held value becomes another attempt's": (work_rules.held_values_stay, [look(3, FIRST)], [look(4, SECOND)]),
    "an array is writable": (work_rules.held_values_stay, [look(3, FIRST)], [look(4, FIRST, "job/x")]),
    "a failure becomes a value": (
        work_rules.outcomes_never_change,
        request(3, error=DIED) + request(4, error=DIED),
        request(5, digests=VALUE),
    ),
    "a value becomes a failure, as it may a loss": (
        work_rules.outcomes_never_change,
        request(3, digests=VALUE) + request(4, error=LOST) + request(5, digests=VALUE),
        request(6, error=CANCELLED),
    ),
    "one failure becomes another": (
        work_rules.outcomes_never_change,
        request(3, error=DIED),
        request(4, error=NO_ROOM),
    ),
    "an isolated driver's task fails for good": (
        work_rules.failures_have_a_cause,
        [fault("cut", 2, 40, "n0"), *request(20, error=LOST), *ONCE, *request(21, "job/once", error=DIED)],
        request(22, error=DIED),
    ),
    "a drain loses an only copy": (
        rules.no_needless_error,
        [
            declare("job/y", copies=1),
            Y_MADE,
            fault("drain", 2, 30, "n0"),
            fault("stall", 45, 60, "n1"),
            *lost("job/y", 58),
        ],
        lost("job/y", 31),
    ),
    "damage to one copy loses an object": (
        rules.no_needless_error,
        [declare("job/y"), Y_MADE, fault("damage", 2, 3, "n0"), fault("kill", 35, 36, "n1"), *lost("job/y", 95)],
        lost("job/y", 31),
    ),
    "a result whose lineage was cut is lost with one machine": (
        rules.no_needless_error,
        [
            declare("job/y", pure=True, may_be_cut=True, copies=2),
            Y_MADE,
            fault("kill", 2, 3, "n0"),
            fault("kill", 60, 61, "n1", "n2"),
            *lost("job/y", 80),
        ],
        lost("job/y", 31),
    ),
    "a result that is owed a further copy is lost with two machines": (
        rules.no_needless_error,
        [
            *(declare(name, pure=True, holds_ref=True) for name in ("job/y", "job/young")),
            event("made", 1, digests={"job/y": FIRST, "job/young": FIRST}),
            *request(2, "job/y", "wait", ready=["job/y"]),
            *request(50, "job/young", "wait", ready=["job/young"]),
            fault("kill", 60, 61, "n0", "n1"),
            *lost("job/young", 80),
        ],
        lost("job/y", 81),
    ),
    "a stalled disk has its node given up on": (
        rules.healthy_nodes_stay,
        [fault("stall", 2, 16, "n1")],
        [event("given_up", 17, node="n1")],
    ),
    "a task with no retries runs again": (work_rules.tasks_run_once, ONCE, ONCE[1:]),
    "a short pause repeats a task": (
        work_rules.repeats_have_a_cause,
        [run_of_x(2, "n1"), fault("freeze", 3, 30, "n1"), run_of_x(18, "n2"), fault("freeze", 40, 49, "n2")],
        [run_of_x(39, "n2"), run_of_x(43, "n0")],
    ),
    "a task is repeated early in a long pause": (
        work_rules.repeats_have_a_cause,
        [run_of_x(2, "n1"), fault("freeze", 3, 30, "n1")],
        [run_of_x(6, "n2")],
    ),
    "a repeat is not counted": (
        work_rules.repeats_are_counted,
        [run_of_x(2, "n1"), run_of_x(18, "n2"), event("listed", 50, outcomes={"job": "succeeded"}, repeats={"job": 1})],
        [run_of_x(39, "n0")],
    ),
    "an attempt that has lost runs on": (
        work_rules.superseded_attempts_stop,
        [run_of_x(1, "n1"), run_of_x(1.5, "n0"), *request(3, digests=VALUE), fault("cut", 1, 20, "n1")],
        [event("made", 27, "n1", digests=VALUE)],
    ),
    "a job takes more CPUs than there are": (
        work_rules.cpus_are_a_limit,
        [ran(3, 4, 2), ran(4, 5, 1), ran(4, 5, 1), ran(3, 5, 2, name="other/x"), ran(3, 5, 2, node="restarted")],
        [ran(3.5, 3.6, 0.5)],
    ),
    "a job takes the CPUs of a worker that was frozen only for a moment": (
        work_rules.cpus_are_a_limit,
        [ran(9, 20, 2) | {"pid": 7}, fault("freeze", 10, 19, processes=[("n0", 7)]), ran(13, 14, 2)],
        [ran(29, 32, 2) | {"pid": 7}, fault("freeze", 30, 31, processes=[("n0", 7)]), ran(30.5, 30.6, 1)],
    ),
    "a job takes a frozen worker's CPUs before its node can have noticed the freeze": (
        work_rules.cpus_are_a_limit,
        [ran(9, 20, 2) | {"pid": 7}, fault("freeze", 10, 19, processes=[("n0", 7)]), ran(13, 14, 2)],
        [ran(10.2, 10.4, 1)],
    ),
    "a job takes the CPUs of a worker that has thawed": (
        work_rules.cpus_are_a_limit,
        [ran(9, 30, 2) | {"pid": 7}, fault("freeze", 10, 19, processes=[("n0", 7)]), ran(13, 24, 2)],
        [ran(25, 26, 1)],
    ),
    "a job takes the CPUs of a task that has long since read its stream": (
        work_rules.cpus_are_a_limit,
        [ran(9, 20, 2) | {"waits": [(9, 12)]}, fault("cut", 8, 12, "n1"), ran(10, 11, 2)],
        [ran(15, 16, 1)],
    ),
    "a job takes the CPUs of a task whose stream meets no fault": (
        work_rules.cpus_are_a_limit,
        [ran(9, 20, 2) | {"waits": [(9, 12)]}],
        [ran(10, 11, 2)],
    ),
    "a job takes the CPUs of a task whose stream is prompt during a fault": (
        work_rules.cpus_are_a_limit,
        [ran(9, 30, 2) | {"waits": [(9, 9.0005), (20, 25)]}, fault("cut", 8, 25, "n1"), ran(21, 22, 2)],
        [ran(15, 16, 1)],
    ),
    "a task that streams starts with no CPU free": (
        work_rules.cpus_are_a_limit,
        [ran(9, 20, 2)],
        [ran(10, 12, 1) | {"waits": [(10, 12)]}],
    ),
    "a submission blocks for too long": (
        work_rules.submissions_return,
        [FREEZE, event("blocked", 20, start=1)],
        [event("blocked", 34, start=19.1)],
    ),
    "a refusal is late, just after a freeze": (
        rules.backlog_is_bounded,
        [event("hello", 0, job="job", floods=True), FREEZE, event("refused", 20, start=1)],
        [event("refused", 34, start=19.1)],
    ),
    "a partition separates nobody": (
        work_rules.partitions_were_real,
        [event("probing", 0), fault("cut", 5, 10, "n1"), *outage(5, 10, "n0", "n1")],
        [fault("cut", 20, 30, "n1")],
    ),
    "no room, though two disks have some": (
        rules.no_needless_error,
        [fault("full", 2, 10, "n0", "n1"), *request(3, error=NO_ROOM)],
        [declare("job/y", time=20), fault("full", 20, 30, "n0"), *request(21, "job/y", error=NO_ROOM)],
    ),
    "full disks lose an old object": (
        rules.no_needless_error,
        [FULL, *request(1.5, digests=VALUE)],
        request(3, error=NO_ROOM),
    ),
    "full disks give another error": (rules.no_needless_error, [FULL], request(3, error=DIED)),
    "a wrong clock gives an error": (rules.no_needless_error, [fault("clock", 2, 5, "n0")], request(3, error=LOST)),
    "a wrong clock gives more time": (
        rules.thirty_seconds,
        [fault("clock", 20, 23, "n0")],
        request(3, took=35, digests=VALUE),
    ),
    "cancelled, though nobody had asked": (
        rules.no_needless_error,
        [event("cancelled", 5, name="job/x"), *request(6, error=CANCELLED)],
        request(3, error=CANCELLED),
    ),
    "timed out, with no timeout": (
        rules.no_needless_error,
        [declare("job/y", timeout=1), *request(3, "job/y", error=["TaskTimeoutError"])],
        request(4, error=["TaskTimeoutError"]),
    ),
    "a task with no retries dies of a pause": (
        rules.no_needless_error,
        [*ONCE, fault("freeze", 2, 8, "n0"), fault("kill", 20, 21, "n0"), *request(22, "job/once", error=DIED)],
        request(9, "job/once", error=DIED),
    ),
    "ready before it was cancelled": (
        rules.ready_means_saved,
        [declare("job/y"), event("cancelled", 5, name="job/y"), *request(6, "job/y", "wait", ready=["job/y"])],
        request(3, "job/y", "wait", ready=["job/y"]),
    ),
    "a late heal is counted for a host that the actor had left": (
        rules.no_needless_error,
        MOVED + request(22, "job/call", error=LOST),
        request(30, "job/call", error=LOST),
    ),
    "an actor dies of a partition": (
        work_rules.actors_outlast_partitions,
        MOVED,
        request(8, "job/call", error=["ActorDiedError"]),
    ),
    "an owner stays out of reach after its partition": (
        rules.no_needless_error,
        LOAN + request(33, "job/loan", error=LOST),
        request(40, "job/loan", error=LOST),
    ),
}


@pytest.mark.parametrize(("rule", "sound", "broken"), CASES.values(), ids=CASES)
def test_a_rule_accepts_the_sound_history_and_rejects_the_broken_one(
    rule: Rule, sound: list[Event], broken: list[Event]
) -> None:
    assert not list(rule(History(BASE + sound)))
    assert list(rule(History(BASE + sound + broken)))


def test_every_rule_is_broken_by_some_case() -> None:
    assert set(work_rules.WORK_RULES) <= {rule for rule, *_ in CASES.values()}


def test_a_wrong_clock_fools_a_process_but_not_its_history(tmp_path: Path) -> None:
    clock = Clock(tmp_path / "clock")
    clock.set_wrong_by(-7200)
    program = "import time; from check.clock import now; print(time.time(), now())"
    environment = os.environ | clock.environment
    output = subprocess.check_output([sys.executable, "-c", program], env=environment, cwd=Path(__file__).parents[2])
    assert list(map(float, output.split())) == pytest.approx([time.time() - 7200, time.time()], abs=60)
