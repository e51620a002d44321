"""No reader ever sees the wrong bytes, even when a copy is corrupt, stale or gone."""

import os
import time

import psutil
import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually
from support.tasks import after
from treadle.exceptions import NodeDiedError, ObjectLostError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from drills.copies import fingerprint
from drills.waiters import PROMISE_S, get_first, pinned
from faultkit import flip_in_memory, flip_on_disk
from support.fleets import connected_fleet


@pytest.fixture
def fleet():
    with connected_fleet(1) as fleet:
        yield fleet


def only_copy_on(node, function, *arguments, **options):
    there = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
    ref = treadle.remote(function).options(scheduling_strategy=there, copies=1, **options).remote(*arguments)
    treadle.wait([ref], fetch_local=False)
    assert node.metrics()["stored_parts"]
    return ref


def start_small(fleet):
    """Starts a node whose store is too small to keep a MiB in memory."""
    [node] = fleet.start(object_store_memory=MIB + 100 * KIB)
    eventually(lambda: len(treadle.nodes()) == 2)
    return node


def test_a_lost_result_is_computed_again_through_inputs_that_were_freed(fleet):
    node = start_small(fleet)
    ref = only_copy_on(node, lambda: b"warp" * MIB)
    for _ in range(3):
        ref = only_copy_on(node, lambda value: value + b"weft", ref)
    fleet.kill(node)
    assert treadle.get(ref, timeout=PROMISE_S) == b"warp" * MIB + b"weft" * 3


def test_lost_tables_are_computed_again_by_a_worker_with_another_history(fleet, log):
    def make_tables():
        import pandas as pd
        import polars as pl
        import pyarrow as pa

        _seen_only_by_this_run = pl.Series([f"run {log.add()}", "weft"], dtype=pl.Categorical)
        table = pa.table({"number": [1, None] * 50 * KIB, "word": ["warp", "weft"] * 50 * KIB})[3:]
        categories = pl.from_arrow(table).cast({"word": pl.Categorical})
        return table, categories, table.to_pandas().astype({"number": pd.Int64Dtype()})

    node = start_small(fleet)
    there = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
    refs = treadle.remote(make_tables).options(scheduling_strategy=there, copies=1, num_returns=3).remote()
    treadle.wait(refs, num_returns=3)
    fleet.kill(node)
    assert [len(table) for table in treadle.get(refs, timeout=PROMISE_S)] == [100 * KIB - 3] * 3
    assert len(log.lines()) == 2


def test_small_tables_have_the_same_bytes_whether_they_are_encoded_together_or_alone(fleet, log):
    def make_slices():
        import polars as pl
        import pyarrow as pa

        words = ["warp", None, "too long to be inside its view"] * 500
        table = pa.table({"odd": [True, None, False] * 500, "word": words, "words": [[word] for word in words]})
        wholes = table, pl.from_arrow(table), table.select(["word"]).to_pandas().assign(row=range(1500))
        slices = [whole[start : start + start % 60] for whole in wholes for start in range(1000)]
        return slices if log.add() == 1 else iter(slices)

    node = start_small(fleet)
    there = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
    refs = treadle.remote(make_slices).options(scheduling_strategy=there, copies=1, num_returns=3000).remote()
    treadle.wait(refs, num_returns=3000)
    fleet.kill(node)
    assert list(map(len, treadle.get(refs, timeout=PROMISE_S))) == [start % 60 for start in range(1000)] * 3
    assert len(log.lines()) == 2


def test_a_retry_that_is_sent_to_a_node_that_the_same_fault_has_killed_costs_nothing(fleet, gate):
    first, second = fleet.start(2, resources='{"rack": 1}')
    eventually(lambda: len(treadle.nodes()) == 3)
    there = NodeAffinitySchedulingStrategy(first.node_id, soft=True)
    ref = after.options(scheduling_strategy=there, resources={"rack": 1}, max_retries=1).remote(gate, 7)
    gate.wait_for()
    # The frozen node stands for one whose death has not been noticed when the retry is placed.
    second.freeze()
    fleet.kill(first)
    eventually(lambda: second.address in treadle.why(ref))
    fleet.kill(second)
    gate.open()
    fleet.start(resources='{"rack": 1}')
    assert treadle.get(ref) == 7


