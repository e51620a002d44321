"""An operator who can reach only one node, through a tunnel, can still find a job, read its output and stop it."""

import pytest

from support import ON_RAY, eventually
from support.command import past_job, run, submit
from support.needs import need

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
