"""A cluster of real processes that is large enough to relay messages through a grid, where everyone borrows refs."""

import pickle
import time
from pathlib import Path

import pytest

import treadle
from support import ON_RAY, living_node_ids
from support.tasks import echo

if ON_RAY:
    pytest.skip("treadle_only: the grid is Treadle's own", allow_module_level=True)

from drills import losses
from drills.waiters import pinned
from support.fleets import connected_fleet
from treadle.exceptions import OwnerDiedError, TaskInterruptedError

NODES = 72
ESTABLISHED = "01"


@treadle.remote
class Lender:
    def lend(self, value):
        # A ref that is returned in a pickle of the user's own gets no heir, so every reader has to ask its owner.
        return pickle.dumps(treadle.put(value))

    def read(self, refs):
        return treadle.get(refs)


def peers_of(node):
    sockets = [line.split() for line in Path(f"/proc/{node.pid}/net/tcp").read_text().splitlines()[1:]]
    return {remote.partition(":")[0] for _, _, remote, state, *_ in sockets if state == ESTABLISHED}


def test_borrowing_from_everyone_needs_few_links_and_survives_a_partition():
    with connected_fleet(NODES, networked=True, object_store_memory="64MiB") as fleet:
        nodes = fleet.members
        lenders = [pinned(Lender, node).remote() for node in nodes]
        refs = [*map(pickle.loads, treadle.get([it.lend.remote(number) for number, it in enumerate(lenders)]))]

        def read_among(count):
            answers = treadle.get([it.read.remote(refs[:count]) for it in lenders[:count]], timeout=30)
            assert answers == [list(range(count))] * count

        read_among(NODES)
        assert sum(len(peers_of(node)) for node in nodes) < NODES * NODES / 2

        fleet.cut_off(nodes[-1])
        doomed = [it.read.remote(refs[-1:]) for it in lenders[:8]]
        assert treadle.wait(doomed, num_returns=len(doomed), timeout=30)[1] == []
        for ref in doomed:
            with pytest.raises(TaskInterruptedError) as raised:
                treadle.get(ref)
            assert isinstance(raised.value.cause, OwnerDiedError)
        read_among(NODES - 1)

        fleet.heal()
        time.sleep(losses.HEALS_IN_S)
        read_among(NODES)


def test_a_node_that_only_one_other_can_reach_stays_alive_and_usable():
    """With so many nodes, the one that still hears from the partitioned node is seldom among its gossip neighbours."""
    with connected_fleet(NODES, networked=True, object_store_memory="64MiB") as fleet:
        _, *others, partitioned = fleet.members
        lender = pinned(Lender, partitioned).remote()
        treadle.get(lender.lend.remote(0))
        fleet.network.cut([partitioned.host], [node.host for node in others])
        until = time.monotonic() + 22
        while time.monotonic() < until:
            assert partitioned.node_id in living_node_ids()
            time.sleep(0.2)
        assert fleet.total("partitions_bypassed_total", others) > 0
        assert treadle.get(pinned(echo, partitioned).remote(1), timeout=10) == 1
