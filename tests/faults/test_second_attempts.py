"""What befalls a task's second attempt, or its rerun, does not cost a result that the task could still give."""

import os
import signal
import time

import psutil
import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually
from support.tasks import Keeper

if ON_RAY:
    pytest.skip("treadle_only: these tests inject faults with the fault kit", allow_module_level=True)

from support.fleets import connected_fleet
from treadle.exceptions import ObjectLostError
from treadle.util.queue import Queue
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

VALUE = bytes(300 * KIB)


@pytest.fixture(params=["default", "idempotent"])
def either_kind_of_job(request):
    if request.param == "idempotent":
        request.getfixturevalue("idempotent_job")


def on(node, *, soft=True):
    return {"scheduling_strategy": NodeAffinitySchedulingStrategy(node.node_id, soft=soft)}


def pause(node, seconds=4):
    node.freeze()
    time.sleep(seconds)
    node.thaw()


def get_patiently(ref):
    for _ in range(60):
        try:
            return treadle.get(ref, timeout=60)
        except ObjectLostError as error:
            if error.is_final:
                raise
            time.sleep(1)
    pytest.fail("the result was never computed again")


@pytest.mark.usefixtures("idempotent_job")
def test_a_short_pause_does_not_fail_a_task_that_fits_only_on_the_paused_node(gate):
    @treadle.remote
    def large():
        held = b"x" * (400 * MIB)
        time.sleep(2)  # A node that is too small kills the task in this time.
        gate.hold()
        return len(held)

    with connected_fleet(1, memory="256MiB") as fleet:
        [big] = fleet.start(memory="2GiB")
        eventually(lambda: len(treadle.nodes()) == 2)
        ref = large.options(**on(big)).remote()
        gate.wait_for()
        pause(big, 6)
        gate.open()
        assert treadle.get(ref, timeout=60) == 400 * MIB


@pytest.mark.parametrize(("actor_mib", "limit_mib", "step_mib"), [(0, 560, 350), (0, 490, 5), (1200, 1690, 5)])
@pytest.mark.usefixtures("idempotent_job")
def test_a_paused_worker_that_owns_a_put_is_not_killed_to_make_room_for_a_second_attempt(
    gate, actor_mib, limit_mib, step_mib
):
    @treadle.remote
    def give(keeper):
        treadle.get(keeper.add.remote([treadle.put(VALUE)]))
        return os.getpid()

    @treadle.remote
    def large():
        # The paused worker is the larger. With small steps, the second attempt is still small at the limit.
        size = 250 if gate.arrivals() else 350
        _held = [time.sleep(0.03) or b"x" * (min(step_mib, size) * MIB) for _ in range(0, size, step_mib)]
        gate.hold()

    with connected_fleet(1, memory=f"{limit_mib}MiB", cpus=1) as fleet:
        node, keeper = fleet.members[0], Keeper.remote()
        treadle.get(keeper.call.remote(lambda items: items.append(b"x" * (actor_mib * MIB))))
        owner = treadle.get(give.remote(keeper))
        ref = large.remote()
        assert gate.wait_for() == [owner]
        node.freeze_worker(owner)
        eventually(lambda: node.metrics()["workers_killed_for_memory_total"])
        time.sleep(3)  # A dead owner's objects are freed in this time.
        assert psutil.pid_exists(owner)
        node.thaw()
        gate.open()
        treadle.get(ref, timeout=60)
        assert treadle.get(keeper.call.remote(lambda items: treadle.get(items[-1][0])), timeout=60) == VALUE


@pytest.mark.parametrize("returns", ["streaming", "dynamic"])
@pytest.mark.usefixtures("idempotent_job")
def test_a_short_pause_does_not_fail_a_generator_that_creates_a_named_actor(gate, log, returns):
    @treadle.remote(num_returns=returns)
    def items():
        try:
            _keeper = Keeper.options(name="keeper", num_cpus=0).remote()
        finally:
            log.add(os.getpid())
        gate.hold()
        yield from range(3)

    with connected_fleet(3) as fleet:
        stream = items.options(**on(fleet.members[2])).remote()
        gate.wait_for()
        fleet.members[2].freeze()
        log.wait_for(2)
        treadle.wait([stream], timeout=1)
        fleet.members[2].thaw()
        gate.open()
        refs = treadle.get(stream, timeout=60) if returns == "dynamic" else stream
        assert treadle.get(list(refs), timeout=60) == [0, 1, 2]


