"""Checks that readers who are far back in a queue still learn of a loss within the promised time.

The faults here silence no node that the object's owner can hear, so only a failed read can reveal them.
"""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import treadle
from drills.losses import HEALS_IN_S, Lender, seeded_bytes
from drills.waiters import PROMISE_S, pinned, timed
from faultkit import Fleet, Member
from support import KIB, MIB, eventually
from support.signals import Gate
from support.tasks import Keeper, after
from treadle.exceptions import ObjectLostError

TASKS, LONG_GET, SIZE = 300, 20_000, 40 * KIB
PATIENCE_S = 2 * PROMISE_S

measure = treadle.remote(lambda data: len(data))


def made_on(node: Member, sizes: list[int]) -> list[Any]:
    """Makes objects on `node` that have only one copy and, being an actor's results, cannot be computed again."""
    maker = pinned(Lender, node, copies=1).remote()
    refs = [maker.make.remote(size) for size in sizes]
    treadle.wait(refs, num_returns=len(refs), fetch_local=False)
    return refs


def assert_lost(outcomes: list[Any], inputs: list[Any]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    for told, (outcome, lost) in enumerate(zip(outcomes, inputs, strict=True)):
        error, _ = timed(partial(treadle.get, outcome, timeout=max(0, deadline - time.monotonic())))
        named = isinstance(error, ObjectLostError) and error.object_ref_hex == lost.hex()
        assert named, f"{told} of {len(inputs)} were told, and the next got {error!r:.40}"


def assert_succeed(outcomes: list[Any]) -> None:
    treadle.get(outcomes, timeout=PATIENCE_S)


@treadle.remote
def assert_last_is_lost(refs: list[Any]) -> None:
    assert_lost([refs], refs[-1:])


def wait_behind_a_disk_and_a_partition(fleet: Fleet) -> dict[str, float]:
    """Stalls one holder's disk, and partitions the reader's node from another holder and from its objects' owner.

    This drill starts its own nodes.
    """
    disk = fleet.add_disk(64 * MIB)
    [home], [reader] = fleet.start(resources='{"held": 1}'), fleet.start(cpus=2, resources='{"reader": 2}')
    [stalling] = fleet.start(dir=disk.path / "node", object_store_memory="1MiB")
    partitioned, lending, slow = fleet.start(3)
    treadle.init(address=home.address)

    # The large object that is made last pushes the others out of memory.
    on_disk = made_on(stalling, [SIZE] * TASKS + [2 * MIB])[:TASKS]
    eventually(lambda: stalling.metrics()["store_memory_bytes"] == 0)
    lender = pinned(Keeper, lending).remote(pinned(Lender, partitioned, copies=1).remote())
    beyond = treadle.get(lender.call.remote(lambda makers: [makers[0].make.remote(SIZE) for _ in range(TASKS)]))
    treadle.wait(beyond, num_returns=TASKS, fetch_local=False)
    early = [*made_on(slow, [80 * MIB]), *map(treadle.put, range(LONG_GET))]
    gate = Gate(fleet.folder / "gate")
    holding = after.options(resources={"held": 1}, num_cpus=0).remote(gate)
    gate.wait_for()
    keepers = [pinned(Keeper, reader).remote() for _ in range(2)]
    treadle.get([keeper.all.remote() for keeper in keepers])
    fleet.network.throttle(slow.host, mbit_s=8)

    fault_at = time.monotonic()
    disk.stall()
    fleet.network.cut([reader.host], [partitioned.host, lending.host])
    there = measure.options(resources={"reader": 1})
    held_up = measure.options(resources={"held": 1}, num_cpus=0)
    waiters: dict[str, Callable[[], object]] = {}
    for kind, call, inputs in [
        ("tasks with one input", there, on_disk[:1] * TASKS),
        ("tasks with an input each", there, on_disk),
        ("calls with an input each", keepers[0].add, on_disk),
    ]:
        waiters[f"{kind} on the disk"] = partial(assert_lost, list(map(call.remote, inputs)), inputs)
    # The first node reaches both sides of the partition, so these waiters must have their values, and in the same time.
    for kind, call, inputs in [
        ("tasks with one input", there, beyond[:1] * TASKS),
        ("tasks with an input each", there, beyond),
        ("calls with an input each", keepers[1].add, beyond),
    ]:
        waiters[f"{kind} beyond the partition"] = partial(assert_succeed, list(map(call.remote, inputs)))
    borrower = pinned(assert_last_is_lost, reader).remote([*early, on_disk[-1]])
    waiters["a borrower's long get that ends on the disk"] = partial(treadle.get, borrower)
    waiters["the owner's long get that ends on the disk"] = partial(assert_lost, [[*early, on_disk[-1]]], on_disk[-1:])
    waiters["tasks on the disk with no slot"] = partial(assert_lost, list(map(held_up.remote, on_disk)), on_disk)
    free_to_move, can_read = list(map(measure.remote, beyond)), list(map(held_up.remote, beyond))

    with ThreadPoolExecutor(len(waiters)) as pool:
        answers = dict(zip(waiters, pool.map(timed, waiters.values()), strict=True))
    told_s = {kind: round(at - fault_at, 1) for kind, (_, at) in answers.items()}
    late = [f"{kind}: {told_s[kind]} s, {got}" for kind, (got, _) in answers.items() if got or told_s[kind] > PROMISE_S]
    assert not late, "\n".join(late)
    gate.open()
    assert treadle.get([holding, *free_to_move, *can_read], timeout=PROMISE_S) == [None] + [SIZE] * 2 * TASKS

    disk.resume()
    fleet.heal()
    time.sleep(HEALS_IN_S)
    assert treadle.get(list(map(there.remote, on_disk + beyond)), timeout=PROMISE_S) == [SIZE] * 2 * TASKS
    assert treadle.get(on_disk, timeout=PROMISE_S) == [seeded_bytes(SIZE, SIZE)] * TASKS
    return told_s
