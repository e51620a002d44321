"""Tests the limits of the errors and delays that the checker allows.

Each case is a pair of histories. The checker must accept the first, and must reject the second, which differs only
slightly. A case's name says what the two differ in.
"""

from functools import partial
from typing import Any

import pytest

from check import rules, work_rules
from check.history import Event, History
from support.histories import event, fault

LOST, CANCELLED = ["ObjectLostError", "RayError"], ["TaskCancelledError", "RayError"]
NODES = ["n0", "n1", "n2", "n3", "n4"]
DRIVER = ("n0", 1)
X, INPUT = "job/scene/x", "job/scene/input"
Cases = dict[str, tuple[list[Event], list[Event]]]


def declare(name: str, time: float = 1, host: str = "n0", **fields: Any) -> Event:
    return event("declare", time, host, names=[name], **fields)


def made(name: str, host: str, size: int = 200_000) -> Event:
    return event("made", 2, host, 7, digests={name: f"{size}:0"})


def get(start: float, end: float, host: str = "n0", *, again: bool = False, **answer: Any) -> list[Event]:
    return [
        event("ask", start, host, request=start, verb="get", names=[X], again=again),
        event("answer", end, host, request=start, message="", **answer),
    ]


def partial_partition(near: list[str], far: list[str], end: float = 48) -> Event:
    return fault("cut", 10, end, *near, *far, sides=[near, far])


def outages(host: str, *peers: str, until: int = 70) -> list[Event]:
    """Returns the events with which both ends record an outage between `host` and each peer, as it grows longer."""
    pairs = [pair for peer in peers for pair in ((host, peer), (peer, host))]
    return [event("outage", end, a, peer=b, start=5, end=end) for a, b in pairs for end in range(6, until)]


def queue(start: int, end: int, *, declared: float = 0, job: str = "job", same: bool = False) -> list[Event]:
    """Returns the events of a queue of other tasks, one of which ends in each second from `start` to `end`."""
    names = {second: f"{job}/other/{0 if same else second}" for second in range(start, end)}
    runs = [event("ran", second + 1, name=name, start=second) for second, name in names.items()]
    return runs + [declare(name, declared) for name in names.values()]


def started(name: str, time: float, host: str = "n1") -> Event:
    return event("started", time, host, 7, names=[name])


def kill_owner(time: float) -> Event:
    return fault("kill", time, time, processes=[("n1", 1)])


def wait_of(seconds: float, *events: Event, **answer: Any) -> list[Event]:
    return [declare(X, pure=True), *events, *get(5, 5 + seconds, **answer)]


def on_a_loan(seconds: float, *events: Event, **answer: Any) -> list[Event]:
    return [declare(INPUT, 0, "n1"), declare(X, inputs=[INPUT]), *events, *get(5, 5 + seconds, **answer)]


def loss(host: str, *events: Event, at: float = 30) -> list[Event]:
    return [*events, *get(at, at + 1, host, error=LOST)]


QUEUED = wait_of(60, *queue(5, 45))
BEHIND_A_QUEUE = [declare(X, pure=True), *queue(5, 60)]
ONLY_COPY = [declare(INPUT, 0, copies=1), made(INPUT, "n1"), declare(X, inputs=[INPUT]), *queue(5, 60)]
QUEUES: Cases = {
    "30 s apply from the end of the queue": (wait_of(69, *queue(5, 45)), wait_of(71, *queue(5, 45))),
    "30 s apply from the start of the task": (QUEUED, [*QUEUED, started(X, 30)]),
    "a queue that stands still": (QUEUED, wait_of(60, *queue(5, 10), *queue(50, 60))),
    "a task that younger ones pass": (QUEUED, wait_of(60, *queue(5, 45, declared=2))),
    "another job's queue": (QUEUED, wait_of(60, *queue(5, 45, job="other"))),
    "a task that runs over and over": (QUEUED, wait_of(60, *queue(5, 45, same=True))),
    "a queued task is told late of a loss": (
        wait_of(60, *queue(5, 60), fault("kill", 40, 41, "n1"), error=LOST),
        wait_of(60, *queue(5, 60), fault("kill", 30, 31, "n1"), error=LOST),
    ),
    "a queued task outwaits the loss of its input's owner": (
        on_a_loan(60, *queue(5, 60), kill_owner(40)),
        on_a_loan(60, *queue(5, 60), kill_owner(30)),
    ),
    "an owner that was dead before the waiter asked": (
        on_a_loan(60, *queue(5, 60), fault("kill", 50, 51, "n2"), error=LOST),
        on_a_loan(60, *queue(5, 60), fault("kill", 50, 51, "n2"), kill_owner(4), error=LOST),
    ),
    "an input's only copy is killed": (
        [*ONLY_COPY, fault("kill", 6, 7, "n3"), fault("kill", 50, 51, "n2"), *get(5, 65, error=LOST)],
        [*ONLY_COPY, fault("kill", 6, 7, "n1"), fault("kill", 50, 51, "n2"), *get(5, 65, error=LOST)],
    ),
    "an input's only copy is waited for until the heal": (
        [*ONLY_COPY, fault("cut", 6, 44, "n3"), *get(5, 46)],
        [*ONLY_COPY, fault("cut", 6, 44, "n1"), *get(5, 46)],
    ),
    "a borrower that is isolated waits until the heal": (
        [*BEHIND_A_QUEUE, fault("cut", 6, 44, "n3"), *get(5, 46, "n1")],
        [*BEHIND_A_QUEUE, fault("cut", 6, 44, "n1"), *get(5, 46, "n1")],
    ),
    "a borrower that is partitioned from the owner waits until the heal": (
        [*BEHIND_A_QUEUE, partial_partition(["n1"], ["n3"]), *get(5, 50, "n1")],
        [*BEHIND_A_QUEUE, partial_partition(["n1"], ["n0"]), *get(5, 50, "n1")],
    ),
}

SAVED_ONCE = [declare(X, copies=1), made(X, "n1"), *get(3, 4, digests={X: ""})]
FROZEN_ACTOR, OTHER_KILL = fault("freeze", 6, 44, processes=[("n1", 7)]), fault("kill", 30, 31, "n2")


