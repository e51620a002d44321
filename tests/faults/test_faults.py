"""Runs every fault drill at a small size, on real processes. `bench/faults.py` runs them large, and times the job.

The drills check that readers get the exact bytes, that every waiter learns of a loss within 30 s, and that saved
objects survive one failure.
"""

import contextlib
import os
import signal
import sys
import threading
import time

import psutil
import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually, living_node_ids
from support.needs import need
from support.processes import driver, has_few_spare_stacks
from support.signals import Gate
from support.tasks import Keeper, echo

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from drills import copies, losses, partial_partitions, queued_readers
from drills.faults import FAULTS
from drills.main_job import drill
from drills.waiters import pinned
from faultkit import Fleet, flip_in_memory
from support.fleets import connected_fleet
from treadle import _daemon
from treadle.exceptions import ActorUnavailableError, OutOfDiskError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@pytest.mark.parametrize("name", FAULTS)
def test_the_main_job_is_right_after(name):
    fault = FAULTS[name]
    need(fault.networked, fault.spilling)
    drill(fault, nodes=5, size=160)


@pytest.mark.parametrize(
    ("how", "whose"), [*((how, "any") for how in losses.NODE_FAULTS), ("killed", "driver's"), ("frozen", "driver's")]
)
def test_what_cannot_be_recomputed_survives_any_one_failure(how, whose):
    with connected_fleet(4, networked="cut" in how) as fleet:
        copies.survive(how, whose, fleet)


def test_copies_are_repaired_between_ten_kills():
    with connected_fleet(12) as fleet:
        copies.kill_one_by_one(10, 1.5, fleet)


def test_a_drain_moves_every_copy_first():
    with connected_fleet(6) as fleet:
        copies.drain(fleet)


# A partition in both directions is covered by the test of healing, below.
@pytest.mark.parametrize("how", ["process-killed", "killed", "process-frozen", "frozen", "cut-in", "cut-out"])
def test_every_waiter_is_told_of_a_lost_owner_in_thirty_seconds(how):
    with connected_fleet(3, networked="cut" in how) as fleet:
        losses.lose_owner(how, fleet)


@pytest.mark.parametrize("how", ["killed", "frozen"])
def test_every_waiter_is_told_of_a_lost_last_copy_in_thirty_seconds(how):
    with connected_fleet(3) as fleet:
        losses.lose_last_copy(how, fleet)


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_damaged_copy_from_a_stalled_disk_does_not_start_the_thirty_seconds_again(nodes):
    need(disk=True)
    with Fleet(object_store_memory="1MiB") as fleet:
        disks = [fleet.add_disk(64 * MIB) for _ in range(nodes)]
        first, *_ = (fleet.start(dir=disk.path / "node")[0] for disk in disks)
        treadle.init(address=first.address)
        try:
            losses.lose_to_disks(disks, fleet)
        finally:
            treadle.shutdown()


def test_readers_whose_turn_is_far_off_are_told_in_thirty_seconds():
    need(networked=True, disk=True)
    with Fleet(networked=True) as fleet:
        try:
            print(queued_readers.wait_behind_a_disk_and_a_partition(fleet))
        finally:
            treadle.shutdown()


def test_every_reader_reads_around_a_partition_that_the_owner_does_not_see():
    with connected_fleet(3, networked=True) as fleet:
        print(partial_partitions.read_around_a_partition(fleet))


@pytest.mark.parametrize("slowly", [False, True], ids=["quickly", "slowly"])
def test_a_long_get_that_reads_around_a_partition_still_hears_of_a_loss_further_on(slowly):
    with connected_fleet(4, networked=True) as fleet:
        print(partial_partitions.get_with_a_loss_behind_a_partition(slowly, fleet))


def test_a_long_get_reads_around_a_partition_in_thirty_seconds_though_its_turn_is_far_off():
    with connected_fleet(3, networked=True) as fleet:
        print(partial_partitions.get_with_a_partition_far_ahead(fleet))


