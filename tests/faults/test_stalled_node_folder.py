"""Work that stores nothing goes on while the disk under a node's folder is stalled."""

import time

import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.command import run
from support.needs import need

pytestmark = pytest.mark.treadle_only("Treadle's own node folder")

if not ON_RAY:
    from faultkit import Fleet


@treadle.remote
def talk(lines):
    for _ in range(lines):
        print("x" * 100)
    return lines


def test_a_task_prints_while_the_disk_is_stalled_and_the_log_says_what_it_dropped():
    need(disk=True)
    with Fleet() as fleet:
        disk = fleet.add_disk(64 * MIB)
        [node] = fleet.start(dir=disk.path / "node")
        with treadle.init(node.address, log_to_driver=False):
            treadle.get(talk.remote(1))
            disk.stall()
            try:
                assert treadle.get(talk.remote(30_000), timeout=45) == 30_000
            finally:
                disk.resume()
        eventually(lambda: "bytes were dropped" in run("logs", "--output", "--address", node.address))


@pytest.mark.timeout(240)
def test_a_job_starts_while_old_code_is_due_to_be_evicted_from_a_stalled_disk(tmp_path):
    need(disk=True)
    (tmp_path / "settings.py").write_text("x = 1")
    with Fleet() as fleet:
        disk = fleet.add_disk(64 * MIB)
        [node] = fleet.start(dir=disk.path / "node")
        with treadle.init(node.address, runtime_env={"working_dir": str(tmp_path)}):
            treadle.get(talk.remote(0))
        disk.stall()
        try:
            # Code is evicted once it has been unused for a minute.
            time.sleep(70)
            with treadle.init(node.address):
                assert treadle.get(talk.remote(0), timeout=35) == 0
        finally:
            disk.resume()
        eventually(lambda: not any(path.is_dir() for path in (node.folder / "treadle-code").iterdir()), 100)
