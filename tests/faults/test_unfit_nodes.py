"""A node that cannot prepare a worker costs a job only time, and a node survives a task that uses up its threads."""

import contextlib
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

import treadle
from faultkit import Fleet, out_of_descriptors
from support import MIB, eventually
from support.fleets import connected_fleet
from support.needs import cannot_run, need
from support.processes import freeze
from treadle.exceptions import RuntimeEnvSetupError, WorkerCrashedError

pytestmark = pytest.mark.treadle_only("injects faults into Treadle's own nodes")


@treadle.remote(max_retries=0)
def work(number):
    time.sleep(0.05)
    return number


@treadle.remote
class Maker:
    made = 0

    def make(self, size):
        self.made += 1
        return bytes([self.made]) * size


@pytest.fixture
def fleet():
    with Fleet(cpus=2, object_store_memory="64MiB") as fleet:
        yield fleet
        treadle.shutdown()


def test_an_actor_lives_on_although_its_node_can_open_no_file_when_it_returns_large_values():
    with Fleet() as fleet:
        [node] = fleet.start()
        with treadle.init(address=node.address):
            maker, sizes = Maker.remote(), [3 * MIB, 9 * MIB, 30 * MIB]
            treadle.get(maker.make.remote(1))
            with out_of_descriptors(node.pid):
                made = [maker.make.remote(size) for size in sizes]
                time.sleep(4)
            assert treadle.get(made, timeout=60) == [bytes([nth]) * size for nth, size in enumerate(sizes, 2)]


@treadle.remote
class Hoarder:
    def use_up_descriptors(self):
        resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))
        with contextlib.suppress(OSError):
            while True:
                os.dup(0)

    def pid(self):
        return os.getpid()

    def last(self, value):
        return value[-1]

    def join(self, *values):
        self.use_up_descriptors()
        return b"".join(values)


def test_an_actor_that_has_used_up_its_descriptors_takes_and_returns_large_values():
    with Fleet() as fleet:
        [node] = fleet.start()
        with treadle.init(address=node.address):
            hoarder = Hoarder.remote()
            treadle.get(hoarder.use_up_descriptors.remote())
            for count in (1, 70):
                values = [bytes([nth]) * (MIB + nth) for nth in range(count)]
                joined = hoarder.join.remote(*map(treadle.put, values))
                assert treadle.get(joined, timeout=60) == b"".join(values)


@pytest.mark.parametrize("has_descriptors", [True, False])
def test_an_actor_that_has_fallen_behind_its_node_gets_the_right_large_values_after_small_ones(has_descriptors):
    with Fleet() as fleet:
        [node] = fleet.start()
        with treadle.init(address=node.address):
            hoarder, values = Hoarder.remote(), [bytes([nth]) * 2 * MIB for nth in range(3)]
            pid, large = treadle.get(hoarder.pid.remote()), [treadle.put(value) for value in values]
            if not has_descriptors:
                treadle.get(hoarder.use_up_descriptors.remote())
            freeze(pid)
            small = [hoarder.last.remote(bytes([nth]) * 30_000) for nth in range(6)]
            time.sleep(0.3)
            first = hoarder.last.remote(large[0])
            time.sleep(0.5)
            os.kill(pid, signal.SIGCONT)
            assert treadle.get([*small, first], timeout=60) == [*range(6), 0]
            assert [treadle.get(hoarder.last.remote(ref), timeout=60) for ref in large] == [0, 1, 2]


def test_tasks_leave_a_node_that_cannot_start_workers_and_spend_no_retry(fleet):
    nodes = fleet.start(3)
    treadle.init(address=nodes[0].address)
    shutil.rmtree(nodes[2].folder, ignore_errors=True)
    assert treadle.get([work.remote(number) for number in range(100)], timeout=60) == [*range(100)]


def test_a_task_fails_if_no_node_can_start_a_worker(fleet):
    nodes = fleet.start(3)
    treadle.init(address=nodes[0].address)
    for node in nodes:
        shutil.rmtree(node.folder, ignore_errors=True)
    with pytest.raises(WorkerCrashedError):
        treadle.get(work.remote(0), timeout=60)