def test_a_long_get_reads_ahead_around_a_partition_whose_silence_it_never_saw():
    with connected_fleet(3, networked=True) as fleet:
        partial_partitions.get_with_a_bypassed_partition_far_ahead(fleet)


def test_a_relayed_read_does_not_wait_behind_a_large_value_of_the_relays_own():
    with connected_fleet(2, networked=True) as fleet:
        partial_partitions.read_through_a_busy_relay(fleet)


def test_an_actor_that_was_sent_to_a_silent_node_is_unavailable_until_that_is_back():
    with connected_fleet(1) as fleet:
        [silent] = fleet.start()
        eventually(lambda: silent.node_id in living_node_ids())
        silent.freeze()
        there = Keeper.options(scheduling_strategy=NodeAffinitySchedulingStrategy(silent.node_id, soft=True))
        waits, moves = there.remote(), there.options(max_restarts=1).remote()
        with pytest.raises(ActorUnavailableError):
            treadle.get(waits.pid.remote(), timeout=30)
        treadle.get(moves.pid.remote(), timeout=30)
        silent.thaw()

        def answers():
            with contextlib.suppress(ActorUnavailableError):
                return treadle.get(waits.pid.remote(), timeout=30)

        eventually(answers)


def test_a_task_does_not_wait_for_a_worker_that_a_stalled_disk_keeps_from_starting():
    need(disk=True)
    with connected_fleet(1) as fleet:
        disk = fleet.add_disk(16 * MIB)
        [stalling] = fleet.start(dir=disk.path / "node")
        eventually(lambda: stalling.node_id in living_node_ids())
        disk.stall()
        spread = echo.options(scheduling_strategy="SPREAD")
        assert treadle.get([spread.remote(number) for number in range(20)], timeout=20) == list(range(20))
        disk.resume()
        assert stalling.metrics()["workers_started_total"] > 0


def test_the_threads_that_waited_for_a_stalled_disk_leave_no_stacks_behind():
    need(disk=True)
    with connected_fleet(1) as fleet:
        disk = fleet.add_disk(64 * MIB)
        [stalling] = fleet.start(dir=disk.path / "node", object_store_memory="1MiB")
        eventually(lambda: stalling.node_id in living_node_ids())
        spilled = queued_readers.made_on(stalling, [MIB] * 32)
        eventually(lambda: stalling.metrics()["store_memory_bytes"] <= MIB)
        node = psutil.Process(stalling.pid)

        disk.stall()
        spilled.clear()
        eventually(lambda: node.num_threads() >= 16)
        disk.resume()
        eventually(lambda: node.num_threads() <= 8)
        eventually(lambda: has_few_spare_stacks(node))


@pytest.mark.parametrize("reader", ["get", "task"])
def test_what_is_lost_in_the_middle_of_a_long_read_is_computed_again(reader):
    """The holder is killed after 20 s, when the read has already lasted as long as the deadline for failing reads."""
    with connected_fleet(2, networked=True) as fleet:
        near, far = fleet.members
        there = NodeAffinitySchedulingStrategy(far.node_id, soft=True)
        ref = treadle.remote(losses.seeded_bytes).options(copies=1, scheduling_strategy=there).remote(0, 40 * MIB)
        treadle.wait([ref], fetch_local=False)
        fleet.network.throttle(far.host, mbit_s=8)
        killing = threading.Timer(20, fleet.kill, [far])
        killing.start()
        outcome = ref if reader == "get" else pinned(echo, near).remote(ref)
        assert treadle.get(outcome, timeout=60) == losses.seeded_bytes(0, 40 * MIB)
        assert not far.is_running()
        killing.join()


