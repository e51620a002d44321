"""Checks what happens when one node loses packets, though it still answers heartbeats."""

import json
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

import treadle
from drills.losses import seeded_bytes
from drills.shuffle import Shuffle
from drills.waiters import PROMISE_S, Waiters, pinned
from faultkit import Fleet, Host, Member, Network
from faultkit.network import Way
from support import MIB, eventually
from support.signals import Gate
from support.tasks import after
from treadle import _daemon

# The most that one node's packet loss may add to an idempotent job.
MOST_EXTRA_S = 10

LOSSES: dict[str, Callable[[Network, Host, Way], None]] = {
    "large": lambda network, host, way: network.drop_large_packets(host, way=way),
    "random": lambda network, host, way: network.drop_at_random(host, 30, way=way),
    "tcp": lambda network, host, way: network.drop_tcp(host, way=way),
}

Victim = Literal["other", "driver's", "remote driver's"]


@dataclass(frozen=True)
class Trial:
    undisturbed_s: float
    wall_s: float
    # The seconds from the heal until every node lists the victim as alive.
    back_after_s: float


def states(observer: Member) -> dict[str, str]:
    return {node["node_id"]: node["state"] for node in observer.membership()}


def lose_packets(fleet: Fleet, node: Member, loss: str, way: Way) -> None:
    assert node.host
    LOSSES[loss](fleet.network, node.host, way)


def run_job(loss: str, way: Way, victim: Victim, size: int, *, idempotent: bool) -> Trial:
    """Runs the main job on five nodes before, during and after the loss. Only the victim may be blamed."""
    job = Shuffle(size, seed=1, idempotent=idempotent)
    with Fleet(networked=True, object_store_memory="1GiB") as fleet:
        *others, bad = fleet.start(5)
        home = others[0] if victim == "other" else bad
        environment = fleet.remote_environment() if victim == "remote driver's" else None
        undisturbed_s = job.run(home, environment)
        eventually(lambda: fleet.total("jobs") == 0)

        with job.running(home, environment) as run:
            run.await_first_task(others[-1])
            lose_packets(fleet, bad, loss, way)
            wall_s = run.finish()
        expected = {node.node_id: "alive" for node in others} | {bad.node_id: "degraded"}
        eventually(lambda: states(others[1]) == expected)
        assert [node.metrics()["degraded"] for node in fleet.members] == [0, 0, 0, 0, 1]
        status = json.loads(_daemon.run("status", "--json", f"--address={others[1].address}"))
        assert any(bad.address in failure["what"] for failure in status["failures"])

        fleet.heal()
        healed_at = time.monotonic()
        eventually(lambda: all(set(states(node).values()) == {"alive"} for node in fleet.members))
        back_after_s = time.monotonic() - healed_at

        def is_given_work() -> bool:
            finished = bad.metrics()["tasks_finished_total"]
            job.run(others[0])
            return bad.metrics()["tasks_finished_total"] > finished

        eventually(is_given_work)
    return Trial(undisturbed_s, wall_s, round(back_after_s, 2))


@treadle.remote
def make(size: int) -> bytes:
    return seeded_bytes(size, size)


def lose_only_copy(loss: str, way: Way, fleet: Fleet) -> float:
    """Puts an only copy behind packet loss, and returns the seconds until the last waiter got its error.

    The calling process must be a driver on the fleet's first node.
    """
    safe, bad = fleet.members[1], fleet.members[-1]
    # This is far more than can get through the lossy link in the promised time.
    size = 64 * MIB
    ref = pinned(make, bad, copies=1, max_retries=0).remote(size)
    treadle.wait([ref], fetch_local=False)
    never = pinned(after, safe).remote(Gate(fleet.folder / "never"))

    lose_packets(fleet, bad, loss, way)
    fault_at = time.monotonic()
    told_s = Waiters(ref, never, safe).assert_told(fault_at)
    assert [node["State"] for node in treadle.nodes() if node["NodeID"] == bad.node_id] == ["degraded"]

    fleet.heal()

    def is_readable() -> bool:
        try:
            return bool(treadle.get(ref) == seeded_bytes(size, size))
        except treadle.exceptions.ObjectLostError:
            return False

    eventually(is_readable, PROMISE_S)
    return told_s
