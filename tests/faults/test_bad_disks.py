"""A bad disk, or a flipped bit, costs only the bytes that are bad."""

import contextlib
import random
import time

import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.needs import need

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from drills import repair
from drills.waiters import pinned
from faultkit import Fleet
from faultkit.corruption import flip_in_memory, flip_on_disk
from treadle.exceptions import ObjectLostError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

COUNT = 8


@pytest.fixture
def fleet():
    with Fleet() as fleet:
        try:
            yield fleet
        finally:
            treadle.shutdown()


def value(index, size=300_000):
    return random.Random(index).randbytes(size)


@treadle.remote(num_cpus=0, resources={"n0": 0.1})
class Maker:
    """An actor's results cannot be computed again."""

    @treadle.method(num_returns=COUNT)
    def many(self):
        return tuple(value(index) for index in range(COUNT))

    def one(self, index):
        return value(index, 2 * MIB)


def save(refs):
    assert not treadle.wait(refs, num_returns=len(refs), timeout=60, fetch_local=False)[1]
    return refs


def save_neighbours_on_two_nodes(fleet, store):
    nodes = [fleet.start(resources=f"n{index}=1", object_store_memory=store)[0] for index in range(2)]
    treadle.init(address=nodes[0].address)
    return nodes, save(Maker.remote().many.remote())


def damage(node, index):
    sample = value(index)[5000:5064]
    assert flip_in_memory(node.pid, sample) + flip_on_disk(node.folder, sample)


def is_right_on(node, ref, index):
    check = treadle.remote(resources={f"n{node}": 0.1})(lambda data: data == value(index))
    return treadle.get(check.remote(ref), timeout=40)


@pytest.mark.parametrize("store", ["100MiB", "1MiB"], ids=["in memory", "on disk"])
def test_two_copies_that_are_damaged_in_different_objects_lose_nothing_and_mend_each_other(fleet, store):
    nodes, refs = save_neighbours_on_two_nodes(fleet, store)
    damage(nodes[0], 0)
    damage(nodes[1], 1)
    assert all(is_right_on(index % 2, ref, index) for index, ref in enumerate(refs))

    fleet.start(1)
    eventually(lambda: repair.all_are_alive(fleet))
    fleet.kill(nodes[1])
    assert treadle.get(refs, timeout=40) == [value(index) for index in range(COUNT)]


def test_an_object_that_is_damaged_in_both_copies_is_lost_alone(fleet):
    nodes, refs = save_neighbours_on_two_nodes(fleet, "100MiB")
    damage(nodes[0], 2)
    damage(nodes[1], 2)
    with pytest.raises(ObjectLostError) as raised:
        treadle.get(refs[2], timeout=40)
    assert raised.value.is_final

    # Its neighbours outlive both of their first holders.
    for node in nodes:
        fleet.restart(node)
        eventually(lambda: repair.all_are_alive(fleet))
    others = [index for index in range(COUNT) if index != 2]
    assert treadle.get([refs[index] for index in others], timeout=40) == [value(index) for index in others]
    with pytest.raises(ObjectLostError):
        treadle.get(refs[2], timeout=40)
    assert treadle.get(refs[3], timeout=40) == value(3)


def test_the_copies_on_a_disk_that_cannot_be_read_are_made_again_and_are_not_deleted(fleet):
    need(disk=True)
    disk = fleet.add_disk(200 * MIB)
    [first] = fleet.start(resources="n0=1")
    [second] = fleet.start(dir=disk.path / "node", object_store_memory="1MiB")
    treadle.init(address=second.address)
    maker = Maker.remote()
    refs = save([maker.one.remote(index) for index in range(20)])
    [third] = fleet.start()
    eventually(lambda: repair.all_are_alive(fleet))

    disk.fail_reads()
    eventually(lambda: third.metrics()["stored_parts"] == 20, within_s=35)
    assert second.metrics()["stored_parts"] == 20
    fleet.restart(first)
    assert treadle.get(refs, timeout=40) == [value(index, 2 * MIB) for index in range(20)]


def test_copies_that_cannot_be_read_are_counted_as_missing_until_their_disk_recovers(fleet):
    need(disk=True)
    disk = fleet.add_disk(200 * MIB)
    [first] = fleet.start(resources="n0=1")
    fleet.start(dir=disk.path / "node", object_store_memory="1MiB")
    treadle.init(address=first.address)
    maker = Maker.remote()
    refs = save([maker.one.remote(index) for index in range(4)])
    disk.fail_reads()
    eventually(lambda: first.metrics()["under_replicated_bytes"] >= 8 * MIB, within_s=30)
    disk.resume()
    eventually(lambda: fleet.total("under_replicated_bytes") == 0)
    fleet.kill(first)
    assert treadle.get(refs, timeout=40) == [value(index, 2 * MIB) for index in range(4)]


def start_beside_a_disk(fleet):
    """Returns a disk, a node that spills everything to it, and a task that prefers that node and has one copy."""
    need(disk=True)
    disk = fleet.add_disk(200 * MIB)
    [first], [bad] = fleet.start(), fleet.start(dir=disk.path / "node", object_store_memory="1MiB")
    treadle.init(address=first.address)
    there = NodeAffinitySchedulingStrategy(bad.node_id, soft=True)
    return disk, bad, treadle.remote(copies=1, scheduling_strategy=there)(lambda index: value(index, 2 * MIB))


def assert_computed_again(refs):
    def read():
        with contextlib.suppress(ObjectLostError):
            return treadle.get(refs, timeout=40)

    assert eventually(read, within_s=45) == [value(index, 2 * MIB) for index in range(len(refs))]


