"""Checks what waiters are told when an owner or a last copy is lost, and that they recover when it returns.

The calling process must be a driver on the fleet's first node.
"""

import os
import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import treadle
from drills.waiters import PROMISE_S, Waiters, get_first, pinned, timed
from faultkit import Disk, Fleet, Member, flip_on_disk
from support import KIB, MIB, eventually
from support.signals import Gate, Log
from support.tasks import Keeper, after, echo
from treadle.exceptions import ObjectLostError, RayActorError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

HEALS_IN_S = 5
# Objects of these sizes are kept by their owner, in a node's private memory, and in a shared memory file.
SIZES = [100, 200 * KIB, 3 * MIB]

NodeFault = Callable[[Fleet, Member], object]

NODE_FAULTS: dict[str, NodeFault] = {
    "killed": lambda fleet, node: fleet.kill(node),
    "frozen": lambda _, node: node.freeze(),
    "cut": lambda fleet, node: fleet.cut_off(node),
    "cut-in": lambda fleet, node: fleet.cut_off(node, way="in"),
    "cut-out": lambda fleet, node: fleet.cut_off(node, way="out"),
}


def seeded_bytes(seed: int, size: int) -> bytes:
    return random.Random(seed).randbytes(size)


@treadle.remote
class Lender:
    """An actor that owns objects which other processes wait for."""

    def __init__(self) -> None:
        self.calls = 0

    def lend_pending(self, gate: Gate, node_id: str) -> list[Any]:
        there = NodeAffinitySchedulingStrategy(node_id, soft=True)
        return [after.options(num_cpus=0, scheduling_strategy=there).remote(gate, "late")]

    def lend_saved(self) -> list[Any]:
        return [treadle.put(seeded_bytes(size, size)) for size in SIZES]

    def make(self, size: int) -> bytes:
        return seeded_bytes(size, size)

    def count(self) -> int:
        self.calls += 1
        return self.calls

    def pid(self) -> int:
        return os.getpid()


@treadle.remote
def wait_beyond_the_cut(refs: list[Any], log: Log) -> None:
    log.add("waiting")
    error, at = timed(lambda: treadle.get(refs[0]))
    log.add(f"{isinstance(error, ObjectLostError) and error.object_ref_hex} {at}")


@treadle.remote(num_cpus=0)
def make_only_once(seed: int, size: int, runs: Log) -> bytes:
    if runs.add() > 1:
        time.sleep(2 * PROMISE_S)
    return seeded_bytes(seed, size)


class OwnerWithWaiters:
    """An owner on the last node, with waiters of every kind on the second."""

    def __init__(self, fleet: Fleet) -> None:
        self.node, safe = fleet.members[-1], fleet.members[1]
        self.gate = Gate(fleet.folder / "gate")
        self.lender = pinned(Lender, self.node).remote()
        self.pid = treadle.get(self.lender.pid.remote())
        [self.pending] = treadle.get(self.lender.lend_pending.remote(self.gate, safe.node_id))
        self.saved = treadle.get(self.lender.lend_saved.remote())
        self.never = pinned(after, safe).remote(Gate(fleet.folder / "never"))
        self.gate.wait_for()
        self.waiters = Waiters(self.pending, self.never, safe)

    def assert_saved_are_exact_or_lost(self) -> None:
        for ref, size in zip(self.saved, SIZES, strict=True):
            got, _ = timed(lambda ref=ref: treadle.get(ref, timeout=HEALS_IN_S))
            assert isinstance(got, ObjectLostError) or got == seeded_bytes(size, size), f"{got!r:.200}"


def lose_owner(how: str, fleet: Fleet) -> dict[str, float]:
    owner = OwnerWithWaiters(fleet)
    _sleep_a_random_time()
    fault_at = time.monotonic()
    match how:
        case "process-killed":
            os.kill(owner.pid, signal.SIGKILL)
        case "process-frozen":
            os.kill(owner.pid, signal.SIGSTOP)
        case _:
            NODE_FAULTS[how](fleet, owner.node)
    told_s = owner.waiters.assert_told(fault_at)
    owner.assert_saved_are_exact_or_lost()
    return {"told_s": told_s}


def lose_last_copy(how: str, fleet: Fleet) -> dict[str, float]:
    node, safe = fleet.members[-1], fleet.members[1]
    maker = pinned(Lender, node, copies=1).remote()
    ref, never = maker.make.remote(200 * KIB), pinned(after, safe).remote(Gate(fleet.folder / "never"))
    treadle.wait([ref], fetch_local=False)
    _sleep_a_random_time()
    fault_at = time.monotonic()
    NODE_FAULTS[how](fleet, node)
    return {"told_s": Waiters(ref, never, safe).assert_told(fault_at)}