def test_a_failed_read_long_ago_does_not_count_against_a_task(tmp_path):
    """The task's input is corrupted and computed again twice: before a long first attempt, and before the second."""
    gate, content = Gate(tmp_path / "gate"), losses.seeded_bytes(0, 200 * KIB)

    @treadle.remote(retry_exceptions=True)
    def fail_once(value):
        gate.hold()
        assert len(gate.arrivals()) > 1
        return len(value)

    with connected_fleet(1) as fleet:
        ref = treadle.remote(losses.seeded_bytes).remote(0, len(content))
        treadle.wait([ref], fetch_local=False)
        assert flip_in_memory(fleet.members[0].pid, content[1000:1032])
        outcome = fail_once.remote(ref)
        gate.wait_for()
        time.sleep(31)
        assert flip_in_memory(fleet.members[0].pid, content[1000:1032])
        gate.open()
        assert treadle.get(outcome, timeout=30) == len(content)
        assert fleet.total("corrupt_copies_total") == 2


def test_calls_that_may_be_retried_wait_for_a_restart_that_waits_for_a_lease():
    """A refused connection proves a death only on loopback, so here the old instance's lease has to run out first."""

    @treadle.remote(max_restarts=1, max_task_retries=1)
    class Restartable:
        def node(self):
            return treadle.get_runtime_context().get_node_id()

    with connected_fleet(3, networked=True) as fleet:
        host = fleet.members[-1]
        actor = Restartable.options(
            scheduling_strategy=NodeAffinitySchedulingStrategy(host.node_id, soft=True)
        ).remote()
        assert treadle.get(actor.node.remote()) == host.node_id
        fleet.kill(host)
        assert treadle.get(actor.node.remote(), timeout=30) != host.node_id


def test_both_sides_of_a_partition_are_told_and_carry_on_when_it_heals():
    with connected_fleet(4, networked=True) as fleet:
        losses.heal(20, fleet)


def test_a_ref_outlives_its_lender_while_its_borrower_cannot_reach_the_owner():
    """The partition outlasts the time for which a healthy cluster keeps a dead process's borrows."""
    content = losses.seeded_bytes(0, 200 * KIB)
    with connected_fleet(3, networked=True) as fleet:
        home, between, beyond = fleet.members
        borrower = pinned(Keeper, beyond).remote()
        lender = pinned(Keeper, between).remote(borrower, [treadle.put(content)])
        pid, _ = treadle.get([lender.pid.remote(), borrower.pid.remote()])
        time.sleep(2)  # The lender needs time to register its borrow, so that nothing else keeps the object.
        fleet.network.cut([home.host], [beyond.host])
        treadle.get(lender.call.remote(lambda items: treadle.get(items[0].add.remote(items[1]))), timeout=10)
        # Without this, the borrower's node would reach the owner through the node between them.
        fleet.network.cut([between.host], [beyond.host])
        os.kill(pid, signal.SIGKILL)
        time.sleep(35)
        fleet.heal()
        time.sleep(losses.HEALS_IN_S)
        assert treadle.get(borrower.call.remote(lambda items: treadle.get(items[0][0])), timeout=30) == content


SLOW_DRIVER = """
    import os, time

    @treadle.remote
    def pass_back(refs):
        return treadle.get(refs[0])

    treadle.init(address={address!r})
    node = treadle.get_runtime_context().get_node_id()
    value = os.urandom(4 << 20)
    later = treadle.remote(time.sleep).remote(1)
    borrower = pass_back.remote([later])
    time.sleep(0.5)
    same = treadle.get(pass_back.remote([treadle.put(value)]), timeout=60) == value
    treadle.get(borrower)
    say(same, treadle.get_runtime_context().get_node_id() == node)
    input()
"""


STRANDED_DRIVER = """
    import time
    treadle.init(address="{address}")
    add = treadle.remote(lambda left, right: left + right)
    say(treadle.get(add.remote(0, 1)))
    input()
    total = add.remote(add.remote(1, 2), 3)
    try:
        treadle.wait([total])
    except treadle.exceptions.ObjectLostError:
        say("lost")
    input()
    time.sleep(5)
    say(treadle.get(total, timeout=30))
    input()
"""