def call_of(seconds: float, *events: Event, how: str = "actor", restarts: bool = False) -> list[Event]:
    """Returns a history that waits for an actor's call or, if `how` is "calls", for a task that makes such a call."""
    actor = [event("actor", 0, actor="job/a", restarts=restarts), event("born", 1, "n1", 7, actor="job/a")]
    return [*actor, declare(X) | {how: "job/a"}, *events, *get(5, 5 + seconds)]


FURTHER_FAULTS: Cases = {
    "a pause adds only its length": (
        wait_of(35, fault("freeze", 20, 26, "n1")),
        wait_of(37, fault("freeze", 20, 26, "n1")),
    ),
    "lost packets add only their duration": (
        wait_of(34, fault("loss", 20, 25, "n1")),
        wait_of(36, fault("loss", 20, 25, "n1")),
    ),
    "a worker that had no part in it": (
        wait_of(40, started(X, 6), fault("kill", 20, 20, processes=[("n1", 7)])),
        wait_of(40, started(X, 6), fault("kill", 20, 20, processes=[("n1", 8)])),
    ),
    "a host that had no part in it": (
        wait_of(40, fault("cut", 20, 60, "n1")),
        wait_of(40, fault("cut", 20, 60, "far")),
    ),
    "another node, when the owner is already dead": (
        [declare(X, 1, "n1"), kill_owner(6), fault("kill", 20, 21, "n2"), *get(5, 35, error=LOST)],
        [declare(X, 1, "n1"), kill_owner(6), fault("kill", 20, 21, "n2"), *get(5, 37, error=LOST)],
    ),
    "the waiter's own node is killed when the owner is already dead": (
        [declare(X, 1, "n1"), kill_owner(6), fault("kill", 20, 21, "n0"), *get(5, 35, error=LOST)],
        [declare(X, 1, "n1"), kill_owner(6), fault("kill", 20, 21, "n0"), *get(5, 37, error=LOST)],
    ),
    "an unrelated node is killed while the owner's is frozen": (
        [declare(X, 1, "n1"), fault("freeze", 6, 70, "n1"), fault("kill", 32, 33, "n2"), *get(5, 35, error=LOST)],
        [declare(X, 1, "n1"), fault("freeze", 6, 70, "n1"), fault("kill", 32, 33, "n2"), *get(5, 61, error=LOST)],
    ),
    "only the waiter's own pause stops the clock": (
        [declare(X, 1, "n1"), kill_owner(6), fault("freeze", 20, 28, processes=[DRIVER]), *get(5, 43, error=LOST)],
        [declare(X, 1, "n1"), kill_owner(6), fault("freeze", 20, 28, "n0"), *get(5, 43, error=LOST)],
    ),
    "the waiter's own pause does not restart the clock": (
        [declare(X, 1, "n1"), kill_owner(6), fault("freeze", 20, 40, processes=[DRIVER]), *get(5, 55, error=LOST)],
        [declare(X, 1, "n1"), kill_owner(6), fault("freeze", 20, 40, processes=[DRIVER]), *get(5, 57, error=LOST)],
    ),
    "an only copy behind a link that loses large packets": (
        [*SAVED_ONCE, fault("loss", 6, 44, "n1"), *get(5, 35, error=LOST)],
        [*SAVED_ONCE, fault("loss", 6, 44, "n1"), *get(5, 45, digests={X: ""})],
    ),
    "an only copy on a stalled disk": (
        [*SAVED_ONCE, fault("stall", 6, 44, "n1"), *get(5, 35, error=LOST)],
        [*SAVED_ONCE, fault("stall", 6, 44, "n1"), *get(5, 45, digests={X: ""})],
    ),
    "a saved object is not slow because a node without it failed": (
        [*SAVED_ONCE, fault("kill", 20, 21, "n1"), *get(5, 45, error=LOST)],
        [*SAVED_ONCE, fault("kill", 20, 21, "n2"), *get(5, 45, error=LOST)],
    ),
    "a call does not wait for a frozen actor to thaw": (call_of(30, FROZEN_ACTOR), call_of(40, FROZEN_ACTOR)),
    "a task that calls a frozen actor does not wait for it to thaw": (
        call_of(30, FROZEN_ACTOR, how="calls"),
        call_of(40, FROZEN_ACTOR, how="calls"),
    ),
    "an unrelated node is killed while an actor is frozen": (
        call_of(30, FROZEN_ACTOR, OTHER_KILL, restarts=True),
        call_of(40, FROZEN_ACTOR, OTHER_KILL, restarts=True),
    ),
    "an unrelated node is killed while an actor that cannot restart is isolated": (
        call_of(50, fault("cut", 6, 70, "n1"), OTHER_KILL, restarts=True),
        call_of(50, fault("cut", 6, 70, "n1"), OTHER_KILL),
    ),
    "an unrelated node is killed after the actor's node was killed before the call": (
        call_of(50, fault("kill", 2, 3, "n3"), OTHER_KILL),
        call_of(50, fault("kill", 2, 3, "n1"), OTHER_KILL),
    ),
    "lost packets on the waiter's own machine do not stop the clock": (
        wait_of(40, fault("freeze", 6, 44, processes=[DRIVER])),
        wait_of(40, fault("loss", 6, 44, "n0")),
    ),
    "a task does not wait for a frozen worker to thaw": (
        wait_of(30, started(X, 5), fault("freeze", 6, 44, processes=[("n1", 7)])),
        wait_of(40, started(X, 5), fault("freeze", 6, 44, processes=[("n1", 7)])),
    ),
}

CANCEL = [declare(X), declare(INPUT), event("cancelled", 5, name=X)]
AHEAD = [*CANCEL, started(INPUT, 0.98)]
CLOCKS: Cases = {
    "clocks that agree": (CANCEL + get(4, 5.001, "n1", error=CANCELLED), CANCEL + get(4, 4.999, "n1", error=CANCELLED)),
    "clocks that differ by less": (
        AHEAD + get(4, 4.99, "n1", error=CANCELLED),
        AHEAD + get(4, 4.97, "n1", error=CANCELLED),
    ),
    "another host's clock": (AHEAD + get(4, 4.99, "n1", error=CANCELLED), AHEAD + get(4, 4.99, "n2", error=CANCELLED)),
}

