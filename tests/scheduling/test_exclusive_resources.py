"""A GPU or a custom resource has one process at a time, whoever falls silent.

A lock on a file stands for a GPU's memory, since it too is given back only when its process exits.
"""

import contextlib
import fcntl
import os
import signal
import threading
import time

import pytest

import treadle
from support import MIB, eventually
from support.fleets import connected_fleet
from support.tasks import Keeper, echo
from treadle.exceptions import ActorDiedError, ObjectLostError
from treadle.util import placement_group, placement_group_table, remove_placement_group

pytestmark = pytest.mark.treadle_only("this is Treadle's handling of silence")


def get_patiently(ref):
    def outcome():
        try:
            return [treadle.get(ref)]
        except ObjectLostError as error:
            assert not error.is_final

    return eventually(outcome, 90)[0]


def take(path):
    """Raises if another living process has taken `path`."""
    fcntl.lockf(os.open(path, os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX | fcntl.LOCK_NB)
    return os.getpid()


@treadle.remote(num_cpus=0, max_task_retries=-1)
class Holder:
    def __init__(self, path=None):
        if path:
            take(path)

    def call(self, function):
        return function()


def holder_of(folder, name, **options):
    """Returns an actor that has taken the resource `name`, and its process's id."""
    holder = Holder.options(resources={name: 1}, **options).remote(folder / name)
    return holder, treadle.get(holder.call.remote(os.getpid))


def taker_of(folder, name):
    return treadle.remote(num_cpus=0, resources={name: 1}, max_calls=1)(take).remote(folder / name)


def leave_a_child():
    return os.getpid(), treadle.remote(resources={"absent": 1})(lambda: None).remote()


@contextlib.contextmanager
def paused(*pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def test_in_a_silence_only_what_can_be_replaced_is_killed_for_its_resource(gate, tmp_path):
    """The cases share one silence, because each takes 15 s."""

    @treadle.remote(num_cpus=0, resources={"generator": 1}, _generator_backpressure_num_objects=2)
    def batches():
        take(tmp_path / "generator")
        yield from range(100)

    def begin(items):
        restarts = {"kept": 0, "restarted": 1, "unwanted": 1, "spent": 1}
        items.extend(holder_of(tmp_path, name, max_restarts=count)[0] for name, count in restarts.items())
        treadle.kill(items[-1], no_restart=False)
        items.append(batches.remote())
        assert treadle.get(next(items[-1])) == 0
        return pids_of(items)

    def pids_of(items):
        return [get_patiently(holder.call.remote(os.getpid)) for holder in items[:-1]]

    @treadle.remote(num_cpus=0)
    def create():
        _holder, pid = holder_of(tmp_path, "superseded")
        gate.hold()
        return pid

    names = ["kept", "restarted", "unwanted", "spent", "generator", "superseded"]
    treadle.init(num_cpus=2, resources=dict.fromkeys(names, 1), object_store_memory=100 * MIB)
    owner, created = Keeper.remote(), create.remote()
    before = treadle.get(owner.call.remote(begin))
    with paused(treadle.get(owner.pid.remote()), *gate.wait_for()):
        began = time.monotonic()
        takers = {name: taker_of(tmp_path, name) for name in ["kept", "restarted", "spent", "generator"]}
        gate.open()
        treadle.wait([*takers.values(), created])
        assert time.monotonic() - began > 10, "a short pause must change nothing"
        for ref in (takers["restarted"], takers["generator"], created):
            get_patiently(ref)
        for name in ("kept", "spent"):
            eventually(lambda name=name: "may not be restarted" in treadle.why(takers[name]))
    after = get_patiently(owner.call.remote(pids_of))
    assert [old == new for old, new in zip(before, after, strict=True)] == [True, False, True, True]
    assert get_patiently(owner.call.remote(lambda items: treadle.get(list(items[-1])))) == list(range(1, 100))
    assert not treadle.wait([takers["kept"], takers["spent"]], timeout=0)[0]


def test_a_silence_ends_what_superseded_ancestors_have_left_and_costs_no_other_state_or_place(gate, tmp_path):
    """The cases share one silence."""

    def hold(name):
        _holder, pid = holder_of(tmp_path, name)
        gate.hold()
        return pid

    def through_a_task():
        return treadle.get(treadle.remote(**on_spot)(hold).remote("below_a_task"))

    def through_an_actor():
        return treadle.get(Holder.options(**on_spot).remote().call.remote(lambda: hold("below_an_actor")))

    def begin(items):
        for needs in (most_memory, {"num_cpus": 1, "placement_group": placement_group([{"CPU": 2}])}):
            items.append(Holder.options(max_restarts=1, **needs).remote())
        first = treadle.get(placement_group([{"place": 1}]).ready())
        return pids_of(items), first, placement_group([{"place": 1}])

    def pids_of(items):
        return [get_patiently(holder.call.remote(os.getpid)) for holder in items]

    with connected_fleet(1, cpus=0) as fleet:
        [steady] = fleet.start(cpus=2, resources="below_a_task=1,below_an_actor=1,place=1")
        [spot], on_spot = fleet.start(cpus=0, resources="spot=5"), {"num_cpus": 0, "resources": {"spot": 1}}
        on_steady = {"num_cpus": 0, "label_selector": {"ray.io/node-id": steady.node_id}}
        [memory] = eventually(
            lambda: [it["Resources"]["memory"] for it in treadle.nodes() if "place" in it["Resources"]]
        )
        most_memory, owner = on_steady | {"memory": int(memory * 0.6)}, Keeper.options(**on_steady).remote()
        before, first, second = treadle.get(owner.call.remote(begin))
        parent = Holder.options(max_restarts=1, **on_spot).remote()
        retried = [treadle.remote(**on_spot)(through_a_task).remote(), parent.call.remote(through_an_actor)]
        removed = placement_group([{"spot": 1}])
        stranded = Holder.options(placement_group=removed).remote()
        treadle.get(stranded.call.remote(os.getpid))
        gate.wait_for(2)
        fleet.start(cpus=0, resources="spot=4")
        with paused(treadle.get(owner.pid.remote())):
            spot.freeze()
            gate.open()
            waiting = [placement_group([{"CPU": 1}]).ready(), echo.options(**most_memory).remote(1)]
            for ref in retried:
                get_patiently(ref)
            eventually(lambda: "may not be restarted" in treadle.why(waiting[1]))
            eventually(lambda: treadle.available_resources().get("place"))
        remove_placement_group(removed)
        with pytest.raises(ActorDiedError, match="placement group"):
            get_patiently(stranded.call.remote(os.getpid))
        assert get_patiently(owner.call.remote(pids_of)) == before
        assert get_patiently(echo.options(num_cpus=0, placement_group=first).remote(1)) == 1
        assert get_patiently(owner.call.remote(lambda _: placement_group_table(second)))["state"] == "PENDING"


def test_a_task_gets_a_gpu_only_when_the_last_tasks_process_has_exited(tmp_path):
    treadle.init(num_cpus=2, num_gpus=1, object_store_memory=100 * MIB)
    on_the_gpu = treadle.remote(num_gpus=1)

    def take_and_linger():
        threading.Thread(target=time.sleep, args=(0.3,)).start()
        return take(tmp_path / "gpu")

    assert len(set(treadle.get([on_the_gpu(take_and_linger).remote() for _ in range(3)]))) == 3
    # A process that has to stay for its child gives the GPU back, or the two would wait for each other.
    assert treadle.get(treadle.get(on_the_gpu(lambda: on_the_gpu(lambda: 1).remote()).remote())) == 1


def test_a_process_that_stays_for_its_tasks_call_keeps_the_gpu(gate, tmp_path):
    def train(logger):
        logger.call.remote(lambda _: gate.hold())

    treadle.init(num_cpus=2, num_gpus=1, object_store_memory=100 * MIB)
    on_the_gpu, logger = treadle.remote(num_gpus=1), Keeper.remote()
    treadle.get(logger.pid.remote())
    treadle.get(on_the_gpu(train).remote(logger))
    second = on_the_gpu(os.path.exists).remote(tmp_path / "opened")
    eventually(lambda: "GPU" in treadle.why(second))
    (tmp_path / "opened").touch()
    gate.open()
    assert treadle.get(second)


def test_a_gpu_that_a_grandchild_waits_for_is_given_out_in_the_end_with_a_warning(capfd):
    def child():
        return treadle.get(echo.options(num_gpus=1).remote(1))

    treadle.init(num_cpus=2, num_gpus=1, object_store_memory=100 * MIB)
    assert treadle.get(treadle.get(treadle.remote(num_gpus=1)(lambda: treadle.remote(child).remote()).remote())) == 1
    eventually(lambda: "may still have its memory" in capfd.readouterr().err)


def test_a_worker_that_was_cancelled_by_force_and_stays_for_its_children_is_killed_for_its_gpu(tmp_path):
    def train():
        take(tmp_path / "gpu")
        (tmp_path / "began").touch()
        time.sleep(600)

    treadle.init(num_cpus=2, num_gpus=1, object_store_memory=100 * MIB)
    on_the_gpu, left = treadle.remote(num_gpus=1, max_calls=0), []
    # A worker that has left a child is used again only when the job has many such workers.
    while len(dict(left)) == len(left):
        left.append(treadle.get(on_the_gpu(leave_a_child).remote()))
    training = on_the_gpu(train).remote()
    eventually((tmp_path / "began").exists)
    treadle.cancel(training, force=True)
    treadle.get(on_the_gpu(take).remote(tmp_path / "gpu"))


def test_an_instance_that_was_replaced_during_a_pause_is_killed_for_its_resource(tmp_path):
    with connected_fleet(1) as fleet:
        [node] = fleet.start(resources="licence=1")
        holder = Holder.options(resources={"licence": 1}, max_restarts=1).remote()
        _left = treadle.get(holder.call.remote(leave_a_child))
        treadle.get(holder.call.remote(lambda: take(tmp_path / "licence")))
        fleet.start(resources="licence=1")
        node.freeze()
        get_patiently(holder.call.remote(os.getpid))
        node.thaw()
        treadle.get(taker_of(tmp_path, "licence"))
