"""A deterministic task's result with `copies=1` outlives its node, even where a rerun may not repeat it."""

import os
import pickle
import signal

import pytest

import treadle
from support import KIB, ON_RAY, eventually
from support.processes import is_gone
from support.tasks import Keeper
from treadle.exceptions import ObjectLostError, TaskUnschedulableError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from faultkit import Fleet

SIZE = 300 * KIB
at_work = treadle.remote(resources={"work": 1}, copies=1)
at_home = treadle.remote(num_cpus=0, resources={"home": 0.01})


@pytest.fixture
def fleet():
    with Fleet() as fleet:
        [home], _ = fleet.start(resources="home=2"), fleet.start(resources="work=1")
        with treadle.init(home.address):
            yield fleet


def start_actor():
    actor = Keeper.options(resources={"home": 1}, name="model").remote()
    return actor, treadle.get(actor.pid.remote())


def saved(ref):
    treadle.wait([ref], fetch_local=False)
    return ref


def get_after_restart(fleet, ref):
    def get():
        try:
            return treadle.get(ref, timeout=60)
        except ObjectLostError as error:
            assert not error.is_final, error

    fleet.restart(fleet.members[1], folder="none")
    return eventually(get, within_s=60)


@pytest.mark.parametrize("place", ["put", "result", "behind many refs"])
def test_a_result_whose_task_had_an_ended_actors_handle_inside_an_object(fleet, place):
    actor, pid = start_actor()
    others = [treadle.remote(lambda: 0).remote() for _ in range(100 * (place == "behind many refs"))]
    inner = treadle.remote(lambda it: [it]).remote(actor) if place == "result" else treadle.put([actor])
    score = at_work(lambda refs: treadle.get(treadle.get(refs[-1])[0].pid.remote()) and bytes(SIZE))
    result = saved(score.remote(treadle.put([*others, inner])))
    del actor, inner
    eventually(lambda: is_gone(pid) and fleet.total("stored_parts") == 2)
    assert get_after_restart(fleet, result) == bytes(SIZE)


@pytest.mark.parametrize("is_by_name", [False, True])
def test_a_result_that_is_made_later_from_one_that_needed_an_ended_actor(fleet, is_by_name):
    actor, pid = start_actor()
    score = at_work(lambda it: treadle.get((it or treadle.get_actor("model")).pid.remote()) and bytes(SIZE))
    scores = saved(score.remote(None if is_by_name else actor))
    del actor
    eventually(lambda: is_gone(pid) and fleet.total("stored_parts") == 2)
    result = saved(at_work(lambda it: it + b"x").remote(scores))
    # Once this is freed, so is anything else that was dropped with it and is not kept.
    marker = saved(treadle.put(bytes(10 * SIZE)))
    del scores, marker
    eventually(lambda: fleet.total("store_memory_bytes") < 10 * SIZE)
    assert get_after_restart(fleet, result) == bytes(SIZE) + b"x"


@pytest.mark.parametrize("finder", ["task", "subtask", "generator"])
def test_a_result_whose_task_found_an_ended_actor_by_name(fleet, finder):
    def ask():
        return treadle.get(treadle.get_actor("model").pid.remote())

    def generate():
        yield ask() and bytes(SIZE)

    def make():
        return (ask() if finder == "task" else treadle.get(treadle.remote(ask).remote())) and bytes(SIZE)

    actor, pid = start_actor()
    result = saved(next(at_work(generate).remote()) if finder == "generator" else at_work(make).remote())
    del actor
    eventually(lambda: is_gone(pid))
    assert get_after_restart(fleet, result) == bytes(SIZE)


def score_with(actor=None):
    return treadle.get((actor or treadle.get_actor("model")).pid.remote()) and bytes(SIZE)


def test_a_result_whose_task_used_a_handle_that_was_pickled_by_hand(fleet):
    actor, _ = start_actor()
    result = saved(at_work(lambda it: score_with(pickle.loads(it))).remote(pickle.dumps(actor)))
    treadle.kill(actor)
    assert get_after_restart(fleet, result) == bytes(SIZE)


def test_an_item_of_a_running_generator_that_used_an_actor(fleet, gate):
    def generate(actor):
        yield score_with(actor)
        gate.hold()

    actor, _ = start_actor()
    items = at_work(generate).remote(actor)
    item = saved(next(items))
    treadle.kill(actor)
    eventually(lambda: fleet.total("stored_parts") == 2)
    assert get_after_restart(fleet, item) == bytes(SIZE)


def test_a_result_whose_task_read_the_subtask_of_a_subtask_that_used_an_actor(fleet, gate):
    def ask():
        gate.hold()
        return len(score_with())

    def make():
        answer = treadle.get(at_home(lambda: at_home(ask).remote()).remote())
        gate.open()
        return bytes(treadle.get(answer))

    actor, _ = start_actor()
    result = saved(at_work(make).remote())
    treadle.kill(actor)
    assert get_after_restart(fleet, result) == bytes(SIZE)


@pytest.mark.parametrize("is_drivers_actor", [False, True])
def test_results_that_used_an_actor_and_whose_submitters_exit_at_once(fleet, is_drivers_actor):
    class Planner:
        def plan(self, actor):
            self.actor = actor or Keeper.options(num_cpus=0, resources={"home": 0.01}).remote()
            return os.getpid(), saved(at_work(score_with).remote(self.actor))

    actor, pid = start_actor()
    plans = [treadle.get(at_home(Planner).remote().plan.remote(is_drivers_actor and actor)) for _ in range(4)]
    pids, results = zip(*plans, strict=True)
    treadle.kill(actor)
    eventually(lambda: all(map(is_gone, [pid, *pids])) and fleet.total("stored_parts") == 2 * len(results))
    assert get_after_restart(fleet, list(results)) == [bytes(SIZE)] * len(results)


