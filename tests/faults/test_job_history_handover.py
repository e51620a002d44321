"""The job history is saved data, so drains and restarts wait until it has its copies."""

import os
import signal
import subprocess
import sys
import threading

import pytest

from support import MIB, ON_RAY, eventually
from support.command import COMMAND, alive, ask, attempt, refusal, run, submit, up
from support.needs import need
from support.ports import free_ports
from support.processes import is_gone
from support.tools import running

pytestmark = [pytest.mark.treadle_only("Treadle's own job history"), pytest.mark.usefixtures("down")]

if not ON_RAY:
    import psutil

    from faultkit import Fleet

SMALL = "--object-store-memory=64MiB"


def history(address="auto"):
    return ask("jobs", "--all", "--address", address)["jobs"]


def run_short_jobs(count, address):
    program = f"import treadle\nfor _ in range({count}):\n    treadle.init({address!r})\n    treadle.shutdown()"
    subprocess.run([sys.executable, "-c", program], check=True)
    eventually(lambda: len(history(address)) == count)


def test_a_drain_hands_the_whole_history_to_a_node_that_has_just_joined():
    old = up(SMALL)
    run_short_jobs(1000, old)
    new = up(SMALL, "--join", old)
    run("drain", old)
    assert len(history(new)) == 1000


def test_a_drain_waits_for_the_paused_node_that_must_take_the_history():
    leaving, staying = alive(up(SMALL, "--nodes=2"))
    paused = psutil.Process(staying["pid"])
    paused.suspend()
    resumption = threading.Timer(8, paused.resume)
    resumption.start()
    run("submit", "--name=finished", "--address", leaving["address"], "--", "echo", "the result")
    submit("ended", "sleep 600", "--address", leaving["address"])
    run("drain", leaving["address"], "--timeout=0")
    resumption.join()
    finished, ended = history(staying["address"])
    assert (finished["outcome"], ended["outcome"]) == ("succeeded", "lost")
    assert "its node left" in ended["exception"]


def test_nodes_that_drain_together_leave_the_history_with_the_one_that_stays():
    *leaving, staying = (node["address"] for node in alive(up(SMALL, "--nodes=6")))
    run_short_jobs(100, leaving[0])
    with running(COMMAND, "drain", leaving[0]) as first:
        others = [subprocess.Popen([COMMAND, "drain", node]) for node in leaving[1:]]
        assert [drain.wait() for drain in (first, *others)] == [0] * len(leaving)
    assert len(history(staying)) == 100


def test_a_rolling_restart_with_empty_disks_keeps_the_whole_history(tmp_path):
    run("key", tmp_path / "key")
    first = free_ports(3)
    addresses = [f"127.0.0.1:{first + nth}" for nth in range(3)]

    def start(nth, disk, others):
        join = ["--join", ",".join(others)] if others else []
        up(SMALL, "--key-file", tmp_path / "key", "--port", first + nth, "--history-dir", tmp_path / disk, *join)

    for nth in range(3):
        start(nth, f"old-{nth}", addresses[:nth])
    run_short_jobs(1900, addresses[0])
    pids = {node["address"]: node["pid"] for node in alive()}
    for nth, address in enumerate(addresses):
        psutil.Process(pids[address]).send_signal(signal.SIGKILL)
        eventually(lambda: is_gone(pids[address]))  # noqa: B023
        start(nth, f"new-{nth}", addresses)
    assert len(history()) == 1900


def test_one_node_reads_the_files_of_all_the_nodes_that_had_its_folder(tmp_path):
    clusters = [up(SMALL, "--history-dir", tmp_path / "history") for _ in range(3)]
    for nth, address in enumerate(clusters):
        run("submit", "--name", nth, "--address", address, "--", "true")
    for _ in range(2):
        run("down")
        up(SMALL, "--history-dir", tmp_path / "history")
        eventually(lambda: sorted(job["name"] for job in history()) == ["0", "1", "2"])


