"""`treadle submit`, which runs a command on the cluster."""

import contextlib
import getpass
import gzip
import json
import os
import signal
import subprocess
import sys

import pytest

import treadle
from support import eventually
from support.command import COMMAND, alive, ask, attempt, past_job, refusal, run, submit, up
from support.needs import need
from support.processes import is_gone
from support.tools import running

pytestmark = [pytest.mark.treadle_only("Treadle's own command line"), pytest.mark.usefixtures("down")]

NIGHTLY = """
import os, sys, treadle
from steps import step

print("driver reads", open("data.txt").read())
print(treadle.get([step.remote(row) for row in sys.argv[1:]]))
"""
STEPS = """
import treadle

@treadle.remote
def step(row):
    print("task reads", open("data.txt").read())
    return int(row)
"""
# The command has an actor, a child that ignores SIGTERM, and a daemon that has left its session and its environment.
SPRAWLING = """
import os, subprocess, sys, time, treadle

actor = treadle.remote(num_cpus=0)(type("Idle", (), {"pid": lambda self: os.getpid()})).remote()
stubborn = subprocess.Popen(["sh", "-c", "trap '' TERM; exec sleep 600"])
daemon = subprocess.check_output("setsid env -i sleep 600 >/dev/null 2>&1 & echo $!", shell=True)
print(os.getpid(), treadle.get(actor.pid.remote()), stubborn.pid, int(daemon))
time.sleep(600)
"""
# This is a job's runner whose limit for filters is shortened.
HASTY_RUNNER = """
import json, sys
from treadle import _job_runner as runner

runner._MINUTES_FOR_FILTERS = 0.02
sys.exit(runner.run(sys.argv[1], runner.Submission(json.loads(sys.argv[2]), 0, sys.argv[1], None, None)))
"""