RESULT = [declare(X, pure=True), made(X, "n1")]
DRAWN = [declare(X, 1, "n4"), made(X, "n1")]
HEALED = fault("cut", 5, 20, "n1", "n2", "n3")
BOTH_COPIES = loss("n4", *DRAWN, HEALED, *outages("n4", "n1", "n2"))
LATE_HEALS: Cases = {
    "one copy was in reach": (BOTH_COPIES, loss("n4", *DRAWN, HEALED, *outages("n4", "n1"))),
    "it was made on the near side": (BOTH_COPIES, loss("n4", *DRAWN, HEALED, *outages("n4", "n2", "n3"))),
    "it was made on the near side, and only other nodes have failed": (
        loss("n4", *DRAWN, HEALED, fault("drain", 3, 4, "n1"), *outages("n4", "n2", "n3")),
        loss("n4", *DRAWN, HEALED, fault("drain", 3, 4, "n2"), *outages("n4", "n2", "n3")),
    ),
    "the reader's own partition moves no copy": (
        loss("n4", *DRAWN, fault("cut", 5, 20, "n4"), *outages("n4", "n1", "n3")),
        loss("n4", *DRAWN, fault("cut", 5, 20, "n4"), *outages("n4", "n2", "n3")),
    ),
    "its owner could compute it again": (
        BOTH_COPIES,
        loss("n4", declare(X, 1, "n4", pure=True), DRAWN[1], HEALED, *outages("n4", "n1", "n2")),
    ),
    "its owner's node was healed, and could fetch it": (
        loss("n0", *DRAWN, HEALED, *outages("n0", "n1", "n2"), *outages("n4", "n1", "n2")),
        loss("n0", *DRAWN, HEALED, *outages("n0", "n1", "n2")),
    ),
    "the error is not a loss": (
        BOTH_COPIES,
        [*DRAWN, HEALED, *outages("n4", "n1", "n2"), *get(30, 31, "n4", error=CANCELLED)],
    ),
    "it had not been made": (BOTH_COPIES, loss("n4", DRAWN[0], HEALED, *outages("n4", "n1", "n2"))),
    "it was in its owner's memory": (BOTH_COPIES, [*BOTH_COPIES, made(X, "n1", 200)]),
    "the probe was killed long before": (
        BOTH_COPIES,
        loss("n4", *DRAWN, HEALED, *outages("n4", "n1", "n2", until=24)),
    ),
}
# The object must have been saved. A partition, however short, may cause the loss of an object that never was.
SAVED = get(3, 4, digests={X: ""})
LATE_HEALS = {name: (SAVED + allowed, SAVED + broken) for name, (allowed, broken) in LATE_HEALS.items()}

GROUPS, PAIR = partial_partition(["n3", "n4"], ["n1", "n2"]), partial_partition(["n4"], ["n1"])
BORROWED = [declare(INPUT, 0, "n1"), made(INPUT, "n1"), declare(X, pure=True, inputs=[INPUT])]
OWN = [declare(INPUT, 0, pure=True), *BORROWED[1:]]
NEW_ACTOR = [event("actor", 20, actor="job/a", restarts=False, retries=False), declare(X, 22, actor="job/a")]
OWNER_PARTITIONED = loss("n4", *DRAWN, GROUPS)
INPUTS_OWNER_PARTITIONED = loss("n0", *BORROWED, partial_partition(["n0"], ["n1"]))
UNSEEN_CUTS: Cases = {
    "the reader reaches the owner": (loss("n4", declare(X, 1, "n1"), PAIR), loss("n2", declare(X, 1, "n1"), PAIR)),
    "a driver has left the node that is partitioned": (
        loss("n0", declare(X, 1, "n1"), PAIR, event("attached", 3, node="n4")),
        loss("n0", declare(X, 1, "n1"), PAIR, event("attached", 3, node="n4"), event("attached", 4, node="n2")),
    ),
    "an actor that was made during it is on neither side": (
        loss("n4", *NEW_ACTOR, event("born", 21, "n1", 7, actor="job/a"), PAIR),
        loss("n4", *NEW_ACTOR, event("born", 21, "n2", 7, actor="job/a"), PAIR),
    ),
    "the owner reaches one copy": (OWNER_PARTITIONED, loss("n4", *DRAWN, PAIR)),
    "it has two copies": (loss("n4", declare(X, 1, "n4", copies=1), DRAWN[1], PAIR), loss("n4", *DRAWN, PAIR)),
    "the owner can compute it again": (OWNER_PARTITIONED, loss("n4", declare(X, 1, "n4", pure=True), DRAWN[1], GROUPS)),
    "the owner can relay a copy": (INPUTS_OWNER_PARTITIONED, loss("n0", *OWN, PAIR)),
    "a task could run where it reaches its input's owner": (INPUTS_OWNER_PARTITIONED, loss("n0", *BORROWED, PAIR)),
    "copies beyond the partition cancel nothing": (
        OWNER_PARTITIONED,
        [*DRAWN, GROUPS, *get(30, 31, "n4", error=CANCELLED)],
    ),
    "what was saved during the partition is lost long after": (
        [*OWNER_PARTITIONED, *get(12, 13, digests={X: ""})],
        loss("n4", *DRAWN, *get(12, 13, digests={X: ""}), GROUPS, at=100),
    ),
    "the partition has healed": (loss("n4", *DRAWN, *SAVED, GROUPS, at=52), loss("n4", *DRAWN, *SAVED, GROUPS, at=54)),
}


def after_a_move(time: float, *, pure: bool = False) -> list[Event]:
    """The owner leaves n4 for n0. A borrower on n4 asks at 20, and is told of a loss 19 s later."""
    moves = [event("attached", 0, node="n4"), event("attached", time, node="n0")]
    told = get(20, 39, "n4", error=["ObjectFetchTimedOutError", *LOST])
    return [declare(X, pure=pure), made(X, "n1"), GROUPS, *moves, *told]


def missed_input(owner: str, partition: Event = PAIR, **fields: Any) -> list[Event]:
    return loss("n0", declare(INPUT, 0, owner, **fields), *BORROWED[1:], partition)


