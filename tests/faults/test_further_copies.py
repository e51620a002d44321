"""Where a rerun cannot be counted on, a result outlasts any two machines, and the loss of three is a final error."""

import os
import random
import signal
from unittest import mock

import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually
from support.processes import is_gone
from support.tasks import Keeper
from treadle.exceptions import ObjectLostError, TaskUnschedulableError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from faultkit import Fleet

SIZE = 300 * KIB
at_work = treadle.remote(num_cpus=0, resources={"work": 0.01})
at_home = treadle.remote(num_cpus=0, resources={"home": 0.01})


@pytest.fixture
def fleet():
    """Three nodes, so that a result with a further copy is on each of them, and one without it is on two."""
    with Fleet(object_store_memory="32MiB") as fleet:
        [home], _ = fleet.start(resources="home=1"), fleet.start(2, resources="work=1")
        with treadle.init(home.address):
            eventually(lambda: len(treadle.nodes()) == 3)
            yield fleet


def saved(ref):
    treadle.wait([ref], fetch_local=False)
    return ref


def holders(fleet, size=SIZE):
    def stored(node):
        return (metrics := node.metrics())["store_memory_bytes"] + metrics["store_spilled_bytes"]

    return [node for node in fleet.answering() if stored(node) >= size]


def lose(fleet, count, size=SIZE):
    """Once three nodes have a copy, kills some at the same moment, beginning with those that can have run the task."""
    eventually(lambda: len(holders(fleet, size)) == 3)
    doomed, expected = holders(fleet, size)[::-1][:count], len(fleet.answering()) + 1
    fleet.start(resources="work=1")
    eventually(lambda: sum(node["Alive"] for node in treadle.nodes()) == expected)
    fleet.kill(*doomed)


def get_eventually(ref):
    def get():
        try:
            return [treadle.get(ref, timeout=60)]
        except ObjectLostError as error:
            if error.is_final:
                raise

    return eventually(get, within_s=60)[0]


def score(actor=None):
    return treadle.get((actor or treadle.get_actor("model")).pid.remote()) and bytes(SIZE)


def start_actor():
    return Keeper.options(num_cpus=0, resources={"home": 0.01}, name="model").remote()


def ended(actor, result):
    pid = treadle.get(actor.pid.remote())
    saved(result)
    treadle.kill(actor)
    eventually(lambda: is_gone(pid))
    return result


def cut_from_the_lineage(fleet):
    result = saved(at_work(lambda data: data[:SIZE]).remote(treadle.put(bytes(60 * MIB))))
    eventually(lambda: not holders(fleet, MIB))
    return result


def given_an_ended_actor(_):
    actor = start_actor()
    return ended(actor, at_work(score).remote(actor))


def found_an_ended_actor_by_name(_):
    return ended(start_actor(), at_work(score).remote())


def given_another_processs_ended_actor(_):
    actor = treadle.get(at_home(start_actor).remote())
    return ended(actor, at_work(score).remote(actor))


def submitted_by_a_worker_that_then_crashed(_):
    def plan():
        return os.getpid(), saved(at_work(score).remote())

    actor = start_actor()
    pid, result = treadle.get(at_home(plan).remote())
    os.kill(pid, signal.SIGKILL)
    return ended(actor, result)


def made_from_a_freed_result_that_used_an_ended_actor(fleet):
    result = ended(start_actor(), at_work(lambda it: it[:SIZE]).remote(at_work(lambda: score() * 10).remote()))
    eventually(lambda: not holders(fleet, MIB))
    return result


def yielded_after_a_call_to_an_ended_actor(_):
    def generate():
        yield score()

    return ended(start_actor(), next(at_work(generate).remote()))


def had_one_tied_subtask_run_and_another_refused(fleet):
    # The cache can store nothing, so that the result's copies are on the other three.
    [cache] = fleet.start(object_store_memory="1MiB", spill_limit="1MiB")
    eventually(lambda: len(treadle.nodes()) == 4)
    tie, pid = NodeAffinitySchedulingStrategy(cache.node_id, soft=False), cache.pid
    read_cache = treadle.remote(scheduling_strategy=tie)(lambda: SIZE)

    def make():
        size = treadle.get(read_cache.remote())
        os.kill(pid, signal.SIGKILL)
        with pytest.raises(TaskUnschedulableError):
            treadle.get(read_cache.remote())
        return bytes(size)

    return saved(at_work(make).remote())


def holds_a_ref_that_its_task_made(_):
    return saved(at_work(lambda: (bytes(SIZE), treadle.put(1))).remote())


def holds_alike_instances(_):
    class Token:
        pass

    def link_each_to_three_others():
        tokens, shuffler, links = [Token() for _ in range(2000)], random.Random(1), set()
        while len(links) < 3 * len(tokens) // 2:
            shuffler.shuffle(tokens)
            pairs = set(map(frozenset, zip(tokens[::2], tokens[1::2], strict=True)))
            links |= pairs if links.isdisjoint(pairs) else set()
        return bytes(SIZE), links

    return saved(at_work(link_each_to_three_others).remote())


def holds_deep_sets(_):
    class Link:
        def __init__(self, *rest):
            self.rest = {None, *rest}

    def make():
        chain = Link()
        for _ in range(200):
            chain = Link(chain)
        return bytes(SIZE), chain

    return saved(at_work(make).remote())


