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


@pytest.mark.timeout(180)
def test_a_job_starts_while_old_code_is_due_to_be_evicted_from_a_stalled_disk(tmp_path):
    need(disk=True)
    (tmp_path / "settings.py").write_text("x = 1")
    with Fleet() as fleet:
        disk = fleet.add_disk(64 * MIB)
        # A zygote evicts code as it runs, and when it ends for want of workers. An actor keeps one of the two running.
        nodes = {name: fleet.start(dir=disk.path / name, resources=f"{name}=9")[0] for name in ("busy", "idle")}
        everywhere = [talk.options(resources={name: 1}) for name in nodes]
        with treadle.init(nodes["busy"].address, runtime_env={"working_dir": str(tmp_path)}):
            treadle.get([task.remote(0) for task in everywhere])
        with treadle.init(nodes["busy"].address):
            actor = treadle.remote(num_cpus=0, resources={"busy": 1})(type("Idle", (), {})).remote()
            treadle.get(actor.__ray_ready__.remote())
            disk.stall()
            try:
                # Code is evicted once it has been found unused for a minute, and is looked at every 15 s.
                time.sleep(80)
                assert treadle.get([task.remote(0) for task in everywhere], timeout=35) == [0, 0]
            finally:
                disk.resume()
