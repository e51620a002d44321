"""Lineage is never the cause of a full disk, and a result outlasts its node when its lineage has had to go."""

import contextlib
import os
import random

import psutil
import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually, living_node_ids
from support.needs import need
from support.processes import driver, paused
from treadle.exceptions import ObjectLostError, OutOfDiskError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from drills.waiters import pinned
from faultkit import Fleet
from support.fleets import connected_fleet


@treadle.remote(copies=1)
def shorten(data, size=200 * KIB):
    return data[:size]


def preferring(node, task):
    return task.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node.node_id, soft=True))


def stored_bytes(fleet, nodes):
    return fleet.total("store_memory_bytes", nodes) + fleet.total("store_spilled_bytes", nodes)


def put_until_refused(size):
    kept = []
    with contextlib.suppress(OutOfDiskError):
        while True:
            kept.append(treadle.put(bytes(size)))
            treadle.get(kept[-1])
    return kept


def get_eventually(ref):
    def get():
        try:
            return treadle.get(ref)
        except ObjectLostError as error:
            assert not error.is_final

    return eventually(get, within_s=60)


def stored_away_from_home(fleet, task, *arguments):
    """Returns a result that has neither of its two copies on the first node. The arguments must be stored already."""
    home, *others = fleet.members
    tries = []
    for node in others * 15:
        before = home.metrics()["stored_parts"]
        tries.append(preferring(node, task).options(copies=2).remote(*arguments))
        treadle.wait(tries[-1:], fetch_local=False)
        if home.metrics()["stored_parts"] == before:
            return tries[-1]
    raise AssertionError("Every result had a copy on the first node.")


def test_a_result_with_one_copy_outlasts_its_node_after_every_disk_has_been_full():
    need(disk=True)
    with Fleet(object_store_memory="8MiB") as fleet:
        disks = [fleet.add_disk(100 * MIB) for _ in range(3)]
        *others, doomed = (fleet.start(dir=disk.path / "node")[0] for disk in disks)
        with treadle.init(others[0].address):
            result = preferring(doomed, shorten).remote(bytes(MIB))
            treadle.wait([result], fetch_local=False)
            for disk in disks:
                disk.fill()
            put_until_refused(2 * MIB)
            for disk in disks:
                (disk.path / "filler").unlink()
            # The argument and the puts have gone, and the other nodes have something smaller.
            eventually(lambda: 0 < stored_bytes(fleet, others) < MIB)
            fleet.kill(doomed)
            assert treadle.get(result, timeout=60) == bytes(200 * KIB)


def test_a_result_with_one_copy_outlasts_its_node_after_full_disks_have_cut_its_lineage(capfd):
    need(disk=True)
    with Fleet(object_store_memory="8MiB") as fleet:
        disks = [fleet.add_disk(100 * MIB) for _ in range(3)]
        *others, doomed = (fleet.start(dir=disk.path / "node")[0] for disk in disks)
        with treadle.init(others[0].address):
            # An argument with a ref inside cannot move to the driver, so this lineage is cut.
            task = treadle.remote(copies=1)(lambda pair: pair[0][: 200 * KIB])
            result = preferring(doomed, task).remote((bytes(MIB), treadle.put(0)))
            treadle.wait([result], fetch_local=False)
            for disk in disks:
                disk.fill()
            put_until_refused(2 * MIB)
            for disk in disks:
                (disk.path / "filler").unlink()
            eventually(lambda: "With copies=1" in capfd.readouterr().err)
            # The argument and the puts have gone, and the other nodes have something smaller.
            eventually(lambda: 0 < stored_bytes(fleet, others) < MIB)
            fleet.kill(doomed)
            assert treadle.get(result, timeout=60) == bytes(200 * KIB)


@pytest.mark.parametrize("passed", [bytes, treadle.put])
def test_a_result_with_one_copy_outlasts_a_node_that_fails_before_there_is_room_for_a_spare(capfd, passed):
    with connected_fleet(2, object_store_memory="8MiB", spill_limit="16MiB") as fleet:
        _, doomed = fleet.members
        result = preferring(doomed, treadle.remote(copies=1)(lambda data: data * 20)).remote(passed(bytes(300 * KIB)))
        treadle.wait([result], fetch_local=False)
        fillers = []
        with contextlib.suppress(OutOfDiskError):
            while True:
                fillers.append(treadle.put(bytes(2 * MIB), copies=1))
                treadle.get(fillers[-1])
        fleet.kill(doomed)
        del fillers
        assert get_eventually(result) == bytes(6000 * KIB)
    assert "With copies=1" not in capfd.readouterr().err


