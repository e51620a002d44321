"""Injects one fault at a random moment of the main job, and compares that run with an undisturbed one on the same
nodes.
"""

import random
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Literal

from drills.shuffle import MEAN_BYTES, Run, Shuffle
from faultkit import Disk, Fleet, Member
from support import MIB, eventually

# A trial is repeated only if its fault had nothing to act on. The job's answer is checked even then.
MOST_DRAWS = 12
# A fault misses when it comes too late, so each repeat draws its moment from this fraction of the last range.
EARLIER = 0.7


class FaultMissed(Exception):
    """The fault had no effect, because the job was over or the corrupted data was never read."""


@dataclass(frozen=True)
class FaultContext:
    fleet: Fleet
    job: Shuffle
    run: Run
    victim: Member
    # The nodes other than the victim and the driver's node.
    bystanders: list[Member]
    disk: Disk | None


@dataclass(frozen=True)
class Fault:
    """A fault, and the cluster that it needs.

    `script` is a generator. It prepares, yields until the fault's moment, injects the fault, yields until the job has
    ended, and then makes any further checks.
    """

    script: Callable[[FaultContext], Iterator[None]]
    # Gives the longest that an idempotent job may take under this fault, from the seconds that an undisturbed run took.
    limit: Callable[[float], float] | None = None
    victim: Literal["any", "first", "driver's"] = "any"
    networked: bool = False
    remote_driver: bool = False
    # Whether the victim has a disk of its own, and a store that is too small for its share of the data.
    spilling: bool = False


@dataclass(frozen=True)
class Trial:
    seed: int
    undisturbed_s: float
    struck_at_s: float
    wall_s: float


def drill(fault: Fault, nodes: int, size: int, form: str = "returns", *, idempotent: bool = False) -> Trial:
    for misses in range(MOST_DRAWS):
        job = Shuffle(size, random.SystemRandom().randrange(2**32), form, idempotent)
        with Fleet(networked=fault.networked, object_store_memory=f"{40 / nodes}%") as fleet:
            try:
                return _trial(fault, fleet, nodes, job, EARLIER**misses)
            except FaultMissed:
                continue
    raise AssertionError(f"the fault missed {MOST_DRAWS} times")


def _trial(fault: Fault, fleet: Fleet, nodes: int, job: Shuffle, part: float) -> Trial:
    rng = random.Random(job.seed)
    disk = _start(fault, fleet, nodes, share_bytes=2 * job.size**2 * MEAN_BYTES // nodes)
    victim = fleet.members[-1] if disk else fleet.members[0] if fault.victim == "first" else rng.choice(fleet.members)
    bystanders = rng.sample([node for node in fleet.members if node is not victim], nodes - 1)
    home = victim if fault.victim == "driver's" else bystanders.pop()
    environment = fleet.remote_environment() if fault.remote_driver else None

    # The first job on a node also pays for starting Python and for touching memory, which would make the fault look
    # cheap, so the second run is the one that is measured. A pause between runs would let the nodes release that memory
    # again, so the right answer is computed beforehand.
    assert job.digest
    for _warm_up_and_then_measure in range(2):
        undisturbed_s = job.run(home, environment)
        eventually(lambda: fleet.total("jobs") == 0)

    with job.running(home, environment) as run:
        script = fault.script(FaultContext(fleet, job, run, victim, bystanders, disk))
        next(script)
        run.await_first_task(bystanders[-1])
        started = time.monotonic()
        time.sleep(rng.uniform(0, part * undisturbed_s))
        struck_at_s = time.monotonic() - started
        if run.process.poll() is not None:
            run.finish()
            raise FaultMissed
        next(script)
        wall_s = run.finish()
        if wall_s <= struck_at_s:
            raise FaultMissed
        next(script, None)
    return Trial(job.seed, undisturbed_s, round(struck_at_s, 3), wall_s)


def _start(fault: Fault, fleet: Fleet, nodes: int, share_bytes: int) -> Disk | None:
    if not fault.spilling:
        fleet.start(nodes)
        return None
    disk = fleet.add_disk(64 * MIB + 4 * share_bytes)
    fleet.start(nodes - 1)
    fleet.start(dir=disk.path / "node", object_store_memory=max(MIB, share_bytes // 8))
    return disk