def test_a_driver_that_reaches_no_node_is_told_so_and_its_tasks_run_after_the_heal():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        first, *others = fleet.start(2)
        laptop = fleet.network.add_host()
        script = STRANDED_DRIVER.format(address=first.address)
        with laptop.entered(), driver(script, fleet.remote_environment()) as stranded:
            assert stranded.hear() == "1"
            fleet.network.cut([laptop], [node.host for node in (first, *others)])
            stranded.resume()
            assert stranded.hear() == "lost"
            fleet.network.heal()
            stranded.resume()
            assert stranded.hear() == "6"


def test_a_driver_on_a_slow_link_is_not_taken_for_silent():
    """The value takes four seconds each way, and everything else waits behind it."""
    need(networked=True)
    with Fleet(networked=True) as fleet:
        first, *_ = fleet.start(3)
        laptop = fleet.network.add_host()
        fleet.network.throttle(laptop, mbit_s=8)
        with laptop.entered(), driver(SLOW_DRIVER.format(address=first.address), fleet.remote_environment()) as slow:
            assert slow.hear() == "True True"
            assert fleet.total("peers_suspected_total") == 0


def test_a_detached_node_outlives_a_disk_too_full_for_its_log(monkeypatch):
    need(disk=True)
    with Fleet() as fleet:
        disk = fleet.add_disk(16 * MIB)
        monkeypatch.setenv("TREADLE_HOME", str(disk.path / "home"))
        address = _daemon.run("up", "--cpus=1", "--object-store-memory=1MiB", f"--python={sys.executable}").split()[-1]
        try:
            treadle.init(address=address)
            kept = treadle.put(bytes(200 * KIB))
            treadle.wait([kept])
            # The log is emptied, because a line would still fit on a full disk while the log's last block had room.
            os.truncate(next(disk.path.glob("home/*/node.log")), 0)
            disk.fill()
            with pytest.raises(OutOfDiskError):
                treadle.get(treadle.put(bytes(2 * MIB)), timeout=30)
            assert treadle.get(kept, timeout=30) == bytes(200 * KIB)
        finally:
            treadle.shutdown()
            _daemon.run("down")


@pytest.mark.parametrize("networked", [False, True], ids=["one machine", "several"])
def test_what_a_full_node_makes_is_kept_on_two_others(networked):
    @treadle.remote
    class Doubler:
        def double(self, value):
            return value * 2

    need(networked, disk=True)
    with Fleet(networked=networked) as fleet:
        disk = fleet.add_disk(64 * MIB)
        [full] = fleet.start(dir=disk.path / "node", object_store_memory="1MiB", resources="full=1")
        others = fleet.start(2)
        with treadle.init(address=full.address):
            doubler, value = Doubler.options(resources={"full": 1}).remote(), os.urandom(2 * MIB)
            treadle.get(doubler.double.remote(1))
            disk.fill()
            refs = [treadle.put(value), doubler.double.remote(value)]
            treadle.wait(refs, num_returns=2, timeout=60, fetch_local=False)
            assert all(node.metrics()["store_memory_bytes"] >= 6 * MIB for node in others)
            fleet.kill(others[0])
            assert treadle.get(refs, timeout=30) == [value, value * 2]


def test_tasks_in_a_full_cluster_get_errors_although_a_node_that_nobody_watches_is_silent():
    need(networked=True, disk=True)
    make = treadle.remote(max_retries=0)(lambda: bytes(2 * MIB))
    with Fleet(networked=True, object_store_memory="8MiB") as fleet:
        disk = fleet.add_disk(64 * MIB)
        fleet.start(1, dir=disk.path / "first")
        fleet.power_off(fleet.start(1)[0].host)
        # The nodes that join after this hear of the silent node only as gossip, and are given time to forget it.
        time.sleep(17)
        nodes = [fleet.start(1, dir=disk.path / f"node-{number}")[0] for number in range(6)]
        time.sleep(17)
        disk.fill()
        with treadle.init(address=nodes[-1].address):
            refs = [make.remote() for _ in range(60)]
            assert not treadle.wait(refs, num_returns=len(refs), timeout=50)[1]
            for ref in refs:
                with contextlib.suppress(treadle.exceptions.OutOfDiskError):
                    assert treadle.get(ref) == bytes(2 * MIB)