def test_a_task_that_kills_its_node_at_once_pays_for_each(fleet, log):
    fleet.start(3, resources='{"rack": 1}')
    eventually(lambda: len(treadle.nodes()) == 4)

    @treadle.remote(resources={"rack": 1}, max_retries=1)
    def kill_own_node():
        log.add()
        psutil.Process().parent().parent().kill()
        time.sleep(PROMISE_S)

    with pytest.raises(NodeDiedError):
        treadle.get(kill_own_node.remote(), timeout=PROMISE_S)
    assert len(log.lines()) == 2


def test_a_rerun_that_is_too_slow_for_its_timeout_is_given_longer(fleet, log):
    def slower_after_the_first():
        log.add()
        time.sleep(0 if len(log.lines()) == 1 else 3)
        return b"warp" * MIB

    node = start_small(fleet)
    ref = only_copy_on(node, slower_after_the_first, timeout=2)
    fleet.kill(node)
    assert treadle.get(ref, timeout=PROMISE_S) == b"warp" * MIB
    assert len(log.lines()) >= 3


def test_a_rerun_that_gives_other_bytes_is_refused(fleet, log):
    node = start_small(fleet)
    ref = only_copy_on(node, lambda: os.urandom(MIB + log.add()))
    fleet.kill(node)
    with pytest.raises(ObjectLostError, match=ref.hex()):
        treadle.get(ref, timeout=PROMISE_S)
    assert len(log.lines()) == 2


@pytest.mark.parametrize("backup", [False, True], ids=["its old folder", "a copy of it"])
def test_a_restarted_node_answers_nothing_from(fleet, backup):
    node = start_small(fleet)
    ref = only_copy_on(node, lambda: os.urandom(MIB), max_retries=0)
    eventually(lambda: node.metrics()["store_spilled_bytes"])
    restarted = fleet.restart(node, node.copy_folder(fleet.folder / "backup") if backup else "old")
    with pytest.raises(ObjectLostError, match=ref.hex()):
        treadle.get(ref, timeout=PROMISE_S)
    assert treadle.get(pinned(get_first, restarted).remote([treadle.put("new")])) == "new"


@pytest.mark.parametrize("where", ["memory", "disk"])
def test_the_other_copy_of_a_put_serves_and_replaces_a_corrupt_one(fleet, where):
    [node] = fleet.start() if where == "memory" else [start_small(fleet)]
    eventually(lambda: len(treadle.nodes()) == 2)
    value = os.urandom(MIB - KIB)
    ref = treadle.put(value)
    treadle.wait([ref])
    if where == "memory":
        assert flip_in_memory(node.pid, value[:32])
    else:
        eventually(lambda: node.metrics()["store_spilled_bytes"])
        assert flip_on_disk(node.folder, value[:32])
    assert treadle.get(pinned(treadle.remote(fingerprint), node).remote(ref), timeout=PROMISE_S) == fingerprint(value)
    assert node.metrics()["corrupt_copies_total"] == 1
    eventually(lambda: node.metrics()["stored_parts"] == 1)
    fleet.kill(fleet.members[0])
    assert treadle.get(ref, timeout=PROMISE_S) == value


@pytest.mark.parametrize("threads", [1, 2])
def test_a_call_whose_input_is_corrupt_waits_in_its_turn_for_a_copy_that_is_out_of_reach(fleet, threads):
    @treadle.remote(max_concurrency=threads)
    class Journal:
        def __init__(self):
            self.entries = []

        def add(self, value):
            self.entries.append(fingerprint(value))

        def read(self):
            return self.entries

    [here], [there] = fleet.members[:1], fleet.start()
    eventually(lambda: len(treadle.nodes()) == 2)
    journal, values = pinned(Journal, here).remote(), [os.urandom(MIB - KIB), b"weft"]
    ref = treadle.put(values[0])
    treadle.wait([ref, journal.read.remote()], num_returns=2)
    assert flip_in_memory(here.pid, values[0][:32])
    there.freeze()
    calls = [journal.add.remote(ref), journal.add.remote(values[1])]
    eventually(lambda: here.metrics()["corrupt_copies_total"])
    eventually(lambda: not here.metrics()["tasks_running"])
    there.thaw()
    treadle.get(calls, timeout=PROMISE_S)
    entries, expected = treadle.get(journal.read.remote()), [fingerprint(value) for value in values]
    assert entries == expected if threads == 1 else sorted(entries) == sorted(expected)
