"""What the command line says and does is right, even when nodes are paused and jobs misbehave."""

import contextlib
import fcntl
import json
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest

import treadle
from support import eventually
from support.command import COMMAND, alive, ask, attempt, past_job, refusal, run, submit, up
from support.processes import is_gone
from support.tools import running

pytestmark = [pytest.mark.treadle_only("Treadle's own command line"), pytest.mark.usefixtures("down")]

BUSY_AND_STUBBORN = """
import os, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: None)
end, (gate, opener) = time.monotonic() + 60, os.pipe()
for _ in range(500):
    if os.fork() == 0:
        os.close(opener)
        open(f"{sys.argv[1]}/{os.getpid()}", "w").close()
        os.read(gate, 1)
        while time.monotonic() < end:
            sum(range(100_000))
        os._exit(0)
os.close(opener)
time.sleep(60)
"""


@contextlib.contextmanager
def frozen(pid):
    process = psutil.Process(pid)
    process.suspend()
    try:
        yield
    finally:
        process.resume()


def follow(*arguments):
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    return running(COMMAND, "logs", "--follow", "--output", *arguments, **options)


def entries(home):
    """Returns the discovery entries of this machine's nodes, the latest last."""
    found = [json.loads(path.read_text()) for path in home.glob("*.json")]
    return sorted(found, key=lambda entry: tuple(entry["started"].values()))


def test_stop_refuses_a_name_that_a_job_on_a_paused_node_has_too():
    healthy, stuck, _ = alive(up("--nodes=3"))
    jobs = [submit("etl", "sleep 600", "--address", node["address"]) for node in (stuck, healthy)]
    with frozen(stuck["pid"]):
        assert "2 jobs are called etl" in refusal("stop", "etl", "--address", healthy["address"])
    eventually(lambda: [past_job(job)["outcome"] for job in jobs] == ["running", "running"])


@pytest.mark.parametrize("victim", ["runner", "its child", "both"])
def test_a_job_whose_runner_is_killed_is_listed_as_failed_only_once_its_processes_have_ended(victim):
    up()
    script = "(setsid env -i sleep 600 & echo $!); timeout 600 sh -c 'echo $$; exec sleep 600'; echo finished"
    job = submit("work", script)
    eventually(lambda: len(run("logs", "--job", job, "--output").split()) == 2)
    pids = [int(pid) for pid in run("logs", "--job", job, "--output").split()]
    runner = psutil.Process(ask("jobs")["jobs"][0]["driver"]["pid"])
    victims = {"runner": [runner], "its child": runner.children()[:1], "both": [runner, *runner.children()[:1]]}[victim]
    for process in victims:
        process.suspend()
    for process in victims:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    eventually(lambda: past_job(job)["outcome"] == "failed")
    assert all(map(is_gone, pids))


@pytest.mark.parametrize(
    "command", [["setsid", "sh", "-c", "sleep 0.5; exit 3"], ["python", "-c", "import os; os.setsid(); exit(3)"]]
)
def test_a_command_may_start_a_session_of_its_own(command):
    up()
    assert attempt("submit", "--", *command).returncode == 3


@pytest.mark.disruptive
def test_stop_ends_every_process_of_a_job_that_starves_its_node(tmp_path):
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    subprocess.run(["taskset", "-c", cores, COMMAND, "up", "--cpus=1"], check=True)
    job = run("submit", "--no-wait", "--", "timeout", "100", "python", "-c", BUSY_AND_STUBBORN, tmp_path).strip()
    eventually(lambda: len(os.listdir(tmp_path)) == 500, 60)
    attempt("stop", job)
    eventually(lambda: all(is_gone(int(pid)) for pid in os.listdir(tmp_path)), 10)


@pytest.mark.parametrize(
    ("redirection", "status", "expected"),
    [("> /dev/full", 3, 3), ("2>&1 | head -1", 3, 3), ("2>&1 | true", 0, 0), ("> /dev/full 2>&1", 0, 75)],
)
def test_submit_gives_the_jobs_status_when_it_cannot_print_and_does_not_hide_lost_output(redirection, status, expected):
    up()
    command = f"{COMMAND} submit -- sh -c 'echo first; sleep 1; echo second; exit {status}'"
    assert subprocess.run(["bash", "-c", f"{command} {redirection}; exit ${{PIPESTATUS[0]}}"]).returncode == expected


def test_submit_prints_exactly_the_bytes_that_the_job_printed(tmp_path):
    up()
    content = os.urandom(300_000) + "\uef80\ufffd".encode() + "name;price\ncafé;3\nZoë".encode("latin-1")
    (tmp_path / "report").write_bytes(content)
    assert subprocess.check_output([COMMAND, "submit", "--", "cat", tmp_path / "report"]) == content


def test_submit_prints_everything_to_a_reader_that_is_slower_than_the_job():
    up()
    with running(COMMAND, "submit", "--", "seq", "2000000", stdout=subprocess.PIPE) as submitter:
        printed = bytearray()
        while chunk := submitter.stdout.read(200_000):
            printed += chunk
            time.sleep(0.1)
        assert submitter.wait() == 0
    assert printed.split() == [b"%d" % row for row in range(1, 2_000_001)]


