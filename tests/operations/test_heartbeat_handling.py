"""A node records its own delay in answering heartbeats, apart from the round trip."""

import os
import signal
import socket
import time

import pytest

from support import eventually
from support.command import alive, up
from support.metrics import scrape
from support.processes import freeze

pytestmark = [pytest.mark.treadle_only("Treadle's own metrics"), pytest.mark.usefixtures("down")]

HANDLED = "treadle_heartbeat_handling_seconds_count"
IN_TIME = 'treadle_heartbeat_handling_seconds_bucket{le="0.1"}'
DROPPED = "treadle_heartbeats_dropped_total"


def test_heartbeats_that_wait_in_the_socket_are_late_and_those_that_overflow_it_are_dropped():
    _, node = alive(up("--nodes=2"))
    eventually(lambda: scrape(node["metrics_url"])[HANDLED] > 0)
    before = scrape(node["metrics_url"])
    assert before[DROPPED] == 0

    host, port = node["address"].rsplit(":", 1)
    freeze(node["pid"])
    try:
        time.sleep(1.3)  # Two heartbeats arrive meanwhile.
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as flood:
            for _ in range(10_000):
                flood.sendto(bytes(1000), (host, int(port)))
    finally:
        os.kill(node["pid"], signal.SIGCONT)

    eventually(lambda: scrape(node["metrics_url"])[DROPPED] > 5000)
    after = scrape(node["metrics_url"])
    assert after[HANDLED] - after[IN_TIME] > before[HANDLED] - before[IN_TIME]