WAYS_ROUND: Cases = {
    "the owner's node can fetch it": (OWNER_PARTITIONED, loss("n4", declare(X), DRAWN[1], GROUPS)),
    "the owner's node can fetch a result that can be computed again": (OWNER_PARTITIONED, loss("n4", *RESULT, GROUPS)),
    "the owner's node can fetch an only copy": (OWNER_PARTITIONED, loss("n4", declare(X, copies=1), DRAWN[1], PAIR)),
    "an owner beside the reader can compute it again": (
        loss("n3", *DRAWN, GROUPS),
        loss("n3", declare(X, 1, "n4", pure=True), DRAWN[1], GROUPS),
    ),
    "only the driver is partitioned from the copies": (
        loss("n0", *DRAWN, GROUPS),
        loss("n0", *DRAWN, partial_partition(["n0"], ["n1", "n2"])),
    ),
    "the owner had left the reader's side": (after_a_move(21), after_a_move(12)),
    "it had left, and could compute it again too": (after_a_move(21), after_a_move(12, pure=True)),
    "the owner of a borrowed input reaches both sides": (INPUTS_OWNER_PARTITIONED, missed_input("n2", copies=1)),
    "the owner of a task's own input with one copy reaches both sides": (
        INPUTS_OWNER_PARTITIONED,
        missed_input("n0", copies=1),
    ),
    "no task is sent where its own owner cannot reach": (
        INPUTS_OWNER_PARTITIONED,
        missed_input("n1", partial_partition(["n4"], ["n0", "n1"])),
    ),
    "no task is sent to a host with no node": (
        INPUTS_OWNER_PARTITIONED,
        missed_input("n1", partial_partition(["far"], ["n1"])),
    ),
}


def on_an_actor(
    error: str,
    *events: Event,
    restarts: bool = False,
    created: float = 11,
    called: float = 11,
    at: float = 26,
    reader: str = "n0",
) -> list[Event]:
    """Returns a history in which a call to an actor fails. The actor has not started unless `events` say so."""
    actor = event("actor", created, actor="job/a", restarts=restarts, retries=False)
    kinds = [error, "RayActorError", "RayError"] if error.startswith("Actor") else [error, "RayError"]
    return [actor, declare(X, called, actor="job/a"), *events, *get(called, at, reader, error=kinds)]


dead, unavailable = partial(on_an_actor, "ActorDiedError"), partial(on_an_actor, "ActorUnavailableError")
PARTITION, FREEZE, KILL = (fault(kind, 10, 48, "n1") for kind in ("cut", "freeze", "kill"))
FROM_OWNER, BORN = partial_partition(["n0"], ["n1"]), event("born", 12, "n1", 7, actor="job/a")
MORE_NODES = event("cluster", 0, nodes=NODES)
STARTS: Cases = {
    "a partition kills a starting actor": (unavailable(PARTITION), dead(PARTITION)),
    "a freeze kills a starting actor": (unavailable(FREEZE), dead(FREEZE)),
    "a partial partition kills a starting actor": (unavailable(FROM_OWNER), dead(FROM_OWNER)),
    "only its node's death kills a starting actor": (dead(KILL), dead(PARTITION, fault("kill", 2, 3, "n1"))),
    "a partition kills an actor that has started": (unavailable(BORN, PARTITION), dead(BORN, PARTITION)),
    "its node is not yet given up on": (unavailable(PARTITION), unavailable(PARTITION, at=20)),
    "a node beyond a partial partition is not yet given up on": (
        unavailable(FROM_OWNER),
        unavailable(FROM_OWNER, at=20),
    ),
    "a short partition holds up a start": (unavailable(PARTITION), unavailable(fault("cut", 10, 13, "n1"))),
    "a partition of a host with no node holds up a start": (
        unavailable(PARTITION),
        unavailable(fault("cut", 10, 48, "far")),
    ),
    "a partition that the actor's owner does not see holds up a start": (unavailable(FROM_OWNER), unavailable(PAIR)),
    "it could start elsewhere": (unavailable(FROM_OWNER), unavailable(FROM_OWNER, restarts=True)),
    "it had started within reach": (
        unavailable(PARTITION),
        unavailable(BORN | {"host": "n2"}, fault("cut", 12.5, 48, "n1")),
    ),
    "it started within reach during a partition": (
        unavailable(BORN, PARTITION),
        unavailable(BORN | {"host": "n2"}, PARTITION),
    ),
    "it started within reach during a partial partition": (
        unavailable(BORN, FROM_OWNER),
        unavailable(BORN | {"host": "n2"}, FROM_OWNER),
    ),
    "it was sent to a node long silent": (unavailable(FROM_OWNER), unavailable(FROM_OWNER, created=25, called=25)),
    "it was created after the heal": (
        unavailable(FROM_OWNER, called=50, at=51),
        unavailable(FROM_OWNER, created=50, called=50, at=51),
    ),
    "it is unavailable 12 s after it was sent": (
        unavailable(PARTITION, created=14, called=14, at=27),
        unavailable(PARTITION, created=14, called=14, at=26),
    ),
    "it is unavailable 10 s after it was sent, among many nodes": (
        unavailable(PARTITION, MORE_NODES, created=14, called=14, at=26),
        unavailable(PARTITION, MORE_NODES, created=14, called=14, at=24),
    ),
    "a node is given up on well after a partition of 7 s": (
        unavailable(fault("cut", 10, 21, "n1"), created=10, at=24),
        unavailable(fault("cut", 10, 17, "n1"), created=10, at=24),
    ),
    "a starting actor is lost": (unavailable(PARTITION), on_an_actor("ObjectLostError", PARTITION)),
    "it has not started after the heal": (
        unavailable(PARTITION, called=52, at=55),
        unavailable(PARTITION, called=54, at=55),
    ),
    "it does not carry on after the heal": (
        unavailable(BORN, PARTITION, called=52, at=55),
        unavailable(BORN, PARTITION, called=54, at=55),
    ),
    "it started on a node that lives": (unavailable(KILL), unavailable(BORN | {"host": "n2"}, KILL)),
}
DEATHS: Cases = {
    "its node is only isolated": (dead(KILL), dead(PARTITION)),
    "its node is only frozen": (dead(BORN, KILL), dead(BORN, FREEZE)),
    "its node is only partitioned from its owner": (dead(KILL), dead(FROM_OWNER)),
    "only a disk is damaged": (dead(KILL), dead(fault("damage", 10, 13, "n1"))),
    "its caller is isolated": (dead(KILL, reader="n1"), dead(PARTITION, reader="n1")),
    "its owner is isolated": (
        dead(fault("power", 12, 48, "n0"), restarts=True, reader="n2"),
        dead(fault("cut", 12, 48, "n0"), restarts=True, reader="n2"),
    ),
    "another node is killed": (dead(BORN, KILL), dead(BORN | {"host": "n2"}, KILL)),
    "its node was killed before it started there": (dead(BORN, KILL), dead(BORN, fault("kill", 9, 10, "n1"))),
    "a node is killed well before": (dead(fault("kill", 9, 10, "n1")), dead(fault("kill", 7, 8, "n1"), PARTITION)),
    "a node is killed only afterwards": (
        dead(fault("kill", 20, 21, "n1")),
        dead(PARTITION, fault("kill", 50, 51, "n1")),
    ),
    "another job's driver is killed": (
        dead(kill_owner(12)),
        dead(kill_owner(12), event("hello", 0, "n1", job="other")),
    ),
    "it may restart": (dead(BORN, KILL), dead(BORN, KILL, restarts=True)),
    "it is let go only later": (dead(event("released", 20, actor="job/a")), dead(event("released", 30, actor="job/a"))),
    "its job ends only later": (dead(event("bye", 20), reader="n2"), dead(event("bye", 30), reader="n2")),
}
RUMOURS: Cases = {
    "a third party believes that a node is dead": (
        [PAIR, event("given_up", 30, "n4", node="n1")],
        [PAIR, event("given_up", 30, "n0", node="n1")],
    ),
    "a node is given up on by its own side": (
        [GROUPS, event("given_up", 30, "n4", node="n1")],
        [GROUPS, event("given_up", 30, "n4", node="n3")],
    ),
}

