"""An attempt that has lost to another runs to its end, unless a user stops it."""

import os
import signal
import time

import pytest

import treadle
from support import MIB, eventually
from support.processes import is_gone
from support.signals import Gate
from support.tasks import Keeper, after, echo, stays_pending
from treadle.exceptions import ObjectLostError

pytestmark = pytest.mark.treadle_only("Ray starts no second attempt beside a frozen one")


@treadle.remote
def write(log, gate, box):
    """Only the first attempt waits at the gate."""
    if log.add("began") == 1:
        try:
            gate.hold()
        except KeyboardInterrupt:
            log.add("interrupted")
            raise
    log.add(f"wrote {len(treadle.get(box[0]))}")
    return os.getpid()


def supersede(log, gate, **options):
    """Returns the ref of a task that has finished, and the process in which its first attempt is still running."""
    treadle.init(num_cpus=1, num_gpus=1, resources={"licence": 1}, object_store_memory=100 * MIB)
    ref = write.options(**options).remote(log, gate, [treadle.put(bytes(MIB))])
    [first] = gate.wait_for()
    os.kill(first, signal.SIGSTOP)
    try:
        assert treadle.get(ref, timeout=30) != first
    finally:
        os.kill(first, signal.SIGCONT)
    return ref, first


def test_it_is_not_interrupted_and_keeps_its_inputs_and_its_cpu(log, gate):
    supersede(log, gate)
    # A task starts only until the node has heard that the first attempt's worker has thawed.
    eventually(lambda: treadle.available_resources().get("CPU", 0) == 0)
    queued = echo.remote(1)
    assert stays_pending(queued)
    gate.open()
    assert log.wait_for(4) == ["began", "began", f"wrote {MIB}", f"wrote {MIB}"]
    assert treadle.get(queued, timeout=30) == 1


@pytest.mark.parametrize(("name", "needs"), [("GPU", {"num_gpus": 1}), ("licence", {"resources": {"licence": 1}})])
def test_it_keeps_its_other_resources_too(log, gate, name, needs):
    supersede(log, gate, **needs)
    eventually(lambda: not any(map(treadle.available_resources().get, ["CPU", name])))
    queued = echo.options(num_cpus=0, **needs).remote(1)
    assert stays_pending(queued)
    gate.open()
    assert treadle.get(queued, timeout=30) == 1


@pytest.mark.parametrize("ending", ["exit", "drain"])
def test_the_orderly_end_of_its_owner_does_not_interrupt_it(cluster, log, gate, ending):
    cluster.add_node(num_cpus=1, object_store_memory=100 * MIB)
    home = cluster.add_node(num_cpus=0, resources={"home": 1}, object_store_memory=100 * MIB)
    cluster.wait_for_nodes()
    cluster.connect()

    def submit(_=None):
        treadle.get(write.remote(log, gate, [mine]))
        return os.getpid()

    mine, at_home = treadle.put("x"), {"num_cpus": 0, "resources": {"home": 1}}
    if ending == "exit":
        actor = Keeper.options(**at_home).remote()
        ref = actor.call.remote(submit)
    else:
        ref = treadle.remote(submit).options(**at_home).remote()
    [first] = gate.wait_for()
    os.kill(first, signal.SIGSTOP)
    try:
        owner = treadle.get(ref, timeout=30)
    finally:
        os.kill(first, signal.SIGCONT)
    if ending == "exit":
        actor.__ray_terminate__.remote()
    else:
        os.kill(home.pid, signal.SIGTERM)
    # Nothing tells that the owner has decided to stay, so it is given ample time to leave.
    time.sleep(5)
    gate.open()
    assert log.wait_for(4) == ["began", "began", "wrote 1", "wrote 1"]
    eventually(lambda: is_gone(owner))


@pytest.mark.parametrize("force", [False, True])
def test_a_cancellation_stops_it_and_leaves_the_result(log, gate, force):
    ref, first = supersede(log, gate)
    treadle.cancel(ref, force=force)
    eventually(lambda: is_gone(first) if force else "interrupted" in log.lines())
    assert treadle.get(ref) != first


def test_its_timeout_stops_it(log, gate):
    _, first = supersede(log, gate, timeout=20)
    eventually(lambda: is_gone(first), 45)
    assert "interrupted" not in log.lines()


def test_its_running_children_are_not_interrupted_either(log, gate, tmp_path):
    @treadle.remote
    def parent(parents_gate):
        if not parents_gate.arrivals():
            write.options(num_cpus=0).remote(log, gate, [treadle.put("x")])
            gate.wait_for()
            parents_gate.hold()

    treadle.init(num_cpus=1, object_store_memory=100 * MIB)
    parents_gate = Gate(tmp_path / "parent")
    ref = parent.remote(parents_gate)
    [first] = parents_gate.wait_for()
    os.kill(first, signal.SIGSTOP)
    treadle.get(ref, timeout=30)
    os.kill(first, signal.SIGCONT)
    eventually(lambda: treadle.available_resources().get("CPU", 0) == 0)
    parents_gate.open()
    treadle.get(echo.remote(1), timeout=30)
    gate.open()
    assert log.wait_for(2) == ["began", "wrote 1"]


def test_the_tasks_that_it_submits_as_it_ends_still_run(log, gate):
    @treadle.remote
    def borrow():
        if not gate.arrivals():
            gate.hold()
            treadle.remote(lambda: log.add("given back")).remote()

    treadle.init(num_cpus=1, object_store_memory=100 * MIB)
    ref = borrow.remote()
    [first] = gate.wait_for()
    os.kill(first, signal.SIGSTOP)
    treadle.get(ref, timeout=30)
    os.kill(first, signal.SIGCONT)
    eventually(lambda: treadle.available_resources().get("CPU", 0) == 0)
    gate.open()
    assert log.wait_for(1) == ["given back"]


def test_what_an_attempt_submits_as_a_transient_loss_ends_it_still_runs(log, gate):
    @treadle.remote
    def read(box, lock):
        try:
            treadle.get(box[0])
        finally:
            lock.call.remote(lambda _: log.add("call"))
            treadle.remote(lambda: log.add("task")).remote()

    treadle.init(num_cpus=2, object_store_memory=100 * MIB)
    source, lock = Keeper.remote(), Keeper.remote()
    box, owner = treadle.get(source.call.remote(lambda _: ([after.remote(gate, "value")], os.getpid())))
    gate.wait_for()
    os.kill(owner, signal.SIGSTOP)
    try:
        with pytest.raises(ObjectLostError):
            treadle.get(read.remote(box, lock), timeout=30)
        eventually(lambda: {*log.lines()} == {"call", "task"})
    finally:
        os.kill(owner, signal.SIGCONT)
