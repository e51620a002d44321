"""Runs the `treadle` command."""

import json
import subprocess
import sys
from pathlib import Path

COMMAND = Path(sys.executable).with_name("treadle")


def attempt(*arguments):
    """Runs the command, whether or not it succeeds."""
    return subprocess.run([COMMAND, *map(str, arguments)], capture_output=True, text=True, timeout=100)


def run(*arguments):
    done = attempt(*arguments)
    assert done.returncode == 0, done.stderr
    return done.stdout


def refusal(*arguments):
    """Runs a command that must fail, and returns its error message."""
    done = attempt(*arguments)
    assert done.returncode in (1, 2), done.stdout
    return done.stderr


def up(*arguments):
    """Starts a cluster, and returns its address."""
    return run("up", "--cpus=1", *arguments).splitlines()[-1]


def alive(address="auto"):
    return [node for node in json.loads(run("status", "--json", "--address", address))["nodes"] if node["alive"]]


def foreground(*arguments):
    return subprocess.Popen([COMMAND, "node", *map(str, arguments)], stdout=subprocess.PIPE, text=True)


def ask(command, *arguments):
    """Runs a command with `--json`, and returns its parsed output."""
    return json.loads(run(command, "--json", *arguments))


def submit(name, script, *options):
    """Submits a shell script without waiting for it, and returns its job's id."""
    return run("submit", "--no-wait", "--name", name, *options, "--", "sh", "-c", script).strip()


def past_job(id_or_name, *options):
    """Returns what the job history says of a job, which may still be running."""
    return ask("jobs", id_or_name, *options)