@contextlib.contextmanager
def following(*arguments):
    with running(COMMAND, "submit", *arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as client:
        yield client


def wait_for_file(path):
    return f"until [ -e {path} ]; do sleep 0.05; done"


def test_a_machine_with_only_the_key_submits_a_folder_and_gets_the_output_and_the_status(home, tmp_path, monkeypatch):
    address = up("--nodes=2")
    project = tmp_path / "project"
    project.mkdir()
    for name, text in {"nightly.py": NIGHTLY, "steps.py": STEPS, "data.txt": "shipped", "secret": ""}.items():
        (project / name).write_text(text)
    (project / ".gitignore").write_text("secret")
    run("key", tmp_path / "wrong.key")

    with monkeypatch.context() as elsewhere:
        elsewhere.setenv("TREADLE_HOME", str(tmp_path / "elsewhere"))
        options = ["submit", "--address", address, "--working-dir", project]
        for without_the_key in ([], ["--key-file", tmp_path / "wrong.key"]):
            assert "key" in refusal(*options, *without_the_key, "--", "touch", tmp_path / "intruded")
        options += ["--key-file", next(home.glob("*/node.key")), "--"]
        good, bad = (attempt(*options, "python", "nightly.py", "1", row) for row in ("2", "two"))
        assert run(*options, "ls").split() == ["data.txt", "nightly.py", "steps.py"]

    assert not (tmp_path / "intruded").exists()
    assert (good.returncode, bad.returncode) == (0, 1)
    assert all(words in good.stdout for words in ("driver reads shipped", "task reads shipped", "[1, 2]"))
    first, second, _ = ask("jobs", "--all")["jobs"]
    assert [first[key] for key in ("name", "user", "outcome")] == ["nightly.py", getpass.getuser(), "succeeded"]
    assert first["functions"] == [{"name": "step", "tasks": {"submitted": 2, "succeeded": 2, "failed": 0}}]
    assert (second["outcome"], second["exit_status"]) == ("failed", 1)
    assert second["exception"] == "ValueError: invalid literal for int() with base 10: 'two'"
    assert all(words in run("jobs", "--all") for words in ("treadle.get([step.remote", "return int(row)"))
    assert list(home.glob("*/treadle-submitted/*")) == []


def test_the_exit_status_is_the_commands_as_a_shell_gives_it(tmp_path, monkeypatch):
    up()
    commands = {42: ["sh", "-c", "exit 42"], 137: ["sh", "-c", "kill -9 $$"], 143: ["sh", "-c", "kill 0"]}
    for status, command in (commands | {127: ["no-such-program"], 1: ["python", "-c", "import absent"]}).items():
        assert attempt("submit", "--name", status, "--", *command).returncode == status
        assert [past_job(status)[key] for key in ("outcome", "exit_status")] == ["failed", status]
    assert "cannot run no-such-program" in run("logs", "--job", "127")
    assert past_job("1")["exception"] == "ModuleNotFoundError: No module named 'absent'"
    assert "is not a folder" in refusal("submit", "--working-dir", tmp_path / "absent", "--", "true")
    monkeypatch.chdir(tmp_path)
    program = "import os, sys; print(os.getcwd(), sys.prefix, repr(sys.stdin.read()))"
    assert run("submit", "--", "python", "-c", program).split() == [str(tmp_path), sys.prefix, "''"]


def test_all_of_a_long_output_is_streamed_and_only_its_end_is_kept():
    up()
    assert run("submit", "--name=long", "--", "seq", "-f", "%g é", "400000") == "".join(
        f"{number} é\n" for number in range(1, 400_001)
    )
    kept = run("logs", "--job=long", "--output", "--lines=1000000").splitlines()
    assert 5000 < len(kept) < 10_000
    assert kept == [f"{number} é" for number in range(400_001 - len(kept), 400_001)]


@pytest.mark.parametrize("hang_up", [signal.SIGHUP, signal.SIGINT, signal.SIGKILL], ids=lambda it: it.name)
def test_hanging_up_does_not_end_the_job(hang_up, tmp_path):
    up()
    script = f"echo evening; {wait_for_file(tmp_path / 'go')}; echo morning"
    with following("--name=nightly", "--", "sh", "-c", script) as client:
        assert client.stdout.readline() == "evening\n"
        client.send_signal(hang_up)
        client.wait()
    assert [job["driver"]["name"] for job in ask("jobs")["jobs"]] == ["nightly"]
    with running(COMMAND, "logs", "--job=nightly", "--output", "-f", stdout=subprocess.PIPE, text=True) as follower:
        assert follower.stdout.readline() == "evening\n"
        (tmp_path / "go").touch()
        assert (follower.stdout.read(), follower.wait()) == ("morning\n", 0)
    assert past_job("nightly")["outcome"] == "succeeded"


def test_stop_ends_the_command_and_everything_that_it_started():
    first, second = alive(up("--nodes=2"))
    with following("--address", first["address"], "--name=big", "--", "python", "-c", SPRAWLING) as client:
        pids = [int(pid) for pid in client.stdout.readline().split()]
        eventually(lambda: [job["tasks"]["submitted"] for job in ask("jobs")["jobs"]] == [2])
        run("stop", "big", "--address", second["address"])
        assert all(map(is_gone, [pids[0], *pids[2:]]))
        assert client.wait() == 143
    eventually(lambda: is_gone(pids[1]))
    assert [job["outcome"] for job in ask("jobs", "--all")["jobs"]] == ["stopped"]
    assert "already ended" in refusal("stop", "big")


def test_a_job_dies_with_its_node_and_is_listed_as_lost(cluster):
    doomed, other = (cluster.add_node(num_cpus=1) for _ in range(2))
    cluster.wait_for_nodes()
    with following("--address", doomed.address, "--name=big", "--", "python", "-c", SPRAWLING) as client:
        pids = [int(pid) for pid in client.stdout.readline().split()]
        doomed.kill()
        assert client.wait() == 75
        assert "is lost" in client.stderr.read()
    eventually(lambda: all(map(is_gone, pids)) and ask("jobs", "--address", other.address)["jobs"] == [])
    assert past_job("big")["outcome"] == "lost"


def test_a_drain_waits_for_a_submitted_job_until_its_timeout(tmp_path):
    patient, hasty, _ = (node["address"] for node in alive(up("--nodes=3")))
    submit("finishes", wait_for_file(tmp_path / "go"), "--address", patient)
    with running(COMMAND, "drain", patient, "--timeout=100", stdout=subprocess.PIPE, text=True) as drain:
        assert "1 submitted job" in drain.stdout.readline()
        assert "leaving" in refusal("submit", "--address", patient, "--", "true")
        (tmp_path / "go").touch()
        assert drain.wait() == 0
    submit("endless", "echo last words; sleep 600", "--address", hasty)
    eventually(lambda: run("logs", "--job=endless", "--output"))
    assert "ended 1 submitted job" in attempt("drain", hasty, "--timeout=0").stderr
    assert [past_job(name)["outcome"] for name in ("finishes", "endless")] == ["succeeded", "lost"]
    assert "its node left" in past_job("endless")["exception"]
    assert run("logs", "--job=endless", "--output") == "last words\n"


def test_the_drivers_that_one_command_starts_are_one_job():
    address = up()
    program = "import treadle; treadle.get(treadle.remote(lambda: 0).options(name='f').remote());"
    program += "print(treadle.get_runtime_context().get_job_id())"
    drivers = run("submit", "--", "sh", "-c", 'python -c "$0" && python -c "$0"', program).split()
    [job] = ask("jobs", "--all")["jobs"]
    assert job["tasks"] == {"submitted": 2, "succeeded": 2, "failed": 0}
    assert [past_job(driver)["job_id"] for driver in drivers] == [job["job_id"]] * 2
    treadle.init(address)
    assert treadle.get_runtime_context().get_job_id() not in [job["job_id"], *drivers]


@pytest.mark.parametrize("seconds", [0.5, 5])
def test_a_filter_finishes_its_file_after_the_command_has_exited_and_a_server_is_ended(seconds, tmp_path):
    up()
    file = tmp_path / "out.gz"
    script = f"sleep 600 & echo $!; seq 1000 > >(sleep {seconds}; gzip > {file})"
    assert is_gone(int(run("submit", "--", "bash", "-c", script)))
    assert gzip.decompress(file.read_bytes()).split() == [b"%d" % number for number in range(1, 1001)]


def test_a_filter_finishes_although_a_server_holds_its_pipe_or_the_pipe_has_a_name(tmp_path):
    up()
    scripts = [
        "exec > >(gzip > out.gz); sleep 600 & echo saved",
        "exec > >(tee >(sleep 12; gzip > out.gz) > /dev/null); (trap '' TERM; sleep 600; true) & echo saved",
        "mkfifo pipe; (sleep 5; gzip > out.gz) < pipe & echo saved > pipe",
        "mkfifo pipe; (exec 3< pipe; sleep 5; gzip <&3 > out.gz) & exec > pipe; sleep 600 & echo saved",
        "mkfifo pipe; sort < pipe | gzip > out.gz & exec > pipe; sleep 600 & echo saved",
        "exec > >(gzip > out.gz); mkfifo orders; exec 3<> orders; while read; do :; done < orders & echo saved",
        "mkfifo orders; exec 3<> orders; exec > >(gzip > out.gz); while read; do :; done < orders & echo saved",
    ]
    with contextlib.ExitStack() as stack:
        clients = {}
        for number, script in enumerate(scripts):
            (folder := tmp_path / str(number)).mkdir()
            clients[folder] = stack.enter_context(following("--", "bash", "-c", f"cd {folder}; {script}"))
        for folder, client in clients.items():
            assert client.wait() == 0
            assert gzip.decompress((folder / "out.gz").read_bytes()) == b"saved\n"


@pytest.mark.parametrize(
    "first", ["sleep 600", "exec > >(cat > log); sleep 600", "mkfifo orders; exec 3<> orders; sleep 600 < orders"]
)
def test_a_pipeline_in_the_background_is_ended_as_a_whole(first, tmp_path):
    up()
    script = f"cd {tmp_path}; {first} | (cat; touch complete) 3>&- & sleep 600 | sleep 600 &"
    run("submit", "--", "bash", "-c", script)
    assert not (tmp_path / "complete").exists()


def test_a_job_does_not_succeed_if_a_producer_that_writes_to_a_named_pipe_has_to_be_ended(tmp_path):
    up()
    ended = attempt("submit", "--", "bash", "-c", f"cd {tmp_path}; mkfifo data; sleep 600 > data & cat < data &")
    assert ended.returncode == 75


def test_a_job_does_not_succeed_if_a_process_is_ended_with_its_output_unfinished(tmp_path):
    up()
    statuses = {
        "mkfifo data; (cat > new; mv new out) < data & (echo 1; sleep 600; echo 2) > data &": 75,
        "exec > >(gzip > out.gz); (echo 1; sleep 600; echo 2) &": 75,
        "(echo 1; sleep 600; echo 2) | sort &": 75,
        "mkfifo pipe; (read line < pipe; sleep 600; echo $line) > out & echo saved > pipe": 75,
        "sleep 600 > out & exit 3": 3,
        "sleep 600 > log & kill $!": 0,
        "exec > log; (sh -c 'touch started; exec sleep 600'; kill $$) & " + wait_for_file("started") + "; kill $!": 0,
        "(echo serving; sleep 600; true) &": 0,
        "exec 3> scratch; rm scratch; sleep 600 > /dev/null &": 0,
    }
    with contextlib.ExitStack() as stack:
        clients = {}
        for number, script in enumerate(statuses):
            (folder := tmp_path / str(number)).mkdir()
            clients[script] = stack.enter_context(following("--", "bash", "-c", f"cd {folder}; {script}"))
        assert {script: client.wait() for script, client in clients.items()} == statuses


def test_servers_whose_pipes_would_never_end_are_not_waited_for(tmp_path):
    up()
    servers = ["(sleep 600 | sleep 600)", "sleep 600 | cat", "sleep 600 <> own", "cat < ring | cat > ring"]
    run("submit", "--", "bash", "-c", f"cd {tmp_path}; mkfifo own ring; {' & '.join(servers)} &")


@pytest.mark.parametrize(("status", "reported"), [(0, 75), (3, 3)])
def test_a_job_does_not_succeed_if_its_filter_has_to_be_ended(status, reported, tmp_path):
    command = json.dumps(["bash", "-c", f"echo saved > >(sleep 600; cat); exit {status}"])
    arguments = [sys.executable, "-c", HASTY_RUNNER, tmp_path / "scratch", command]
    with running(*arguments, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as runner:
        assert "output may be incomplete" in runner.stderr.read()
        assert runner.wait() == reported


def test_stop_ends_a_filter_that_has_outlived_the_command():
    up()
    script = "true > >(while kill -0 $$ 2> /dev/null; do sleep 0.05; done; echo $BASHPID; exec sleep 600)"
    with following("--name=filter", "--", "bash", "-c", script) as client:
        pid = int(client.stdout.readline())
        run("stop", "filter")
        assert is_gone(pid) and client.wait() == 143


def test_a_command_runs_in_a_current_folder_whose_name_is_not_text(tmp_path, monkeypatch):
    up()
    (folder := tmp_path / os.fsdecode(b"caf\xe9")).mkdir()
    monkeypatch.chdir(folder)
    run("submit", "--", "touch", "result")
    assert (folder / "result").exists()


@pytest.mark.parametrize(
    ("script", "status"),
    [("mkdir out; echo 1 > out/result", 75), ("echo 1 > result; exit 3", 3), ("mkdir out; echo 1 > t; rm t", 0)],
)
def test_a_job_does_not_succeed_if_it_leaves_files_in_place_of_a_folder_that_its_node_lacks(script, status, tmp_path):
    need(networked=True)
    up()
    hide = 'mount -t tmpfs none "$0" && mkdir "$0/own" && cd "$0/own" && exec "$@"'
    command = ["unshare", "--mount", "sh", "-c", hide, tmp_path / "hidden", COMMAND, "submit", "--", "sh", "-c", script]
    (tmp_path / "hidden").mkdir()
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == status
    assert ("result" in done.stdout + done.stderr) == (status != 0)