@pytest.mark.parametrize(
    "make",
    [
        cut_from_the_lineage,
        given_an_ended_actor,
        found_an_ended_actor_by_name,
        given_another_processs_ended_actor,
        submitted_by_a_worker_that_then_crashed,
        made_from_a_freed_result_that_used_an_ended_actor,
        yielded_after_a_call_to_an_ended_actor,
        had_one_tied_subtask_run_and_another_refused,
        holds_a_ref_that_its_task_made,
        holds_alike_instances,
        holds_deep_sets,
    ],
)
def test_a_result_outlasts_two_machines(fleet, make):
    result = make(fleet)
    lose(fleet, 2)
    value = get_eventually(result)
    assert (value[0] if isinstance(value, tuple) else value) == bytes(SIZE)


@pytest.mark.parametrize("make", [cut_from_the_lineage, found_an_ended_actor_by_name, holds_a_ref_that_its_task_made])
def test_the_loss_of_all_three_copies_is_a_final_error(fleet, make):
    result = make(fleet)
    lose(fleet, 3)
    with pytest.raises(ObjectLostError):
        get_eventually(result)


@pytest.mark.parametrize("survivor", range(3))
def test_an_inherited_result_outlasts_two_machines_twice(fleet, survivor):
    result = submitted_by_a_worker_that_then_crashed(fleet)
    eventually(lambda: len(holders(fleet)) == 3)
    doomed = holders(fleet)
    del doomed[survivor]
    fleet.start(2, resources="work=1")
    eventually(lambda: sum(node["Alive"] for node in treadle.nodes()) == 5)
    fleet.kill(*doomed)
    lose(fleet, 2)
    assert get_eventually(result) == bytes(SIZE)


def test_a_result_that_can_be_computed_again_has_no_further_copy(fleet):
    plain = saved(at_work(lambda data: data[:SIZE]).remote(bytes(SIZE)))
    # The copies are asked for in order, so the plain result and its argument would have theirs first.
    doubtful = saved(at_work(lambda: (bytes(10 * SIZE), treadle.put(1))).remote())
    eventually(lambda: len(holders(fleet, 10 * SIZE)) == 3)
    assert fleet.total("stored_parts") == 2 + 2 + 3
    assert treadle.get(plain) == treadle.get(doubtful)[0][:SIZE]


def stretch(argument, log):
    log.add()
    return argument[0][:SIZE]


def submit_stretch(log, size, has_ref=False):
    return saved(at_work(stretch).options(copies=1).remote((b"7" * size, has_ref and treadle.put(1)), log))


@pytest.mark.parametrize(("size", "is_remote"), [(70 * MIB, False), (2 * MIB, True)])
def test_a_dead_workers_argument_that_the_driver_does_not_fetch_outlasts_two_machines(log, size, is_remote):
    with Fleet() as fleet:
        [home], _ = fleet.start(resources="home=1"), fleet.start(2, resources="work=1")
        with mock.patch.dict(os.environ, fleet.remote_environment() if is_remote else {}):
            context = treadle.init(home.address)
        with context:
            eventually(lambda: len(treadle.nodes()) == 3)
            pid, result = treadle.get(at_home(lambda: (os.getpid(), submit_stretch(log, size))).remote())
            os.kill(pid, signal.SIGKILL)
            lose(fleet, 2, size)
            assert get_eventually(result) == b"7" * SIZE
            assert len(log.lines()) == 2


def test_an_argument_beyond_its_owners_budget_outlasts_two_machines(log):
    with Fleet() as fleet:
        [home], _ = fleet.start(resources="home=1", cpus=16, memory="2GiB"), fleet.start(2, resources="work=1")
        with treadle.init(home.address):
            eventually(lambda: len(treadle.nodes()) == 3)
            actor = start_actor()
            treadle.get(actor.call.remote(lambda kept: kept.append(submit_stretch(log, 20 * MIB))))
            lose(fleet, 2, 20 * MIB)
            assert treadle.get(actor.call.remote(lambda kept: get_eventually(kept[0]))) == b"7" * SIZE
            assert len(log.lines()) == 2


def test_a_workers_argument_with_a_ref_inside_outlasts_every_node_that_stored_it(fleet, log):
    result = treadle.get(at_home(submit_stretch).remote(log, 2 * MIB, has_ref=True))
    doomed = list(fleet.members)
    fleet.start(resources="work=1")
    eventually(lambda: len(treadle.nodes()) == 4)
    fleet.kill(*doomed)
    assert get_eventually(result) == b"7" * SIZE
    assert len(log.lines()) == 2


@pytest.mark.parametrize("is_deterministic", [True, False])
def test_a_reducer_whose_inputs_were_freed_is_computed_again_only_if_its_maps_repeat_them(fleet, is_deterministic):
    make = at_work(lambda: (bytes(8) if is_deterministic else os.urandom(8)) * (MIB // 4))
    result = saved(
        at_work(lambda *pieces: b"".join(it[: SIZE // 2] for it in pieces)).remote(make.remote(), make.remote())
    )
    eventually(lambda: fleet.total("stored_parts") == 2)
    doomed = holders(fleet)
    fleet.start(resources="work=1")
    eventually(lambda: len(treadle.nodes()) == 4)
    fleet.kill(*doomed)
    if is_deterministic:
        assert get_eventually(result) == bytes(SIZE)
    else:
        with pytest.raises(ObjectLostError):
            get_eventually(result)
