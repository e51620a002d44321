"""A fleet of nodes for a fault test, with the test's process as its driver. This cannot be imported on Ray."""

import contextlib
from collections.abc import Iterator
from typing import Any

import treadle
from faultkit import Fleet
from support.needs import need


@contextlib.contextmanager
def connected_fleet(nodes: int, *, networked: bool = False, **options: Any) -> Iterator[Fleet]:
    """Starts a fleet, and makes this process a driver on its first node. `options` are those of `treadle node`."""
    need(networked)
    with Fleet(networked=networked, **options) as fleet, treadle.init(address=fleet.start(nodes)[0].address):
        yield fleet
