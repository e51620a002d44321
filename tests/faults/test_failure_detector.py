"""Failure detection on real processes: a worker that freezes, and a node whose heartbeats pass but messages do not."""

import ctypes
import itertools
import os
import signal
import time

import psutil
import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.needs import need
from support.processes import is_gone
from support.signals import Gate, Log

if ON_RAY:
    pytest.skip("treadle_only: Ray does not notice a frozen worker", allow_module_level=True)

from drills.shuffle import Shuffle
from drills.waiters import PROMISE_S, WAIT_TO_GIVE_UP_S
from faultkit import Fleet
from treadle.exceptions import ObjectLostError, WorkerCrashedError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

# The most that a frozen worker may add to a job whose tasks are idempotent.
FROZEN_WORKER_COSTS_S = 6
# This is longer than a node takes to give up on a silent process.
LONG_S = 17
# An idle cluster must beat the promised 30 s by this much, so that a loaded cluster still keeps the promise.
SLACK_S = 5


@pytest.fixture
def node():
    """A cluster of one node with one CPU, so that a frozen worker holds the only slot."""
    with Fleet(resources='{"licence": 1}') as fleet, treadle.init(address=fleet.start()[0].address):
        yield fleet.members[0]


@treadle.remote
def pid_after(gate=None):
    if gate:
        gate.hold()
    return os.getpid()


def cost_of_a_frozen_worker(idempotent):
    return FROZEN_WORKER_COSTS_S + (0 if idempotent else WAIT_TO_GIVE_UP_S)


@pytest.mark.parametrize("idempotent", [True, False], ids=["idempotent", "default"])
@pytest.mark.parametrize("options", [{}, {"resources": {"licence": 1}}], ids=["cpu", "custom resource"])
def test_a_frozen_workers_task_and_those_behind_it_go_to_another_worker(node, tmp_path, options, idempotent):
    gate = Gate(tmp_path / "gate")
    refs = [pid_after.options(idempotent=idempotent, **options).remote(gate) for _ in range(20)]
    frozen = node.freeze_worker(gate.wait_for()[0])
    gate.open()
    assert frozen not in treadle.get(refs, timeout=cost_of_a_frozen_worker(idempotent))
    eventually(lambda: is_gone(frozen))


@pytest.mark.parametrize("idempotent", [True, False], ids=["idempotent", "default"])
def test_a_worker_that_froze_while_idle_is_passed_over_and_keeps_what_it_owns(node, idempotent):
    @treadle.remote
    def lend():
        return os.getpid(), treadle.put("kept")

    frozen, ref = treadle.get(lend.remote())
    node.freeze_worker(frozen)
    refs = [pid_after.options(idempotent=idempotent).remote() for _ in range(1000)]
    assert frozen not in treadle.get(refs, timeout=cost_of_a_frozen_worker(idempotent))
    time.sleep(LONG_S if idempotent else LONG_S - WAIT_TO_GIVE_UP_S)
    node.thaw()

    def read():
        try:
            return treadle.get(ref)
        except ObjectLostError:
            return None

    assert eventually(read) == "kept"
    assert psutil.pid_exists(frozen)


def test_a_worker_that_freezes_as_it_starts_is_replaced(tmp_path, monkeypatch):
    frozen = Log(tmp_path / "frozen")
    (tmp_path / "sitecustomize.py").write_text(
        "import os\n"
        "def freeze_the_first():\n"
        f"    if not os.path.exists({str(frozen.path)!r}):\n"
        f"        with open({str(frozen.path)!r}, 'w') as file: print(os.getpid(), file=file)\n"
        f"        os.kill(os.getpid(), {signal.SIGSTOP})\n"
        "os.register_at_fork(after_in_child=freeze_the_first)\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with Fleet() as fleet, treadle.init(address=fleet.start()[0].address):
        ref = pid_after.options(max_retries=0).remote()
        [first] = frozen.wait_for(1)
        assert treadle.get(ref, timeout=FROZEN_WORKER_COSTS_S) != int(first)


def test_a_task_that_holds_the_gil_for_long_runs_once(node, tmp_path):
    @treadle.remote
    def hold_the_gil(runs):
        runs.add()
        ctypes.PyDLL(None).sleep(LONG_S)

    runs = Log(tmp_path / "runs")
    treadle.get(hold_the_gil.remote(runs))
    assert len(runs.lines()) == 1
    assert node.metrics()["peers_suspected_total"] == 0


def test_a_task_with_no_retry_survives_a_short_freeze_and_fails_after_a_long_one(node, tmp_path):
    gates = [Gate(tmp_path / name) for name in ("short", "long")]
    ref = pid_after.options(max_retries=0).remote(gates[0])
    frozen = node.freeze_worker(gates[0].wait_for()[0])
    gates[0].open()
    time.sleep(10)
    node.thaw()
    assert [treadle.get(ref)] == gates[0].arrivals() == [frozen]

    ref = pid_after.options(max_retries=0).remote(gates[1])
    node.freeze_worker(gates[1].wait_for()[0])
    with pytest.raises(WorkerCrashedError, match="stopped answering"):
        treadle.get(ref, timeout=PROMISE_S)
    assert len(gates[1].arrivals()) == 1


def test_the_main_job_gives_the_right_answer_though_a_worker_stays_frozen():
    with Fleet() as fleet:
        home, victim, _ = fleet.start(3)
        with Shuffle(size=600, seed=1).running(home) as run:
            run.await_first_task(victim)
            victim.freeze_worker()
            run.finish()


def test_a_waiter_is_told_in_time_when_tcp_is_dropped_and_heartbeats_pass(tmp_path):
    @treadle.remote
    def slow_to_make_again(runs):
        if runs.add() > 1:
            time.sleep(10 * PROMISE_S)
        return bytes(MIB)

    need(networked=True)
    with Fleet(networked=True) as fleet, pytest.MonkeyPatch.context() as environment:
        home, *holders = fleet.start(3)
        # A local driver would move to a holder over its Unix socket, and read the object there.
        for name, value in fleet.remote_environment().items():
            environment.setenv(name, value)
        with treadle.init(address=home.address):
            there = NodeAffinitySchedulingStrategy(holders[0].node_id, soft=True)
            # The second copy must be on the other holder.
            for nth in itertools.count():
                ref = slow_to_make_again.options(scheduling_strategy=there).remote(Log(tmp_path / f"runs{nth}"))
                treadle.wait([ref], fetch_local=False)
                if holders[1].metrics()["store_memory_bytes"] >= MIB:
                    break
            for holder in holders:
                fleet.network.drop_tcp(holder.host)
            with pytest.raises(ObjectLostError):
                treadle.get(ref, timeout=PROMISE_S - SLACK_S)


def test_a_firewall_that_resets_a_nodes_links_for_a_few_seconds_costs_no_error(gate):
    need(networked=True)
    with Fleet(networked=True) as fleet:
        first, _, victim = fleet.start(3)
        with treadle.init(address=first.address):
            tied = NodeAffinitySchedulingStrategy(victim.node_id, soft=False)
            running = pid_after.options(scheduling_strategy=tied, max_retries=0).remote(gate)
            [pid] = gate.wait_for()
            fleet.network.reset_tcp(victim.host)
            time.sleep(4)
            fleet.heal()
            gate.open()
            assert treadle.get(running) == pid
            assert fleet.total("peers_given_up_total") == 0
