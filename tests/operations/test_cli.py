"""The `treadle` command: it starts what was asked for, says why when it cannot, and leaves nothing behind."""

import fcntl
import os
import shutil
import signal
import socket
import subprocess
import sys
import time

import psutil
import pytest

import treadle
from support import MIB, eventually, leaks
from support.command import COMMAND, alive, foreground, refusal, run, up
from support.needs import cannot_run
from support.ports import free_ports
from support.processes import freeze, is_gone
from support.tools import running

pytestmark = [pytest.mark.treadle_only("Treadle's own command line"), pytest.mark.usefixtures("down")]


def test_up_returns_when_every_node_lists_all_the_others():
    address = up("--nodes=5", "--gpus=1", "--resources=licence=2", "--object-store-memory=64MiB")
    nodes = alive(address)
    assert len({node["pid"] for node in nodes}) == 5
    for node in nodes:
        assert node["address"].startswith("127.0.0.1:")
        assert 0 < node["resources"].pop("memory") < psutil.virtual_memory().total / 5
        assert (node["resources"], node["store_bytes"]) == ({"CPU": 1, "GPU": 1, "licence": 2}, 64 * MIB)
        assert node["usage"]["workers"] == 0
        assert len(alive(node["address"])) == 5
        assert node["node_id"] in run("status")


def test_a_driver_needs_only_the_address_under_any_local_name():
    port = up().rpartition(":")[2]
    for host in ("127.0.0.1", "localhost", socket.gethostname()):
        with treadle.init(address=f"{host}:{port}"):
            assert treadle.get(treadle.remote(lambda: sys.executable).remote()) == sys.executable


def test_the_default_stores_together_leave_most_of_the_memory():
    total = sum(node["store_bytes"] for node in alive(up("--nodes=4")))
    assert 0 < total < psutil.virtual_memory().total / 2


def test_nobody_else_may_read_the_state_folder_or_the_key(home):
    up()
    [key] = home.glob("*/node.key")
    assert (home.stat().st_mode & 0o777, key.stat().st_mode & 0o777) == (0o700, 0o600)


def test_another_machine_joins_with_a_key_file_that_down_leaves_alone(tmp_path, home):
    key, port = tmp_path / "cluster.key", free_ports(3)
    run("key", key)
    secret = key.read_bytes()
    first = up("--key-file", key, "--port", port)
    with pytest.MonkeyPatch.context() as elsewhere:
        elsewhere.setenv("TREADLE_HOME", str(home / "elsewhere"))
        try:
            assert "TREADLE_KEY_FILE" in refusal("up", "--join", first)
            up("--nodes=2", "--key-file", key, "--join", first, "--port", port + 1, "--advertise=localhost")
            nodes = alive()
        finally:
            run("down")
            (home / "elsewhere").rmdir()
    assert [node["address"] for node in nodes] == [first, f"localhost:{port + 1}", f"localhost:{port + 2}"]
    assert all(node["usage"] for node in nodes)
    run("down")
    assert key.read_bytes() == secret


def test_key_never_overwrites_a_file(tmp_path):
    run("key", tmp_path / "key")
    assert "exists" in refusal("key", tmp_path / "key")


def test_a_node_with_the_wrong_key_is_told_so(tmp_path):
    address = up()
    run("key", tmp_path / "key")
    assert "different cluster key" in refusal("up", "--join", address, "--key-file", tmp_path / "key")
    assert len(alive(address)) == 1


def test_a_busy_port_fails_the_whole_start_and_leaves_nothing():
    port = free_ports(6)
    with socket.create_server(("127.0.0.1", port + 3)):
        assert f"{port + 3} is already in use" in refusal("up", "--nodes=6", "--port", port)
    assert leaks.leftovers() == []


def test_an_unreachable_cluster_is_named(tmp_path):
    run("key", tmp_path / "key")
    address = f"127.0.0.1:{free_ports(1)}"
    assert address in refusal("up", "--join", address, "--key-file", tmp_path / "key")
    assert address in refusal("status", "--address", address, "--key-file", tmp_path / "key")
    assert leaks.leftovers() == []


@pytest.mark.parametrize(
    ("arguments", "advice"),
    [
        ("up --nodes 0", "--nodes"),
        ("up --cpus -1", "a number from 0"),
        ("up --resources CPU=1", "--cpus"),
        ("up --object-store-memory lots", "4GiB"),
        ("up --nodes 2 --port 65535", "lower --port"),
        ("up --join nowhere", "HOST:PORT"),
        ("up --advertise here:1", "no port"),
        ("up --key-file /no/such/key", "/no/such/key"),
        ("up --python /no/such/python", "--python"),
        ("status", "treadle up"),
    ],
)
def test_a_mistake_gets_advice(arguments, advice):
    assert advice in refusal(*arguments.split())
    assert leaks.leftovers() == []


@pytest.mark.parametrize("fault", [None, signal.SIGKILL, signal.SIGSTOP], ids=["running", "killed", "paused"])
def test_down_leaves_no_process_or_file(fault):
    treadle.init(address=up("--nodes=2"))
    treadle.get(treadle.remote(lambda: subprocess.Popen(["sleep", "600"], start_new_session=True).pid).remote())
    treadle.shutdown()
    for node in alive() if fault else []:
        os.kill(node["pid"], fault)
    run("down")
    assert leaks.leftovers() == []


