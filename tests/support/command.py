"""Running the `treadle` command."""

import json
import socket
import subprocess
import sys
from pathlib import Path

import psutil

COMMAND = Path(sys.executable).with_name("treadle")
PORTS_IN_A_RUN = 10


def attempt(*arguments):
    return subprocess.run([COMMAND, *map(str, arguments)], capture_output=True, text=True, timeout=100)


def run(*arguments):
    done = attempt(*arguments)
    assert done.returncode == 0, done.stderr
    return done.stdout


def refusal(*arguments):
    done = attempt(*arguments)
    assert done.returncode in (1, 2), done.stdout
    return done.stderr


def up(*arguments):
    return run("up", "--cpus=1", *arguments).splitlines()[-1]


def alive(address="auto"):
    return [node for node in json.loads(run("status", "--json", "--address", address))["nodes"] if node["alive"]]


def foreground(*arguments):
    return subprocess.Popen([COMMAND, "node", *map(str, arguments)], stdout=subprocess.PIPE, text=True)


def free_ports(count):
    """The first of a run of ports, below those that the kernel hands out. No other test is given them."""
    assert count <= PORTS_IN_A_RUN
    used = {link.laddr.port for link in psutil.net_connections()}
    for first in range(10_000, 32_000, PORTS_IN_A_RUN):
        if used.isdisjoint(range(first, first + count)) and _claim(first):
            return first
    raise AssertionError("no free ports")


def _claim(first):
    """Takes a name that only one process on the machine can have, until this one ends."""
    with socket.socket(socket.AF_UNIX) as claim:
        try:
            claim.bind(f"\0treadle-test-ports-{first}")
        except OSError:
            return False
        claim.detach()
        return True


def ask(command, *arguments):
    return json.loads(run(command, "--json", *arguments))