def test_a_workers_result_whose_dropped_input_used_an_actor(fleet):
    def plan():
        return os.getpid(), saved(at_work(lambda it: it + b"x").remote(at_home(score_with).remote()))

    actor, _ = start_actor()
    pid, result = treadle.get(treadle.remote(max_calls=1, num_cpus=0, resources={"home": 0.01})(plan).remote())
    treadle.kill(actor)
    eventually(lambda: is_gone(pid))
    assert get_after_restart(fleet, result) == bytes(SIZE) + b"x"


@pytest.mark.parametrize("is_put", [False, True])
def test_a_result_that_holds_a_ref_which_its_task_made(fleet, is_put):
    make = at_work(lambda: (bytes(SIZE), treadle.put(1) if is_put else treadle.remote(lambda: 1).remote()))
    result = saved(make.remote())
    assert treadle.get(at_work(lambda pair: treadle.get(pair[1])).remote(result)) == 1
    assert get_after_restart(fleet, result)[0] == bytes(SIZE)


@pytest.mark.parametrize("keeps_ref", [False, True])
def test_a_result_whose_subtasks_result_holds_a_ref_which_that_made(fleet, keeps_ref):
    def make():
        pair = treadle.get(treadle.remote(num_cpus=0)(lambda: (1, treadle.put(1))).remote())
        return bytes(SIZE), pair[keeps_ref]

    result = saved(at_work(make).remote())
    assert fleet.total("store_memory_bytes") >= 2 * SIZE
    assert get_after_restart(fleet, result)[0] == bytes(SIZE)


def test_a_result_whose_sets_are_too_deep_to_be_ordered(fleet):
    class Link:
        def __init__(self, *rest):
            self.rest = {None, *rest}

    def make():
        chain = Link()
        for _ in range(200):
            chain = Link(chain)
        return bytes(SIZE), chain

    result = saved(at_work(make).remote())
    eventually(lambda: fleet.total("stored_parts") == 2)
    assert get_after_restart(fleet, result)[0] == bytes(SIZE)


def test_a_result_that_only_passes_on_its_callers_ref_has_one_copy(fleet):
    result = saved(at_work(lambda refs: (bytes(SIZE), refs)).remote([treadle.put(1)]))
    eventually(lambda: fleet.total("stored_parts") == 1)
    assert treadle.get(get_after_restart(fleet, result)[1]) == [1]


@pytest.mark.parametrize("way", ["a put", "a method", "a subtask's input"])
def test_a_result_whose_task_had_the_handle_from_another_actor(fleet, way):
    class Registry:
        def __init__(self, actor):
            self.actor = actor

        def look_up(self):
            return treadle.put(self.actor) if way == "a put" else self.actor.pid if way == "a method" else self.actor

    def make(registry):
        found = registry.look_up.remote()
        if way == "a put":
            return score_with(treadle.get(treadle.get(found)))
        if way == "a method":
            return treadle.get(treadle.get(found).remote()) and bytes(SIZE)
        return bytes(treadle.get(at_home(lambda it: len(score_with(it))).remote(found)))

    actor, _ = start_actor()
    registry = at_home(Registry).remote(actor)
    result = saved(at_work(make).remote(registry))
    treadle.kill(actor)
    assert get_after_restart(fleet, result) == bytes(SIZE)


@pytest.mark.parametrize("way", ["an argument", "a put", "an earlier task"])
def test_a_finished_tasks_result_whose_actor_died_with_their_worker(fleet, way):
    def plan():
        actor, _ = start_actor()
        result = at_work(score_with).remote(treadle.put(actor) if way == "a put" else actor)
        if way == "an earlier task":
            result = at_work(lambda it: it).remote(result)
        return saved(result), actor, os.getpid()

    result, _actor, pid = treadle.get(at_home(plan).remote())
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: fleet.members[0].metrics()["store_memory_bytes"] >= SIZE)
    assert get_after_restart(fleet, result) == bytes(SIZE)


@pytest.mark.parametrize("returns", ["streaming", "dynamic"])
def test_an_item_whose_subtask_ran_on_a_node_for_which_a_later_one_was_refused(fleet, gate, log, returns):
    [cache] = fleet.start()
    eventually(lambda: len(treadle.nodes()) == 3)
    tie = NodeAffinitySchedulingStrategy(cache.node_id, soft=False)
    read_cache = treadle.remote(scheduling_strategy=tie)(lambda: SIZE)

    def generate():
        yield bytes(treadle.get(read_cache.remote()))
        log.add()
        gate.hold()
        with pytest.raises(TaskUnschedulableError):
            treadle.get(read_cache.remote())
        yield None

    items = at_work(generate).options(num_returns=returns).remote()
    log.wait_for(1)
    fleet.kill(cache)
    gate.open()
    item, _ = treadle.get(items) if returns == "dynamic" else items
    eventually(lambda: fleet.members[0].metrics()["store_memory_bytes"] >= SIZE)
    assert get_after_restart(fleet, item) == bytes(SIZE)


def test_a_task_that_calls_an_actor_does_not_fail_for_want_of_room_for_a_copy_that_it_did_not_ask_for():
    with Fleet() as fleet:
        [home] = fleet.start(resources="home=2", object_store_memory="1MiB", spill_limit="1MiB")
        fleet.start(resources="work=1")
        with treadle.init(home.address):
            _actor, _ = start_actor()
            result = saved(at_work(lambda: score_with() * 10).remote())
            assert treadle.get(result) == bytes(10 * SIZE)
            eventually(lambda: fleet.total("under_replicated_bytes"))
            fleet.start()
            eventually(lambda: fleet.total("stored_parts") == 2)
