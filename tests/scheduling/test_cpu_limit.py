"""However many jobs share a node, it runs only a few more tasks than it has CPUs, and short functions get past."""

import contextlib
import os

import pytest

import treadle
from support.processes import driver
from support.signals import Gate
from support.tasks import after, echo, stays_pending

pytestmark = pytest.mark.treadle_only("Ray has no extra slots")

CPUS, JOBS = 2, 8
LONG_JOB = """
    import pathlib
    from support.signals import Gate

    @treadle.remote
    def work(gate):
        return gate and gate.hold()

    treadle.init(address={address!r})
    for _ in range({short_runs}):
        treadle.get(work.remote(None))
    say("ready")
    input()
    refs = [work.remote(Gate(pathlib.Path({gate!r}))) for _ in range(2)]
    say("submitted")
    say(treadle.get(refs))
"""


@pytest.mark.parametrize(("short_runs", "most_extra"), [(0, 2), (20, 3)], ids=["untried", "thought_to_be_short"])
def test_long_tasks_of_many_jobs_are_bounded_and_a_short_function_gets_past_them(cluster, gate, short_runs, most_extra):
    cluster.add_node(num_cpus=CPUS)
    cluster.connect()
    for number in range(20):
        treadle.get(echo.remote(number))
    program = LONG_JOB.format(address=cluster.address, gate=str(gate.path), short_runs=short_runs)
    with contextlib.ExitStack() as stack:
        jobs = [stack.enter_context(driver(program)) for _ in range(JOBS)]
        assert [job.hear() for job in jobs] == ["ready"] * JOBS
        for job in jobs:
            job.resume()
        assert [job.hear() for job in jobs] == ["submitted"] * JOBS
        gate.wait_for(CPUS + 2)

        assert treadle.get(echo.remote("past"), timeout=30) == "past"
        untried = treadle.remote(lambda: "turn").remote()
        assert stays_pending(untried)
        assert len(gate.arrivals()) <= CPUS + most_extra

        gate.open()
        assert [job.hear() for job in jobs] == ["[None, None]"] * JOBS
        assert treadle.get(untried) == "turn"


def test_a_job_that_holds_an_extra_slot_does_not_also_take_every_regular_one(cluster, gate, tmp_path):
    cluster.add_node(num_cpus=CPUS)
    cluster.connect()
    with driver(LONG_JOB.format(address=cluster.address, gate=str(gate.path), short_runs=0)) as other:
        other.resume()
        gate.wait_for(CPUS)
        own_gate = Gate(tmp_path / "own")
        narrow = after.remote(own_gate)
        own_gate.wait_for(1)
        wide = echo.options(num_cpus=CPUS).remote("wide")
        gate.open()
        assert stays_pending(wide)
        own_gate.open()
        assert treadle.get([narrow, wide]) == [None, "wide"]


def test_a_worker_lowers_its_priority_once_when_it_has_returned_a_large_result(cluster):
    cluster.add_node(num_cpus=1)
    cluster.connect()

    @treadle.remote
    def niceness_before_returning(size):
        return os.nice(0), bytes(size)

    usual, *later = (treadle.get(niceness_before_returning.remote(size))[0] for size in [0, 1 << 20, 1 << 20, 0])
    assert later == [usual, min(usual + 5, 19), min(usual + 5, 19)]
