"""`drain` and `up` say that a restart may go on only when it may, even if nobody reads what they print."""

import os
import subprocess

import pytest

from support import ON_RAY, eventually
from support.command import COMMAND, ask, submit

pytestmark = [pytest.mark.treadle_only("Treadle's own command line"), pytest.mark.usefixtures("down")]

if not ON_RAY:
    from faultkit import Fleet


def run_unread(*arguments):
    """Runs a command as `| head` leaves it, with a pipe that has no reader."""
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "wb") as pipe:
        return subprocess.run([COMMAND, *map(str, arguments)], stdout=pipe, timeout=100).returncode


def states(node):
    return [listed["state"] for listed in ask("status", "--address", node.address)["nodes"]]


def test_a_drain_returns_only_when_its_node_has_left():
    with Fleet() as fleet:
        leaving, staying = fleet.start(2)
        submit("endless", "sleep 600", "--address", leaving.address)
        assert run_unread("drain", leaving.address, "--timeout=8") == 0
        assert ask("jobs", "endless", "--address", staying.address)["outcome"] == "lost"
        eventually(lambda: not leaving.is_running())


def test_up_returns_only_when_its_node_has_caught_up():
    with Fleet() as fleet:
        first, frozen = fleet.start(2)
        submit("earlier", "true", "--address", first.address)
        frozen.freeze()
        options = ["--cpus=1", "--object-store-memory=64MiB", "--key-file", fleet.key_file, "--join", first.address]
        assert run_unread("up", *options) == 0
        assert "catching up" not in states(first)
