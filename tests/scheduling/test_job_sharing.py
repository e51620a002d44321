"""Busy jobs that start together divide a cluster between them, and a job that is left alone gets all of it back."""

import contextlib

import pytest

import treadle
from support import MIB, eventually
from support.processes import Driver, driver, freeze
from support.tasks import echo

pytestmark = pytest.mark.treadle_only("Ray spreads every job over every node")

NODES, JOBS = 16, 8
# The job keeps a backlog of tasks for ever. Each time that it is resumed, it says where its next tasks ran.
BUSY_JOB = """
    import collections, select, sys, time

    @treadle.remote
    def work():
        time.sleep(0.05)
        return treadle.get_runtime_context().get_node_id()

    treadle.init(address={address!r})
    say("ready")
    input()
    backlog = collections.deque(work.remote() for _ in range(100))
    say("started")

    def next_node():
        backlog.append(work.remote())
        return treadle.get(backlog.popleft())

    while True:
        next_node()
        if select.select([sys.stdin], [], [], 0)[0]:
            input()
            say(*{{next_node() for _ in range(40)}})
"""


def tell_all(jobs: list[Driver]) -> None:
    for job in jobs:
        job.resume()


def have_equal_sets(jobs: list[Driver]) -> bool:
    tell_all(jobs)
    sets = [job.hear().split() for job in jobs]
    size = NODES // len(jobs)
    return all(len(nodes) == size for nodes in sets) and len(set().union(*sets)) == NODES


def test_node_sets_are_equal_and_grow_as_other_jobs_end_or_fall_silent(cluster):
    for _ in range(NODES):
        cluster.add_node(num_cpus=1)
    with contextlib.ExitStack() as stack:
        jobs = [stack.enter_context(driver(BUSY_JOB.format(address=cluster.address))) for _ in range(JOBS)]
        assert [job.hear() for job in jobs] == ["ready"] * JOBS
        tell_all(jobs)
        assert [job.hear() for job in jobs] == ["started"] * JOBS
        eventually(lambda: have_equal_sets(jobs))
        while len(jobs) > JOBS // 2:
            jobs.pop().process.kill()
        eventually(lambda: have_equal_sets(jobs))
        while len(jobs) > 1:
            freeze(jobs.pop().process.pid)
        eventually(lambda: have_equal_sets(jobs))


def test_the_cpus_that_a_silent_job_gives_up_go_only_to_other_jobs(cluster, gate):
    program = f"""
        import pathlib
        from support.signals import Gate

        hold = treadle.remote(lambda: Gate(pathlib.Path({str(gate.path)!r})).hold())
        treadle.init(address={{address!r}})
        ref = treadle.remote(num_cpus=0)(lambda: treadle.get([hold.remote(), hold.remote()])).remote()
        input()
    """
    cluster.add_node(num_cpus=1, object_store_memory=100 * MIB)
    cluster.connect()
    with driver(program.format(address=cluster.address)) as job:
        gate.wait_for()
        freeze(job.process.pid)
        eventually(lambda: treadle.available_resources().get("CPU") or len(gate.arrivals()) > 1, 60)
        assert treadle.get(echo.remote(1), timeout=30) == 1
        assert len(gate.arrivals()) == 1
        gate.open()
        gate.wait_for(2)
        job.process.kill()
