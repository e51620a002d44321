"""A job's later tasks do not keep an earlier one from ever starting."""

import collections
import os
import time

import pytest

import treadle
from faultkit import Fleet

pytestmark = pytest.mark.treadle_only("It starts a fleet of Treadle's nodes")


@treadle.remote
def use(_value):
    time.sleep(0.05)


def test_a_task_starts_although_later_tasks_with_stored_inputs_keep_the_node_busy():
    with Fleet() as fleet, treadle.init(address=fleet.start()[0].address):
        stored = treadle.put(os.urandom(2_000_000))
        treadle.get(use.remote(stored))
        running = collections.deque(use.remote(stored) for _ in range(50))
        plain = use.remote(None)
        for _ in range(200):
            treadle.get(running.popleft())
            running.append(use.remote(stored))
            if treadle.wait([plain], timeout=0)[0]:
                return
        pytest.fail("200 other tasks have run, and the task without inputs has not")