PUT = [declare(X), made(X, "n1"), *SAVED]
LENT = [declare(X, 1, "n1"), made(X, "n1"), *SAVED]
SMALL_PUT = [declare(X), made(X, "n1", 200), *SAVED]


def lost_after(*events: Event, at: float = 2000, of: list[Event] = PUT, reader: str = "n0") -> list[Event]:
    return loss(reader, *of, *events, at=at)


def kill(time: float, *nodes: str, **fields: Any) -> Event:
    return fault("kill", time, time + 1, *nodes, **fields)


TWO_KILLS = lost_after(kill(10, "n2"), kill(40, "n1"))
FINAL_LOSSES: Cases = {
    "a partition that healed, and one kill 29 s later": (
        TWO_KILLS,
        lost_after(fault("cut", 10, 11, "n2"), kill(40, "n1")),
    ),
    "a long partition, and one kill": (TWO_KILLS, lost_after(fault("cut", 10, 39, "n2"), kill(40, "n1"))),
    "a stalled disk, and one kill": (TWO_KILLS, lost_after(fault("stall", 10, 13, "n2"), kill(40, "n1"))),
    "a pause, and one kill": (TWO_KILLS, lost_after(fault("freeze", 10, 39, "n2"), kill(40, "n1"))),
    "a drain, and one kill": (TWO_KILLS, lost_after(fault("drain", 10, 39, "n2"), kill(40, "n1"))),
    "damage, and a kill 1,000 s later": (
        lost_after(fault("damage", 10, 13, "n2"), kill(40, "n1")),
        lost_after(fault("damage", 10, 13, "n2"), kill(1013, "n1")),
    ),
    "a second kill after the repair was due": (TWO_KILLS, lost_after(kill(10, "n2"), kill(46, "n1"))),
    "the repair does not wait for a paused driver": (
        TWO_KILLS,
        lost_after(fault("freeze", 9, 50, processes=[DRIVER]), kill(10, "n2"), kill(46, "n1")),
    ),
    "a rolling restart that waited for status": (TWO_KILLS, lost_after(kill(10, "n2", repaired=14), kill(14, "n1"))),
    "the same machine twice": (TWO_KILLS, lost_after(kill(10, "n1"), kill(40, "n1"))),
    "a machine of several nodes": (
        lost_after(fault("power", 10, 20, "n1", "n2")),
        lost_after(fault("power", 10, 20, "n1"), event("cluster", 0, nodes=["n1", "n1"])),
    ),
    "two kills that spared the first copy": (TWO_KILLS, lost_after(kill(10, "n2"), kill(40, "n3"))),
    "a kill from before the object was made": (TWO_KILLS, lost_after(fault("kill", 0, 0.5, "n2"), kill(20, "n1"))),
    "two kills, of a value in its owner's memory": (TWO_KILLS, lost_after(kill(10, "n1", "n2"), of=SMALL_PUT)),
    "two kills, of a value whose owner's machine was once short of memory": (
        lost_after(fault("memory", 4, 8, "n0"), kill(10, "n1", "n2")),
        lost_after(fault("memory", 4, 8, "n0"), kill(10, "n1", "n2"), of=SMALL_PUT),
    ),
    "an only copy that was elsewhere": (
        lost_after(kill(10, "n1"), of=SAVED_ONCE),
        lost_after(kill(10, "n2"), of=SAVED_ONCE),
    ),
    "an only copy that nothing had moved": (
        lost_after(fault("drain", 10, 24, "n1"), kill(30, "n2"), of=SAVED_ONCE),
        lost_after(fault("stall", 10, 24, "n1"), kill(30, "n2"), of=SAVED_ONCE),
    ),
    "an only copy whose reads failed for a while": (
        lost_after(fault("damage", 10, 24, "n1"), of=SAVED_ONCE),
        lost_after(fault("stall", 10, 24, "n1"), of=SAVED_ONCE),
    ),
    "a copy that was alone behind a partition, long after the heal": (
        lost_after(fault("cut", 1.5, 20, "n1"), kill(30, "n1")),
        lost_after(fault("cut", 1.5, 20, "n1"), kill(60, "n1")),
    ),
    "a driver that was only paused": (
        lost_after(fault("kill", 10, 10, processes=[DRIVER]), reader="n2"),
        lost_after(fault("freeze", 10, 48, processes=[DRIVER]), reader="n2"),
    ),
    "a driver whose link was only closed": (
        lost_after(fault("kill", 10, 10, processes=[DRIVER]), reader="n2"),
        lost_after(fault("cut", 10, 22, processes=[DRIVER]), reader="n2"),
    ),
    "an owner that has the pid of an earlier process": (
        lost_after(kill_owner(10), of=LENT),
        lost_after(started(INPUT, 2) | {"pid": 1}, declare(INPUT), kill_owner(10), of=[declare(X, 100, "n1")]),
    ),
    "a worker that started after its node's restart": (
        [*PUT, kill(10, "n2"), *get(9, 10.5, "n2", error=LOST)],
        [*PUT, kill(10, "n2"), *get(12, 13, "n2", error=LOST)],
    ),
    "an owner that was only isolated": (
        lost_after(kill_owner(10), of=LENT),
        lost_after(fault("cut", 10, 48, "n1"), of=LENT),
    ),
    "a pending task whose owner was isolated": (
        lost_after(kill_owner(10), of=[declare(X, 1, "n1", pure=True)]),
        lost_after(fault("cut", 10, 48, "n1"), of=[declare(X, 1, "n1", pure=True)]),
    ),
}

