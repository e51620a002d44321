"""An operator who can reach only one node, through a tunnel, can still find a job, read its output and stop it."""

import subprocess
import time

import pytest

from support import ON_RAY, eventually
from support.command import COMMAND, past_job, refusal, run, submit
from support.needs import need
from support.tools import running

if ON_RAY:
    pytest.skip("treadle_only: Treadle's own command line", allow_module_level=True)

from faultkit import Fleet
from faultkit.forwarder import Forwarder


def test_commands_work_through_a_tunnel():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        nodes = fleet.start(2)
        job = submit("nightly", "echo started; sleep 600", "--address", nodes[1].address)
        eventually(lambda: "started" in run("logs", "--job", job, "--address", nodes[1].address))
        with Forwarder(nodes[0].address, fleet.network.add_host()) as tunnel, pytest.MonkeyPatch.context() as patch:
            fleet.network.cut([fleet.outside], [node.host for node in nodes])
            for name, value in (fleet.remote_environment() | {"TREADLE_ADDRESS": tunnel.address}).items():
                patch.setenv(name, value)
            assert "started" in run("logs", "--job", job, "--output")
            run("stop", "nightly")
            eventually(lambda: past_job(job)["outcome"] == "stopped", 60)


def test_submit_gets_back_to_its_node_through_a_tunnel(tmp_path):
    need(networked=True)
    with Fleet(networked=True) as fleet:
        [node] = fleet.start()
        with Forwarder(node.address, fleet.network.add_host()) as tunnel:
            fleet.network.cut([fleet.outside], [node.host])
            script = f"echo 0; until [ -e {tmp_path}/go ]; do sleep 0.05; done; seq 1000000"
            command = COMMAND, "submit", "--address", tunnel.address, "--", "sh", "-c", script
            with running(*command, env=fleet.remote_environment(), stdout=subprocess.PIPE) as submitter:
                assert submitter.stdout.readline() == b"0\n"
                node.freeze()
                time.sleep(12)  # The link is given up after 10 s.
                node.thaw()
                (tmp_path / "go").touch()
                assert submitter.stdout.read().count(b"\n") == 1_000_000 and submitter.wait() == 0


def test_a_node_that_answers_its_cluster_is_not_forgotten_through_a_tunnel():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        near, far = fleet.start(2)
        with Forwarder(near.address, fleet.network.add_host()) as tunnel, pytest.MonkeyPatch.context() as patch:
            fleet.network.cut([fleet.outside], [near.host, far.host])
            for name, value in (fleet.remote_environment() | {"TREADLE_ADDRESS": tunnel.address}).items():
                patch.setenv(name, value)
            assert "still answers" in refusal("forget", far.node_id)
            fleet.power_off(far.host)
            assert "Forgot 1 node" in run("forget", far.node_id)
