"""A slow machine does not set a job's time, and a task that is merely long does not run twice."""

import contextlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.needs import need
from support.signals import Gate
from support.tasks import Keeper, after

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from bench.throttle import slowed
from drills.losses import seeded_bytes
from drills.packet_loss import make, states
from drills.shuffle import Shuffle
from drills.waiters import pinned
from faultkit import Fleet
from support.fleets import connected_fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

# This is more than twice the time that it takes to detect a single slow machine.
TIME_FOR_A_FALSE_ALARM_S = 4


def start_long_task(node, gate, **options):
    """Starts a task that begins on `node` but may move, and that ends when its gate is opened."""
    strategy = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
    ref = after.options(scheduling_strategy=strategy, **options).remote(gate, "done")
    gate.wait_for()
    return ref


def give_spare_cpu_time(nodes):
    """A node is slow only beside peers that are fast, so on a busy machine these go before other processes."""
    for node in nodes:
        with contextlib.suppress(PermissionError, FileNotFoundError):
            Path(f"/proc/{node.pid}/autogroup").write_text("-20")


@contextlib.contextmanager
def punctually_slowed(node):
    """The throttle's thread inherits this one's policy. If it woke late, the node would hardly be slowed."""
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(PermissionError):
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        stack.enter_context(slowed(node.pid))
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
        yield


def test_only_the_idempotent_tasks_on_a_slow_node_that_may_be_retried_are_started_again(tmp_path):
    with connected_fleet(4, cpus=2) as fleet:
        give_spare_cpu_time(fleet.members)
        _, healthy, _, slow = fleet.members
        gates = movable, not_retryable, merely_long, default = [Gate(tmp_path / name) for name in "abcd"]
        refs = [
            start_long_task(slow, movable, idempotent=True),
            start_long_task(slow, not_retryable, idempotent=True, max_retries=0),
            start_long_task(healthy, merely_long, idempotent=True),
            start_long_task(slow, default, num_cpus=0),
        ]
        with punctually_slowed(slow):
            _, backup = movable.wait_for(2)
            assert backup not in [worker.pid for worker in slow.workers()]
            eventually(lambda: states(healthy)[slow.node_id] == "degraded")
        eventually(lambda: set(states(healthy).values()) == {"alive"})
        for gate in gates:
            gate.open()
        assert treadle.get(refs) == ["done"] * 4
        assert [len(gate.arrivals()) for gate in gates] == [2, 1, 1, 1]
        assert [node.metrics()["found_slow_total"] for node in fleet.members] == [0, 0, 0, 1]


@pytest.mark.usefixtures("idempotent_job")
def test_nothing_runs_twice_when_every_node_is_equally_slow(tmp_path):
    with connected_fleet(4, cpus=2) as fleet:
        gates = [Gate(tmp_path / node.node_id) for node in fleet.members]
        refs = list(map(start_long_task, fleet.members, gates))
        with slowed(*(node.pid for node in fleet.members)):
            time.sleep(TIME_FOR_A_FALSE_ALARM_S)
        for gate in gates:
            gate.open()
        assert treadle.get(refs) == ["done"] * 4
        assert [len(gate.arrivals()) for gate in gates] == [1] * 4
        assert fleet.total("found_slow_total") == 0


def test_copies_go_round_a_slow_link_that_loses_nothing():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        home, *_, slow = fleet.start(5)
        fleet.network.throttle(slow.host, mbit_s=8)
        Shuffle(240, seed=1).run(home)
        assert fleet.total("transfers_hedged_total") > 0
        assert fleet.total("links_stalled_total") == fleet.total("found_slow_total") == 0


def test_reads_turn_from_a_slow_link_to_the_other_copy():
    with connected_fleet(5, networked=True) as fleet:
        (reader, *makers), slow, size = fleet.members, fleet.members[-1], 2 * MIB
        refs = [pinned(make, node).remote(size) for node in makers * 12]
        treadle.wait(refs, num_returns=len(refs), fetch_local=False)
        fleet.network.throttle(slow.host, mbit_s=8)
        assert treadle.get(refs) == [seeded_bytes(size, size)] * len(refs)
        assert reader.metrics()["transfers_hedged_total"] > 0
        assert fleet.total("links_stalled_total") == 0


def test_a_read_is_at_full_speed_again_soon_after_its_slow_link_has_recovered():
    """Several senders overflow the slow link's queue, and BBR then keeps each of them to the rate that it had."""
    with connected_fleet(5, networked=True) as fleet, ThreadPoolExecutor() as threads:
        (reader, *makers), size = fleet.members, 6 * MIB
        refs = [pinned(make, node).options(copies=1).remote(size) for node in makers]
        treadle.wait(refs, num_returns=len(refs), fetch_local=False)
        fleet.network.throttle(reader.host, mbit_s=4)
        reads = [threads.submit(treadle.get, ref, timeout=60) for ref in refs]
        time.sleep(12)
        fleet.network.unthrottle(reader.host)
        assert not wait(reads, timeout=5).not_done
        assert [read.result() for read in reads] == [seeded_bytes(size, size)] * len(refs)


def test_a_link_that_has_stalled_keeps_no_estimate_of_its_rate():
    """BBR would otherwise learn the rate of the stall, and could pause for many seconds after the stall has ended."""
    with connected_fleet(2, networked=True) as fleet:
        _, holder = fleet.members

        def backlogs():
            with holder.host.entered():
                sockets = subprocess.check_output(["ss", "--tcp", "--info", "--oneline"], text=True)
            return [line for line in sockets.splitlines() if "notsent:" in line]

        first, second = (pinned(make, holder).options(copies=1).remote(32 * MIB) for _ in range(2))
        treadle.get(first)
        treadle.wait([second], fetch_local=False)
        fleet.network.drop_large_packets(holder.host, way="out")
        second.future()
        eventually(lambda: any("bbr:(bw:0bps" in line or "bbr" not in line for line in backlogs()))


def test_a_node_whose_link_is_very_slow_and_full_is_not_given_up_on():
    """The probes wait behind the transfers. The tasks have no retry, so they fail if their node is given up on."""
    with connected_fleet(3, networked=True) as fleet:
        *others, slow = fleet.members
        makers = [slow] * 2 + others * 19
        fleet.network.throttle(slow.host, mbit_s=1)
        refs = [pinned(make, node).options(max_retries=0).remote(MIB) for node in makers]
        with contextlib.suppress(treadle.exceptions.GetTimeoutError):
            treadle.get(refs, timeout=35)
        fleet.network.unthrottle(slow.host)
        assert treadle.get(refs, timeout=60) == [seeded_bytes(MIB, MIB)] * len(refs)
        assert fleet.total("peers_given_up_total") == 0


def test_a_node_that_is_reached_only_through_a_slow_and_full_link_is_not_given_up_on(gate):
    """The relay's own tasks fill its main connection, and the task has no retry."""
    with connected_fleet(3, networked=True) as fleet:
        home, relay, far = fleet.members
        ref = pinned(after, far, max_retries=0).remote(gate, "finished")
        keeper = pinned(Keeper, relay).remote()
        treadle.get(keeper.pid.remote())
        gate.wait_for()
        fleet.network.throttle(relay.host, mbit_s=4)
        backlog = [keeper.add.remote(seeded_bytes(seed, 50_000)) for seed in range(300)]
        fleet.network.cut([home.host], [far.host])
        assert not treadle.wait([ref], timeout=17)[0]
        fleet.network.unthrottle(relay.host)
        gate.open()
        assert treadle.get([ref, *backlog])[0] == "finished"