RETURNED = [declare(X, 1, "n1"), made(X, "n1"), *get(2, 2.5, "n1", ready=[X]), event("received", 3, names=[X])]
PENDING = [declare(X, 1, "n1", pure=True), event("received", 1.5, names=[X]), made(X, "n2")]
REPLACED = [event("born", 0, "n1", actor="job/a"), event("born", 20, "n2", actor="job/a")]
HEIRS: Cases = {
    "a returned put dies with its worker": (
        lost_after(kill_owner(10), of=LENT),
        lost_after(kill_owner(10), of=RETURNED),
    ),
    "a returned put dies with its worker's node": (
        lost_after(kill(10, "n1"), of=LENT),
        lost_after(kill(10, "n1"), of=RETURNED),
    ),
    "a returned put dies in a drain": (
        lost_after(kill(10, "n1"), of=LENT),
        lost_after(fault("drain", 10, 40, "n1"), of=RETURNED),
    ),
    "a put that was not returned dies in a drain": (
        lost_after(kill(10, "n1"), of=LENT),
        lost_after(fault("drain", 10, 40, "n1"), of=LENT),
    ),
    "an owner that a drain had ended is killed with its machine": (
        lost_after(fault("drain", 10, 40, "n2"), kill(100, "n1"), of=LENT),
        lost_after(fault("drain", 10, 40, "n1"), kill(100, "n1"), of=LENT),
    ),
    "an owner is replaced because of a drain": (
        lost_after(*REPLACED, kill(10, "n1"), of=LENT),
        lost_after(*REPLACED, fault("drain", 10, 40, "n1"), of=LENT),
    ),
    "an owner is replaced because of a pause": (
        lost_after(*REPLACED, kill(4, "n1"), of=LENT),
        lost_after(*REPLACED, fault("freeze", 4, 40, "n1"), of=LENT),
    ),
    "an owner is replaced because of a partition": (
        lost_after(*REPLACED, fault("cut", 4, 40, "n1"), of=LENT, at=30),
        lost_after(*REPLACED, fault("cut", 4, 40, "n1"), of=LENT, at=50),
    ),
    "an idle owner is retired": (
        lost_after(event("idle", 5, "n1"), kill(10, "n1"), of=LENT),
        lost_after(event("idle", 5, "n1"), of=LENT),
    ),
    "an owner is ended because another job has used up the memory": (
        lost_after(kill(10, "n1"), of=LENT),
        lost_after(fault("memory", 10, 25, "n1"), of=LENT, at=22),
    ),
    "a dying worker is told of a final loss": (
        [*PUT, kill(10, "n2"), *get(9, 10.5, "n2", error=LOST)],
        [*PUT, kill(10, "n2"), *get(9, 10.5, "n2", error=LOST, is_final=True)],
    ),
    "a worker sees an error during its node's drain": (
        [*PUT, kill(10, "n2"), *get(9, 10.5, "n2", error=LOST)],
        [*PUT, fault("drain", 10, 40, "n2"), *get(9, 10.5, "n2", error=LOST)],
    ),
    "an heir computes a result again": (
        lost_after(kill(10, "n1", "n2"), of=RETURNED),
        lost_after(kill(10, "n1", "n2"), of=PENDING + SAVED),
    ),
    "the driver holds what a drained owner left": (
        lost_after(fault("drain", 5, 9, "n1"), fault("cut", 10, 48, "n0"), of=LENT, reader="n2", at=30),
        lost_after(fault("drain", 5, 9, "n3"), fault("cut", 10, 48, "n0"), of=LENT, reader="n2", at=30),
    ),
    "a returned put survives one failure, though not two": (
        lost_after(kill(10, "n1", "n2"), of=RETURNED),
        lost_after(kill(10, "n1"), kill(50, "n2"), of=RETURNED),
    ),
    "a returned ref that was saved later": (
        lost_after(kill_owner(10), of=PENDING),
        lost_after(kill_owner(10), of=PENDING + SAVED),
    ),
}


def put_while_moving(moved: float, paused: float = 2, saved: float = 9) -> list[Event]:
    """The driver puts an only copy at 2, and moves from n1, which is paused, to n2."""
    moves = [event("attached", 0, node="n1"), fault("freeze", paused, moved, "n1"), event("attached", moved, node="n2")]
    return [declare(X, copies=1), event("made", 2, digests={X: "200000:0"}), *moves, *get(3, saved, ready=[X])]