@pytest.mark.usefixtures("idempotent_job")
def test_a_short_pause_does_not_fail_a_running_task_whose_input_has_since_been_lost(gate):
    with connected_fleet(3) as fleet:
        _, node, holder = fleet.members
        data = treadle.remote(copies=1, max_retries=0, **on(holder))(lambda: VALUE).remote()
        ref = treadle.remote(**on(node))(lambda data: gate.hold() or len(data)).remote(data)
        gate.wait_for()
        fleet.kill(holder)
        assert data.future().exception(60).is_final
        pause(node)
        gate.open()
        assert treadle.get(ref, timeout=60) == len(VALUE)


@pytest.mark.usefixtures("idempotent_job")
def test_a_short_pause_does_not_make_a_later_drain_fail_a_running_task_that_is_tied_to_its_node(gate):
    with connected_fleet(2, cpus=1) as fleet:
        node = fleet.members[1]
        ref = treadle.remote(**on(node, soft=False))(lambda: gate.hold() or time.sleep(6) or 1).remote()
        gate.wait_for()
        pause(node)
        time.sleep(2)
        gate.open()
        node.drain()
        assert treadle.get(ref, timeout=60) == 1


@pytest.mark.usefixtures("either_kind_of_job")
def test_a_rerun_has_all_its_retries_and_spends_none_on_a_silence(gate, log):
    @treadle.remote(copies=1, max_retries=1)
    def make():
        run = log.add(treadle.get_runtime_context().get_node_id())
        if run in (1, 3):
            os._exit(1)
        if run == 4:
            gate.hold()
        return VALUE

    with connected_fleet(1, cpus=0) as fleet:
        nodes = {node.node_id: node for node in fleet.start(3, cpus=1)}
        eventually(lambda: len(treadle.nodes()) == 4)
        treadle.wait([ref := make.remote()])
        fleet.kill(nodes[log.lines()[1]])
        gate.wait_for()
        nodes[log.lines()[3]].freeze()
        assert get_patiently(ref) == VALUE


@pytest.mark.usefixtures("either_kind_of_job")
def test_a_running_generators_lost_item_is_computed_again_although_the_first_try_crashes(log):
    @treadle.remote(_generator_backpressure_num_objects=2)
    def items():
        if log.add(os.getpid()) == 2:
            os.kill(os.getpid(), signal.SIGKILL)
        yield from [VALUE] * 100

    with connected_fleet(3, cpus=2) as fleet:
        stream = items.options(**on(fleet.members[0])).remote()
        ref = treadle.remote(copies=1, **on(fleet.members[2]))(lambda item: item + b"!").remote(next(stream))
        treadle.wait([ref])
        time.sleep(2)  # The item is freed in this time.
        fleet.kill(fleet.members[2])
        assert treadle.get(ref, timeout=60) == VALUE + b"!"
        assert len(log.lines()) == 3


@pytest.mark.parametrize("obstacle", ["its input is lost", "it reads a queue"])
@pytest.mark.usefixtures("either_kind_of_job")
def test_a_running_generator_goes_on_whether_or_not_a_lost_item_can_be_repeated(obstacle):
    @treadle.remote(_generator_backpressure_num_objects=2)
    def items(source):
        for _ in range(10):
            yield bytes(source.get() if isinstance(source, Queue) else len(source))

    with connected_fleet(3, cpus=2) as fleet:
        first, _, node = fleet.members
        if obstacle == "its input is lost":
            source = treadle.remote(copies=1, max_retries=0, **on(node))(lambda: VALUE).remote()
        else:
            (source := Queue(actor_options=on(first))).put_nowait_batch([len(VALUE)] * 10)
        stream = items.options(**on(first)).remote(source)
        ref = treadle.remote(copies=1, **on(node))(lambda item: item + b"!").remote(next(stream))
        treadle.wait([ref], fetch_local=False)
        time.sleep(2)  # The item is freed in this time.
        fleet.kill(node)
        if obstacle == "its input is lost":
            assert ref.future().exception(60).is_final
        else:
            assert get_patiently(ref) == bytes(len(VALUE)) + b"!"
        assert [treadle.get(item, timeout=30) for item in stream] == [VALUE] * 9