@pytest.mark.parametrize("has_own_folder", [False, True])
def test_down_stops_a_node_that_is_still_joining(has_own_folder, tmp_path):
    run("key", tmp_path / "key")
    with socket.create_server(("127.0.0.1", 0)) as mute:
        mute.settimeout(60)
        options = [f"--join=127.0.0.1:{mute.getsockname()[1]}", f"--key-file={tmp_path}/key", "--cpus=1"]
        options += [f"--dir={tmp_path}/node"] * has_own_folder
        with running(COMMAND, "node", *options) as node, mute.accept()[0]:
            assert "Stopped 1 node" in run("down")
            assert node.poll() is not None
    assert leaks.leftovers() == []


def test_an_up_that_is_killed_takes_its_nodes_with_it(home):
    with subprocess.Popen([COMMAND, "up", "--nodes=200", "--cpus=1"]) as starting:
        while len(list(home.glob("*.json"))) < 2:
            assert starting.poll() is None
        starting.kill()
    eventually(lambda: leaks.leftovers() == [], within_s=60)


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM])
def test_a_foreground_node_clears_only_its_own_files_from_a_chosen_folder(home, ending):
    chosen = home / "chosen"
    theirs = [chosen / "notes", chosen / "code" / "thesis.py"]
    for file in theirs:
        file.parent.mkdir()
        file.touch()
    (output := chosen / "output.log").write_text("last week's results")
    with foreground("--dir", chosen) as node:
        assert [listed["pid"] for listed in alive(node.stdout.readline().strip())] == [node.pid]
        assert "another node is using" in refusal("node", "--dir", chosen)
        with treadle.init():
            assert treadle.get(treadle.remote(abs).remote(-1)) == 1
        node.send_signal(ending)
    assert node.returncode == 0
    assert output.read_text() == "last week's results"
    output.unlink()
    [history] = chosen.glob("job-history/*")
    for file in [history, *reversed(theirs)]:
        file.unlink()
        file.parent.rmdir()


def test_a_node_that_takes_a_killed_ones_folder_clears_its_entry_and_no_other(home):
    for folder in ("other", "chosen", "chosen", "chosen"):
        with foreground("--dir", home / folder) as node:
            assert node.stdout.readline()
            node.kill()
    assert len(list(home.glob("*.json"))) == len(list(home.glob("*/node.key"))) == 2
    run("down")
    (home / "other").rmdir()
    (home / "chosen").rmdir()


@pytest.mark.parametrize("name", ["address", "node_id"])
def test_drain_returns_when_the_node_has_left(name):
    leaving, staying = alive(up("--nodes=2"))
    run("drain", leaving[name])
    eventually(lambda: is_gone(leaving["pid"]))
    eventually(lambda: [node["pid"] for node in alive()] == [staying["pid"]])
    assert "treadle status" in refusal("drain", "0123")


def test_drain_returns_when_the_nodes_folder_is_free(tmp_path):
    with running(COMMAND, "node", "--dir", tmp_path / "node", stdout=subprocess.PIPE, text=True) as node:
        address = node.stdout.readline().strip()
        spill = tmp_path / "node" / "spill"
        for number in range(10_000):
            (spill / f"slow-to-remove-{number}").mkdir(parents=True)
        run("drain", address, f"--address={address}")
        assert not spill.exists()
        folder = os.open(tmp_path / "node", os.O_RDONLY)
        fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
        os.close(folder)
        assert node.wait() == 0


def test_drain_waits_for_a_disk_that_takes_over_half_a_minute_to_free_the_folder(tmp_path):
    if not shutil.which("strace"):
        cannot_run("slowing the removal needs strace")
    spill = tmp_path / "node" / "spill"
    slow_disk = "-D", "-f", "-o/dev/null", "--seccomp-bpf", "--trace=unlinkat", "--inject=unlinkat:delay_enter=35s"
    command = "strace", *slow_disk, "-P", spill / "slow", COMMAND, "node", "--dir", tmp_path / "node"
    with running(*command, stdout=subprocess.PIPE, text=True) as node:
        address = node.stdout.readline().strip()
        (spill / "slow").mkdir(parents=True)
        (spill / "slow" / "file").touch()
        assert "Waiting for the node to remove its files" in run("drain", address, f"--address={address}")
        assert not spill.exists()
        assert node.wait() == 0


def test_a_caller_that_was_paused_while_its_node_left_still_learns_that_the_drain_succeeded():
    address = up()
    run("submit", "--no-wait", "--", "sleep", "600")
    with running(COMMAND, "drain", address, "--timeout=3", stdout=subprocess.PIPE, text=True) as drain:
        assert "Waiting" in drain.stdout.readline()
        freeze(drain.pid)
        time.sleep(4)  # The drain's last two seconds, and longer than the node waits for its peers.
        drain.send_signal(signal.SIGCONT)
        assert "has left" in drain.stdout.read()
        assert drain.wait() == 0


def test_completions_know_the_options():
    assert "--object-store-memory" in run("completions", "bash")


def test_of_several_nodes_to_join_one_that_answers_is_enough(home):
    address = up()
    with socket.create_server(("127.0.0.1", 0)) as mute:
        up("--join", f"127.0.0.1:{mute.getsockname()[1]},{address}", "--key-file", next(home.glob("*/node.key")))
    assert len(alive()) == 2


def test_nodes_that_joined_each_other_also_find_the_running_cluster_on_their_list(tmp_path):
    key = tmp_path / "cluster.key"
    run("key", key)
    running, started_together = up("--nodes=2", "--key-file", key), up("--key-file", key)
    up("--join", f"{started_together},{running}", "--key-file", key)
    eventually(lambda: len(alive(running)) == len(alive(started_together)) == 4)


def test_status_says_which_node_does_not_answer():
    asked, frozen = alive(up("--nodes=2"))
    freeze(frozen["pid"])
    assert f"{frozen['address']}  no answer" in run("status", "--address", asked["address"])
    os.kill(frozen["pid"], signal.SIGCONT)