VARYING = [declare(X, streamed=True, varies=True), started(X, 1), made(X, "n1")]
RETRIED, DIVERGED = [kill(10, "n1"), started(X, 12, "n2")], ["GeneratorDivergedError", "RayError"]
POWER_CUT = fault("power", 10, 48, "n1")
FURTHER_LOSSES: Cases = {
    "a driver moved before its put was saved": (
        lost_after(kill(30, "n2"), of=put_while_moving(6)),
        lost_after(kill(30, "n2"), of=put_while_moving(12)),
    ),
    "a driver moved long after a put that nothing held up": (
        lost_after(kill(30, "n2"), of=put_while_moving(6, saved=25)),
        lost_after(kill(30, "n2"), of=put_while_moving(20, paused=16, saved=25)),
    ),
    "a stream's item is lost for good with its run": (
        [*VARYING, *RETRIED, *get(20, 21, error=DIVERGED)],
        [*VARYING, kill(10, "n1"), *get(20, 21, error=LOST, is_final=True)],
    ),
    "a stream diverges with no second run": (
        [*VARYING, *RETRIED, *get(20, 21, error=DIVERGED)],
        [*VARYING, kill(10, "n1"), *get(20, 21, error=DIVERGED)],
    ),
    "a stream diverges in a long pause": (
        [*VARYING, *RETRIED, *get(20, 21, error=DIVERGED)],
        [*VARYING, fault("freeze", 2, 40, "n1"), started(X, 18, "n2"), *get(20, 21, error=DIVERGED)],
    ),
    "a stream diverges in a short pause": (
        [*VARYING, *RETRIED, *get(20, 21, error=DIVERGED)],
        [*VARYING, fault("freeze", 10, 19, "n1"), started(X, 12, "n2"), *get(20, 21, error=DIVERGED)],
    ),
    "a deterministic stream diverges": (
        [*VARYING, *RETRIED, *get(20, 21, error=DIVERGED)],
        [declare(X, streamed=True, pure=True), *VARYING[1:], *RETRIED, *get(20, 21, error=DIVERGED)],
    ),
    "a stream with retries left fails with its node": (
        [*VARYING, *RETRIED, *get(20, 21, error=DIVERGED)],
        [*VARYING, *RETRIED, *get(20, 21, error=["NodeDiedError", "RayError"])],
    ),
    "a stream's saved item fails with its run": (
        [*VARYING, POWER_CUT, *get(20, 21, error=LOST)],
        [*VARYING, POWER_CUT, *get(11, 12, ready=[X]), *get(20, 21, error=LOST)],
    ),
    "a slow link gives an error": (
        lost_after(fault("cut", 10, 48, "n0"), at=30),
        lost_after(fault("slow", 10, 48, "n0"), at=30),
    ),
    "a stream that could be repeated ends with its run": (
        lost_after(POWER_CUT, of=VARYING, at=30),
        lost_after(POWER_CUT, of=[declare(X, streamed=True, pure=True), *VARYING[1:]], at=30),
    ),
    "a stream ends in a short pause": (
        lost_after(fault("freeze", 10, 48, "n1"), of=VARYING, at=21),
        lost_after(fault("freeze", 10, 19, "n1"), of=VARYING, at=21),
    ),
    "a stream ends with another node": (
        lost_after(POWER_CUT, of=VARYING, at=30),
        lost_after(fault("power", 10, 48, "n2"), of=VARYING, at=30),
    ),
    "a stream is late as soon as its run is silent": (
        lost_after(POWER_CUT, of=VARYING, at=20),
        lost_after(POWER_CUT, of=VARYING, at=12),
    ),
    "a stream is still late after the heal": (
        lost_after(POWER_CUT, of=VARYING, at=51),
        lost_after(POWER_CUT, of=VARYING, at=54),
    ),
}
SLOW_LINK = fault("slow", 4, 50, "n0")
SLOW_LINKS: Cases = {
    "another job's link is slow": (wait_of(50, SLOW_LINK), wait_of(50, fault("slow", 4, 50, "far"))),
    "news of a loss that was not certain waits behind a value": (
        [*PUT, SLOW_LINK, kill(40, "n1", "n2"), *get(5, 65, error=LOST)],
        [*PUT, SLOW_LINK, kill(6, "n1", "n2"), *get(5, 65, error=LOST)],
    ),
    "news of a loss waits behind a value": (
        [declare(X, 1, "n1"), SLOW_LINK, kill_owner(6), *get(5, 35, error=LOST)],
        [declare(X, 1, "n1"), SLOW_LINK, kill_owner(6), *get(5, 50, error=LOST)],
    ),
}

CALLER = [NEW_ACTOR[0], BORN, declare(INPUT), declare(X, pure=True, needs=[INPUT], calls="job/a")]
PASSING_ERRORS: Cases = {
    "a short partition of the reader": (
        lost_after(fault("cut", 10, 24, "n0"), at=23),
        lost_after(fault("cut", 17, 24, "n0"), at=23),
    ),
    "a short partition of the owner": (
        lost_after(fault("cut", 10, 24, "n1"), of=LENT, at=23),
        lost_after(fault("cut", 23, 24, "n1"), of=LENT, at=23),
    ),
    "a short partial partition": (
        lost_after(partial_partition(["n0"], ["n1"]), of=LENT, at=20),
        lost_after(partial_partition(["n0"], ["n1"], end=13), of=LENT, at=12),
    ),
    "a partition that has only just begun": (
        lost_after(fault("cut", 10, 48, "n1"), of=LENT, at=23),
        lost_after(fault("cut", 10, 48, "n1"), of=LENT, at=12),
    ),
    "an error that comes long after the heal": (
        [*LENT, fault("cut", 10, 24, "n1"), *get(20, 28, error=LOST)],
        [*LENT, fault("cut", 10, 24, "n1"), *get(20, 31, error=LOST)],
    ),
    "a reader that was only paused": (
        lost_after(fault("cut", 10, 48, "n2"), reader="n2", at=48),
        lost_after(fault("freeze", 10, 48, "n2"), reader="n2", at=48),
    ),
    "a driver whose node is isolated, and which could move": (
        lost_after(fault("cut", 10, 48, "n3"), event("hello", 0, job="job", via="n3"), at=30),
        lost_after(fault("cut", 10, 48, "n3"), event("attached", 0, node="n3"), at=30),
    ),
    "a driver that has no part in the read": (
        lost_after(fault("cut", 10, 48, "n1"), of=LENT, reader="n2", at=30),
        lost_after(fault("cut", 10, 48, "n0"), of=LENT, reader="n2", at=30),
    ),
    "a reader that is isolated with the value in its hands": (
        lost_after(fault("cut", 10, 48, "n0"), at=30),
        lost_after(fault("cut", 10, 48, "n0"), of=SMALL_PUT, at=30),
    ),
    "one of two copies behind a lossy link": (
        lost_after(fault("loss", 10, 48, "n1"), of=SAVED_ONCE, at=30),
        lost_after(fault("loss", 10, 48, "n1"), at=30),
    ),
    "a partition gives an error that calls itself final": (
        [*PUT, fault("cut", 10, 48, "n0"), *get(30, 31, error=LOST, is_final=False)],
        [*PUT, fault("cut", 10, 48, "n0"), *get(30, 31, error=LOST, is_final=True)],
    ),
    "a starting actor is out of reach after the heal": (
        [*NEW_ACTOR, fault("cut", 19, 48, "n1"), *get(22, 45, error=["ActorUnavailableError", *LOST])],
        [*NEW_ACTOR, fault("cut", 19, 48, "n1"), *get(22, 55, error=["ActorUnavailableError", *LOST])],
    ),
    "a running task that is partitioned from the actor that it calls": (
        loss("n0", *CALLER, started(X, 12, "n4"), PAIR),
        loss("n0", *CALLER, started(X, 12, "n3"), PAIR),
    ),
    "only a task's latest attempt is partitioned from the actor that it calls": (
        loss("n0", *CALLER, started(X, 11, "n3"), started(X, 12, "n4"), PAIR),
        loss("n0", *CALLER, started(X, 11, "n4"), started(X, 12, "n3"), PAIR),
    ),
    "a task that is wholly isolated can start elsewhere": (
        loss("n0", *CALLER, started(X, 9, "n4"), fault("loss", 10, 48, "n4")),
        loss("n0", *CALLER, started(X, 9, "n4"), fault("cut", 10, 48, "n4")),
    ),
    "a partition gives another kind of error": (
        lost_after(fault("cut", 10, 48, "n0"), at=30),
        [*PUT, fault("cut", 10, 48, "n0"), *get(30, 31, error=["ClusterUnreachableError", "RayError"])],
    ),
}

