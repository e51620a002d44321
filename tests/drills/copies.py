"""Checks that objects which cannot be computed again outlive the nodes that hold them.

The calling process must be a driver on the fleet's first node.
"""

import hashlib
import os
import random
import time
from typing import Any

import treadle
from drills.losses import NODE_FAULTS, SIZES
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


class IrreplaceableObjects:
    """Objects that cannot be computed again, made on each of `nodes`: puts, and random results of actors and tasks."""

    def __init__(self, nodes: list[Member]) -> None:
        self.refs: list[Any] = []
        self.fingerprints: list[str] = []
        for node in nodes:
            maker = pinned(Maker, node).remote()
            for size in [*SIZES, 40 * KIB]:
                value, digest = unrepeatable(size)
                made = [maker.make.remote(size), pinned(make, node).remote(size)]
                self.refs += [treadle.put(value), *(ref for ref, _ in made)]
                self.fingerprints += [digest, *treadle.get([digest for _, digest in made])]
        treadle.wait(self.refs, num_returns=len(self.refs), fetch_local=False)

    def assert_intact(self, readers: list[Member]) -> None:
        reads = [pinned(fingerprints, node).remote(*self.refs) for node in readers]
        assert list(map(fingerprint, treadle.get(self.refs, timeout=PROMISE_S))) == self.fingerprints
        assert treadle.get(reads, timeout=PROMISE_S) == [self.fingerprints] * len(readers)


def survive(how: str, whose: str, fleet: Fleet) -> dict[str, float]:
    """Fails one node, and checks every object. The driver's own node holds the first copy of the driver's puts."""
    victim = fleet.members[0] if whose == "driver's" else random.choice(fleet.members[1:])
    objects = IrreplaceableObjects(fleet.members)
    fault_at = time.monotonic()
    NODE_FAULTS[how](fleet, victim)
    objects.assert_intact([node for node in fleet.members if node is not victim][:3])
    return {"read_s": round(time.monotonic() - fault_at, 2)}


def kill_one_by_one(kills: int, gap_s: float, fleet: Fleet) -> dict[str, float]:
    """Kills nodes one after another. Nothing is read until the end, so only repair can have kept the objects."""
    objects = IrreplaceableObjects(fleet.members)
    for victim in random.sample(fleet.members[1:], kills):
        fleet.kill(victim)
        time.sleep(gap_s)
    objects.assert_intact(fleet.answering()[:3])
    return {"objects": len(objects.refs)}


def drain(fleet: Fleet) -> dict[str, float]:
    """Drains half of the nodes with no pause in between, so that any object could lose both of its copies."""
    objects, started = IrreplaceableObjects(fleet.members), time.monotonic()
    leavers = fleet.members[len(fleet.members) // 2 :]
    lone = [pinned(make, node, copies=1).remote(200 * KIB) for node in leavers]
    objects.refs += [ref for ref, _ in lone]
    objects.fingerprints += treadle.get([digest for _, digest in lone])
    for node in leavers:
        node.drain()
    drained_s = time.monotonic() - started
    objects.assert_intact(fleet.members[:2])
    return {"drained_s": round(drained_s, 2)}
