"""What an actor holds, or what is queued for it, neither kills it nor holds up other work for ever."""

import gc
import os
import signal
import threading
import time

import pytest

import treadle
from support import MIB, eventually
from support.processes import freeze
from support.signals import Gate
from support.tasks import Keeper, echo, stays_pending
from treadle.exceptions import ObjectLostError

pytestmark = pytest.mark.treadle_only("these are Treadle's own limits, and its handling of silence")


def get_patiently(ref):
    def outcome():
        try:
            return [treadle.get(ref, timeout=30)]
        except ObjectLostError as error:
            assert not error.is_final

    return eventually(outcome, 60)[0]


@pytest.mark.disruptive
@pytest.mark.parametrize("pings", [False, True])
def test_the_inputs_of_queued_calls_do_not_fill_their_actor(cluster, gate, pings):
    @treadle.remote(resources={"source": 1}, copies=1)
    def make(index):
        return bytes([index % 256]) * 500_000

    cluster.add_node(object_store_memory=64 * MIB, resources={"source": 1})
    cluster.add_node(object_store_memory=64 * MIB, resources={"actor": 1}, memory=300 * MIB)
    cluster.connect()

    @treadle.remote(resources={"actor": 1}, num_cpus=0, concurrency_groups={"health": 1} if pings else None)
    class Total:
        total = 0

        def add(self, data):
            if not self.total:
                gate.hold()
            self.total += len(data)
            return self.total

        def ping(self):
            pass

    actor, inputs = Total.remote(), [make.remote(index) for index in range(1200)]
    treadle.wait(inputs, num_returns=len(inputs))
    calls = []
    for ref in inputs:
        calls.append(actor.add.remote(ref))
        if pings:
            actor.ping.options(concurrency_group="health").remote()
    assert not treadle.wait(calls[:1], timeout=10)[0]
    gate.open()
    assert treadle.get(calls) == list(range(500_000, 1201 * 500_000, 500_000))


def test_a_call_that_is_held_back_hears_that_its_input_is_lost(cluster, gate):
    cluster.add_node(object_store_memory=100 * MIB, resources={"actor": 1})
    source = cluster.add_node(object_store_memory=100 * MIB, resources={"source": 1})
    cluster.connect()
    actor, filler = Keeper.options(resources={"actor": 1}).remote(), treadle.put(bytes(40 * MIB))
    lost = treadle.remote(lambda: bytes(30 * MIB)).options(resources={"source": 1}, copies=1, max_retries=0).remote()
    treadle.wait([lost, filler], num_returns=2)
    _, _, call, last = actor.hold.remote(gate), actor.add.remote(filler), actor.add.remote(lost), actor.add.remote(0)
    assert stays_pending(call)
    os.kill(source.pid, signal.SIGKILL)
    with pytest.raises(ObjectLostError):
        treadle.get(call, timeout=30)
    gate.open()
    assert get_patiently(last) == 2


def test_the_calls_that_have_passed_a_call_whose_input_is_lost_run_once_and_in_order(cluster, gate, log, tmp_path):
    @treadle.remote(resources={"actor": 1}, concurrency_groups={"side": 1})
    class Recorder:
        def note(self, line, _data=None, gate=None):
            log.add(line)
            if gate:
                gate.hold()

    cluster.add_node(object_store_memory=100 * MIB, resources={"actor": 1})
    source = cluster.add_node(object_store_memory=100 * MIB, resources={"source": 1})
    cluster.connect()
    actor, filler, side_gate = Recorder.remote(), treadle.put(bytes(40 * MIB)), Gate(tmp_path / "side")
    lost = treadle.remote(lambda: bytes(30 * MIB)).options(resources={"source": 1}, copies=1, max_retries=0).remote()
    treadle.wait([lost, filler], num_returns=2)
    main, side = actor.note, actor.note.options(concurrency_group="side")
    _, _, call, last = (
        main.remote("m1", gate=gate),
        main.remote("m2", filler),
        main.remote("-", lost),
        main.remote("m3"),
    )
    # The first of these is running, the second is queued in the worker, and the third is queued on the node.
    sides = [side.remote("s1", gate=side_gate), side.remote("s2", filler), side.remote("s3")]
    side_gate.wait_for()
    os.kill(source.pid, signal.SIGKILL)
    with pytest.raises(ObjectLostError):
        treadle.get(call, timeout=30)
    gate.open()
    side_gate.open()
    get_patiently([last, *sides, side.remote("s4")])
    assert sorted(log.lines(), key=lambda line: line[0]) == ["m1", "m2", "m3", "s1", "s2", "s3", "s4"]


