"""One fault at a random moment of the main job, beside an undisturbed run on the same nodes."""

import random
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Literal

from drills.shuffle import MEAN_BYTES, Run, Shuffle
from faultkit import Disk, Fleet, Member
from support import MIB, eventually

# A draw is repeated only if its fault had nothing to act on. Its answer is checked all the same.
MOST_DRAWS = 12
# A miss came too late, so each further draw is from this much of the time that the last one was.
EARLIER = 0.7


class Missed(Exception):
    """The job was over, or what the fault spoils was never read."""


@dataclass(frozen=True)
class Scene:
    fleet: Fleet
    job: Shuffle
    run: Run
    victim: Member
    # Neither the victim nor the driver's node.
    bystanders: list[Member]
    disk: Disk | None


@dataclass(frozen=True)
class Fault:
    """`script` yields twice: to await its moment, and to await the job's end. Then it checks what else must hold."""

    script: Callable[[Scene], Iterator[None]]
    # From an undisturbed run's seconds, the most that this may take.
    limit: Callable[[float], float] | None = None
    victim: Literal["any", "first", "driver's"] = "any"
    networked: bool = False
    remote_driver: bool = False
    # The victim has a store too small for its share, and a disk of its own.
    spilling: bool = False


@dataclass(frozen=True)
class Trial:
    seed: int
    undisturbed_s: float
    struck_at_s: float
    wall_s: float


def drill(fault: Fault, nodes: int, size: int, form: str = "returns") -> Trial:
    for misses in range(MOST_DRAWS):
        job = Shuffle(size, random.SystemRandom().randrange(2**32), form)
        with Fleet(networked=fault.networked, object_store_memory=f"{40 / nodes}%") as fleet:
            try:
                return _trial(fault, fleet, nodes, job, EARLIER**misses)
            except Missed:
                continue
    raise AssertionError(f"the fault missed {MOST_DRAWS} times")


def _trial(fault: Fault, fleet: Fleet, nodes: int, job: Shuffle, part: float) -> Trial:
    rng = random.Random(job.seed)
    disk = _start(fault, fleet, nodes, share_bytes=2 * job.size**2 * MEAN_BYTES // nodes)
    victim = fleet.members[-1] if disk else fleet.members[0] if fault.victim == "first" else rng.choice(fleet.members)
    bystanders = rng.sample([node for node in fleet.members if node is not victim], nodes - 1)
    home = victim if fault.victim == "driver's" else bystanders.pop()
    environment = fleet.remote_environment() if fault.remote_driver else None

    # The first job on a node also pays for starting Python and for touching memory, which would flatter the fault. So
    # would a pause between runs, in which the nodes give that memory back: the answer is worked out beforehand.
    assert job.digest
    for _warm_up_and_then_measure in range(2):
        undisturbed_s = job.run(home, environment)
        eventually(lambda: fleet.total("jobs") == 0)

    with job.running(home, environment) as run:
        script = fault.script(Scene(fleet, job, run, victim, bystanders, disk))
        next(script)
        run.await_first_task(bystanders[-1])
        started = time.monotonic()
        time.sleep(rng.uniform(0, part * undisturbed_s))
        struck_at_s = time.monotonic() - started
        if run.process.poll() is not None:
            run.finish()
            raise Missed
        next(script)
        wall_s = run.finish()
        if wall_s <= struck_at_s:
            raise Missed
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
