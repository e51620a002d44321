"""A job's shipped code outlives every stored copy of it."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import treadle
from support import MIB, ON_RAY, eventually, living_node_ids

if ON_RAY:
    pytest.skip("treadle_only: Ray keeps a job's code on its head node", allow_module_level=True)

from faultkit import Fleet


def test_a_job_with_a_working_dir_goes_on_after_every_node_was_killed(tmp_path):
    (tmp_path / "table").write_bytes(table := os.urandom(3 * MIB))
    with Fleet() as fleet:
        nodes = fleet.start(2)
        with treadle.init(nodes[0].address, runtime_env={"working_dir": tmp_path}):
            fleet.kill(*nodes)
            restarted = [fleet.restart(node) for node in nodes]
            eventually(lambda: living_node_ids() == {node.node_id for node in restarted})
            assert treadle.get(treadle.remote(lambda: Path("table").read_bytes()).remote(), timeout=60) == table


def test_a_function_with_a_working_dir_can_be_called_after_every_node_was_killed(tmp_path):
    (tmp_path / "table").write_bytes(table := os.urandom(3 * MIB))
    read = treadle.remote(runtime_env={"working_dir": tmp_path})(lambda: Path("table").read_bytes())
    with Fleet() as fleet:
        nodes = fleet.start(2)
        with treadle.init(nodes[0].address):
            assert treadle.get(read.remote()) == table
            fleet.kill(*nodes)
            restarted = [fleet.restart(node) for node in nodes]
            eventually(lambda: living_node_ids() == {node.node_id for node in restarted})
            assert treadle.get(read.remote(), timeout=60) == table


def test_a_node_restarts_while_its_predecessors_processes_still_change_the_code_folder():
    def unpack_for_a_second(folder):
        until = time.monotonic() + 1
        while time.monotonic() < until:
            with contextlib.suppress(FileNotFoundError):
                (folder / os.urandom(8).hex()).touch()

    with Fleet() as fleet, ThreadPoolExecutor() as pool:
        [node] = fleet.start()
        (folder := node.folder / "treadle-code" / f"{'0' * 24}-files-digest.{'0' * 16}").mkdir(parents=True)
        fleet.kill(node)
        pool.submit(unpack_for_a_second, folder)
        time.sleep(0.3)
        assert fleet.restart(node, seeds=None).is_running()