@pytest.mark.disruptive
def test_the_arguments_of_living_actors_do_not_fill_the_backlog():
    @treadle.remote(num_cpus=0, max_restarts=1)
    class Replica:
        def __init__(self, model):
            pass

    treadle.init(num_cpus=2, object_store_memory=500 * MIB)
    replicas = []
    for _ in range(8):
        replicas.append(Replica.remote(bytes(100 * MIB)))
        treadle.get(replicas[-1].__ray_ready__.remote())
    assert all(treadle.get(echo.remote(1)) for _ in range(2000))


def test_an_actor_whose_handle_is_in_a_cycle_makes_room_for_its_successor():
    treadle.init(num_cpus=1, object_store_memory=100 * MIB)
    gc.disable()
    try:
        for _ in range(2):
            cycle = [Keeper.options(num_cpus=1).remote()]
            cycle.append(cycle)
            treadle.get(cycle[0].pid.remote(), timeout=30)
    finally:
        gc.enable()


@pytest.mark.parametrize("limit", ["_generator_backpressure_num_objects", "_actor_generator_backpressure_num_objects"])
def test_a_silent_reader_does_not_block_an_actor_and_later_has_all_its_items(gate, limit):
    @treadle.remote(num_cpus=0)
    class Dataset:
        def batches(self):
            yield from range(100)

    @treadle.remote(num_cpus=0)
    class Reader:
        def read(self, batches):
            generator = batches()
            first = next(generator)
            gate.hold()
            return treadle.get([first, *generator])

    treadle.init(num_cpus=2, object_store_memory=100 * MIB)
    of_actor, of_call = ({limit: 2}, {}) if "actor" in limit else ({}, {limit: 2})
    dataset, reader = Dataset.options(**of_actor).remote(), Reader.remote()
    read = reader.read.remote(lambda: dataset.batches.options(**of_call).remote())
    [pid] = gate.wait_for()
    freeze(pid)
    try:
        other = dataset.batches.remote()
        assert treadle.wait([other], timeout=30)[0]
        assert treadle.get(list(other)) == list(range(100))
    finally:
        os.kill(pid, signal.SIGCONT)
    gate.open()
    assert get_patiently(read) == list(range(100))


@pytest.mark.parametrize("is_borrower_dead", [False, True])
def test_an_actor_that_only_dead_or_silent_processes_refer_to_lends_its_cpu(cluster, is_borrower_dead):
    *_, unused = [cluster.add_node(num_cpus=cpus, object_store_memory=100 * MIB) for cpus in (1, 0, 0)]
    cluster.wait_for_nodes()
    cluster.connect()
    model, borrower = Keeper.options(num_cpus=1).remote("state"), Keeper.remote()
    treadle.get([borrower.add.remote(model), model.pid.remote()])
    silent = unused.pid if is_borrower_dead else treadle.get(borrower.pid.remote())
    # The borrower registers its handle at its next tick.
    time.sleep(1)
    freeze(silent)
    try:
        if is_borrower_dead:
            treadle.kill(borrower)
        del model
        treadle.get(Keeper.options(num_cpus=1).remote().pid.remote(), timeout=70)
    finally:
        os.kill(silent, signal.SIGCONT)
    if not is_borrower_dead:
        assert get_patiently(borrower.call.remote(lambda items: get_patiently(items[0].all.remote()))) == ["state"]


def test_a_call_that_fails_for_want_of_a_thread_does_not_run_and_costs_no_thread(gate):
    def hold_with_no_more_threads(_):
        threading.stack_size(1 << 60)
        gate.hold()
        threading.stack_size(0)

    treadle.init(num_cpus=2, object_store_memory=100 * MIB)
    actor = Keeper.options(max_concurrency=2).remote()
    held = actor.call.remote(hold_with_no_more_threads)
    gate.wait_for()
    with pytest.raises(RuntimeError, match="thread"):
        treadle.get(actor.add.remote("refused"), timeout=30)
    gate.open()
    treadle.get(held)
    assert treadle.get(actor.all.remote()) == []
    treadle.get(actor.call.remote(lambda items: items.append(threading.Barrier(2))))
    assert sorted(treadle.get([actor.call.remote(lambda items: items[0].wait(30)) for _ in range(2)])) == [0, 1]
