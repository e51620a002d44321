"""A driver whose own node freezes or dies is never stuck in a write, and moves to another node if there is one."""

import contextlib
import os
import signal

import pytest

import treadle
from support import KIB, eventually
from support.processes import freeze
from support.tasks import echo

pytestmark = pytest.mark.treadle_only("Ray's driver does not outlive its node")


def attach_to_first_of(cluster, count):
    nodes = [cluster.add_node(num_cpus=1) for _ in range(count)]
    cluster.wait_for_nodes()
    treadle.init(address=nodes[0].address)
    return nodes[0]


@contextlib.contextmanager
def frozen(node):
    freeze(node.pid)
    try:
        yield
    finally:
        os.kill(node.pid, signal.SIGCONT)


def saved_values():
    values = [bytes([number]) * 200 * KIB for number in range(20)]
    refs = [echo.remote(value) for value in values]
    treadle.wait(refs, num_returns=len(refs))
    return refs, values


def test_calls_return_while_the_node_is_frozen_and_nothing_is_lost(cluster):
    values = [bytes([number]) * 90 * KIB for number in range(250)]
    with frozen(attach_to_first_of(cluster, 1)):
        refs = [echo.remote(value) for value in values]
    assert treadle.get(refs) == values


def test_shutdown_does_not_wait_for_a_frozen_node(cluster):
    with frozen(attach_to_first_of(cluster, 1)):
        for _ in range(100):
            echo.remote(bytes(500 * KIB))
        treadle.shutdown()


def test_a_driver_carries_on_when_its_node_dies(cluster):
    node = attach_to_first_of(cluster, 3)
    refs, values = saved_values()
    os.kill(node.pid, signal.SIGKILL)
    assert treadle.get([*refs, echo.remote("later")], timeout=30) == [*values, "later"]


def test_a_driver_leaves_a_frozen_node_and_carries_on_when_it_wakes(cluster):
    node = attach_to_first_of(cluster, 3)
    refs, values = saved_values()
    with frozen(node):
        assert treadle.get(refs, timeout=30) == values
    assert treadle.get([echo.remote(ref) for ref in refs], timeout=30) == values


def test_a_driver_trusts_the_node_that_it_left_as_soon_as_it_hears_from_it(cluster):
    """Otherwise the old node would stay suspect for 3 s, which is most of the 5 s that are allowed after a heal."""
    node = attach_to_first_of(cluster, 2)
    only_copy = treadle.put(bytes(200 * KIB), copies=1)
    treadle.wait([only_copy])
    here = treadle.get_runtime_context().get_node_id
    first = here()
    with frozen(node):
        eventually(lambda: here() != first)
    assert treadle.get(only_copy, timeout=2.5) == bytes(200 * KIB)
