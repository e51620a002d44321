"""The processes that a task starts end with its worker, wherever they have gone, and not before."""

import os
import signal
import subprocess
import sys
import time

import psutil
import pytest

import treadle
from support import MIB, eventually
from support.command import COMMAND, run
from support.needs import cannot_run
from support.tools import running
from treadle.exceptions import TaskTimeoutError

pytestmark = pytest.mark.treadle_only("Ray spares these processes when a worker crashes")

# Each of these commands appends the pid of a sleeper to the file "$0".
SLEEP = """sh -c 'echo $$ >> "$0"; exec sleep 300' "$0" >/dev/null 2>&1"""
ESCAPES = [f"timeout 300 {SLEEP} &", f"setsid {SLEEP} &", f"setsid env -i setsid --fork {SLEEP}"]


def escape(log):
    for command in ESCAPES:
        subprocess.run(["sh", "-c", command, log.path], check=True)
    return [int(pid) for pid in log.wait_for(len(ESCAPES))]


def living(pids):
    return [it.pid for it in psutil.process_iter(["status"]) if it.pid in pids and it.info["status"] != "zombie"]


@treadle.remote
class Starter:
    def start(self, log):
        return escape(log)

    def zygote(self):
        return os.getppid()


@pytest.fixture
def node(cluster):
    node = cluster.add_node(num_cpus=2, object_store_memory=100 * MIB)
    cluster.connect()
    return node


@pytest.mark.usefixtures("node")
def test_they_end_with_a_task_that_times_out(log):
    with pytest.raises(TaskTimeoutError):
        treadle.get(treadle.remote(timeout=3, max_retries=0)(lambda: escape(log) and time.sleep(60)).remote())
    eventually(lambda: not living([int(pid) for pid in log.lines()]))


@pytest.mark.parametrize("end", ["actor", "job", "node", "zygote"])
def test_they_outlive_other_workers_but_not_their_own(cluster, node, log, end):
    starter = Starter.remote()
    pids = treadle.get(starter.start.remote(log))
    other = treadle.get(treadle.remote(max_calls=1)(lambda: os.getpid()).remote())
    eventually(lambda: not psutil.pid_exists(other))
    zygote = treadle.get(starter.zygote.remote())
    assert len(living(pids)) == len(ESCAPES)
    {
        "actor": lambda: treadle.kill(starter),
        "job": treadle.shutdown,
        "node": lambda: cluster.remove_node(node, allow_graceful=False),
        "zygote": lambda: os.kill(zygote, signal.SIGKILL),
    }[end]()
    eventually(lambda: not living(pids))


def test_the_driver_and_the_log_say_which_were_killed(node, log, capfd):
    job, printed = treadle.get_runtime_context().get_job_id(), []
    pids = treadle.get(treadle.remote(max_calls=1)(lambda: escape(log)).remote())
    eventually(lambda: printed.append(capfd.readouterr().err) or f"'sleep' (pid {pids[-1]})" in "".join(printed))
    treadle.get(treadle.remote(lambda: subprocess.Popen(["tail", "-f", "/dev/null"]).pid).remote())
    treadle.shutdown()
    eventually(lambda: "was killed: 'tail'" in run("logs", "--address", node.address, "--job", job))


@pytest.mark.parametrize("has_own_node", [True, False])
def test_a_driver_is_told_what_was_destroyed_as_its_job_ended(has_own_node, cluster, tmp_path):
    if not has_own_node:
        cluster.add_node(num_cpus=0), cluster.add_node(num_cpus=1)
    where = "num_cpus=1" if has_own_node else repr(cluster.address)
    program = f"""if True:
        import multiprocessing, os, treadle
        treadle.init({where}, runtime_env={{"working_dir": {str(tmp_path)!r}}})
        treadle.get(treadle.remote(lambda: multiprocessing.get_context("spawn").Lock() and None).remote())
        print(treadle.get(treadle.remote(lambda: os.popen("setsid sleep 300 > result & echo $!").read()).remote()))
    """
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, check=True)
    assert (
        f"(pid {int(done.stdout)})" in done.stderr
        and '"result". They are not in your folder, but are kept' in done.stderr
    )
    assert done.stderr.count("(pid ") == 1  # The helper that `multiprocessing` has started is no loss.


@pytest.mark.usefixtures("down")
def test_as_process_one_a_node_reaps_orphans_and_obeys_signals():
    alone = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if subprocess.run([*alone, "true"], capture_output=True).returncode != 0:
        cannot_run("a namespace for process ids needs root")
    with running(*alone, COMMAND, "node", "--cpus=1", stdout=subprocess.PIPE, text=True) as outer:
        outer.stdout.readline()
        (first,) = psutil.Process(outer.pid).children()
        before = set(first.children())
        subprocess.run(["nsenter", f"--target={first.pid}", "--pid", "sh", "-c", "sleep 0.1 &"], check=True)
        eventually(lambda: set(first.children()) <= before)
        first.send_signal(signal.SIGINT)
        assert outer.wait(30) == 0
