"""Running the `treadle` command."""

import json
import os
import subprocess
import sys
from pathlib import Path

import psutil

COMMAND = Path(sys.executable).with_name("treadle")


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
    """The first of a run of ports. They are below those that the kernel hands out, and apart for each test process."""
    for first in range(10_000 + os.getpid() % 2000 * 10, 32_000, 10):
        if not {link.laddr.port for link in psutil.net_connections()} & set(range(first, first + count)):
            return first
    raise AssertionError("no free ports")


def ask(command, *arguments):
    return json.loads(run(command, "--json", *arguments))
