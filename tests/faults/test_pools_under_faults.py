"""A pool, or a loop over results, loses nothing to a fault that passes."""

import contextlib
import time

import pytest

import treadle
from support import MIB, ON_RAY, eventually
from treadle.exceptions import ObjectLostError
from treadle.util import ActorPool, as_completed, map_unordered
from treadle.util.multiprocessing import Pool
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from concurrent.futures import ThreadPoolExecutor

from drills.waiters import PROMISE_S
from support.fleets import connected_fleet


def on_a_new_node(fleet):
    [node] = fleet.start()
    eventually(lambda: any(each["NodeID"] == node.node_id and each["Alive"] for each in treadle.nodes()))
    return node, {"scheduling_strategy": NodeAffinitySchedulingStrategy(node.node_id, soft=True)}


def assert_each_meets_a_transient_error(asks):
    with ThreadPoolExecutor(len(asks)) as threads:
        errors = [each.exception(PROMISE_S) for each in [*map(threads.submit, asks)]]
    assert all(isinstance(error, ObjectLostError) and not error.is_final for error in errors), errors


def patiently(ask):
    def answer():
        with contextlib.suppress(ObjectLostError):
            return [ask()]

    return eventually(answer)[0]


def test_results_that_were_out_of_reach_are_given_when_they_are_asked_for_again():
    @treadle.remote(num_cpus=0, copies=1)
    class Maker:
        def make(self, number):
            return number, bytes(MIB)

    with connected_fleet(2) as fleet:
        node, there = on_a_new_node(fleet)
        makers, made = [Maker.options(**there).remote() for _ in range(2)], []

        def make(maker, number):
            made.append(maker.make.remote(number))
            return made[-1]

        pool, refs = ActorPool(makers), [make(makers[0], number) for number in range(2)]
        for number in range(2):
            pool.submit(make, number)
        mapped = ActorPool(makers).map(make, range(2))
        treadle.wait(made, num_returns=len(made), fetch_local=False)
        node.freeze()
        loops = [mapped, as_completed(refs, chunk_size=1), map_unordered(makers[0].make, range(2), chunk_size=1)]
        asks = [pool.get_next, *(loop.__next__ for loop in loops)]
        assert_each_meets_a_transient_error(asks)
        node.thaw()
        assert [sorted(patiently(ask)[0] for _ in range(2)) for ask in asks] == [[0, 1]] * len(asks)


def test_a_pools_calls_outlast_a_pause_of_their_node(tmp_path):
    def when_allowed(number):
        while not (tmp_path / "go").exists():
            time.sleep(0.05)
        return number

    with connected_fleet(2) as fleet:
        node, there = on_a_new_node(fleet)
        with Pool(2, ray_remote_args=there, fresh_imports=["faultkit"]) as pool:
            asks = [pool.map_async(when_allowed, [1, 2], 1).get, pool.imap(when_allowed, [3]).next]
            node.freeze()
            assert_each_meets_a_transient_error(asks)
            node.thaw()
            (tmp_path / "go").touch()
            assert [*map(patiently, asks)] == [[1, 2], 3]


def test_a_pool_replaces_a_process_that_ended_while_it_was_idle():
    with connected_fleet(2) as fleet:
        node, there = on_a_new_node(fleet)
        with Pool(1, ray_remote_args=there, fresh_imports=["faultkit"]) as pool:
            actor = pool.apply(lambda: treadle.get_runtime_context().current_actor)
            node.drain()
            eventually(lambda: not node.is_running())
            with pytest.raises(treadle.exceptions.ActorDiedError):
                treadle.get(actor.__ray_ready__.remote())
            started = pool.map(lambda _: time.monotonic(), range(6), 1)
            assert started == sorted(started)


def test_an_executors_call_can_be_read_after_its_future_has_met_a_transient_error():
    with connected_fleet(2) as fleet:
        node, there = on_a_new_node(fleet)
        actor = treadle.remote(type("Maker", (), {"make": lambda _: -7})).options(**there).remote()
        treadle.get(actor.make.remote())
        node.freeze()
        error = treadle.Executor().submit(abs, actor.make.remote()).exception(PROMISE_S)
        node.thaw()
        assert not error.is_final
        assert patiently(lambda: treadle.get(list(error.object_refs))) == [7]
