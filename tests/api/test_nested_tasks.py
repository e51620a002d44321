"""Every worker is an owner: tasks and actors submit, put, get and wait."""

import contextlib
import os
import time

import pytest

import treadle
from support import MIB, eventually
from support.tasks import Keeper, after, echo, on


@treadle.remote
def fib(n):
    return n if n < 2 else sum(treadle.get([fib.remote(n - 1), fib.remote(n - 2)]))


def is_got(stream):
    with contextlib.suppress(TimeoutError):
        return treadle.get(stream.completed(), timeout=0) is None
    return False


def is_waited_for(stream):
    return treadle.wait([stream.completed()], timeout=0)[0]


@pytest.mark.usefixtures("job")
class TestAcrossNodes:
    def test_a_task_submits_puts_waits_and_gets(self):
        @treadle.remote
        def coordinate():
            refs = [on("b", echo).remote(treadle.put(bytes(2 * MIB))), on("c", echo).remote(treadle.put(b"x"))]
            ready, _ = treadle.wait(refs, num_returns=2)
            return [len(value) for value in treadle.get(ready)]

        assert treadle.get(on("a", coordinate).remote()) == [2 * MIB, 1]

    def test_an_actor_submits_tasks_and_creates_actors(self):
        def delegate(_):
            other = on("c", Keeper).remote(on("b", echo).remote(1))
            return treadle.get(other.all.remote())

        keeper = on("a", Keeper).remote()
        assert treadle.get(keeper.call.remote(delegate)) == [1]

    def test_recursion_spreads_over_the_cluster(self):
        assert treadle.get(fib.remote(7)) == 13

    def test_a_child_outlives_the_task_that_submitted_it(self, gate):
        [child] = treadle.get(on("a", treadle.remote(lambda: [on("b", after).remote(gate, "late")])).remote())
        gate.open()
        assert treadle.get(child) == "late"

    def test_a_child_runs_even_if_nobody_holds_its_ref(self, gate, log):
        record = treadle.remote(lambda value: log.add(value))
        treadle.get(treadle.remote(lambda: record.remote(after.remote(gate, "ran")) and None).remote())
        gate.open()
        assert log.wait_for(1) == ["ran"]

    def test_functions_may_call_each_other(self):
        @treadle.remote
        def is_even(n):
            return n == 0 or treadle.get(is_odd.remote(n - 1))

        @treadle.remote
        def is_odd(n):
            return n != 0 and treadle.get(is_even.remote(n - 1))

        assert treadle.get([is_even.remote(4), is_odd.remote(4)]) == [True, False]


class TestOnOneSlot:
    @pytest.fixture(autouse=True)
    def _one_slot(self, cluster):
        cluster.add_node(num_cpus=1, num_gpus=1)
        treadle.init(address=cluster.address)

    @pytest.mark.parametrize(
        "block", [lambda ref: treadle.get(ref), lambda ref: treadle.wait([ref])], ids=["get", "wait"]
    )
    def test_a_blocked_task_gives_up_its_slot(self, block):
        assert treadle.get(treadle.remote(lambda: bool(block(echo.remote(1)))).remote())

    @pytest.mark.parametrize("pause_s", [0, 0.05])
    @pytest.mark.parametrize("poll", [is_got, is_waited_for, lambda stream: stream.next_ready()])
    def test_a_polling_task_lends_its_slot(self, poll, pause_s):
        @treadle.remote
        def child():
            yield 1

        @treadle.remote
        def parent():
            stream = child.remote()
            while not poll(stream):
                time.sleep(pause_s)

        treadle.get([parent.remote() for _ in range(3)], timeout=30)

    def test_a_blocked_task_keeps_its_gpu(self, gate):
        parent = treadle.remote(num_gpus=1)(lambda: treadle.get(after.options(num_cpus=0).remote(gate))).remote()
        gate.wait_for()
        eventually(lambda: [treadle.available_resources().get(name, 0) for name in ("CPU", "GPU")] == [1, 0])
        gate.open()
        treadle.get(parent)
        eventually(lambda: treadle.available_resources() == treadle.cluster_resources())

    def test_a_task_may_wait_for_one_that_was_submitted_after_it(self):
        keeper = Keeper.options(num_cpus=0).remote()
        first = treadle.remote(lambda: treadle.get(eventually(lambda: treadle.get(keeper.all.remote()))[0])).remote()
        keeper.add.remote([echo.remote("second")])
        assert treadle.get(first) == ["second"]

    @pytest.mark.differs_from_ray("Ray runs breadth first, and would start thousands of processes")
    def test_deep_recursion_needs_about_a_process_for_each_level(self):
        @treadle.remote
        def pids(n):
            return {os.getpid()}.union(*treadle.get([pids.remote(n - 1), pids.remote(n - 2)] if n >= 2 else []))

        assert len(treadle.get(pids.remote(16))) <= 4 * 16


def test_a_class_that_is_passed_to_tasks_has_the_globals_of_each_call(job):
    settings = {}

    @treadle.remote
    class Model:
        def rate(self):
            return settings["rate"]

    trial = on("a", treadle.remote(lambda model: treadle.get(on("a", model).remote().rate.remote())))
    for rate in range(3):
        settings["rate"] = rate
        assert treadle.get(trial.remote(Model)) == rate


def test_a_later_copy_of_a_function_does_not_stand_in_for_the_drivers(job):
    settings = {"scale": 1}
    inner = treadle.remote(lambda: settings["scale"])
    assert treadle.get(on("a", inner).remote()) == 1
    settings["scale"] = 2
    treadle.get(treadle.remote(lambda: treadle.get(on("b", inner).remote())).remote())
    assert treadle.get(on("b", inner).remote()) == 1


@pytest.mark.differs_from_ray("It looks at the ids under which workers keep functions")
def test_functions_that_submit_each_other_are_not_defined_anew_at_each_level(job):
    hops = []

    def hop(then, left):
        hops.append(left)
        return treadle._native.current_task().function_id, then.remote(left - 1) if left else None

    ping = treadle.remote(lambda left: hop(pong, left))
    pong = treadle.remote(lambda left: hop(ping, left))
    versions, step = set(), ping.remote(200)
    while step is not None:
        version, step = treadle.get(step)
        versions.add(version)
    assert len(versions) < 20


def test_a_get_of_a_borrowed_object_that_is_ready_does_not_lend_the_tasks_cpus(job):
    captured = on("a", treadle.remote(lambda: bytes(2 * MIB))).remote()
    treadle.wait([captured])

    @treadle.remote(num_cpus=2, resources={"a": 1})
    def read():
        started = time.monotonic()
        time.sleep(0.1)
        treadle.get(captured)
        time.sleep(0.1)
        return started, time.monotonic()

    def one_follows_the_other():
        (_, first_ended), (second_started, _) = sorted(treadle.get([read.remote(), read.remote()]))
        return first_ended < second_started

    # A task does lend its CPUs if the owner is slow to answer, which it may be on a busy machine.
    eventually(one_follows_the_other)
