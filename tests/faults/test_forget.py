"""`treadle forget` declares that nodes are gone for good."""

import os
import subprocess

import pytest

import treadle
from drills.waiters import pinned
from faultkit import Fleet
from support import MIB, eventually
from support.command import COMMAND, refusal, run
from support.fleets import connected_fleet
from support.processes import paused
from support.tools import running

pytestmark = pytest.mark.treadle_only("Treadle's own command")


def states(node):
    return {row["address"]: row["state"] for row in node.membership()}


def test_forgotten_machines_are_dead_everywhere_and_their_copies_are_replaced():
    with connected_fleet(4, networked=True) as fleet:
        staying, gone = fleet.members[:2], fleet.members[2:]
        value = os.urandom(MIB)
        refs = [treadle.put(value) for _ in range(12)]
        treadle.get(pinned(treadle.remote(lambda *values: None), staying[1]).remote(*refs))
        for node in gone:
            fleet.power_off(node.host)
        assert "Forgot 2 nodes" in run("forget", gone[0].node_id, gone[1].address, f"--address={staying[0].address}")
        assert {states(asked)[node.address] for asked in staying for node in gone} == {"dead"}
        eventually(lambda: all(node.metrics()["stored_parts"] >= len(refs) for node in staying))
        fleet.kill(staying[0])
        assert treadle.get(refs) == [value] * len(refs)
        assert "Forgot 0 nodes" in run("forget", gone[0].node_id, f"--address={staying[1].address}")


def test_a_forgotten_node_that_comes_back_is_refused_until_it_is_restarted():
    with Fleet() as fleet:
        [staying] = fleet.start()
        options = [
            "--cpus=1",
            f"--join={staying.address}",
            f"--key-file={fleet.key_file}",
            f"--dir={fleet.folder}/node",
        ]
        with running(COMMAND, "node", *options, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as node:
            address = node.stdout.readline().strip()
            with paused(node):
                run("forget", address, f"--address={staying.address}")
            assert "treadle forget" in node.communicate(timeout=60)[1] and node.returncode == 1
        assert states(staying)[address] == "dead"
        [successor] = fleet.start(dir=fleet.folder / "node")
        eventually(lambda: states(staying).get(successor.address) == "alive")


def test_nothing_is_forgotten_if_a_node_is_unknown_or_still_answers():
    with Fleet() as fleet:
        first, second = fleet.start(2)
        cluster = f"--address={first.address}"
        assert "has no node typo" in refusal("forget", "--force", second.node_id, "typo", cluster)
        assert "still answers" in refusal("forget", second.node_id, cluster)
        assert "no node that is to stay" in refusal("forget", "--force", first.node_id, second.node_id, cluster)
        assert "dead" not in states(first).values()
        run("forget", "--force", first.node_id, cluster)
        eventually(lambda: not first.is_running())
        assert states(second)[first.address] == "dead"
