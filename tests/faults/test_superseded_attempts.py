"""A task is started again only once it is given up on, unless it is idempotent. The attempt that loses is stopped."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.processes import freeze, is_gone
from support.tasks import Keeper, after, echo

if ON_RAY:
    pytest.skip("treadle_only: these tests inject faults with the fault kit", allow_module_level=True)

from support.command import ask
from support.fleets import connected_fleet
from treadle.exceptions import ObjectLostError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


def on(node):
    return {"scheduling_strategy": NodeAffinitySchedulingStrategy(node.node_id, soft=True)}


def repeats(node):
    return [job["tasks"]["repeated"] for job in ask("jobs", "--address", node.address)["jobs"]]


def test_a_short_pause_repeats_neither_a_running_task_nor_a_finished_one(log, gate):
    with connected_fleet(2, cpus=2) as fleet:
        home, node = fleet.members
        finished = treadle.remote(copies=1, **on(node))(lambda: log.add("finished") and bytes(MIB)).remote()
        treadle.wait([finished], fetch_local=False)
        running = after.options(**on(node)).remote(gate, "value")
        gate.wait_for()
        node.freeze()
        reader = echo.options(**on(home)).remote(finished)
        time.sleep(6)
        node.thaw()
        gate.open()
        assert treadle.get([running, reader], timeout=60) == ["value", bytes(MIB)]
        assert (log.lines(), len(gate.arrivals()), repeats(home)) == (["finished"], 1, [0])


@pytest.mark.parametrize(("paused", "idempotent"), [("node", False), ("node", True), ("worker", True)])
def test_an_attempt_that_wakes_runs_no_further_and_what_its_worker_owns_is_kept(log, gate, capfd, paused, idempotent):
    @treadle.remote(idempotent=idempotent)
    def write(keeper):
        if not gate.arrivals():
            treadle.get(keeper.add.remote([treadle.put("kept")]))
            try:
                gate.hold()
            finally:
                log.add("late")

    with connected_fleet(2) as fleet:
        home, node = fleet.members
        keeper = Keeper.options(num_cpus=0, **on(home)).remote()
        ref = write.options(**on(node)).remote(keeper)
        [first] = gate.wait_for()
        node.freeze() if paused == "node" else node.freeze_worker(first)
        treadle.get(ref, timeout=30)
        gate.open()
        node.thaw()
        eventually(lambda: is_gone(first))
        assert log.lines() == []
        assert treadle.get(keeper.call.remote(lambda items: treadle.get(items[0][0])), timeout=30) == "kept"
        eventually(lambda: repeats(home) == [1])
    assert capfd.readouterr().err.count("write() is being run again") == 1


def test_an_attempt_that_was_queued_does_not_start_when_its_node_wakes(log, gate):
    """The worker is idle when it is paused. The partition has the node start the task before it has any news."""
    with connected_fleet(2, networked=True) as fleet:
        _, node = fleet.members
        ahead = after.options(**on(node)).remote(gate)
        [worker] = gate.wait_for()
        queued = treadle.remote(idempotent=True, **on(node))(lambda: log.add("written")).remote()
        time.sleep(1)  # The task reaches the node in this time.
        fleet.cut_off(node)
        node.freeze(workers=False)
        gate.open()
        treadle.get(queued, timeout=30)
        node.freeze_worker(worker)
        node.thaw()
        time.sleep(1)
        fleet.heal()
        treadle.get(ahead, timeout=30)
        eventually(lambda: is_gone(worker) or len(log.lines()) > 1)
        assert log.lines() == ["written"]


@pytest.mark.usefixtures("idempotent_job")
def test_the_child_of_an_attempt_that_has_lost_is_stopped_too(tmp_path, gate):
    @treadle.remote
    def parent():
        if not gate.arrivals():
            (tmp_path / "parent").write_text(str(os.getpid()))
            treadle.get(after.options(num_cpus=0).remote(gate))

    with connected_fleet(1) as fleet:
        ref = parent.remote()
        [child] = gate.wait_for()
        fleet.members[0].freeze_worker(int((tmp_path / "parent").read_text()))
        treadle.get(ref, timeout=30)
        fleet.members[0].thaw()
        eventually(lambda: is_gone(child))


@pytest.mark.parametrize("depth", [1, 2])
def test_what_the_finished_children_of_a_loser_have_left_is_stopped_unless_it_is_wanted(tmp_path, log, gate, depth):
    @treadle.remote(num_cpus=0)
    def leaf(name):
        (tmp_path / name).write_text(str(os.getpid()))
        try:
            gate.hold()
        finally:
            log.add(name)
        return name

    @treadle.remote(num_cpus=0)
    def child(depth, keeper):
        if depth > 1:
            return treadle.get(child.remote(depth - 1, keeper))
        leaf.remote("dropped")
        return treadle.get(keeper.add.remote([leaf.remote("kept")]))

    @treadle.remote(idempotent=True)
    def parent(keeper):
        if not gate.arrivals():
            treadle.get(child.remote(depth, keeper))
            log.add(os.getpid())
            gate.hold()

    with connected_fleet(1) as fleet:
        keeper = Keeper.options(num_cpus=0).remote()
        ref = parent.remote(keeper)
        gate.wait_for(3)
        fleet.members[0].freeze_worker(int(log.lines()[0]))
        treadle.get(ref, timeout=60)
        fleet.members[0].thaw()
        eventually(lambda: is_gone(int((tmp_path / "dropped").read_text())))
        assert "dropped" not in log.lines(), "its clean-up could undo the winner's work"
        gate.open()
        assert treadle.get(keeper.call.remote(lambda items: treadle.get(items[0][0]))) == "kept"


def test_what_a_loser_has_left_is_stopped_although_the_worker_in_between_has_gone(log, gate):
    @treadle.remote(num_cpus=0)
    def grandchild():
        after.options(num_cpus=0).remote(gate)

    @treadle.remote(num_cpus=0, max_calls=1)
    def child():
        treadle.get(grandchild.remote())
        return os.getpid()

    @treadle.remote(idempotent=True)
    def parent():
        if not log.lines():
            log.add(f"{os.getpid()} {treadle.get(child.remote())}")
            time.sleep(600)

    with connected_fleet(1) as fleet:
        ref = parent.remote()
        [left] = gate.wait_for()
        log.wait_for(1)
        loser, between = map(int, log.lines()[0].split())
        eventually(lambda: is_gone(between))
        fleet.members[0].freeze_worker(loser)
        treadle.get(ref, timeout=60)
        fleet.members[0].thaw()
        eventually(lambda: is_gone(left))


@pytest.mark.usefixtures("idempotent_job")
def test_a_job_is_idempotent_for_its_nested_tasks_too_and_counts_their_repeats(gate):
    with connected_fleet(1, cpus=2) as fleet:
        [node] = fleet.members
        ref = treadle.remote(lambda: treadle.get(after.remote(gate, "value"))).remote()
        node.freeze_worker(*gate.wait_for())
        gate.open()
        assert treadle.get(ref, timeout=10) == "value"
        eventually(lambda: repeats(node) == [1])


def test_a_generator_that_no_retry_can_match_goes_on_after_a_long_pause(gate):
    @treadle.remote
    def rows():
        yield os.getpid()
        if not gate.arrivals():
            gate.hold()
        yield os.getpid()

    def next_row():
        try:
            return treadle.get(next(stream))
        except ObjectLostError as error:
            assert not error.is_final

    with connected_fleet(2) as fleet:
        stream = rows.options(**on(fleet.members[1])).remote()
        assert [first := next_row()] == gate.wait_for()
        fleet.members[1].freeze()
        assert next_row() is None
        fleet.members[1].thaw()
        gate.open()
        assert eventually(next_row) == first
        assert list(stream) == []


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
    freeze(owner)
    try:
        with pytest.raises(ObjectLostError):
            treadle.get(read.remote(box, lock), timeout=30)
        eventually(lambda: {*log.lines()} == {"call", "task"})
    finally:
        os.kill(owner, signal.SIGCONT)


@pytest.mark.parametrize("fault", ["pause", "partition"])
def test_a_late_write_of_a_losers_thread_can_be_refused_and_that_thread_is_then_halted(tmp_path, gate, fault):
    result = tmp_path / "result"

    def write():
        if is_first := not gate.arrivals():
            gate.hold()
        with contextlib.suppress(FileExistsError), result.open("x") as file:
            file.write("late" if is_first else "winner")
        time.sleep(600 * is_first)

    with connected_fleet(2, networked=fault == "partition") as fleet:
        node = fleet.members[1]
        ref = treadle.remote(**on(node))(lambda: ThreadPoolExecutor().submit(write).result()).remote()
        [loser] = gate.wait_for()
        node.freeze() if fault == "pause" else fleet.cut_off(node)
        treadle.get(ref, timeout=60)
        gate.open()
        node.thaw() if fault == "pause" else fleet.heal()
        eventually(lambda: is_gone(loser), 60)
        assert result.read_text() == "winner"