def lose_to_disks(disks: list[Disk], fleet: Fleet) -> None:
    """Stalls every disk. The first resumes just before its readers' deadline, and gives each a corrupt copy.

    With two disks, the other copy stays out of reach. With one disk, the objects are computed again by tasks that
    outlast the deadline.
    """
    node = fleet.members[0]
    # No worker can start while the disk with its log is stalled.
    keeper = pinned(Keeper, node).remote()
    treadle.get(keeper.all.remote())
    treadle.get(pinned(echo, node).remote(0))
    readers = {"get": lambda ref: ref, "a task": pinned(echo, node).remote, "an actor call": keeper.add.remote}
    refs = []
    for seed in range(len(readers)):
        refs.append(make_only_once.remote(seed, 2 * MIB, Log(fleet.folder / f"runs-{seed}")))
        treadle.wait(refs[-1:], fetch_local=False)
        eventually(lambda: fleet.total("store_memory_bytes") == 0)
        assert flip_on_disk(node.folder, seeded_bytes(seed, 2 * MIB)[MIB : MIB + 32]) == 1

    fault_at = time.monotonic()
    for disk in disks:
        disk.stall()
    outcomes = [read(ref) for read, ref in zip(readers.values(), refs, strict=True)]
    with ThreadPoolExecutor(len(readers)) as pool:
        answers = pool.map(lambda outcome: timed(lambda: treadle.get(outcome, timeout=2 * PROMISE_S)), outcomes)
        time.sleep(15)
        disks[0].resume()
    for kind, ref, (error, at) in zip(readers, refs, answers, strict=True):
        assert isinstance(error, ObjectLostError) and error.object_ref_hex == ref.hex(), f"{kind} got {error!r:.200}"
        assert at - fault_at <= PROMISE_S, f"{kind} was told after {at - fault_at:.1f} s"
    assert fleet.total("corrupt_copies_total") == len(readers)


def heal(cut_s: float, fleet: Fleet) -> dict[str, float]:
    """Partitions an owner's node for at least `cut_s`, until waiters on both sides have had errors, and heals it."""
    owner, far_log = OwnerWithWaiters(fleet), Log(Path(fleet.folder, "far"))
    only_copy = owner.lender.make.options(copies=1).remote(3 * MIB)
    assert treadle.get(owner.lender.count.remote()) == 1
    far_waiter = pinned(wait_beyond_the_cut, owner.node, max_retries=0).remote([owner.never], far_log)
    far_log.wait_for(1)
    _sleep_a_random_time()

    fault_at = time.monotonic()
    fleet.cut_off(owner.node)
    told_s = owner.waiters.assert_told(fault_at)
    named, far_at = eventually(lambda: far_log.lines()[1:], PROMISE_S)[0].split()
    assert named == owner.never.hex() and float(far_at) - fault_at <= PROMISE_S
    assert isinstance(timed(lambda: treadle.get(only_copy, timeout=HEALS_IN_S))[0], ObjectLostError)
    owner.gate.open()
    time.sleep(max(0, fault_at + cut_s - time.monotonic()))

    healed_at = time.monotonic()
    fleet.heal()
    expected = [*(seeded_bytes(size, size) for size in [*SIZES, 3 * MIB]), "late"]
    refs = [*owner.saved, only_copy, owner.pending]
    read = _once_healed(lambda: treadle.get(refs), healed_at)
    assert read == expected, f"{read!r:.200}"
    assert _once_healed(lambda: treadle.get(owner.lender.pid.remote()), healed_at) == owner.pid
    assert treadle.get(owner.lender.count.remote()) == 2
    healed_s = time.monotonic() - healed_at
    assert healed_s <= HEALS_IN_S
    third = pinned(get_first, fleet.members[2])
    for ref, wanted in zip(refs, expected, strict=True):
        assert _once_healed(partial(_read_through, third, ref), healed_at) == wanted
    assert time.monotonic() - healed_at <= HEALS_IN_S
    assert treadle.get(pinned(Keeper, owner.node).remote(1).all.remote()) == [1]
    del far_waiter
    return {"told_s": max(told_s, round(float(far_at) - fault_at, 2)), "healed_s": round(healed_s, 2)}


def _read_through(reader: Any, ref: object) -> object:
    return treadle.get(reader.remote([ref]))


def _once_healed(call: Callable[[], object], healed_at: float) -> object:
    while isinstance(got := timed(call)[0], ObjectLostError | RayActorError):
        assert time.monotonic() - healed_at <= HEALS_IN_S, f"still {got!r}"
        time.sleep(0.05)
    return got


def _sleep_a_random_time() -> None:
    """Lets the fault fall at any point between two heartbeats, and either before or after the waiters block."""
    time.sleep(random.uniform(0, 1))