def test_spare_copies_give_way_to_new_results():
    need(disk=True)
    with Fleet(object_store_memory="8MiB") as fleet:
        nodes = [fleet.start(dir=fleet.add_disk(32 * MIB).path / "node")[0] for _ in range(2)]
        with treadle.init(nodes[0].address):
            first = shorten.remote(bytes(MIB))
            treadle.wait([first], fetch_local=False)
            room = 2 * len(put_until_refused(2 * MIB))
            eventually(lambda: stored_bytes(fleet, nodes) < MIB)
            make = treadle.remote(copies=1)(lambda seed: random.Random(seed).randbytes(2 * MIB))
            results = [make.remote(seed) for seed in range(room // 3)]
            eventually(lambda: fleet.total("stored_parts") == 2 * (1 + len(results)))
            for seed in range(len(results), room * 3 // 4):
                results.append(make.remote(seed))
                treadle.wait(results[-1:], fetch_local=False)
            for seed, result in enumerate(results):
                assert treadle.get(result) == random.Random(seed).randbytes(2 * MIB)


def test_a_dead_disk_that_seems_full_costs_no_lineage():
    need(disk=True, networked=True)
    with Fleet(networked=True, object_store_memory="8MiB") as fleet:
        _, bad = disks = [fleet.add_disk(200 * MIB) for _ in range(2)]
        home, other = (fleet.start(dir=disk.path / "node")[0] for disk in disks)
        with treadle.init(home.address):
            result = preferring(other, shorten).remote(treadle.put(bytes(MIB)), MIB)
            treadle.wait([result], fetch_local=False)
            others = [treadle.put(bytes(2 * MIB)) for _ in range(10)]
            treadle.wait(others, num_returns=len(others))
            eventually(lambda: other.metrics()["store_memory_bytes"] <= 7 * MIB)
            bad.fill()
            bad.fail_reads()
            others += put_until_refused(2 * MIB)
            fleet.kill(other)
            bad.resume()
            assert get_eventually(result) == bytes(MIB)


def test_lineage_gives_way_on_disks_whose_reads_are_slow():
    need(disk=True)
    with Fleet(object_store_memory="8MiB") as fleet:
        disks = [fleet.add_disk(64 * MIB) for _ in range(2)]
        nodes = [fleet.start(dir=disk.path / "node")[0] for disk in disks]
        with treadle.init(nodes[0].address):
            for disk in disks:
                disk.slow_reads(3)
            results = []
            for number in range(70):
                results.append(shorten.options(copies=2).remote(bytes([number]) * (3 * MIB), 120 * KIB))
                treadle.wait(results[-1:], fetch_local=False)
            for disk in disks:
                disk.slow_reads(0)
            for number, result in enumerate(results):
                assert treadle.get(result) == bytes([number]) * (120 * KIB)


@pytest.mark.timeout(240)
def test_lineage_gives_way_on_disks_whose_reads_are_so_slow_that_they_count_as_stalled():
    need(disk=True)
    with Fleet(object_store_memory="8MiB") as fleet:
        disks = [fleet.add_disk(64 * MIB) for _ in range(2)]
        nodes = [fleet.start(dir=disk.path / "node")[0] for disk in disks]
        with treadle.init(nodes[0].address):
            for disk in disks:
                disk.slow_reads(25)
            results = []
            for number in range(30):
                results.append(shorten.options(copies=2).remote(bytes([number]) * (3 * MIB), 120 * KIB))
                assert treadle.get(results[-1]) == bytes([number]) * (120 * KIB)
            for disk in disks:
                disk.slow_reads(0)


def test_a_result_that_waits_for_a_full_disk_whose_reads_hang_goes_to_a_node_that_finds_room():
    need(disk=True)
    with Fleet(object_store_memory="8MiB") as fleet:
        hung, other = disks = [fleet.add_disk(100 * MIB) for _ in range(2)]
        home, _ = (fleet.start(dir=disk.path / "node")[0] for disk in disks)
        with treadle.init(home.address):
            kept = [pinned(shorten, home).remote(treadle.put(bytes(2 * MIB)), 2 * MIB) for _ in range(6)]
            treadle.wait(kept, num_returns=len(kept), fetch_local=False)
            hung.hang_reads(file for file in hung.path.rglob("*") if file.is_file() and file.stat().st_size >= MIB)
            for disk in disks:
                disk.fill()
            result = pinned(treadle.remote(copies=1)(lambda: bytes(9 * MIB)), home).remote()
            assert not treadle.wait([result], timeout=8, fetch_local=False)[0]
            (other.path / "filler").unlink()
            assert treadle.get(result, timeout=40) == bytes(9 * MIB)
            hung.resume()


def test_lineage_gives_way_to_several_tasks_at_once():
    need(disk=True)
    with Fleet(object_store_memory="8MiB") as fleet:
        nodes = [fleet.start(dir=fleet.add_disk(64 * MIB).path / "node")[0] for _ in range(2)]
        with treadle.init(nodes[0].address):
            task, results = shorten.options(copies=2), []
            for first in range(0, 120, 4):
                numbers = range(first, first + 4)
                results += [task.remote(bytes([number]) * (3 * MIB), 120 * KIB) for number in numbers]
                assert treadle.get(results[-4:], timeout=40) == [bytes([number]) * (120 * KIB) for number in numbers]


def test_a_rerun_that_finds_no_room_waits_for_some(log):
    need(disk=True)
    with Fleet(object_store_memory="8MiB") as fleet:
        disk = fleet.add_disk(100 * MIB)
        [home] = fleet.start(dir=disk.path / "node")
        with treadle.init(home.address):
            disk.fill()
            others = put_until_refused(MIB)
            [doomed] = fleet.start()
            eventually(lambda: doomed.node_id in living_node_ids())
            task = treadle.remote(copies=1, max_retries=1)(lambda: (log.add(), bytes(4 * MIB))[1])
            result = preferring(doomed, task).remote()
            treadle.wait([result], fetch_local=False)
            fleet.kill(doomed)
            eventually(lambda: len(log.lines()) > 3)
            others.clear()
            assert get_eventually(result) == bytes(4 * MIB)


@pytest.mark.disruptive
def test_a_result_is_computed_again_although_many_tasks_have_been_kept_since():
    with connected_fleet(4) as fleet:
        home, *doomed = fleet.members
        oldest = stored_away_from_home(fleet, treadle.remote(lambda: b"o" * 60 * KIB))
        # Each ref that a function has captured counts towards the lineage once for each of its tasks.
        refs = [treadle.put(number) for number in range(10_000)]
        step = pinned(treadle.remote(copies=1)(lambda: bytes(4 * len(refs))), home)
        later = [step.remote() for _ in range(900)]
        treadle.wait(later, num_returns=len(later), fetch_local=False)
        fleet.kill(*doomed)
        assert get_eventually(oldest) == b"o" * 60 * KIB


def test_full_disks_fail_no_task_whose_function_or_argument_is_put_only_because_the_lineage_is_large():
    need(disk=True)
    with Fleet(object_store_memory="16MiB") as fleet:
        disk = fleet.add_disk(200 * MIB)
        [node] = fleet.start(dir=disk.path / "node")
        with treadle.init(node.address):
            kept = []
            for _ in range(8):
                kept += [shorten.remote(os.urandom(95_000), 40_000) for _ in range(100)]
                treadle.wait(kept[-100:], num_returns=100, fetch_local=False)
            disk.fill()
            kept += [put_until_refused(MIB), put_until_refused(70_000)]
            table = bytes(3 * MIB)
            task = treadle.remote(lambda argument: (len(table), len(argument)))
            assert treadle.get(task.remote(bytes(95_000))) == (3 * MIB, 95_000)


PEERS = """
    import os, pathlib, time, psutil

    treadle.init(address={address!r})
    folder, large = pathlib.Path({folder!r}), treadle.remote(num_cpus=0)(lambda: bytes(200_000))

    @treadle.remote(num_cpus=0, max_concurrency=4)
    class Peer:
        def make(self):
            return treadle.wait([large.remote()], fetch_local=False)[0]

        def exchange(self, peers):
            treadle.get([peer.make.remote() for peer in peers])
            (folder / f"ready-{{os.getpid()}}").touch()
            while not (folder / "go").exists():
                time.sleep(0.05)
            for _ in range(40):
                if psutil.Process().memory_info().rss < {most_bytes}:
                    treadle.get([peer.make.remote() for peer in peers])
            (folder / f"done-{{os.getpid()}}").touch()

    peers = [Peer.remote() for _ in range(3)]
    calls = [peer.exchange.remote([other for other in peers if other is not peer]) for peer in peers]
    input()
"""


def test_workers_that_return_refs_to_each_other_go_on_in_little_memory_while_their_driver_is_paused(tmp_path):
    def workers_that_are(state):
        pids = [int(path.name.partition("-")[2]) for path in tmp_path.glob(f"{state}-*")]
        return pids if len(pids) == 3 else None

    most_bytes = 300 * MIB
    with Fleet() as fleet:
        [node] = fleet.start()
        with driver(PEERS.format(address=node.address, folder=str(tmp_path), most_bytes=most_bytes)) as job:
            eventually(lambda: workers_that_are("ready"))
            with paused(job.process):
                (tmp_path / "go").touch()
                for pid in eventually(lambda: workers_that_are("done"), within_s=60):
                    assert psutil.Process(pid).memory_info().rss < most_bytes
