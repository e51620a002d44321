"""Runs check/ briefly, and gives each of its rules a history that breaks it, to show that the rule can fail."""

import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

from check.history import Event, History
from check.rules import RULES

DRIVER, WORKER, OTHER = ("outside", 1), ("n0", 2), ("n1", 3)
LOST = {"error": ["ObjectLostError", "RayError"], "message": "lost"}


def event(kind: str, time: float, by: tuple[str, int] = DRIVER, /, **fields: Any) -> Event:
    return {"event": kind, "time": time, "host": by[0], "pid": by[1]} | fields


def request(verb: str, name: str, start: float, end: float, by: tuple[str, int] = DRIVER, **reply: Any) -> list[Event]:
    key = f"{verb} {name} {start}"
    ask = event("ask", start, by, request=key, verb=verb, names=[name], count=1)
    return [ask, event("answer", end, by, request=key, **reply)]


def lost(name: str, time: float) -> list[Event]:
    return request("get", name, time, time + 1, blamed=[name], **LOST)


def fault(kind: str, start: float, end: float, *nodes: str, processes: Any = ()) -> Event:
    return event("fault", end, start=start, kind=kind, label=kind, nodes=nodes, processes=processes)


def outage(start: float, end: float, host: str, peer: str) -> list[Event]:
    """Returns the events with which both ends record an outage."""
    return [event("outage", end, (a, 9), peer=b, start=start, end=end) for a, b in [(host, peer), (peer, host)]]


def refusal(start: float, end: float, by: tuple[str, int] = DRIVER) -> Event:
    return event("refused", end, by, names=["job/slow"], start=start)


def flooded(mib: int) -> Event:
    return event("flooded", 15, gate="job/slow", bytes=mib << 20)


def call(number: int, time: float, instance: str = "first", actor: str = "job/actor") -> Event:
    fields = {"name": f"{actor}/call{number}", "caller": "job", "number": number}
    return event("called", time, WORKER, actor=actor, instance=instance, **fields)


def pending(name: str, start: float, end: float) -> list[Event]:
    return [request("get", name, start, end)[0], event("waiting", end, request=f"get {name} {start}")]


SOUND = [
    event("cluster", 0, nodes=["n0", "n1"]),
    event("hello", 0, job="job", floods=True),
    event("declare", 1, names=["job/put"]),
    event("attached", 0, node="n0"),
    event("made", 1, digests={"job/put": "200000:a"}),
    event("declare", 1, names=["job/pure"], inputs=[], pure=True),
    event("made", 2, WORKER, digests={"job/pure": "200000:b"}),
    event("declare", 1, WORKER, names=["job/lent"]),
    event("declare", 1, names=["job/slow"], pure=True),
    event("declare", 1, names=["job/next"], inputs=["job/slow"], pure=True),
    *request("get", "job/put", 3, 4, digests={"job/put": "200000:a"}),
    event("actor", 1, actor="job/actor", restarts=True, retries=False),
    event("actor", 1, actor="job/mortal", restarts=False, retries=False),
    event("declare", 2, names=["job/reply"], actor="job/actor"),
    event("born", 2, WORKER, actor="job/actor", instance="first"),
    event("born", 2, WORKER, actor="job/mortal", instance="only"),
    call(2, 3),
    call(1, 3, "only", "job/mortal"),
]
BYE = event("bye", 200, stuck=0, working=["n0", "n1"])
OWNER_DIED = request("get", "job/lent", 7, 8, blamed=["job/lent"], error=["OwnerDiedError", *LOST["error"]], message="")
PARTITION = fault("cut", 5, 40, "n1")
RESTART = [fault("cut", 10, 50, "n0"), event("born", 30, OTHER, actor="job/actor", instance="second")]
THIRD_MACHINE = [event("cluster", 0, nodes=["n2"]), BYE | {"working": ["n0", "n1", "n2"]}, fault("cut", 10, 50, "n2")]
WOKEN = [fault("freeze", 10, 50, "n0"), RESTART[1], event("born", 50, ("n0", 4), actor="job/actor", instance="third")]
PATIENT = event("hello", 0, job="job", patience=45)
HELD_BACK = {"blamed": ["job/lent"], "is_final": False, **LOST}
SITTING_OUT = [PATIENT, fault("freeze", 5, 43, "n0"), *pending("job/slow", 6, 44)]
SITTING_OUT += [event("started", 6, OTHER, names=["job/slow"], digests={})]

