"""Lineage stays within its budgets, and a result gets a further copy before its task is cut."""

import os
import time

import psutil
import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually
from support.processes import is_gone
from support.tasks import Keeper
from treadle.exceptions import ObjectLostError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from drills.waiters import pinned
from support.fleets import connected_fleet

STATE = 200 * KIB


@treadle.remote(num_cpus=0)
def step(state, batch):
    while not isinstance(batch, bytes):
        batch = treadle.get(batch[0])
    return state[1:] + batch[:1]


def preferring(node, task):
    return task.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node.node_id, soft=True))


def stored_bytes(fleet):
    return fleet.total("store_memory_bytes") + fleet.total("store_spilled_bytes")


def get_eventually(ref):
    def get():
        try:
            return treadle.get(ref)
        except ObjectLostError as error:
            assert not error.is_final

    return eventually(get, within_s=60)


BATCHES = {
    "by value": lambda batch: batch,
    "a put": treadle.put,
    "a put inside a put": lambda batch: [treadle.put([treadle.put(batch)])],
}


def train(wrap, state=bytes(STATE), batches=range(60)):
    for number in batches:
        state = step.remote(state, wrap(bytes([number]) * MIB))
        treadle.wait([state], fetch_local=False)
    return state


@pytest.mark.parametrize("batch", BATCHES)
@pytest.mark.parametrize("owner", ["the driver", "an actor"])
def test_the_dropped_batches_of_a_chain_stay_within_the_budget(batch, owner):
    with connected_fleet(3, object_store_memory="8MiB") as fleet:
        wrap, actor = BATCHES[batch], Keeper.remote()
        if owner == "the driver":
            state = train(wrap)
        else:
            state = bytes(STATE)
            for first in range(0, 60, 6):
                batches = range(first, first + 6)
                [state] = treadle.get(actor.call.remote(lambda _, it=(wrap, state, batches): [train(*it)]))
        eventually(lambda: stored_bytes(fleet) < 26 * MIB)
        assert treadle.get(state) == bytes(STATE - 60) + bytes(range(60))


def test_the_dropped_batches_of_workers_that_have_exited_stay_within_the_budget():
    parent = treadle.remote(max_calls=1)(lambda number: (os.getpid(), train(BATCHES["by value"], batches=[number] * 8)))
    with connected_fleet(3, object_store_memory="8MiB") as fleet:
        pids, results = zip(*treadle.get([parent.remote(number) for number in range(5)]), strict=True)
        eventually(lambda: all(map(is_gone, pids)) and stored_bytes(fleet) < 28 * MIB)
        assert [value[-8:] for value in treadle.get(list(results))] == [bytes([number]) * 8 for number in range(5)]


def test_a_result_whose_lineage_is_cut_outlasts_any_two_nodes_and_later_ones_are_computed_from_it():
    with connected_fleet(4, object_store_memory="8MiB") as fleet:
        _, *others = fleet.members
        checkpoint = preferring(others[0], step).remote(bytes(50 * KIB), bytes(20 * MIB))
        later = preferring(others[0], step).options(copies=1).remote(checkpoint, b"x")
        treadle.wait([later], fetch_local=False)
        eventually(lambda: stored_bytes(fleet) < MIB)
        assert fleet.total("stored_parts") == 4
        del checkpoint
        time.sleep(1)  # The checkpoint would be freed in this time.
        second = max(others[1:], key=lambda node: node.metrics()["stored_parts"])
        fleet.kill(others[0], second)
        assert get_eventually(later) == bytes(50 * KIB - 1) + b"x"


def test_what_the_program_still_holds_does_not_count_against_the_budget():
    with connected_fleet(3, object_store_memory="8MiB") as fleet:
        doomed, data = fleet.members[2], treadle.put(b"d" * 20 * MIB)
        result = preferring(doomed, step).options(copies=1).remote(bytes(50 * KIB), data)
        treadle.wait([result], fetch_local=False)
        time.sleep(1)  # The task would be cut in this time.
        assert fleet.total("stored_parts") == 3
        fleet.kill(doomed)
        assert get_eventually(result) == bytes(50 * KIB - 1) + b"d"


def test_a_process_with_more_finished_tasks_than_its_memory_allows_cuts_the_oldest_and_is_not_refused():
    def submit(kept):
        make = treadle.remote(num_cpus=0)(lambda argument: argument[:1] * (40 * KIB))
        for _ in range(10):
            kept += [make.remote(b"a" * 90 * KIB) for _ in range(20)]
            treadle.wait(kept[-20:], num_returns=20, fetch_local=False)

    with connected_fleet(3, cpus=16, memory="1GiB") as fleet:
        actor = Keeper.remote()
        treadle.get(actor.call.remote(submit))
        # An eighth of one CPU's share of the memory has room for fewer than a hundred of these tasks.
        eventually(lambda: 2 * 200 + 100 < fleet.total("stored_parts") < 3 * 200)
        assert treadle.get(actor.call.remote(lambda kept: set(treadle.get(kept)))) == {b"a" * 40 * KIB}


@pytest.mark.parametrize("size", [500 * KIB, 2 * MIB])
def test_an_argument_that_was_passed_by_value_outlasts_every_node_that_stored_it(size):
    with connected_fleet(2) as fleet:
        doomed = list(fleet.members)
        before = psutil.Process().num_fds()
        results = [step.remote(bytes(50 * KIB), bytes([number]) * size) for number in range(20)]
        treadle.wait(results, num_returns=len(results), fetch_local=False)
        assert psutil.Process().num_fds() < before + 10
        [new] = fleet.start()
        treadle.get(eventually(lambda: len(treadle.nodes()) == 3 and pinned(step, new).remote(b"", b"")))
        fleet.kill(*doomed)
        assert [value[-1] for value in get_eventually(results)] == list(range(20))


def test_third_copies_give_way_to_new_objects():
    with connected_fleet(3, object_store_memory="8MiB", spill_limit="24MiB") as fleet:
        data = treadle.put(bytes(13 * MIB))
        make = treadle.remote(lambda number, _: bytes([number]) * MIB)
        results = [make.remote(number, data) for number in range(20)]
        treadle.wait(results, num_returns=len(results), fetch_local=False)
        del data
        eventually(lambda: fleet.total("stored_parts") == 3 * len(results))
        # The nodes have room for 96 MiB, of which three copies of the results take 60.
        for number in range(20, 40):
            results.append(treadle.put(bytes([number]) * MIB))
            treadle.wait(results[-1:], fetch_local=False)
        assert [value[0] for value in treadle.get(results)] == list(range(40))