def test_a_file_that_cannot_be_read_hides_only_its_own_jobs_and_only_until_it_can(tmp_path):
    folder = tmp_path / "history"
    clusters = [up(SMALL, "--history-dir", folder) for _ in range(2)]
    for nth, address in enumerate(clusters):
        run("submit", "--name", nth, "--address", address, "--", "true")
    run("down")
    # A folder is a file that not even root can read.
    file = min(folder.glob("*.redb")).rename(tmp_path / "aside")
    (stand_in := folder / "jobs-old.redb").mkdir()
    os.utime(stand_in, (0, 0))
    up(SMALL, "--history-dir", folder)
    run("submit", "--name=2", "--", "true")
    run("down")
    up(SMALL, "--history-dir", folder)
    eventually(lambda: len(history()) == 2)
    assert "jobs may be missing" in attempt("jobs", "--all").stderr
    file.rename(folder / "jobs-back.redb")
    stand_in.rmdir()
    eventually(lambda: len(history()) == 3 and attempt("jobs", "--all").stderr == "")


@pytest.mark.parametrize("command", ["up", "node"])
def test_a_history_folder_that_cannot_be_used_is_refused(command, tmp_path):
    (tmp_path / "file").touch()
    (tmp_path / "shared").mkdir()
    (tmp_path / "shared").chmod(0o777)
    for folder in ("shared", "file", "file/inside"):
        assert "--history-dir" in refusal(command, SMALL, "--history-dir", tmp_path / folder)


def test_a_node_that_has_not_read_its_disk_says_that_jobs_may_be_missing():
    need(disk=True)
    with Fleet() as fleet:
        disk = fleet.add_disk(32 * MIB)
        folder = f"--history-dir={disk.path}/history"
        up(SMALL, folder)
        run("submit", "--name=nightly", "--", "true")
        run("down")
        disk.stall()
        try:
            up(SMALL, folder)
            assert "jobs may be missing" in attempt("jobs", "--all").stderr
        finally:
            disk.resume()
        eventually(lambda: len(history()) == 1)
        eventually(lambda: attempt("jobs", "--all").stderr == "")
        run("down")


def test_a_drain_waits_until_its_node_has_read_the_history_on_its_stalled_disk():
    need(disk=True)
    with Fleet() as fleet:
        disk = fleet.add_disk(32 * MIB)
        folder = f"--history-dir={disk.path}/history"
        up(SMALL, folder)
        run("submit", "--name=nightly", "--", "true")
        run("down")
        disk.stall()
        try:
            old = up(SMALL, folder)
            new = up(SMALL, "--join", old)
            drain = subprocess.Popen([COMMAND, "drain", old], stdout=subprocess.PIPE, text=True)
            assert any("Waiting for the job history" in line for line in drain.stdout)
        finally:
            disk.resume()
        drain.communicate()
        assert (drain.returncode, len(history(new))) == (0, 1)
        run("down")


def test_the_history_goes_round_a_partial_partition():
    """Neither a node that joins nor one that drains may wait for the partition to heal."""
    need(networked=True)
    with Fleet(networked=True, object_store_memory="64MiB") as fleet:
        relay, old = fleet.start(2)
        run("submit", "--name=nightly", "--address", old.address, "--", "true")
        host = fleet.network.add_host()
        fleet.network.cut([host], [old.host])
        new = fleet.start_on(host)
        eventually(lambda: not new.metrics()["catching_up"], 90)
        run("submit", "--name=later", "--address", old.address, "--", "true")
        run("drain", old.address)
        fleet.kill(relay)
        assert [job["name"] for job in history(new.address)] == ["nightly", "later"]


def test_a_node_that_is_a_replica_no_more_does_not_bring_back_a_job_that_has_left_the_history():
    with Fleet() as fleet:
        nodes, flag = fleet.start(3), fleet.folder / "finish"
        wait = f"until [ -e {flag} ]; do sleep 0.1; done"
        jobs = [submit("nightly", wait, f"--address={node.address}") for node in nodes]
        # A replica is chosen by its address, and each of these is as likely to be chosen as any other node.
        for new in (fleet.start()[0] for _ in range(60)):
            run("submit", f"--address={nodes[0].address}", "--", "true")
            if any(new.folder.glob("job-history/*.redb")):
                break
            new.drain()
        at = f"--address={new.address}"
        flag.touch()
        eventually(lambda: all(ask("jobs", job, at)["outcome"] == "succeeded" for job in jobs))
        for _ in range(24):  # Together these records are larger than the history.
            run("submit", at, "--", "true", *["x" * 100_000] * 15)
        eventually(lambda: {job["outcome"] for job in history(new.address)} == {"succeeded"})
