"""Losing an owner or a last copy, and getting it back. This process must be a driver on the fleet's first node."""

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
# One that stays with its owner, one in private memory, and one in a memory file.
SIZES = [100, 200 * KIB, 3 * MIB]

Strike = Callable[[Fleet, Member], object]

STRIKES: dict[str, Strike] = {
    "killed": lambda fleet, node: fleet.kill(node),
    "frozen": lambda _, node: node.freeze(),
    "cut": lambda fleet, node: fleet.cut_off(node),
    "cut-in": lambda fleet, node: fleet.cut_off(node, way="in"),
    "cut-out": lambda fleet, node: fleet.cut_off(node, way="out"),
}


def value(seed: int, size: int) -> bytes:
    return random.Random(seed).randbytes(size)


@treadle.remote
class Lender:
    """Owns objects that others wait for."""

    def __init__(self) -> None:
        self.calls = 0

    def lend_pending(self, gate: Gate, node_id: str) -> list[Any]:
        there = NodeAffinitySchedulingStrategy(node_id, soft=True)
        return [after.options(num_cpus=0, scheduling_strategy=there).remote(gate, "late")]

    def lend_saved(self) -> list[Any]:
        return [treadle.put(value(size, size)) for size in SIZES]

    def make(self, size: int) -> bytes:
        return value(size, size)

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
    return value(seed, size)


class Loan:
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
            assert isinstance(got, ObjectLostError) or got == value(size, size), f"{got!r:.200}"


def lose_owner(how: str, fleet: Fleet) -> dict[str, float]:
    loan = Loan(fleet)
    _linger()
    struck_at = time.monotonic()
    match how:
        case "process-killed":
            os.kill(loan.pid, signal.SIGKILL)
        case "process-frozen":
            os.kill(loan.pid, signal.SIGSTOP)
        case _:
            STRIKES[how](fleet, loan.node)
    told_s = loan.waiters.assert_told(struck_at)
    loan.assert_saved_are_exact_or_lost()
    return {"told_s": told_s}


def lose_last_copy(how: str, fleet: Fleet) -> dict[str, float]:
    node, safe = fleet.members[-1], fleet.members[1]
    maker = pinned(Lender, node, copies=1).remote()
    ref, never = maker.make.remote(200 * KIB), pinned(after, safe).remote(Gate(fleet.folder / "never"))
    treadle.wait([ref], fetch_local=False)
    _linger()
    struck_at = time.monotonic()
    STRIKES[how](fleet, node)
    return {"told_s": Waiters(ref, never, safe).assert_told(struck_at)}


def lose_to_disks(disks: list[Disk], fleet: Fleet) -> None:
    """Every disk stalls. The first stirs just before its readers would be told, and gives each a damaged copy.

    With two, the other copy stays out of reach. With one, the objects are computed again, which never ends.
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
        assert flip_on_disk(node.folder, value(seed, 2 * MIB)[MIB : MIB + 32]) == 1

    struck_at = time.monotonic()
    for disk in disks:
        disk.stall()
    outcomes = [read(ref) for read, ref in zip(readers.values(), refs, strict=True)]
    with ThreadPoolExecutor(len(readers)) as pool:
        answers = pool.map(lambda outcome: timed(lambda: treadle.get(outcome, timeout=2 * PROMISE_S)), outcomes)
        time.sleep(15)
        disks[0].resume()
    for kind, ref, (error, at) in zip(readers, refs, answers, strict=True):
        assert isinstance(error, ObjectLostError) and error.object_ref_hex == ref.hex(), f"{kind} got {error!r:.200}"
        assert at - struck_at <= PROMISE_S, f"{kind} was told after {at - struck_at:.1f} s"
    assert fleet.total("corrupt_copies_total") == len(readers)


def heal(cut_s: float, fleet: Fleet) -> dict[str, float]:
    """A cut that lasts `cut_s`, and at least until those on both sides of it have been told."""
    loan, far_log = Loan(fleet), Log(Path(fleet.folder, "far"))
    only_copy = loan.lender.make.options(copies=1).remote(3 * MIB)
    assert treadle.get(loan.lender.count.remote()) == 1
    far_waiter = pinned(wait_beyond_the_cut, loan.node, max_retries=0).remote([loan.never], far_log)
    far_log.wait_for(1)
    _linger()

    struck_at = time.monotonic()
    fleet.cut_off(loan.node)
    told_s = loan.waiters.assert_told(struck_at)
    named, far_at = eventually(lambda: far_log.lines()[1:], PROMISE_S)[0].split()
    assert named == loan.never.hex() and float(far_at) - struck_at <= PROMISE_S
    assert isinstance(timed(lambda: treadle.get(only_copy, timeout=HEALS_IN_S))[0], ObjectLostError)
    loan.gate.open()
    time.sleep(max(0, struck_at + cut_s - time.monotonic()))

    healed_at = time.monotonic()
    fleet.heal()
    expected = [*(value(size, size) for size in [*SIZES, 3 * MIB]), "late"]
    refs = [*loan.saved, only_copy, loan.pending]
    read = _once_healed(lambda: treadle.get(refs), healed_at)
    assert read == expected, f"{read!r:.200}"
    assert _once_healed(lambda: treadle.get(loan.lender.pid.remote()), healed_at) == loan.pid
    assert treadle.get(loan.lender.count.remote()) == 2
    healed_s = time.monotonic() - healed_at
    assert healed_s <= HEALS_IN_S
    third = pinned(get_first, fleet.members[2])
    for ref, wanted in zip(refs, expected, strict=True):
        assert _once_healed(partial(_read_through, third, ref), healed_at) == wanted
    assert time.monotonic() - healed_at <= HEALS_IN_S
    assert treadle.get(pinned(Keeper, loan.node).remote(1).all.remote()) == [1]
    del far_waiter
    return {"told_s": max(told_s, round(float(far_at) - struck_at, 2)), "healed_s": round(healed_s, 2)}


def _read_through(reader: Any, ref: object) -> object:
    return treadle.get(reader.remote([ref]))


def _once_healed(call: Callable[[], object], healed_at: float) -> object:
    while isinstance(got := timed(call)[0], ObjectLostError | RayActorError):
        assert time.monotonic() - healed_at <= HEALS_IN_S, f"still {got!r}"
        time.sleep(0.05)
    return got


def _linger() -> None:
    """So that the fault falls anywhere between two heartbeats, on waiters that may or may not have settled."""
    time.sleep(random.uniform(0, 1))