def test_results_on_a_disk_that_cannot_be_read_are_computed_again_on_another_node(fleet):
    disk, _, make = start_beside_a_disk(fleet)
    refs = save([make.remote(index) for index in range(3)])
    disk.fail_reads()
    assert_computed_again(refs)


def test_a_result_that_is_spilled_to_a_disk_which_has_already_failed_is_computed_again(fleet):
    disk, _, make = start_beside_a_disk(fleet)
    [kept] = save([make.options(max_retries=0).remote(0)])
    disk.fail_reads()
    with pytest.raises(ObjectLostError):
        treadle.get(kept, timeout=40)
    # No reader may have an error first, although the disk has been unreadable for longer than a reader may wait.
    first, second, third = save([make.remote(index) for index in range(3)])
    assert treadle.get(first, timeout=40) == value(0, 2 * MIB)
    assert treadle.get(treadle.remote(len).remote(second), timeout=40) == 2 * MIB
    assert treadle.get(treadle.remote(lambda refs: len(treadle.get(refs[0]))).remote([third]), timeout=40) == 2 * MIB
    assert treadle.get([second, third], timeout=40) == [value(index, 2 * MIB) for index in (1, 2)]


def test_a_task_that_can_run_only_beside_an_unreadable_disk_is_not_run_again_at_every_read(fleet, log):
    disk, bad, _ = start_beside_a_disk(fleet)
    make = pinned(treadle.remote(copies=1)(lambda index: (log.add(), value(index, 2 * MIB))[1]), bad)
    refs = save([make.remote(index) for index in range(2)])
    disk.fail_reads()
    with pytest.raises(ObjectLostError) as raised:
        treadle.get(refs, timeout=30)
    assert not raised.value.is_final and len(log.lines()) <= 3 * len(refs)
    disk.resume()
    assert_computed_again(refs)


def test_the_result_in_the_one_file_that_cannot_be_read_is_computed_again(fleet):
    disk, bad, make = start_beside_a_disk(fleet)
    refs = save([make.remote(0)])
    [file] = (bad.folder / "spill").iterdir()
    others = save([make.options(max_retries=0).remote(index) for index in range(1, 20)])
    disk.fail_reads(file)
    assert_computed_again(refs + others)


@pytest.mark.parametrize("count", [1, 5])
def test_files_that_hang_do_not_take_the_files_that_are_read_with_them(fleet, count):
    disk, bad, _ = start_beside_a_disk(fleet)
    make, size = pinned(treadle.remote(copies=1, max_retries=0)(value), bad), 150_000
    hanging = save([make.remote(index, size) for index in range(count)])
    sound = save([make.remote(index, size) for index in range(count, 40)])
    samples = [value(index, size)[5000:5064] for index in range(count)]
    files = [file for file in (bad.folder / "spill").iterdir() if any(it in file.read_bytes() for it in samples)]
    assert len(files) == count
    disk.hang_reads(files)
    read_together = pinned(treadle.remote(num_cpus=0)(lambda *values: None), bad)
    _readers = [read_together.remote(ref, *sound) for ref in hanging for _ in range(4)]
    with pytest.raises(ObjectLostError):
        treadle.get(hanging, timeout=40)

    def read():
        with contextlib.suppress(ObjectLostError):
            return treadle.get(sound, timeout=40)

    assert eventually(read, within_s=45) == [value(index, size) for index in range(count, 40)]


def stored_bytes(fleet):
    metrics = [node.metrics() for node in fleet.answering()]
    return sum(it["store_memory_bytes"] + it["store_spilled_bytes"] for it in metrics)


@pytest.mark.parametrize("fault", ["fail_reads", "stall"])
def test_all_that_was_on_one_dead_disk_of_two_is_copied_again_although_nobody_reads_it(fault):
    need(disk=True)
    size = 100_000
    with Fleet(object_store_memory="1MiB") as fleet:
        good, bad = (fleet.add_disk(100 * MIB) for _ in range(2))
        [home], [other] = fleet.start(dir=[good.path / "node", bad.path / "node"]), fleet.start()
        with treadle.init(home.address):
            refs = save([treadle.put(value(index, size)) for index in range(200)])
            fleet.start()
            on_bad_disk = sum(file.stat().st_size for file in (bad.path / "node/spill").iterdir())
            assert on_bad_disk > 20 * size
            before = stored_bytes(fleet)
            getattr(bad, fault)()
            eventually(lambda: stored_bytes(fleet) >= before + on_bad_disk, 45)
            fleet.kill(other)
            assert treadle.get(refs) == [value(index, size) for index in range(200)]


@pytest.mark.parametrize("size", [2 * MIB, 70 * MIB], ids=["whole", "in steps"])
def test_a_repair_does_not_count_on_a_disk_that_fails_its_reads(fleet, size):
    need(disk=True)
    disk = fleet.add_disk(400 * MIB)
    first, second = fleet.start(2, object_store_memory="1MiB")
    treadle.init(first.address)
    [ref] = save([treadle.put(value(0, size))])
    [bad] = fleet.start(dir=disk.path / "node", object_store_memory="1MiB")
    eventually(lambda: len(treadle.nodes()) == 3 and not bad.metrics()["catching_up"])
    disk.fail_reads(disk.path / "node/spill")
    fleet.kill(second)
    eventually(lambda: first.metrics()["under_replicated_bytes"])
    for _ in range(30):
        assert first.metrics()["under_replicated_bytes"]
        time.sleep(0.1)
    [good] = fleet.start()
    eventually(lambda: good.metrics()["stored_parts"] and not first.metrics()["under_replicated_bytes"])
    fleet.kill(first)
    assert treadle.get(ref, timeout=60) == value(0, size)