PAUSED_DRIVER = [declare(INPUT), declare(X, pure=True, needs=[INPUT]), fault("freeze", 10, 30, processes=[DRIVER])]
ONE_RETRY = [declare(X, pure=True, retries=1), started(X, 2), started(X, 20, "n2")]
CRASHED = get(50, 51, error=["NodeDiedError", "RayError"])
UNANSWERED = [event("actor", 0, actor="job/a", restarts=True, retries=False), declare(X, 9, actor="job/a"), BORN]
UNAVAILABLE = get(9, 49, error=["ActorUnavailableError", "RayError"])
RETRIES: Cases = {
    "a lost error becomes the outcome of a task that met it": (
        PAUSED_DRIVER + get(5, 31, error=LOST),
        PAUSED_DRIVER + get(5, 31, error=["RayTaskError", *LOST]),
    ),
    "its caller's pause fails a call": (
        [*UNANSWERED, fault("freeze", 10, 48, "n1"), *UNAVAILABLE],
        [*UNANSWERED, fault("freeze", 10, 48, processes=[DRIVER]), *UNAVAILABLE],
    ),
    "its owner's pause costs a retry": (
        [*ONE_RETRY, kill(10, "n1"), fault("cut", 22, 45, "n0"), *CRASHED],
        [*ONE_RETRY, kill(10, "n1"), fault("freeze", 22, 45, processes=[DRIVER]), *CRASHED],
    ),
    "a drain costs a retry": (
        [*ONE_RETRY, kill(10, "n1"), kill(30, "n2"), *CRASHED],
        [*ONE_RETRY, fault("drain", 10, 19, "n1"), kill(30, "n2"), *CRASHED],
    ),
    "a machine of several nodes costs two": (
        [*ONE_RETRY, kill(10, "n1", "n2"), *CRASHED],
        [*ONE_RETRY, kill(10, "n1"), event("cluster", 0, nodes=["n1", "n1"]), *CRASHED],
    ),
    "one kill of several workers costs two retries": (
        [*ONE_RETRY, kill(10, processes=[("n1", 7)]), kill(30, processes=[("n2", 7)]), *CRASHED],
        [*ONE_RETRY, kill(10, processes=[("n1", 7), ("n1", 8)]), *CRASHED],
    ),
    "a kill on another node costs a retry": (
        [*ONE_RETRY, kill(10, "n1"), kill(30, "n2"), *CRASHED],
        [*ONE_RETRY, kill(10, "n3"), kill(30, "n2"), *CRASHED],
    ),
}
REREADS: Cases = {
    "a task that met a lost error never ends right": (
        [*PAUSED_DRIVER, *get(31, 32, again=True, error=LOST), *get(40, 41, again=True, digests={X: ""})],
        [*PAUSED_DRIVER, *get(31, 32, again=True, error=LOST), *get(40, 41, again=True, error=LOST)],
    ),
}

CALL = [event("actor", 0, actor="job/a", restarts=False, retries=False), declare(X, actor="job/a"), BORN]
READY: Cases = {
    "an actor's result is ready, and was never made": (
        [*CALL, made(X, "n1"), *get(20, 21, ready=[X])],
        [*CALL, *get(20, 21, ready=[X])],
    ),
    "an actor's result is ready and was never made, though only another node was killed": (
        [*CALL, kill(15, "n1"), *get(20, 21, ready=[X])],
        [*CALL, kill(15, "n2"), *get(20, 21, ready=[X])],
    ),
}

CASES = {
    name: (rule, *histories)
    for rule, cases in [
        (rules.thirty_seconds, QUEUES | FURTHER_FAULTS | SLOW_LINKS),
        (rules.no_needless_error, CLOCKS | LATE_HEALS | UNSEEN_CUTS | WAYS_ROUND | STARTS),
        (rules.no_needless_error, FINAL_LOSSES | HEIRS | FURTHER_LOSSES | PASSING_ERRORS),
        (rules.nothing_stays_lost, REREADS),
        (rules.ready_means_saved, READY),
        (work_rules.failures_have_a_cause, RETRIES),
        (work_rules.actors_outlast_partitions, DEATHS),
        (rules.healthy_nodes_stay, RUMOURS),
    ]
    for name, histories in cases.items()
}


@pytest.mark.parametrize("case", CASES)
def test_the_first_history_is_allowed_and_the_second_is_not(case: str) -> None:
    rule, allowed, broken = CASES[case]
    base = [event("cluster", 0, nodes=NODES), event("hello", 0, job="job")]
    assert not list(rule(History(base + allowed)))
    assert list(rule(History(base + broken)))
