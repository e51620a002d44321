"""Helpers that the tests share. Workers import this module too, so it does not import pytest."""

import os
import time
from collections.abc import Callable
from typing import TypeVar

import treadle

T = TypeVar("T")

ON_RAY = treadle.__name__ == "ray"
# .ci/run sets this, because a bug that happens not to show says nothing against the change under test.
OPEN_BUGS_MAY_PASS = "OPEN_BUGS_MAY_PASS" in os.environ
KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30


def eventually(condition: Callable[[], T], within_s: float = 25) -> T:
    """Polls until `condition` gives something true, and returns that."""
    deadline = time.monotonic() + within_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"still {result!r} after {within_s} s"
        time.sleep(0.02)
    return result


def living_node_ids() -> set[str]:
    return {node["NodeID"] for node in treadle.nodes() if node["Alive"]}