def lose_the_first_item(fleet, stream):
    """Returns a lost result that was made from the stream's first item, which has been freed."""
    ref = treadle.remote(copies=1, **on(fleet.members[2]))(lambda item: item + b"!").remote(next(stream))
    treadle.wait([ref], fetch_local=False)
    time.sleep(2)  # The item is freed in this time.
    fleet.kill(fleet.members[2])
    return ref


@pytest.mark.parametrize("obstacle", ["a name", "a queue of its own"])
@pytest.mark.usefixtures("either_kind_of_job")
def test_an_item_that_cannot_be_repeated_beside_its_running_generator_is_computed_afterwards(gate, log, obstacle):
    def new_queue(_):
        (queue := Queue(actor_options=home)).put(1)
        return queue

    @treadle.remote
    def items(service):
        try:
            if obstacle == "a name":
                _keeper = Keeper.options(name="keeper", **home).remote()
            else:
                treadle.get(service.call.remote(new_queue)).get()
        finally:
            log.add()
        yield VALUE
        gate.hold()

    roomy = {"object_store_memory": "64MiB"}
    with connected_fleet(1, cpus=2, object_store_memory="1MiB", spill_limit="1MiB") as fleet:
        home, doomed = on(fleet.members[0]), fleet.start(3, **roomy)
        eventually(lambda: len(treadle.nodes()) == 4)
        service = Keeper.options(**home).remote()
        stream = items.options(**home).remote(service)
        # A result with one copy would keep an item that needed an actor. No copy of this one fits at home.
        ref = treadle.remote(**on(doomed[0]))(lambda item: item.ljust(4 * MIB, b"!")).remote(next(stream))
        treadle.wait([ref], fetch_local=False)
        copies = 2 if obstacle == "a name" else 3
        eventually(lambda: fleet.total("stored_parts") == fleet.total("stored_parts", doomed) == copies)
        fleet.start(2, **roomy)
        fleet.kill(*doomed)
        log.wait_for(2)
        time.sleep(1)  # The owner hears of the failure in this time.
        gate.open()
        assert get_patiently(ref) == VALUE.ljust(4 * MIB, b"!")
        assert list(stream) == []


@pytest.mark.usefixtures("either_kind_of_job")
def test_the_repetition_of_an_item_takes_nothing_from_a_queue_that_its_generator_has_yet_to_read(gate, log):
    @treadle.remote
    def items(queue):
        is_first = log.add() == 1
        yield VALUE
        if is_first:
            gate.hold()
        try:
            taken = queue.get_nowait_batch(3)
        finally:
            # This must come before the next item, at which the repetition is halted.
            log.add()
        yield from taken

    with connected_fleet(3, cpus=2) as fleet:
        (queue := Queue(actor_options=on(fleet.members[0]))).put_nowait_batch(range(3))
        ref = lose_the_first_item(fleet, stream := items.options(**on(fleet.members[0])).remote(queue))
        assert get_patiently(ref) == VALUE + b"!"
        log.wait_for(3)
        gate.open()
        assert treadle.get(list(stream), timeout=30) == [0, 1, 2]


@pytest.mark.usefixtures("either_kind_of_job")
def test_a_recursive_cancellation_reaches_the_child_of_a_parked_task(log):
    @treadle.remote
    def parent(refs):
        try:
            treadle.remote(lambda line: log.add(line)).remote(refs[0])
            treadle.get(refs[0])
        finally:
            log.add("ended")

    def lend(items):
        items.append(treadle.put("published"))
        treadle.get(client.add.remote(items))
        return os.getpid()

    def cancel(items):
        treadle.cancel(items[1], recursive=True)
        with pytest.raises(treadle.exceptions.TaskCancelledError):
            treadle.get(items[1], timeout=10)

    with connected_fleet(1, cpus=2) as fleet:
        node, source, client = fleet.members[0], Keeper.remote(), Keeper.remote()
        node.freeze_worker(treadle.get(source.call.remote(lend)))
        client.call.remote(lambda items: items.append(parent.remote(items[0])))
        eventually(log.lines, within_s=40)
        time.sleep(1)  # The task is parked in this time.
        treadle.get(client.call.remote(cancel))
        time.sleep(1)
        node.thaw()
        time.sleep(6)  # A child that was missed starts in this time.
        assert log.lines() == ["ended"]