def test_tasks_leave_a_node_whose_disk_has_no_room_for_their_code(fleet):
    need(disk=True)
    disk = fleet.add_disk(64 * MIB)
    healthy, _ = fleet.start(2)
    fleet.start(1, dir=disk.path / "node", resources="full=1")
    (project := fleet.folder / "project").mkdir()
    (project / "settings.py").write_text("#" * 100_000)
    disk.fill()
    treadle.init(address=healthy.address, runtime_env={"working_dir": str(project)})
    assert treadle.get([work.remote(number) for number in range(100)], timeout=60) == [*range(100)]
    with pytest.raises(RuntimeEnvSetupError, match="No space"):
        treadle.get(work.options(resources={"full": 1}).remote(0), timeout=60)


USE_UP_THREADS = """
import os, resource, sys, threading, time, treadle
from treadle.cluster_utils import Cluster

@treadle.remote
def crawl():
    def grow(until=time.monotonic() + 9):
        while (left := until - time.monotonic()) > 0:
            try:
                threading.Thread(target=time.sleep, args=(left,)).start()
            except RuntimeError:
                time.sleep(0.001)
    threading.Thread(target=grow).start()

sys.executable = os.path.join(os.environ["TREADLE_HOME"], "python")
resource.setrlimit(resource.RLIMIT_NPROC, (200, 200))
with Cluster() as cluster:
    node = cluster.add_node(num_cpus=4, object_store_memory=200 << 20)
    cluster.connect()
    saved = treadle.put(b"weft" * 250_000)
    treadle.get(crawl.remote())
    time.sleep(6)
    treadle.wait([treadle.remote(lambda: 0).remote()], timeout=40)
    time.sleep(4)
    assert node.is_running() and treadle.get(saved, timeout=30) == b"weft" * 250_000
"""


@pytest.mark.disruptive
def test_a_node_outlives_a_task_that_uses_up_its_users_threads():
    if os.getuid() != 0:
        cannot_run("becoming a user with no other processes needs root")
    user = 50_000 + int.from_bytes(os.urandom(1))
    # The capability lets that user read a Python that is installed in root's home.
    become = [f"--reuid={user}", f"--regid={user}", "--clear-groups"]
    become += ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
    with tempfile.TemporaryDirectory(dir="/tmp") as home:
        Path(home, "python").write_text(f'#!/bin/sh\nexec {sys.executable} "$@"\n')
        Path(home, "python").chmod(0o755)
        os.chown(home, user, user)
        environment = os.environ | {"TREADLE_HOME": home, "XDG_STATE_HOME": home}
        command = ["setpriv", *become, sys.executable, "-c", USE_UP_THREADS]
        subprocess.run(command, env=environment, cwd=home, timeout=120, check=True)


NEST_DEEPLY = """
import resource, treadle
resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
treadle.init(num_cpus=2, object_store_memory=100 << 20)

@treadle.remote
def chain(depth):
    return depth and 1 + treadle.get(chain.remote(depth - 1))

assert treadle.get(chain.remote(140), timeout=100) == 140
"""


@pytest.mark.disruptive
def test_a_zygote_does_not_spend_its_last_descriptors_on_its_workers_pipes():
    subprocess.run([sys.executable, "-c", NEST_DEEPLY], timeout=150, check=True)


def test_large_values_stay_right_after_a_node_has_fallen_behind_a_worker(tmp_path):
    @treadle.remote
    class Maker:
        def await_file(self, name):
            (tmp_path / f"awaiting {name}").touch()
            eventually((tmp_path / name).exists)

        def make(self, byte, size):
            return bytes([byte]) * size

    with connected_fleet(1) as fleet:
        [node], maker = fleet.members, Maker.remote()
        calls = [maker.await_file.remote("go"), *(maker.make.remote(0, 30_000) for _ in range(6))]
        calls += [maker.make.remote(1, 2 << 20), maker.await_file.remote("end")]
        eventually((tmp_path / "awaiting go").exists)
        time.sleep(0.5)  # The other calls must have reached the worker, or else the test would show nothing.
        node.freeze(workers=False)
        (tmp_path / "go").touch()
        time.sleep(1)
        node.thaw()
        (tmp_path / "end").touch()
        treadle.get(calls)
        for byte in range(2, 6):
            assert treadle.get(maker.make.remote(byte, 2 << 20)) == bytes([byte]) * (2 << 20)
