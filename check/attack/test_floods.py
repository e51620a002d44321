"""Checks that the main job is right while one of its nodes is flooded, and that no node is given up on."""

import contextlib
import resource
import subprocess
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from check.attack.flood import HELD
from drills.shuffle import Shuffle
from faultkit import Fleet, Member
from support import eventually

JOB = Shuffle(size=600, seed=1)
# The victim's limit on descriptors, which is less than the number of connections that a flood holds open.
DESCRIPTORS = 1024
FLOODS = [
    ("port", "silent"),
    ("port", "half a hello"),
    ("port", "hello"),
    ("port", "datagrams"),
    ("http", "half a request"),
    ("http", "unread answers"),
]


def arrivals(node: Member) -> int:
    """Returns how many connections and datagrams the kernel of the node's host has received."""
    rows = [line.split() for line in Path(f"/proc/{node.pid}/net/snmp").read_text().splitlines()]
    pairs = zip(rows[::2], rows[1::2], strict=True)
    counts = {names[0] + name: value for names, values in pairs for name, value in zip(names, values, strict=True)}
    return int(counts["Tcp:PassiveOpens"]) + int(counts["Udp:InDatagrams"])


@pytest.mark.parametrize(("endpoint", "kind"), FLOODS)
def test_the_job_finishes(fleet: Fleet, endpoint: str, kind: str) -> None:
    """The flood starts first, so the other nodes and the driver have to connect while it is running."""
    [victim] = fleet.start(cpus=2)
    resource.prlimit(victim.pid, resource.RLIMIT_NOFILE, (DESCRIPTORS, DESCRIPTORS))
    target = victim.address if endpoint == "port" else urlsplit(victim.membership()[0]["metrics_url"]).netloc
    with contextlib.ExitStack() as attack:
        with fleet.network.add_host().entered():
            flood = attack.enter_context(subprocess.Popen([sys.executable, "-m", "check.attack.flood", kind, target]))
        attack.callback(flood.kill)
        eventually(lambda: arrivals(victim) > HELD)  # The control: enough of it arrives to use up every descriptor.
        fleet.start(3, cpus=2)
        for _ in range(3):
            JOB.run(victim, fleet.remote_environment())
            time.sleep(1)
        assert flood.poll() is None
    assert fleet.total("peers_given_up_total") == fleet.total("tasks_failed_total") == 0
    assert victim.metrics()["tasks_finished_total"] > 0
