"""A node respects its control group's memory limit. The group's files are fakes that only that node can see."""

import subprocess

import pytest

import treadle
from support import GIB, MIB, eventually, metrics
from support.command import COMMAND, alive
from support.signals import Gate
from support.tools import running
from treadle.exceptions import OutOfMemoryError

pytestmark = [pytest.mark.treadle_only("Treadle's own sizing"), pytest.mark.usefixtures("down")]


@pytest.fixture
def confined(tmp_path):
    """The start of a command that runs in a half-full control group of 1 GiB, whose files are in `tmp_path`."""
    confined = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /sys/fs/cgroup && exec "$@"', tmp_path]
    if subprocess.run([*confined, "grep", "-q", "^0::", "/proc/self/cgroup"], capture_output=True).returncode != 0:
        pytest.skip("needs root, and the second version of control groups")
    (tmp_path / "memory.max").write_text(str(GIB))
    (tmp_path / "memory.current").write_text(str(GIB // 2))
    return confined


def test_a_node_sizes_its_store_by_the_limit_and_retires_idle_workers_near_it(tmp_path, confined):
    with running(*confined, COMMAND, "node", "--cpus=1", stdout=subprocess.PIPE, text=True) as node:
        treadle.init(node.stdout.readline().strip())
        assert alive()[0]["store_bytes"] == pytest.approx(0.4 * GIB)
        treadle.get(treadle.remote(lambda: 0).remote())
        with pytest.raises(AssertionError):
            eventually(lambda: metrics.workers() == 0, within_s=3)
        (tmp_path / "memory.current").write_text(str(GIB - 1))
        eventually(lambda: metrics.workers() == 0)  # An idle worker is otherwise kept for a minute.
        treadle.shutdown()


def test_of_two_nodes_in_a_nearly_full_group_only_the_one_with_the_large_task_kills(tmp_path, confined):
    @treadle.remote(max_retries=0)
    def hold(size, gate):
        kept = b"x" * size
        gate.hold()
        return len(kept)

    gate, command = Gate(tmp_path / "gate"), [*confined, COMMAND, "node", "--cpus=1"]
    with running(*command, stdout=subprocess.PIPE, text=True) as first:
        address = first.stdout.readline().strip()
        with running(*command, f"--join={address}", stdout=subprocess.PIPE, text=True) as second:
            second.stdout.readline()
            treadle.init(address)
            small, large = hold.remote(MIB, gate), hold.remote(400 * MIB, gate)
            gate.wait_for(2)
            (tmp_path / "memory.current").write_text(str(GIB - 15 * MIB))
            with pytest.raises(OutOfMemoryError):
                treadle.get(large)
            gate.open()
            assert treadle.get(small) == MIB
            treadle.shutdown()
