"""What cannot be computed again outlives the nodes that hold it. This process must be a driver on the first node."""

import hashlib
import os
import random
import time
from typing import Any

import treadle
from drills.losses import SIZES, STRIKES
from drills.waiters import PROMISE_S, pinned
from faultkit import Fleet, Member
from support import KIB


def fingerprint(value: bytes) -> str:
    return hashlib.blake2b(value, digest_size=8).hexdigest()


def unrepeatable(size: int) -> tuple[bytes, str]:
    value = os.urandom(size)
    return value, fingerprint(value)


@treadle.remote
class Maker:
    @treadle.method(num_returns=2)
    def make(self, size: int) -> tuple[bytes, str]:
        return unrepeatable(size)


make = treadle.remote(num_returns=2)(unrepeatable)


@treadle.remote
def fingerprints(*values: bytes) -> list[str]:
    return list(map(fingerprint, values))


class Treasure:
    """Puts, and results of actors and of tasks that never give the same twice, made on each of `nodes`."""

    def __init__(self, nodes: list[Member]) -> None:
        self.refs: list[Any] = []
        self.prints: list[str] = []
        for node in nodes:
            maker = pinned(Maker, node).remote()
            for size in [*SIZES, 40 * KIB]:
                value, mark = unrepeatable(size)
                made = [maker.make.remote(size), pinned(make, node).remote(size)]
                self.refs += [treadle.put(value), *(ref for ref, _ in made)]
                self.prints += [mark, *treadle.get([mark for _, mark in made])]
        treadle.wait(self.refs, num_returns=len(self.refs), fetch_local=False)

    def assert_intact(self, readers: list[Member]) -> None:
        reads = [pinned(fingerprints, node).remote(*self.refs) for node in readers]
        assert list(map(fingerprint, treadle.get(self.refs, timeout=PROMISE_S))) == self.prints
        assert treadle.get(reads, timeout=PROMISE_S) == [self.prints] * len(readers)


def survive(how: str, whose: str, fleet: Fleet) -> dict[str, float]:
    """Any one failure. The driver's own node has the first copy of its puts."""
    victim = fleet.members[0] if whose == "driver's" else random.choice(fleet.members[1:])
    treasure = Treasure(fleet.members)
    struck_at = time.monotonic()
    STRIKES[how](fleet, victim)
    treasure.assert_intact([node for node in fleet.members if node is not victim][:3])
    return {"read_s": round(time.monotonic() - struck_at, 2)}


def attrition(kills: int, gap_s: float, fleet: Fleet) -> dict[str, float]:
    """Nothing is read until the end, so only repair can have kept it."""
    treasure = Treasure(fleet.members)
    for victim in random.sample(fleet.members[1:], kills):
        fleet.kill(victim)
        time.sleep(gap_s)
    treasure.assert_intact(fleet.answering()[:3])
    return {"objects": len(treasure.refs)}


def drain(fleet: Fleet) -> dict[str, float]:
    """Half of the nodes, one straight after another, so that any object could have lost both copies."""
    treasure, started = Treasure(fleet.members), time.monotonic()
    leavers = fleet.members[len(fleet.members) // 2 :]
    lone = [pinned(make, node, copies=1).remote(200 * KIB) for node in leavers]
    treasure.refs += [ref for ref, _ in lone]
    treasure.prints += treadle.get([mark for _, mark in lone])
    for node in leavers:
        node.drain()
    drained_s = time.monotonic() - started
    treasure.assert_intact(fleet.members[:2])
    return {"drained_s": round(drained_s, 2)}
