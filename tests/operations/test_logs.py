"""The nodes' logs: structured, bounded, and read from anywhere with `treadle logs`."""

import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

import treadle
from support import MIB, eventually
from support.command import COMMAND, alive, foreground, refusal, run, up
from support.processes import is_gone
from support.tools import running

pytestmark = [pytest.mark.treadle_only("Treadle's own command line"), pytest.mark.usefixtures("down")]


def logs(*arguments):
    return [json.loads(line) for line in run("logs", "--json", *arguments).splitlines()]


def test_all_logs_come_in_order_of_time_also_to_another_machine(home, tmp_path, monkeypatch):
    address = up("--nodes=3")
    nodes, key = alive(), next(home.glob("*/node.key"))
    eventually(lambda: len(logs()) == 3)
    with monkeypatch.context() as elsewhere:
        elsewhere.setenv("TREADLE_HOME", str(tmp_path))
        lines = logs("--address", address, "--key-file", key)
    assert {(line["node"], line["node_id"]) for line in lines} == {(node["address"], node["node_id"]) for node in nodes}
    assert lines == sorted(lines, key=lambda line: line["timestamp"])
    assert logs("--lines=1") == lines[-1:]
    for name in ("address", "node_id"):
        assert [line["node"] for line in logs(nodes[1][name])] == [nodes[1]["address"]]
    assert "treadle status" in refusal("logs", "0123")


def test_follow_prints_what_happens_next():
    address = up("--nodes=2")
    with running(COMMAND, "logs", "--follow", stdout=subprocess.PIPE, text=True) as follower:
        assert all("started" in follower.stdout.readline() for _ in range(2))
        treadle.init(address)
        assert f"driver attached  job={treadle.get_runtime_context().get_job_id()}" in follower.stdout.readline()


def test_the_log_of_a_killed_node_can_still_be_read():
    [node] = alive(up())
    eventually(logs)
    os.kill(node["pid"], signal.SIGKILL)
    eventually(lambda: is_gone(node["pid"]))
    assert [line["message"] for line in logs(node["address"])] == ["started"]


def test_a_flood_of_output_is_rotated_and_leaves_the_nodes_own_log_alone(home):
    [node] = alive(up())
    with open(f"/proc/{node['pid']}/fd/1", "w") as output:
        output.write(f"{'x' * 999}\n" * 20_000 + "the last <line>\x1b[0m\n")
    eventually(lambda: run("logs", "--output", "--lines=1") == f"{node['address']}  the last <line>\\u{{1b}}[0m\n")
    assert sum(path.stat().st_size for path in home.glob("*/output.log*")) < 8.1 * MIB
    assert [line["message"] for line in logs()] == ["started"]


def test_a_node_under_a_supervisor_logs_json_to_it():
    with running(COMMAND, "node", stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as node:
        node.stdout.readline()
        node.terminate()
        assert [json.loads(line)["message"] for line in node.stderr] == ["started", "draining", "left"]


def test_a_start_that_fails_leaves_the_log_of_a_killed_node(tmp_path):
    living, killed = alive(up("--nodes=2"))
    os.kill(killed["pid"], signal.SIGKILL)
    eventually(lambda: is_gone(killed["pid"]))
    taken = f"--port={living['address'].rpartition(':')[2]}"
    refusal("up", taken)
    assert "started" in run("logs", killed["node_id"])

    (tmp_path / "node.log").write_text("last words\n")
    refusal("node", f"--dir={tmp_path}", taken)
    assert (tmp_path / "node.log").read_text().startswith("last words")


@treadle.remote
def count_to(last):
    for number in range(last):
        print(f"{number:0100}")


def test_a_node_in_the_foreground_runs_tasks_and_leaves_while_nobody_reads_its_output():
    with running(COMMAND, "node", "--cpus=1", stdout=subprocess.PIPE, text=True) as node:
        address = node.stdout.readline().strip()
        with treadle.init(address, log_to_driver=False):
            treadle.get(count_to.remote(30_000), timeout=45)
        run("drain", address, "--timeout=0", f"--address={address}")
        assert node.wait(45) == 0


def test_a_node_in_the_foreground_writes_all_that_was_printed_before_it_exits():
    with foreground("--cpus=1") as node, ThreadPoolExecutor() as threads:
        try:
            address = node.stdout.readline().strip()
            lines = threads.submit(node.stdout.readlines)
            with treadle.init(address, log_to_driver=False):
                treadle.get(count_to.remote(5000))
        finally:
            node.send_signal(signal.SIGINT)
        assert [int(line.split()[-1]) for line in lines.result()] == list(range(5000))