BROKEN = {
    "a patient task hangs beside a fault": ("thirty_seconds", SITTING_OUT),
    "a patient task hangs while its worker's next one sits out a fault": (
        "thirty_seconds",
        [
            *SITTING_OUT,
            event("started", 6.5, OTHER, names=["job/pure"], digests={}),
            *request("get", "job/lent", 7, 43.5, OTHER),
        ],
    ),
    "a patient task hangs after it has sat out a fault": (
        "thirty_seconds",
        [*SITTING_OUT, *pending("job/slow", 6, 76), *request("get", "job/lent", 7, 43.5, OTHER)],
    ),
    "a patient task sits out a death that its driver's node saw": (
        "thirty_seconds",
        [
            event("hello", 0, ("n1", 9), job="job", patience=45),
            fault("kill", 5, 5, processes=[("n1", 9)]),
            *request("get", "job/put", 6, 76, WORKER, **HELD_BACK | {"blamed": ["job/put"]}),
        ],
    ),
    "a patient job is told at once": (
        "patience_holds",
        [PATIENT, fault("cut", 5, 125, "n0"), *request("get", "job/lent", 6, 21, **HELD_BACK)],
    ),
    "patience never runs out": ("thirty_seconds", [PATIENT, fault("cut", 5, 125, "n0"), *pending("job/lent", 6, 115)]),
    "a patient job waits on after the heal": (
        "thirty_seconds",
        [PATIENT, fault("cut", 5, 25, "n0"), *pending("job/lent", 6, 62)],
    ),
    "a patient job hangs with no fault": ("thirty_seconds", [PATIENT, *pending("job/lent", 6, 37)]),
    "bytes that nobody made": ("exact_bytes", request("get", "job/pure", 5, 6, digests={"job/pure": "x"})),
    "a task reads another run's result": (
        "readers_agree",
        [
            event("made", 5, digests={"job/put": "c"}),
            event("started", 6, WORKER, names=["job/slow"], digests={"job/put": "c"}),
        ],
    ),
    "a task starts early": ("inputs_first", [event("started", 5, WORKER, names=["job/next"], digests={})]),
    "ready early": ("ready_means_saved", request("wait", "job/slow", 5, 6, ready=["job/slow"])),
    "wait returns too few": ("ready_means_saved", request("wait", "job/slow", 5, 6, ready=[])),
    "pending again": ("ready_stays_ready", request("poll", "job/put", 5, 6, ready=[])),
    "a late error": (
        "thirty_seconds",
        [fault("kill", 6, 9, "n0"), *request("get", "job/lent", 5, 37, blamed=["job/lent"], **LOST)],
    ),
    "waiting out a partition": ("thirty_seconds", [fault("cut", 6, 50, "outside"), *pending("job/slow", 5, 49)]),
    "a later fault adds no time": ("thirty_seconds", [fault("kill", 40, 41, "n0"), *pending("job/slow", 5, 45)]),
    "a late interruption": ("thirty_seconds", request("get", "job/slow", 5, 36, WORKER, interrupted="SystemExit")),
    "a driver is interrupted": ("errors_are_typed", request("get", "job/slow", 5, 6, interrupted="SystemExit")),
    "a foreign error": (
        "errors_are_typed",
        [fault("kill", 5, 6, "n0"), *request("get", "job/lent", 5, 6, WORKER, error=["KeyError"], message="")],
    ),
    "a loss that names nothing": (
        "errors_are_typed",
        [fault("kill", 5, 6, "n0"), *request("get", "job/lent", 5, 6, blamed=[], **LOST)],
    ),
    "an error from a pause": ("no_needless_error", [fault("freeze", 5, 15, "n0"), *lost("job/lent", 12)]),
    "an owner ends too soon": ("no_needless_error", [event("released", 9, actor="job/mortal"), *OWNER_DIED]),
    "an owner is let go": ("no_needless_error", [event("released", 6, actor="job/mortal"), *OWNER_DIED]),
    "lost to one failure": ("no_needless_error", [fault("kill", 5, 6, "n0"), *lost("job/put", 7)]),
    "lost with the driver's node": ("no_needless_error", [fault("kill", 5, 6, "outside"), *lost("job/put", 7)]),
    "not repaired": (
        "no_needless_error",
        [fault("kill", 5, 6, "n0"), fault("kill", 41, 42, "n1"), *lost("job/put", 43)],
    ),
    "still lost when it is read again": (
        "nothing_stays_lost",
        [fault("cut", 5, 40, "outside"), lost("job/put", 90)[0] | {"again": True}, lost("job/put", 90)[1]],
    ),
    "not recomputed": ("no_needless_error", [fault("kill", 5, 6, "n0", "n1"), *lost("job/pure", 7)]),
    "unreadable after a partition": ("no_needless_error", [fault("cut", 5, 125, "outside"), *lost("job/put", 131)]),
    "unreadable after a late heal": (
        "no_needless_error",
        [PARTITION, *outage(5, 70, "outside", "n0"), *lost("job/lent", 76)],
    ),
    "another pair heals late": (
        "no_needless_error",
        [PARTITION, *outage(5, 70, "outside", "n1"), *lost("job/lent", 60)],
    ),
    "one end gets through": (
        "no_needless_error",
        [PARTITION, outage(5, 70, "outside", "n0")[0], outage(5, 41, "outside", "n0")[1], *lost("job/lent", 60)],
    ),
    "an outage with no partition": (
        "no_needless_error",
        [PARTITION, *outage(50, 70, "outside", "n0"), *lost("job/lent", 60)],
    ),
    "an actor dies of another's fault": ("no_needless_error", [fault("kill", 5, 6, "n1"), *lost("job/reply", 7)]),
    "given up in a pause": ("healthy_nodes_stay", [fault("freeze", 5, 15, "n0"), event("given_up", 14, node="n0")]),
    "refused, and run": (
        "refused_never_runs",
        [refusal(5, 15), event("started", 16, WORKER, names=["job/slow"], digests={})],
    ),
    "refused too soon": ("backlog_is_bounded", [flooded(100), refusal(5, 15)]),
    "never refused": ("backlog_is_bounded", [flooded(960)]),
    "blocked for too long": ("backlog_is_bounded", [flooded(760), refusal(5, 18)]),
    "refused under a light load": ("backlog_is_bounded", [refusal(5, 15, WORKER)]),
    "a notification is dropped in a flood": (
        "thirty_seconds",
        [flooded(760), refusal(5, 15), *pending("job/pure", 16, 47)],
    ),
    "a call overtaken": ("calls_in_order", [call(1, 4)]),
    "a call repeated after a restart": ("calls_run_once", [*RESTART, call(2, 31, "second")]),
    "two instances": ("one_instance", [*RESTART, call(3, 31, "second"), call(4, 32)]),
    "a restart for nothing": ("one_instance", RESTART[1:]),
    "a restart for another node's pause": ("one_instance", [fault("freeze", 10, 50, "n1"), RESTART[1]]),
    "a restart for the partition of a third machine": ("one_instance", [*THIRD_MACHINE, RESTART[1]]),
    "a restart for its owner's silence": ("one_instance", [fault("cut", 10, 50, "outside"), RESTART[1]]),
    "a start that was paused takes over": ("one_instance", [*WOKEN, call(3, 51, "third")]),
    "a forbidden restart": (
        "one_instance",
        [RESTART[0], event("born", 30, OTHER, actor="job/mortal", instance="another")],
    ),
    "a host's second node stays out": ("everything_recovers", [event("cluster", 0, nodes=["n1"])]),
    "a node stays out": ("everything_recovers", [event("bye", 201, stuck=0, working=["n0"])]),
    "a driver vanishes": ("everything_recovers", [event("hello", 5, OTHER, job="another")]),
}

