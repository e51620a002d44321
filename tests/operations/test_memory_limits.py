"""A node respects its control group's memory limit. The group's files are fakes that only that node can see."""

import subprocess

import pytest

import treadle
from support import GIB, eventually, metrics
from support.command import COMMAND, alive
from support.tools import running

pytestmark = [pytest.mark.treadle_only("Treadle's own sizing"), pytest.mark.usefixtures("down")]


def test_a_node_sizes_its_store_by_the_limit_and_retires_idle_workers_near_it(tmp_path):
    confined = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /sys/fs/cgroup && exec "$@"', tmp_path]
    if subprocess.run([*confined, "grep", "-q", "^0::", "/proc/self/cgroup"], capture_output=True).returncode != 0:
        pytest.skip("needs root, and the second version of control groups")
    (tmp_path / "memory.max").write_text(str(GIB))
    (tmp_path / "memory.current").write_text(str(GIB // 2))
    with running(*confined, COMMAND, "node", "--cpus=1", stdout=subprocess.PIPE, text=True) as node:
        treadle.init(node.stdout.readline().strip())
        assert alive()[0]["store_bytes"] == pytest.approx(0.4 * GIB)
        treadle.get(treadle.remote(lambda: 0).remote())
        with pytest.raises(AssertionError):
            eventually(lambda: metrics.workers() == 0, within_s=3)
        (tmp_path / "memory.current").write_text(str(GIB - 1))
        eventually(lambda: metrics.workers() == 0)  # An idle worker is otherwise kept for a minute.
        treadle.shutdown()
