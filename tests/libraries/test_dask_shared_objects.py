"""An object that Dask's own scheduler would share between tasks acts as one object, or the graph is refused."""

import os
import random
import signal

import dask
import dask.array as da
import dask.bag as db
import numpy as np
import pytest
from dask.utils import SerializableLock

import treadle
from support import eventually
from treadle._dask import generators
from treadle.exceptions import UnsupportedError
from treadle.util.dask import enable_dask_on_treadle

pytestmark = pytest.mark.treadle_only("tests Treadle's own scheduler for Dask")


@pytest.fixture(autouse=True)
def enabled():
    with treadle.init(num_cpus=3), enable_dask_on_treadle():
        yield


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.RandomState, random.Random])
def test_only_tasks_that_would_repeat_each_others_draws_are_refused(make):
    shared, numbers, draw = make(0), db.range(2, npartitions=2), dask.delayed(lambda generator: generator.random())
    as_node = dask.delayed(shared)
    for repeating in (
        numbers.map(lambda _: shared.random()),
        [draw(shared), draw(shared)],
        [draw(as_node), draw(as_node)],
    ):
        with pytest.raises(UnsupportedError, match="same numbers"):
            dask.compute(repeating)
    holders = numbers.map(lambda _: shared is not None)
    assert dask.compute(holders, draw(shared), draw(make(0))) == ([True, True], make(0).random(), make(0).random())
    twin = make(0)
    assert [draw(shared).compute(), shared.random()] == [twin.random() for _ in range(3)][1:]


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.RandomState, random.Random])
def test_a_generator_that_a_task_has_made_is_drawn_from_by_one_task_only(make):
    draw = dask.delayed(lambda generator: generator.random())
    made, held = dask.delayed(make)(0), dask.delayed(lambda: {"a": make(0), "b": make(0)})()
    passed_on = [dask.delayed(lambda it: it["a"])(held) for _ in range(2)]
    for repeating in ([draw(made), draw(made)], [*passed_on, *map(draw, passed_on)]):
        with pytest.raises(UnsupportedError, match="same numbers"):
            dask.compute(repeating)
    step = dask.delayed(lambda generator: (generator.random(), generator))
    first = step(made)
    for right in ([draw(held["a"]), draw(held["b"])], [first[0], step(first[1])[0]]):
        assert dask.compute(right) == dask.compute(right) == dask.compute(right, scheduler="sync")
    assert type(dask.compute(made, first)[1][1]) is type(make(0))


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.RandomState, random.Random])
def test_tasks_may_share_a_generator_that_each_seeds_before_it_draws(make):
    def simulate(generator, seed):
        if isinstance(generator, np.random.Generator):
            generator.bit_generator.state = make(seed).bit_generator.state
        else:
            generator.seed(seed)
        return generator.random()

    for shared in (make(0), dask.delayed(make)(0)):
        runs = [dask.delayed(simulate)(shared, seed) for seed in range(4)]
        assert list(dask.compute(*runs)) == [make(seed).random() for seed in range(4)]


@pytest.mark.parametrize("make", [np.random.RandomState, random.Random])
def test_seeding_does_not_excuse_an_earlier_draw(make):
    shared = make(0)
    with pytest.raises(UnsupportedError, match="same numbers"):
        dask.compute([dask.delayed(lambda seed: (shared.random(), shared.seed(seed)))(seed) for seed in (1, 2)])


@pytest.mark.parametrize("kind", [np.random.MT19937, np.random.Philox, np.random.SFC64])
def test_no_number_of_draws_is_taken_for_seeding(kind):
    shared = np.random.Generator(kind(0))
    with pytest.raises(UnsupportedError, match="same numbers"):
        dask.compute([dask.delayed(lambda: shared.random(1000))() for _ in range(2)])


@pytest.mark.parametrize("kind", [np.random.MT19937, np.random.PCG64, np.random.Philox, np.random.SFC64])
def test_a_state_that_is_assigned_counts_only_if_it_is_new_and_comes_before_the_draws(kind):
    shared = kind(0)
    draw = np.random.Generator(shared).random

    def reset(seed):
        shared.state = shared.state if seed is None else kind(seed).state

    runs = [dask.delayed(lambda seed: reset(seed) or draw())(seed) for seed in (0, 0, 1)]
    assert dask.compute(runs) == dask.compute(runs, scheduler="sync")
    for repeating in (lambda seed: (draw(), reset(seed)), lambda _: (reset(None), draw())):
        with pytest.raises(UnsupportedError, match="same numbers"):
            dask.compute([dask.delayed(repeating)(seed) for seed in (2, 3)])
    with pytest.raises(UnsupportedError, match="miss each other's seeds"):
        dask.compute([dask.delayed(lambda _: draw())(first := dask.delayed(reset)(4)), first])
    assert type(dask.delayed(lambda: shared)().compute()) is kind


