"""Busy jobs divide a cluster between them, and a job that is left alone gets all of it back."""

import contextlib
import signal

import pytest

from support import eventually
from support.processes import Driver, driver

pytestmark = pytest.mark.treadle_only("Ray spreads every job over every node")

NODES = 6
# The job keeps a backlog of tasks for ever. Each time that it is resumed, it says where its next tasks ran.
BUSY_JOB = """
    import collections, select, sys, time

    @treadle.remote
    def work():
        time.sleep(0.02)
        return treadle.get_runtime_context().get_node_id()

    treadle.init(address={address!r})
    backlog = collections.deque(work.remote() for _ in range(100))

    def next_node():
        backlog.append(work.remote())
        return treadle.get(backlog.popleft())

    while True:
        next_node()
        if select.select([sys.stdin], [], [], 0)[0]:
            input()
            say(*{{next_node() for _ in range(60)}})
"""


def nodes_of(job: Driver) -> set[str]:
    job.resume()
    return set(job.hear().split())


def have_equal_parts(*jobs: Driver) -> bool:
    parts = [nodes_of(job) for job in jobs]
    return all(len(part) == NODES // len(jobs) for part in parts) and len(set().union(*parts)) == NODES


def test_node_sets_shrink_as_jobs_arrive_and_grow_as_they_end_or_fall_silent(cluster):
    for _ in range(NODES):
        cluster.add_node(num_cpus=1)
    with contextlib.ExitStack() as stack:
        jobs = []
        for _ in range(3):
            jobs.append(stack.enter_context(driver(BUSY_JOB.format(address=cluster.address))))
            eventually(lambda: have_equal_parts(*jobs))
        jobs.pop().process.kill()
        eventually(lambda: have_equal_parts(*jobs))
        jobs.pop().process.send_signal(signal.SIGSTOP)
        eventually(lambda: have_equal_parts(*jobs))
