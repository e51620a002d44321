"""Checks reads when the reader is partitioned from every holder of an object, but the object's owner is not.

The calling process must be a driver on the fleet's first node.
"""

import time

import treadle
from drills.losses import seeded_bytes
from drills.queued_readers import LONG_GET, assert_last_is_lost, made_on, measure
from drills.waiters import PROMISE_S, pinned
from faultkit import Fleet, Member
from support import KIB, MIB, eventually, living_node_ids
from support.tasks import Keeper, echo

PIECES, PIECE_SIZE = 30, 50 * KIB


@treadle.remote(num_returns=PIECES, max_retries=0)
def make_pieces() -> list[bytes]:
    return [seeded_bytes(seed, PIECE_SIZE) for seed in range(PIECES)]


def add_reader(fleet: Fleet) -> Member:
    """Starts a node for the readers. It joins late, so it holds no copy of the objects that were made before."""
    [reader] = fleet.start(cpus=2)
    eventually(lambda: reader.node_id in living_node_ids())
    return reader


def read_around_a_partition(fleet: Fleet) -> float:
    """Reads, in every way, objects that cannot be computed again. Returns the seconds until the last read ended."""
    _, maker, other = fleet.members
    # Some of these have their second copy on the other node.
    pieces = pinned(make_pieces, maker).remote()
    treadle.wait(pieces, num_returns=PIECES, fetch_local=False)
    sizes = [200 * KIB, 3 * MIB]
    refs = [*pieces, *made_on(maker, sizes)]
    expected = [
        *(seeded_bytes(seed, PIECE_SIZE) for seed in range(PIECES)),
        *(seeded_bytes(size, size) for size in sizes),
    ]
    reader = add_reader(fleet)
    getter, submitter, callee = (pinned(Keeper, reader).remote(refs) for _ in range(3))
    treadle.get([keeper.pid.remote() for keeper in (getter, submitter, callee)])
    there = pinned(echo, reader)

    fault_at = time.monotonic()
    fleet.network.cut([reader.host], [maker.host, other.host])
    got = getter.call.remote(lambda items: treadle.get(items[0]))
    passed_on = submitter.call.remote(lambda items: treadle.get(list(map(there.remote, items[0]))))
    tasks, calls = list(map(there.remote, refs)), list(map(callee.add.remote, refs))
    treadle.get([got, passed_on, *tasks, *calls], timeout=PROMISE_S)
    read_s = time.monotonic() - fault_at
    assert treadle.get(got) == treadle.get(passed_on) == treadle.get(tasks) == expected
    assert treadle.get(callee.all.remote())[1:] == expected
    return round(read_s, 1)


def get_with_a_loss_behind_a_partition(slowly: bool, fleet: Fleet) -> float:
    """Runs a `get` whose first object is slow, whose later objects are beyond a partition, and whose last is lost.

    If `slowly`, the first object beyond the partition takes 40 s to read. Returns the seconds until the `get` raised.
    """
    _, slow, partitioned, frozen = fleet.members
    early = [*made_on(slow, [80 * MIB]), *map(treadle.put, range(LONG_GET))]
    beyond, doomed = made_on(partitioned, [40 * MIB if slowly else MIB] + [MIB] * 20), made_on(frozen, [MIB])
    reader = add_reader(fleet)
    for node in [slow, partitioned] if slowly else [slow]:
        fleet.network.throttle(node.host, mbit_s=8)

    fault_at = time.monotonic()
    fleet.network.cut([reader.host], [partitioned.host])
    frozen.freeze()
    treadle.get(pinned(assert_last_is_lost, reader).remote([*early, *beyond, *doomed]), timeout=PROMISE_S)
    told_s = time.monotonic() - fault_at
    assert told_s <= PROMISE_S
    assert fleet.total("relayed_bytes_total") < 2 * MIB, "what is read ahead is thrown away"
    return round(told_s, 1)


def get_with_a_partition_far_ahead(fleet: Fleet) -> float:
    """Runs a `get` whose first object takes 80 s to read, and whose last is beyond a partition.

    Returns the seconds until the last object was fetched around the partition.
    """
    _, slow, partitioned = fleet.members
    refs = [*made_on(slow, [80 * MIB]), *map(treadle.put, range(LONG_GET)), *made_on(partitioned, [MIB])]
    reader = add_reader(fleet)
    fleet.network.throttle(slow.host, mbit_s=8)

    fault_at = time.monotonic()
    fleet.network.cut([reader.host], [partitioned.host])
    getting = pinned(Keeper, reader).remote(refs).call.remote(lambda items: len(treadle.get(items[0])))
    eventually(lambda: fleet.total("relayed_bytes_total") >= MIB, within_s=PROMISE_S)
    assert not treadle.wait([getting], timeout=0)[0]
    return round(time.monotonic() - fault_at, 1)


def get_with_a_bypassed_partition_far_ahead(fleet: Fleet) -> None:
    """Runs the same `get`, but only once relays have been found, so that no holder is ever silent while it lasts."""
    _, slow, partitioned = fleet.members
    small, last = made_on(partitioned, [100 * KIB, MIB])
    refs = [*made_on(slow, [80 * MIB]), *map(treadle.put, range(LONG_GET)), last]
    reader = add_reader(fleet)
    fleet.network.throttle(slow.host, mbit_s=8)
    fleet.network.cut([reader.host], [partitioned.host])
    treadle.get(pinned(measure, reader).remote(small), timeout=PROMISE_S)

    getting = pinned(Keeper, reader).remote(refs).call.remote(lambda items: len(treadle.get(items[0])))
    eventually(lambda: fleet.total("relayed_bytes_total") >= MIB, within_s=PROMISE_S)
    assert not treadle.wait([getting], timeout=0)[0]


def read_through_a_busy_relay(fleet: Fleet) -> None:
    """Reads a small value through the only relay, while that is sending the reader a value which takes 80 s."""
    relay, partitioned = fleet.members
    [large], [small] = made_on(relay, [80 * MIB]), made_on(partitioned, [200 * KIB])
    reader = add_reader(fleet)
    fleet.network.throttle(relay.host, mbit_s=8)
    fleet.network.cut([reader.host], [partitioned.host])
    slowly, quickly = (pinned(measure, reader).remote(ref) for ref in (large, small))
    assert treadle.get(quickly, timeout=PROMISE_S) == 200 * KIB
    assert not treadle.wait([slowly], timeout=0)[0]
