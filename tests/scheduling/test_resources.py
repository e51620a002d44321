"""What a task asks for decides where and when it runs."""

import importlib
import os
import random
import time
from collections import Counter

import pytest

import treadle
from support import eventually
from support.tasks import Keeper, after, echo, on, stays_pending, where
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

pytestmark = pytest.mark.usefixtures("job")


def node_ids():
    return {name: node["NodeID"] for node in treadle.nodes() for name in "abc" if name in node["Resources"]}


def on_a(task, options):
    return task.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node_ids()["a"], soft=False), **options)


def assert_available(**amounts):
    eventually(lambda: {name: treadle.available_resources().get(name, 0) for name in amounts} == amounts)


def test_nodes_and_cluster_resources_describe_the_cluster():
    assert [(node["Alive"], node["Resources"]["CPU"]) for node in treadle.nodes()] == [(True, 2)] * 3
    assert treadle.cluster_resources().items() >= {"CPU": 6, "a": 100, "b": 100, "c": 100}.items()


@pytest.mark.parametrize(
    ("options", "at_once"),
    [
        ({}, 6),
        ({"num_cpus": 2}, 3),
        ({"num_cpus": 1.5}, 3),
        ({"num_cpus": 0.4, "resources": {"a": 1}}, 5),
        ({"num_cpus": 0, "resources": {"b": 25}}, 4),
    ],
    ids=str,
)
def test_as_many_tasks_run_at_once_as_fit_and_no_more(gate, options, at_once):
    refs = [after.options(**options).remote(gate) for _ in range(at_once + 3)]
    gate.wait_for(at_once)
    assert stays_pending(*refs)
    assert len(gate.arrivals()) == at_once
    gate.open()
    treadle.get(refs)


def test_a_custom_resource_picks_the_node():
    assert {name: treadle.get(on(name, where).remote()) for name in "abc"} == node_ids()


@pytest.mark.differs_from_ray("Ray keeps the caller's dict")
def test_options_are_those_of_the_moment_when_they_were_given():
    wanted, tasks = {}, {}
    for name in "abc":
        wanted.clear()
        wanted[name] = 3
        tasks[name] = where.options(resources=wanted)
    assert {name: treadle.get(task.remote()) for name, task in tasks.items()} == node_ids()


def test_a_long_task_strands_nothing_while_other_slots_are_free(gate):
    blocked = [after.remote(gate) for _ in range(5)]
    assert treadle.get([echo.remote(number) for number in range(200)]) == list(range(200))
    gate.open()
    treadle.get(blocked)


def test_available_resources_fall_and_come_back(gate):
    ref = after.options(num_cpus=0.5, resources={"b": 30}).remote(gate)
    assert_available(CPU=5.5, b=70)
    gate.open()
    treadle.get(ref)
    assert_available(CPU=6, b=100)


def test_an_actor_holds_no_cpu_by_default():
    keepers = [Keeper.remote() for _ in range(8)]
    treadle.get([keeper.pid.remote() for keeper in keepers])
    assert_available(CPU=6)


def test_an_actor_holds_what_it_asks_for_until_it_ends():
    first = on("a", Keeper, num_cpus=2).remote()
    treadle.get(first.call.remote(lambda _: treadle.get(on("b", echo).remote(1))))
    assert_available(CPU=4, a=99)
    second = on("a", Keeper, num_cpus=2).remote()
    ref = second.add.remote(1)
    assert stays_pending(ref)
    del first
    assert treadle.get(ref) == 1


def test_actors_go_where_there_is_room():
    keepers = [Keeper.options(num_cpus=1).remote() for _ in range(6)]
    nodes = treadle.get(
        [keeper.call.remote(lambda _: treadle.get_runtime_context().get_node_id()) for keeper in keepers]
    )
    assert Counter(nodes) == dict.fromkeys(node_ids().values(), 2)


def test_spread_uses_every_node_even_when_one_would_do():
    spread = where.options(scheduling_strategy="SPREAD")
    assert {treadle.get(spread.remote()) for _ in range(30)} == set(node_ids().values())


@pytest.mark.parametrize("soft", [False, True])
def test_node_affinity_picks_the_node_for_tasks_and_actors(soft):
    for node in node_ids().values():
        strategy = NodeAffinitySchedulingStrategy(node, soft=soft)
        keeper = Keeper.options(scheduling_strategy=strategy).remote()
        assert treadle.get(where.options(scheduling_strategy=strategy).remote()) == node
        assert treadle.get(keeper.call.remote(lambda _: treadle.get_runtime_context().get_node_id())) == node


def test_num_cpus_sets_the_thread_count_of_numeric_libraries():
    threads = treadle.remote(lambda: os.environ["OMP_NUM_THREADS"])
    assert treadle.get(threads.options(num_cpus=2).remote()) == os.environ.get("OMP_NUM_THREADS", "2")


@pytest.mark.differs_from_ray("Ray leaves Polars a thread for every core of the machine")
def test_a_task_with_one_cpu_has_one_thread_in_polars():
    threads = treadle.remote(lambda: importlib.import_module("polars").thread_pool_size())
    assert treadle.get(threads.remote()) == int(os.environ.get("POLARS_MAX_THREADS", 1))


def test_the_runtime_context_says_who_is_running():
    def describe(_=None):
        context = treadle.get_runtime_context()
        return context.get_job_id(), context.get_task_id(), context.get_actor_id()

    job, *in_driver = describe()
    assert in_driver == [None, None]
    ref = treadle.remote(describe).remote()
    assert treadle.get(ref) == (job, ref.task_id().hex(), None)
    keeper = Keeper.remote()
    first, second = treadle.get([keeper.call.remote(describe) for _ in range(2)])
    assert first[0] == job
    assert first[1] != second[1]
    assert first[2] == second[2] is not None
    assert treadle.get_runtime_context().get_node_id() in node_ids().values()


def test_the_runtime_context_says_what_was_assigned():
    assigned = treadle.remote(lambda: treadle.get_runtime_context().get_assigned_resources())
    assert treadle.get(assigned.options(num_cpus=0.5, resources={"c": 2}).remote()) == {"CPU": 0.5, "c": 2}


@pytest.mark.treadle_only("Ray lets small tasks pass a large one for as long as they last")
@pytest.mark.parametrize(
    ("narrow", "wide"),
    [({"num_cpus": 1}, {"num_cpus": 2}), ({"resources": {"a": 50}}, {"resources": {"a": 100}})],
    ids=["cpus", "custom"],
)
def test_a_task_that_needs_much_is_not_passed_for_ever(gate, narrow, wide):
    nap = on_a(treadle.remote(lambda seconds: time.sleep(seconds)), narrow)
    naps = [nap.remote(random.uniform(0.1, 0.3)) for _ in range(500)]
    treadle.get(naps[:4])
    held = on_a(after, wide).remote(gate)
    gate.wait_for()
    assert len(treadle.wait(naps, num_returns=len(naps), timeout=0)[0]) < 50
    for ref in reversed(naps):
        treadle.cancel(ref)
    gate.open()
    treadle.get(held)


def test_small_tasks_go_on_while_a_large_one_waits_for_a_long_one(gate):
    long = on_a(after, {"num_cpus": 1}).remote(gate)
    gate.wait_for()
    wide = on_a(echo, {"num_cpus": 2}).remote("wide")
    assert stays_pending(wide)
    for number in range(20):
        assert treadle.get(on_a(echo, {"num_cpus": 1}).remote(number), timeout=20) == number
    gate.open()
    assert treadle.get([long, wide])[1] == "wide"
