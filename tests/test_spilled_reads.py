"""Reading what has spilled: which I/O errors cost a copy, and how much memory a large read may take."""

import contextlib
import threading
import time

import numpy as np
import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually
from support.needs import need

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from drills.waiters import pinned
from faultkit import Fleet, out_of_descriptors


def noise(seed, size):
    return np.random.default_rng(seed).bytes(size)


@treadle.remote
class Maker:
    """What an actor returns is never computed again, so a read succeeds only if a copy has been kept."""

    def make(self, seed, size):
        return noise(seed, size)


@contextlib.contextmanager
def driving(**options):
    with Fleet(**options) as fleet:
        treadle.init(address=fleet.start()[0].address)
        try:
            yield fleet
        finally:
            treadle.shutdown()


def spilled_on(holder, count, size):
    """Only copies, on the disk of a holder whose store has 1 MiB. The first has been read, so the links are open."""
    maker = pinned(Maker, holder, copies=1).remote()
    refs = [maker.make.remote(seed, size) for seed in range(count + 1)]
    last = maker.make.remote(0, 2 * MIB)
    treadle.wait([*refs, last], num_returns=count + 2, fetch_local=False)
    eventually(lambda: holder.metrics()["store_memory_bytes"] == 0)
    treadle.get(refs.pop())
    return refs


def read_through(fault, seconds, refs):
    """Starts to get `refs` while the fault is there, and ends the fault after `seconds`."""
    with contextlib.ExitStack() as stack:
        stack.enter_context(fault)
        timer = threading.Timer(seconds, stack.close)
        timer.start()
        try:
            return treadle.get(refs, timeout=30)
        finally:
            timer.join()


def test_a_node_with_no_free_descriptor_keeps_its_spilled_copies():
    with driving() as fleet:
        [holder] = fleet.start(object_store_memory="1MiB")
        refs = spilled_on(holder, 8, 300 * KIB)
        assert read_through(out_of_descriptors(holder.pid), 2, refs) == [noise(seed, 300 * KIB) for seed in range(8)]
        assert holder.metrics()["corrupt_copies_total"] == 0


def test_a_disk_whose_reads_fail_for_a_while_keeps_its_copies():
    @contextlib.contextmanager
    def failing(disk):
        disk.fail_reads()
        yield
        disk.resume()

    need(disk=True)
    with driving() as fleet:
        disk = fleet.add_disk(64 * MIB)
        [holder] = fleet.start(object_store_memory="1MiB", dir=disk.path / "node")
        refs = spilled_on(holder, 8, 300 * KIB)
        assert read_through(failing(disk), 8, refs) == [noise(seed, 300 * KIB) for seed in range(8)]
        assert holder.metrics()["corrupt_copies_total"] == 0


@pytest.mark.parametrize("harm", ["deleted", "truncated"])
def test_a_missing_or_short_spill_file_condemns_its_copy(harm):
    with driving() as fleet:
        [holder] = fleet.start(object_store_memory="1MiB")
        refs = spilled_on(holder, 8, 300 * KIB)
        for path in holder.folder.glob("spill/*"):
            path.unlink() if harm == "deleted" else path.write_bytes(b"")
        began = time.monotonic()
        with pytest.raises(treadle.exceptions.ObjectLostError):
            treadle.get(refs, timeout=60)
        assert time.monotonic() - began <= 30
        assert holder.metrics()["corrupt_copies_total"] > 0
