"""The idle actors of a user who has more than their share lend their CPUs to other users, and to nobody else."""

import contextlib
import os

import pytest

import treadle
from support import eventually
from support.processes import driver

pytestmark = pytest.mark.treadle_only("Ray has no shares by user")

CPUS = 8
POOL = """
import os
treadle.init()
Member = treadle.remote(num_cpus=1)(type("Member", (), dict(pid=lambda self: os.getpid())))
pool = [Member.remote() for _ in range({size})]
while True:
    say(sorted(treadle.get([member.pid.remote() for member in pool], timeout=25)))
    input()
"""


def pool_of(user, size):
    return driver(POOL.format(size=size), os.environ | {"TREADLE_USER": user})


@pytest.mark.parametrize("nodes", [1, 4])
def test_three_users_pools_all_start_and_all_still_answer(cluster, nodes):
    for _ in range(nodes):
        cluster.add_node(num_cpus=CPUS // nodes)
    with contextlib.ExitStack() as stack:
        pools = []
        for user, size in [("ann", CPUS), ("bob", CPUS), ("cy", CPUS // 2)]:
            pool = stack.enter_context(pool_of(user, size))
            pools.append((pool, pool.hear()))
        for pool, pids in pools:
            pool.resume()
            assert pool.hear() == pids


def test_a_user_cannot_use_the_cpus_that_their_own_actors_have_lent(cluster, monkeypatch, gate):
    cluster.add_node(num_cpus=CPUS)
    monkeypatch.setenv("TREADLE_USER", "ann")
    with pool_of("ann", CPUS) as first:
        first.hear()
        with pool_of("bob", 1) as borrower, treadle.init():
            borrower.hear()
            eventually(lambda: treadle.available_resources().get("CPU", 0) >= CPUS - 1)
            refs = [treadle.remote(lambda: gate.hold()).remote() for _ in range(CPUS)]
            # A few may have extra slots.
            assert not treadle.wait(refs, timeout=2)[0] and len(gate.arrivals()) <= CPUS // 2
            first.process.kill()
            eventually(lambda: len(gate.arrivals()) >= CPUS - 1)
