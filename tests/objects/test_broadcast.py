"""A large object that many workers read is fetched once by their node, and kept for as long as it is wanted."""

import time

import numpy as np
import pytest

import treadle
from support import MIB, ON_RAY, eventually

if ON_RAY:
    pytest.skip("treadle_only: this reads the metrics of Treadle's own nodes", allow_module_level=True)

from drills.waiters import pinned
from support.fleets import connected_fleet

SIZE = 24 * MIB


@treadle.remote(num_cpus=0)
class Server:
    def load(self, model, keeps):
        self.model = model if keeps else None
        return int(model[-1])


def mapped_values(node):
    with open(f"/proc/{node.pid}/maps") as maps:
        ranges = [line.split()[0].split("-") for line in maps if "/memfd:treadle " in line]
    return sum(int(end, 16) - int(start, 16) >= SIZE for start, end in ranges)


@pytest.mark.parametrize(("keeps", "store"), [(True, "8MiB"), (False, "100MiB")], ids=["mapped", "idle"])
def test_a_later_reader_gets_the_same_copy_which_goes_with_the_last_ref(keeps, store):
    with connected_fleet(1) as fleet:
        [holder], [reader] = fleet.start(), fleet.start(object_store_memory=store)
        model = pinned(treadle.remote(lambda: np.ones(SIZE, np.uint8)), holder, copies=1).remote()
        servers = [pinned(Server, reader).remote() for _ in range(2)]
        assert treadle.get(servers[0].load.remote(model, keeps)) == 1
        time.sleep(7)  # A piece that nobody wants is dropped after 5 s.
        assert treadle.get(servers[1].load.remote(model, keeps)) == 1
        assert SIZE <= reader.metrics()["fetched_bytes_total"] < 2 * SIZE
        assert mapped_values(reader) == 1

        del model, servers
        eventually(lambda: mapped_values(reader) == 0)
