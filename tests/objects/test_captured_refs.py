"""A function's state lasts in its worker whatever it has captured, and what it has captured goes with the function."""

import gc
import os
import sys
import threading
from collections.abc import Sized

import numpy as np
import pytest

import treadle
from support import MIB, eventually, metrics
from support.processes import is_gone
from support.tasks import Keeper
from treadle._worker import captured_refs

pytestmark = pytest.mark.treadle_only("Ray pins for good whatever a function captured")


@pytest.fixture(scope="module", autouse=True)
def _one_worker():
    with treadle.init(address="local", num_cpus=1):
        yield


def pid_of(keeper):
    return treadle.get(keeper.pid.remote())


def reader_of(keeper, way):
    """Returns a function that gives the actor's pid."""
    if way == "a ref":
        ref = treadle.put([keeper])
        return lambda: pid_of(treadle.get(ref)[0])
    if way == "an array":
        array = np.empty(1, object)
        array[0] = keeper
        return lambda: pid_of(array[0])
    if way == "a class":
        holder = type("Holder", (), {"keeper": keeper})
        return lambda: pid_of(holder.keeper)
    if way == "a remote function":
        inner = treadle.remote(num_cpus=0)(lambda: pid_of(keeper))
        return lambda: treadle.get(inner.remote())
    return lambda held=({"keeper": keeper},): pid_of(held[0]["keeper"])


@pytest.mark.parametrize("way", ["a handle", "a ref", "an array", "a class", "a remote function"])
def test_state_lasts_beside_what_is_captured_and_that_is_freed_with_the_function(way):
    def run():
        read, calls = reader_of(Keeper.remote(), way), []
        first = treadle.remote(lambda: calls.append(read()) or (os.getpid(), calls))
        second = treadle.remote(lambda: read())
        counts = {}
        for _ in range(5):
            worker, seen = treadle.get(first.remote())
            counts[worker] = counts.get(worker, 0) + 1
            assert seen == [treadle.get(second.remote())] * counts[worker]
        assert max(counts.values()) > 1
        return seen[0]

    actor = run()
    eventually(lambda: gc.collect() is not None and is_gone(actor))


def test_a_captured_ref_that_is_left_in_a_module_keeps_its_object():
    def leave():
        ref = treadle.put(bytes(2 * MIB))
        held = {"ref": ref}
        return treadle.get(treadle.remote(lambda: setattr(sys, "left_behind", held) or os.getpid()).remote())

    def in_that_worker(action):
        task = treadle.remote(lambda: action() if os.getpid() == worker else None)
        return eventually(lambda: treadle.get(task.remote()))

    worker = leave()
    for _ in range(20):
        assert in_that_worker(lambda: len(treadle.get(sys.left_behind["ref"]))) == 2 * MIB
    in_that_worker(lambda: vars(sys).pop("left_behind") and True)
    eventually(lambda: metrics.stored_bytes() == 0)


def test_a_thread_may_use_a_captured_handle_after_its_function_has_gone(gate, log):
    def start():
        keeper = Keeper.remote()

        def later():
            gate.hold()
            log.add(pid_of(keeper))

        treadle.get(treadle.remote(lambda: threading.Thread(target=later).start()).remote())
        return pid_of(keeper)

    actor = start()
    treadle.get([treadle.remote(lambda: None).remote() for _ in range(20)])
    gate.open()
    assert log.wait_for(1) == [str(actor)]
    eventually(lambda: is_gone(actor))


def test_a_quick_search_passes_over_bulk_and_takes_what_that_holds_to_be_in_reach():
    state = {"alone": treadle.put(1), "also in the bulk": treadle.put(2), "bulk": [[] for _ in range(5000)]}
    state["bulk"] += state["also in the bulk"], treadle.put(3)
    for is_quick, expected in ((True, [[1], [2]]), (False, [[1, 2, 3], []])):
        assert [sorted(treadle.get(refs)) for refs in captured_refs.refs_inside([state], is_quick)] == expected


@pytest.mark.parametrize("displaced_by", ["a function", "an argument"])
def test_a_task_has_the_refs_that_its_class_had_when_it_was_submitted(displaced_by, gate):
    old, new = treadle.put("old"), treadle.put("new")

    class Model:
        weights, calls = old, 0

    @treadle.remote
    def first(*_):
        Model.calls += 1
        return os.getpid(), treadle.get(Model.weights), Model.calls, new

    answers = [treadle.get(first.remote())]
    held = treadle.remote(num_cpus=0)(lambda: gate.hold()).remote()
    earlier = [first.remote(held) for _ in range(4)]
    Model.weights = new
    second = treadle.remote(lambda: treadle.get(Model.weights))
    for _ in range(4):
        if displaced_by == "a function":
            assert treadle.get(second.remote()) == "new"
        else:
            assert treadle.get(first.remote(Model()))[1] == "new"
        answers.append(treadle.get(first.remote()))
    workers = [worker for worker, *_ in answers]
    assert [it[2] for it in answers] == [workers[: n + 1].count(it) for n, it in enumerate(workers)]
    assert [it[1] for it in answers] == ["old", *["new"] * 4]
    gate.open()
    assert [it[1] for it in treadle.get(earlier)] == ["old"] * 4


@pytest.mark.parametrize("way", ["a handle", "a ref", "a remote function"])
def test_functions_that_were_sent_with_the_same_class_share_what_they_assign_to_it(way):
    read = reader_of(Keeper.remote(), way)

    class Model:
        uses = 0

        @classmethod
        def use(cls):
            cls.uses += 1
            return read() and (os.getpid(), cls.uses)

    functions = treadle.remote(lambda: Model.use()), treadle.remote(lambda: [*Model.use()])
    counts = {}
    for turn in range(12):
        worker, uses = treadle.get(functions[turn % 2].remote())
        # Loading a function resets the class.
        is_loaded = (worker, turn % 2) in counts
        counts[worker, turn % 2] = counts[worker] = counts[worker] + 1 if is_loaded else 1
        assert uses == counts[worker]


def test_a_captured_ref_works_when_another_function_finds_it_and_is_freed_afterwards():
    def run():
        class Plugin(Sized):
            keeper = Keeper.remote()

        def find():
            found = [kind for kind in Sized.__subclasses__() if kind.__name__ == "Plugin"]
            return found and pid_of(found[0].keeper)

        register = treadle.remote(lambda: Plugin.__name__)
        return eventually(lambda: treadle.get(register.remote()) and treadle.get(treadle.remote(find).remote()))

    actor = run()
    eventually(lambda: gc.collect() is not None and is_gone(actor))
