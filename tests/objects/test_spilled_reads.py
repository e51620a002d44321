"""Reading spilled objects: which I/O errors make a node drop a copy, and how much memory a large read may take."""

import contextlib
import os
import signal
import threading
import time

import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually
from support.needs import need
from support.signals import Gate, Log
from support.tasks import Keeper

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from drills import spilled
from drills.spilled import OVERHEAD, STORE, Maker, noise
from drills.waiters import pinned
from faultkit import out_of_descriptors
from support.fleets import connected_fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


def spilled_on(holder, count, size):
    """Makes objects whose only copy is on the disk of `holder`, which must have a store of 1 MiB.

    One extra object is read first, so that the links to the holder are already open.
    """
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
    with connected_fleet(1) as fleet:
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
    with connected_fleet(1) as fleet:
        disk = fleet.add_disk(64 * MIB)
        [holder] = fleet.start(object_store_memory="1MiB", dir=disk.path / "node")
        refs = spilled_on(holder, 8, 300 * KIB)
        assert read_through(failing(disk), 8, refs) == [noise(seed, 300 * KIB) for seed in range(8)]
        assert holder.metrics()["corrupt_copies_total"] == 0


@pytest.mark.parametrize("harm", ["deleted", "truncated"])
def test_a_missing_or_short_spill_file_makes_the_node_drop_its_copy(harm):
    with connected_fleet(1) as fleet:
        [holder] = fleet.start(object_store_memory="1MiB")
        refs = spilled_on(holder, 8, 300 * KIB)
        for path in holder.folder.glob("spill/*"):
            path.unlink(missing_ok=True) if harm == "deleted" else path.write_bytes(b"")
        began = time.monotonic()
        with pytest.raises(treadle.exceptions.ObjectLostError):
            treadle.get(refs, timeout=60)
        assert time.monotonic() - began <= 30
        assert holder.metrics()["corrupt_copies_total"] > 0


@pytest.mark.parametrize(
    ("how", "count", "size", "readers"),
    [("task", 60, 7 * MIB, 1), ("get", 1500, 280 * KIB, 1), ("task", 60, 7 * MIB, 0), ("get", 50, 5 * MIB, 4)],
    ids=["a task", "a get of small objects", "on the holder", "many readers"],
)
def test_no_node_holds_a_large_read_in_its_memory(how, count, size, readers):
    with connected_fleet(1, object_store_memory=STORE) as fleet:
        holder, *others = fleet.start(1 + readers)
        peaks = spilled.read(holder, others or [holder], how, count, size)
        assert max(peaks.holder, peaks.reader) <= STORE + OVERHEAD, peaks


def test_many_processes_on_the_holder_read_small_objects_within_its_limit():
    with connected_fleet(1, object_store_memory=STORE) as fleet:
        [holder] = fleet.start()
        peaks = spilled.read(holder, [holder] * 8, "get", 400, 280 * KIB)
        assert peaks.holder <= STORE + OVERHEAD, peaks


def test_an_object_far_larger_than_the_credit_is_served_in_ranges():
    with connected_fleet(1, object_store_memory=STORE) as fleet:
        holder, reader = fleet.start(2)
        peaks = spilled.read(holder, [reader], "task", 1, 300 * MIB)
        assert peaks.holder <= STORE + OVERHEAD and peaks.reader <= 300 * MIB + OVERHEAD, peaks


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_inputs_are_read_again_when_the_worker_that_they_were_streamed_to_is_lost(signal_number):
    with connected_fleet(1, object_store_memory=STORE) as fleet:
        holder, reader = fleet.start(2)
        refs, sums = spilled.spill(holder, 100, 4 * MIB)
        worker = treadle.get(pinned(treadle.remote(lambda: os.getpid()), reader).remote())
        task = pinned(spilled.sum_arguments, reader).remote(*refs)
        eventually(lambda: reader.metrics()["fetched_bytes_total"] > 0)
        os.kill(worker, signal_number)
        try:
            assert treadle.get(task, timeout=60) == sums
            assert spilled.memory(reader, "VmHWM") <= STORE + OVERHEAD
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(worker, signal.SIGKILL)


@treadle.remote
def hold(started, gate, *values):
    started.add()
    gate.hold()
    return sum(map(len, values))


def test_tasks_are_admitted_by_the_size_of_their_inputs():
    with connected_fleet(1, object_store_memory=STORE, cpus=4) as fleet:
        refs, _ = spilled.spill(fleet.members[0], 3, 40 * MIB)
        started, gate = Log(fleet.folder / "started"), Gate(fleet.folder / "gate")
        # The first task's inputs are larger than the store. The second needs no other object, but the third does.
        tasks = [hold.remote(started, gate, *inputs) for inputs in (refs[:2], refs[:1], refs[2:])]
        started.wait_for(2)
        small = hold.options(num_cpus=0).remote(started, gate)
        started.wait_for(3)
        time.sleep(2)
        assert len(started.lines()) == 3
        gate.open()
        assert treadle.get([*tasks, small], timeout=60) == [80 * MIB, 40 * MIB, 40 * MIB, 0]


def test_a_task_with_large_inputs_can_wait_for_another():
    @treadle.remote
    def outer(value, refs):
        return len(value) + treadle.get(treadle.remote(lambda other: len(other)).remote(refs[0]))

    with connected_fleet(1, object_store_memory=STORE) as fleet:
        refs, _ = spilled.spill(fleet.members[0], 2, 50 * MIB)
        assert treadle.get(outer.remote(refs[0], refs[1:]), timeout=60) == 100 * MIB


def test_an_actor_goes_elsewhere_when_a_stalled_disk_keeps_its_worker_from_starting():
    need(disk=True)
    with connected_fleet(1) as fleet:
        disk = fleet.add_disk(64 * MIB)
        [stalled] = fleet.start(dir=disk.path / "node")
        eventually(lambda: len(treadle.nodes()) == 2)
        disk.stall()
        there = NodeAffinitySchedulingStrategy(stalled.node_id, soft=True)
        assert treadle.get(Keeper.options(scheduling_strategy=there).remote(7).all.remote(), timeout=30) == [7]


def test_a_node_spills_only_once_its_store_is_four_fifths_full():
    with connected_fleet(1, object_store_memory="100MiB") as fleet:
        [node], refs = fleet.members, []

        def fill_to(percent):
            refs.extend(treadle.put(noise(seed, 2 * MIB)) for seed in range(len(refs), percent // 2))
            treadle.wait(refs, num_returns=len(refs))

        fill_to(76)
        assert not list(node.folder.glob("spill/*"))
        assert node.metrics()["store_memory_bytes"] >= 76 * MIB
        fill_to(84)
        eventually(lambda: node.metrics()["store_memory_bytes"] <= 80 * MIB)
        assert treadle.get(refs) == [noise(seed, 2 * MIB) for seed in range(len(refs))]