def test_a_seed_sequence_remembers_the_children_that_a_task_has_spawned():
    seeds = np.random.SeedSequence(0)
    generator = np.random.default_rng(seeds)
    spawn = dask.delayed(lambda: generator.spawn(1)[0].random())
    assert [spawn().compute() for _ in range(2)] == [it.random() for it in np.random.default_rng(0).spawn(2)]
    assert seeds.n_children_spawned == 2 and generator.bit_generator.seed_seq is seeds


@pytest.mark.parametrize("make", [da.random.default_rng, da.random.RandomState])
def test_dasks_own_random_arrays_keep_their_numbers_and_need_no_claims(make, monkeypatch):
    monkeypatch.delattr(generators.Watch, "_reduce")
    for array in (make(0).normal(size=8, chunks=2), make(0).choice(1000, size=8, chunks=2)):
        assert array.compute().tolist() == array.compute().tolist() == array.compute(scheduler="sync").tolist()


@pytest.mark.parametrize("base", [np.random.PCG64, random.Random])
def test_a_generator_of_the_programs_own_class_is_checked(base):
    class Own(base):
        pass

    def make():
        return Own(0) if base is random.Random else np.random.Generator(Own(0))

    shared, expected = make(), make()
    draw = dask.delayed(lambda generator: generator.random())
    assert [draw(shared).compute() for _ in range(2)] == [expected.random() for _ in range(2)]
    for generator in (shared, dask.delayed(make)()):
        with pytest.raises(UnsupportedError, match="same numbers"):
            dask.compute(draw(generator), draw(generator))


def test_a_draw_is_checked_after_the_worker_of_the_last_one_has_ended():
    made = dask.delayed(np.random.default_rng)(0).persist()
    draw = dask.delayed(lambda generator: (generator.random(), os.getpid()))
    os.kill(draw(made).compute()[1], signal.SIGKILL)
    with pytest.raises(UnsupportedError, match="same numbers"):
        draw(made).compute()


@pytest.mark.parametrize("is_sent", [True, False])
def test_a_draw_is_refused_if_the_claims_are_lost_and_computing_again_works(is_sent):
    def lose_claims(era, _after):
        claims = treadle.get_actor(era, "treadle")
        treadle.kill(claims, no_restart=False)
        eventually(lambda: not treadle.get(claims.remembers.remote()))

    generator = np.random.default_rng(0) if is_sent else dask.delayed(np.random.default_rng)(0)
    draw = dask.delayed(lambda generator, _after: generator.random())
    with pytest.raises(UnsupportedError, match="Compute again"):
        draw(generator, dask.delayed(lose_claims)(generators.Watch().era, draw(generator, None))).compute()
    assert draw(generator, None).compute() == np.random.default_rng(0).random()


def test_a_lock_excludes_the_tasks_of_other_workers(gate, tmp_path):
    lock, total = SerializableLock(), tmp_path / "total"

    def hold():
        with lock:
            gate.hold()

    def intrude():
        gate.wait_for()
        try:
            return lock.acquire(blocking=False)
        finally:
            gate.open()

    def add_one(given):
        with given:
            total.write_text(str(int(total.read_text()) + 1))

    assert dask.compute(dask.delayed(hold)(), dask.delayed(intrude)()) == (None, False)
    total.write_text("0")
    dask.compute([dask.delayed(add_one)(given) for given in [lock, dask.delayed(lock)] * 10])
    assert total.read_text() == "20" and da.from_array(np.ones(4), chunks=2, lock=lock).sum().compute() == 4


def test_a_draw_counts_although_its_task_has_ended_before_the_driver_goes_on():
    @treadle.remote(max_calls=1)
    def draw(generator, era):
        with generators.checking_draws(0, era):
            return generator.random()

    shared, twin, watch = random.Random(0), random.Random(0), generators.Watch()
    with watch.sending():
        drawn = treadle.get(draw.remote(shared, watch.era))
    watch.advance_originals()
    assert [drawn, shared.random()] == [twin.random(), twin.random()]
