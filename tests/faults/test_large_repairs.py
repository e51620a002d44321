"""An object is copied again although its holders have no room for it in memory."""

import random
import zlib

import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.control_groups import MemoryGroups

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from faultkit import Fleet


@treadle.remote(resources={"small": 1})
class Model:
    def __init__(self):
        self.weights = []

    def grow(self):
        self.weights.append(b"w" * (10 * MIB))

    def size(self):
        return len(self.weights)


# With 57 weights the object would just fit, and leave the actor less than its margin.
@pytest.mark.parametrize("weights", [57, 65])
def test_a_spilled_object_that_is_larger_than_its_holders_free_memory_is_repaired(weights):
    value = random.Random(0).randbytes(MIB + 1) * 360
    with MemoryGroups() as groups, Fleet(object_store_memory="100MiB") as fleet:
        [first] = fleet.start()
        with groups.new(1024 * MIB):
            [small] = fleet.start(resources="small=1")
        with treadle.init(first.address):
            ref = treadle.put(value)
            treadle.wait([ref], fetch_local=False)
            eventually(lambda: small.metrics()["store_spilled_bytes"] >= len(value))
            [spare] = fleet.start()
            eventually(lambda: len(treadle.nodes()) == 3 and not spare.metrics()["catching_up"])
            model = Model.remote()
            for _ in range(weights):
                treadle.get(model.grow.remote())
            fleet.kill(first)
            eventually(lambda: spare.metrics()["store_spilled_bytes"] >= len(value), within_s=60)
            eventually(lambda: not small.metrics()["under_replicated_bytes"])
            assert treadle.get(model.size.remote()) == weights
            fleet.kill(small)
            assert zlib.crc32(treadle.get(ref, timeout=60)) == zlib.crc32(value)
        assert not groups.kills_by_kernel()


def test_a_spilled_object_is_repaired_although_no_node_has_the_memory_for_it():
    value = random.Random(0).randbytes(MIB + 1) * 300
    with MemoryGroups() as groups, Fleet(object_store_memory="50MiB") as fleet:
        holders = fleet.start(2)
        with treadle.init(holders[0].address):
            ref = treadle.put(value)
            treadle.wait([ref], fetch_local=False)
            eventually(lambda: fleet.total("store_spilled_bytes") >= 2 * len(value))
            for holder in reversed(holders):
                with groups.new(256 * MIB):
                    [small] = fleet.start()
                eventually(lambda node=small: not node.metrics()["catching_up"])
                fleet.kill(holder)
                eventually(lambda node=small: node.metrics()["store_spilled_bytes"] >= len(value), within_s=60)
                eventually(lambda node=small: not node.metrics()["under_replicated_bytes"])
            fleet.start(resources="roomy=1")
            assert treadle.get(
                treadle.remote(resources={"roomy": 1})(lambda it: zlib.crc32(it)).remote(ref), timeout=60
            ) == zlib.crc32(value)
        assert not groups.kills_by_kernel()
