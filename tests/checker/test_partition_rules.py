"""Tests the rules on what a partition may only delay.

Each case has a history that keeps a rule, and one that breaks it.
"""

import pytest

from check import partition_rules
from check.history import Event, History
from support.histories import event, fault

LOST, UNAVAILABLE, DIED = ["ObjectLostError"], ["ActorUnavailableError"], ["ActorDiedError"]
Cases = dict[str, tuple[list[Event], list[Event]]]


def get(name: str, start: float, end: float, host: str = "n1", error: list[str] | None = None) -> list[Event]:
    key, answer = f"{name} {start}", {"error": error, "message": ""} if error else {"digests": {name: ""}}
    return [
        event("ask", start, host, 7, request=key, verb="get", names=[name]),
        event("answer", end, host, 7, request=key, **answer),
    ]


def saved(name: str, host: str, copies: int) -> list[Event]:
    made = event("made", 2, host, 7, digests={name: "200000:0"})
    return [event("declare", 1, names=[name], copies=copies), made, *get(name, 3, 4, host)]


def call(start: float, end: float, error: list[str] | None = None) -> list[Event]:
    name = f"job/call{start}"
    return [event("declare", start, names=[name], actor="job/a"), *get(name, start, end, "n0", error)]


# The driver's node, n0, reaches both sides of this partition.
PARTITION = fault("cut", 10, 48, "n1", "n2", "n3", sides=[["n1"], ["n2", "n3"]])
BASE = [event("cluster", 0, nodes=["n0", "n1", "n2", "n3"]), event("hello", 0, job="job"), PARTITION]
BASE += saved("job/two", "n2", 2) + saved("job/one", "n2", 1) + saved("job/next", "n2", 1) + saved("job/other", "n3", 1)
FIRST, UNREAD = get("job/one", 11, 20), get("job/two", 11, 20, error=LOST)
READS: Cases = {
    "a reader is told of a loss": (get("job/two", 11, 20), UNREAD),
    "the relay is slow": (get("job/two", 11, 21), get("job/two", 11, 22)),
    "a reader hangs": (
        get("job/two", 11, 20),
        [get("job/two", 11, 20)[0], event("waiting", 40, request="job/two 11")],
    ),
    "a later read is slow": (FIRST + get("job/next", 24, 25), FIRST + get("job/next", 24, 36)),
    "a read from another holder is slow": (FIRST + get("job/other", 24, 28), FIRST + get("job/other", 24, 36)),
    "its owner's node reaches both sides": ([*UNREAD, event("attached", 5, node="n1")], UNREAD),
    "a wrong clock is no second fault": (
        [*UNREAD, fault("kill", 5, 6, "n2")],
        [*UNREAD, fault("clock", 5, 6, "n2")],
    ),
}

HELD_UP = [event("actor", 11, actor="job/a", restarts=False, retries=False), *call(11, 25, UNAVAILABLE)]
AWAITED = event("awaited", 60, actor="job/a")
BACK = [*HELD_UP, event("born", 49, "n2", 7, actor="job/a"), *call(54, 55), AWAITED]
DEAD = [*HELD_UP, *call(54, 55, DIED), AWAITED]
STARTS: Cases = {
    "it stays unavailable after the heal": (BACK, [*HELD_UP, *call(54, 55, UNAVAILABLE), AWAITED]),
    "it is dead after the heal": (BACK, DEAD),
    "it is never called again": (BACK, [*HELD_UP, AWAITED]),
    "only a kill ends it": ([*DEAD, fault("kill", 50, 51, "n2")], [*DEAD, fault("freeze", 20, 51, "n2")]),
}

CASES = {
    name: (rule, *histories)
    for rule, cases in [
        (partition_rules.reads_bypass_partitions, READS),
        (partition_rules.starting_actors_answer, STARTS),
    ]
    for name, histories in cases.items()
}


@pytest.mark.parametrize("case", CASES)
def test_a_rule_accepts_the_sound_history_and_rejects_the_broken_one(case: str) -> None:
    rule, sound, broken = CASES[case]
    assert not list(rule(History(BASE + sound)))
    assert list(rule(History(BASE + broken)))


def test_every_rule_is_broken_by_some_case() -> None:
    assert {rule for rule, *_ in CASES.values()} == set(partition_rules.PARTITION_RULES)


def test_only_what_met_the_partition_is_counted() -> None:
    in_reach = get("job/two", 12, 14) + get("job/one", 13, 14, "n3") + get("job/one", 50, 51)
    assert set(partition_rules.coverage(History(BASE + in_reach + DEAD)).values()) == {0}
    assert set(partition_rules.coverage(History(BASE + FIRST + get("job/two", 11, 21) + BACK)).values()) == {1}
