"""Runs the main job, bench/shuffle.py, at a small size and exactly as a user would run it."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "bench" / "shuffle.py"


def shuffle(*arguments):
    command = [sys.executable, SCRIPT, "--size", "60", *arguments]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.splitlines()[-1])


@pytest.mark.parametrize("form", [[], ["--barrier"], ["--form", "puts"]], ids=["returns", "barrier", "puts"])
def test_the_shuffle_is_right_on_five_nodes(cluster, form):
    for _ in range(5):
        cluster.add_node(num_cpus=1)
    assert shuffle("--address", cluster.address, "--reduces", "200", *form)["correct"]


def test_the_shuffle_is_right_with_no_cluster_running():
    assert shuffle()["correct"]