def test_a_job_goes_on_without_a_reader_that_has_stopped_and_submit_does_not_hide_the_gap(tmp_path):
    up()
    command = f"seq 2000000; touch {tmp_path}/done"
    with running(COMMAND, "submit", "--", "sh", "-c", command, stdout=subprocess.PIPE) as submitter:
        eventually((tmp_path / "done").exists, within_s=90)
        submitter.stdout.read()
        assert submitter.wait() == 75


@pytest.mark.parametrize("rows", [2000, 200_000])
def test_a_follower_prints_a_burst_of_lines_or_says_that_it_missed_some(rows, tmp_path):
    up()
    job = submit("burst", f"echo started; until [ -e {tmp_path}/go ]; do sleep 0.05; done; seq -f 'row %095g' {rows}")
    with follow("--job", job) as follower:
        assert follower.stdout.readline() == "started\n"
        with frozen(follower.pid):
            (tmp_path / "go").touch()
            eventually(lambda: past_job(job)["outcome"] == "succeeded")
        lines = follower.stdout.read().splitlines()
    assert int(lines[-1].split()[1]) == rows
    assert len(lines) == rows if rows == 2000 else "were missed" in lines[0]


@pytest.mark.parametrize("end", ["drain", "kill"])
def test_a_follower_returns_when_its_job_has_ended_with_its_node(end):
    doomed, other = alive(up("--nodes=2"))
    job = submit("endless", "echo started; sleep 600", "--address", doomed["address"])
    with follow("--job", job, "--address", other["address"]) as follower:
        assert follower.stdout.readline() == "started\n"
        if end == "drain":
            run("drain", doomed["address"], "--timeout=0")
        else:
            psutil.Process(doomed["pid"]).kill()
        assert follower.wait(45) == 0


def test_a_follower_keeps_up_with_its_job_when_every_node_has_been_replaced():
    [old] = alive(up())
    treadle.init(old["address"], log_to_driver=False)
    say = treadle.remote(lambda text: print(text))
    treadle.get(say.remote("before"))
    job = treadle.get_runtime_context().get_job_id()
    eventually(lambda: "before" in attempt("logs", "--job", job).stdout)
    with follow("--job", job) as follower:
        assert follower.stdout.readline().endswith("before\n")
        with frozen(follower.pid):
            run("up", "--cpus=1", "--join", old["address"])
            run("drain", old["address"])
        treadle.get(say.remote("after"))
        treadle.shutdown()
        assert "after" in follower.stdout.read() and follower.wait() == 0


def test_a_follower_does_not_move_to_another_cluster_while_its_own_is_paused(tmp_path):
    [node] = alive(up())
    job = submit("nightly", f"echo before; until [ -e {tmp_path}/go ]; do sleep 0.05; done; echo after")
    with follow("--job", job) as follower:
        assert follower.stdout.readline() == "before\n"
        up()
        with frozen(node["pid"]):
            time.sleep(15)
        (tmp_path / "go").touch()
        assert follower.stdout.read().endswith("after\n") and follower.wait() == 0


def test_init_joins_the_local_cluster_although_its_latest_node_is_paused(home):
    up("--nodes=3")
    *others, latest = entries(home)
    with frozen(latest["pid"]):
        assert treadle.init()["node_id"] in [entry["node_id"] for entry in others]
        treadle.shutdown()


def test_init_starts_no_node_of_its_own_beside_a_cluster_that_does_not_answer():
    [node] = alive(up())
    with frozen(node["pid"]), pytest.raises(treadle.exceptions.ClusterUnreachableError):
        treadle.init()


def test_commands_return_although_callers_have_filled_the_queue_of_a_paused_node(home):
    up("--nodes=3")
    healthy, _, paused = entries(home)
    with frozen(paused["pid"]):
        for _ in range(70_000):
            with socket.socket(socket.AF_UNIX) as caller:
                caller.setblocking(False)
                if caller.connect_ex(paused["socket"]):
                    break
        for address in (healthy["address"], "auto"):
            subprocess.run([COMMAND, "status", "--address", address], check=True, timeout=45)


@pytest.mark.parametrize("is_of_this_boot", [False, True])
def test_down_signals_no_process_whose_pid_a_node_of_another_machine_has(is_of_this_boot, home):
    up()
    [entry] = entries(home)
    with running(sys.executable, "-c", "input()", stdin=subprocess.PIPE) as bystander:
        started = int(Path(f"/proc/{bystander.pid}/stat").read_text().rpartition(")")[2].split()[19])
        entry |= {"node_id": "f" * 16, "pid": bystander.pid}
        entry |= {"pid_started": started + 1} if is_of_this_boot else {"pid_started": started, "boot_id": "another"}
        with open(path := home / f"{entry['node_id']}.json", "w") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            print(json.dumps(entry), file=file, flush=True)
            said = run("down")
            path.unlink()
        assert (said, bystander.poll()) == ("Stopped 1 node.\n", None)