ALLOWED = {
    "a driver gets the pid of an actor that died with its node": [
        fault("kill", 10, 12, "n0"),
        RESTART[1],
        event("hello", 100, WORKER, job="later"),
        BYE | {"host": WORKER[0], "pid": WORKER[1]},
    ],
    "nothing happens": [],
    "a patient job sits out a partition": [PATIENT, fault("cut", 5, 50, "n0"), *pending("job/lent", 6, 52)],
    "a patient task outlives its driver": [
        PATIENT,
        fault("power", 5, 8, "outside"),
        *request("get", "job/put", 6, 66, WORKER, **HELD_BACK | {"blamed": ["job/put"]}),
    ],
    "a patient task holds up its waiter": [*SITTING_OUT, *request("get", "job/lent", 7, 43.5, OTHER)],
    "patience runs out": [PATIENT, fault("cut", 5, 125, "n0"), *request("get", "job/lent", 6, 66, **HELD_BACK)],
    "the owner is killed": [fault("kill", 5, 5, processes=[WORKER]), *lost("job/lent", 7)],
    "two nodes are killed": [fault("kill", 5, 6, "n0"), fault("kill", 8, 9, "n1"), *lost("job/put", 10)],
    "the reader is isolated": [fault("cut", 5, 125, "outside"), *lost("job/put", 30)],
    "a flood is refused": [flooded(760), refusal(5, 15)],
    "a heal comes late": [PARTITION, *outage(5, 70, "outside", "n0"), *lost("job/lent", 60)],
    "the waiter is frozen": [fault("freeze", 6, 50, processes=[DRIVER]), *pending("job/slow", 5, 51)],
    "a start that was paused goes on after the actor has moved": WOKEN,
    "one of two machines gives up on the other": [fault("cut", 10, 50, "n1"), RESTART[1]],
    "an actor moves": [*RESTART, call(3, 31, "second"), *lost("job/reply", 25)],
}


def broken_rules(events: list[Event]) -> list[str]:
    history = History([*SOUND, BYE, *events])
    return [rule.__name__ for rule in RULES if any(rule(history))]


@pytest.mark.parametrize("case", BROKEN)
def test_a_broken_history_breaks_its_rule_and_no_other(case: str) -> None:
    rule, events = BROKEN[case]
    assert broken_rules(events) == [rule]


def test_every_rule_has_a_history_that_breaks_it() -> None:
    assert {rule for rule, _ in BROKEN.values()} == {rule.__name__ for rule in RULES}


@pytest.mark.parametrize("case", ALLOWED)
def test_what_the_design_allows_breaks_no_rule(case: str) -> None:
    assert broken_rules(ALLOWED[case]) == []


@pytest.mark.timeout(300)
def test_promises_hold_through_a_minute_of_faults(tmp_path: Path) -> None:
    command = [sys.executable, "-m", "check", "run", "--basic", "--nodes=4", "--seconds=55", f"--out={tmp_path}"]
    root = Path(__file__).parents[2]
    environment = os.environ | {"PYTHONPATH": str(root / "tests")}
    run = subprocess.run(command, cwd=root, env=environment, capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
