"""A node that has not yet joined its cluster does not answer for it."""

import socket
import subprocess
import sys

import pytest

from support import ON_RAY, eventually
from support.command import COMMAND, attempt, run
from support.ports import free_ports
from support.tools import running

if ON_RAY:
    pytest.skip("treadle_only: Treadle's own command line", allow_module_level=True)

from faultkit import Fleet

DRIVER = "import sys, treadle; treadle.init(sys.argv[1]); print(len(treadle.nodes()))"


def test_a_node_serves_no_command_and_no_driver_until_it_has_joined():
    with Fleet() as fleet, socket.create_server(("127.0.0.1", 0)) as switched_off:
        [first] = fleet.start()
        run("submit", "--address", first.address, "--name=earlier", "--", "true")
        port, key = free_ports(1), f"--key-file={fleet.key_file}"
        address, seeds = f"127.0.0.1:{port}", f"127.0.0.1:{switched_off.getsockname()[1]},{first.address}"
        with running(COMMAND, "node", "--cpus=1", key, f"--port={port}", f"--join={seeds}") as node:
            eventually(lambda: attempt("status", key, "--address", address).returncode == 0)
            program, environment = [sys.executable, "-c", DRIVER, address], fleet.remote_environment()
            with running(*program, env=environment, stdout=subprocess.PIPE, text=True) as driver:
                listed = attempt("jobs", "--all", key, "--address", address)
                assert "earlier" in listed.stdout or (listed.returncode and "has not joined" in listed.stderr)
                assert driver.stdout.read() == "2\n"
            eventually(lambda: "earlier" in attempt("jobs", "--all", key, "--address", address).stdout)
            node.terminate()
            node.wait()
