"""`treadle submit`, which runs a command on the cluster."""

import contextlib
import getpass
import gzip
import os
import signal
import subprocess
import sys

import pytest

import treadle
from faultkit import Fleet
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


@contextlib.contextmanager
def following(*arguments):
    # The tests may have been started with signals ignored, as under nohup.
    with running(
        "env",
        "--default-signal",
        COMMAND,
        "submit",
        *arguments,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as client:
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
    assert first["functions"] == [
        {"name": "step", "tasks": {"submitted": 2, "succeeded": 2, "failed": 0, "repeated": 0}}
    ]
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


def test_down_names_the_living_jobs_whose_objects_it_discards(monkeypatch):
    up()
    run("submit", "--name=finished", "--", "python", "-c", "import treadle; ref = treadle.put(bytes(1 << 20))")
    assert attempt("down").stderr == ""
    monkeypatch.setenv("TREADLE_JOB_NAME", "notebook")
    treadle.init(up())
    treadle.wait([_ref := treadle.put(bytes(1 << 20))])
    jobs = {"notebook": treadle.get_runtime_context().get_job_id(), "nightly": submit("nightly", "sleep 600")}
    done = attempt("down")
    assert done.returncode == 0
    assert all(f"job {job} ({name}) has not ended" in done.stderr for name, job in jobs.items())


def test_the_drivers_that_one_command_starts_are_one_job():
    address = up()
    program = "import treadle; treadle.get(treadle.remote(lambda: 0).options(name='f').remote());"
    program += "print(treadle.get_runtime_context().get_job_id())"
    drivers = run("submit", "--", "sh", "-c", 'python -c "$0" && python -c "$0"', program).split()
    [job] = ask("jobs", "--all")["jobs"]
    assert job["tasks"] == {"submitted": 2, "succeeded": 2, "failed": 0, "repeated": 0}
    assert [past_job(driver)["job_id"] for driver in drivers] == [job["job_id"]] * 2
    treadle.init(address)
    assert treadle.get_runtime_context().get_job_id() not in [job["job_id"], *drivers]


def test_a_job_waits_for_its_last_process_and_says_so_apart_from_its_output(tmp_path):
    up()
    late = wait_for_file(tmp_path / "go")
    scripts = [
        f"echo saved > >({late}; gzip > out.gz)",
        f"exec > >(gzip > out.gz); ({late}; echo saved) &",
        f"mkfifo pipe; (read line < pipe; {late}; echo $line | gzip > out.gz) & echo saved > pipe",
        f"mkfifo data; (gzip > new; mv new out.gz) < data & ({late}; echo saved) > data &",
        f"setsid env -i sh -c '{late}; echo saved | gzip > out.gz' < /dev/null > /dev/null 2>&1 &",
        f"python - <<EOF\nimport subprocess; subprocess.Popen('{late}; echo saved | gzip > out.gz', shell=True)\nEOF",
    ]
    with contextlib.ExitStack() as stack:
        clients = {}
        for number, script in enumerate(scripts):
            (folder := tmp_path / str(number)).mkdir()
            command = ["bash", "-c", f"cd {folder}; {script}\nexit {number % 2}"]
            clients[folder] = stack.enter_context(following("--", *command))
        for client in clients.values():
            assert any("the job is waiting for" in line and "(pid " in line for line in client.stderr)
        assert len(ask("jobs")["jobs"]) == len(scripts)
        (tmp_path / "go").touch()
        for number, (folder, client) in enumerate(clients.items()):
            assert (client.stdout.read(), client.wait()) == ("", number % 2)
            assert gzip.decompress((folder / "out.gz").read_bytes()) == b"saved\n"


def test_leftovers_are_ended_and_named_if_the_user_asks_for_that():
    up()
    done = attempt("submit", "--kill-leftovers", "--", "python", "-c", SPRAWLING.replace("time.sleep(600)", ""))
    assert done.returncode == 0
    assert all(is_gone(int(pid)) and f"(pid {pid})" in done.stderr for pid in done.stdout.split()[2:])


@pytest.mark.parametrize(
    ("script", "lost"),
    [
        ("mkdir out; echo 1 > out/result", "out/result"),
        ("echo 2 > data", "data"),
        ("gzip data", "data.gz"),
        ("cp -p data result", "result"),
        ("mv data result", "result"),
        ("(sleep 0.2; echo 1 > ignored) &", "ignored"),
        ("echo 1 > t; rm t data; mkdir out; mkfifo pipe; env -u PYTHONDONTWRITEBYTECODE python -c 'import m'", None),
    ],
)
def test_a_job_does_not_succeed_if_it_leaves_a_file_in_its_copy(script, lost, home, tmp_path):
    up()
    (project := tmp_path / "project").mkdir()
    for name, text in {"data": "1\n", "m.py": "", ".gitignore": "ignored"}.items():
        (project / name).write_text(text)
    done = attempt("submit", "--name=job", "--working-dir", project, "--", "sh", "-c", script)
    assert done.returncode == (75 if lost else 0)
    if lost:
        assert repr(lost) in done.stderr and repr(lost) in past_job("job")["exception"]
        run("submit", "--discard-files", "--working-dir", project, "--", "sh", "-c", script)
    assert list(home.glob("*/treadle-submitted/*")) == []


def test_a_job_hears_what_is_destroyed_with_its_workers_on_any_node(tmp_path):
    up("--nodes=2")
    program = """if True:
        import os, sys, treadle
        from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy as On
        treadle.init()
        [other] = {node["NodeID"] for node in treadle.nodes()} - {treadle.get_runtime_context().get_node_id()}
        treadle.get(treadle.remote(scheduling_strategy=On(other, False))(lambda it: os.system(it)).remote(sys.argv[1]))
    """
    (project := tmp_path / "project").mkdir()
    command = ["--working-dir", project, "--", "python", "-c", program]
    done = attempt("submit", "--name=job", *command, "mkdir out; echo 1 > out/result")
    assert done.returncode == 75 and "out/result" in done.stderr and "out/result" in past_job("job")["exception"]
    for options, status in [([], 75), (["--kill-leftovers"], 0)]:
        done = attempt("submit", "--discard-files", *options, *command, "setsid sleep 600 > log & echo $!")
        assert done.returncode == status and f"(pid {done.stdout.split()[-1]})" in done.stderr


def test_a_job_does_not_succeed_if_a_file_that_a_task_wrote_has_gone_with_a_drained_node(tmp_path):
    address = up()
    drained = up("--join", address, '--resources={"far": 1}')
    program = """if True:
        import os, sys, treadle
        treadle.init(runtime_env={"working_dir": sys.argv[2]})
        treadle.get(treadle.remote(resources={"far": 1})(lambda: os.system("echo 1 > result")).remote())
        os.system(f"treadle drain {sys.argv[1]}")
    """
    (project := tmp_path / "project").mkdir()
    done = attempt("submit", "--address", address, "--", "python", "-c", program, drained, project)
    assert done.returncode == 75 and f'{drained}, such as "result"' in done.stderr


def test_a_job_that_is_stopped_while_its_losses_are_collected_does_not_succeed(tmp_path):
    program = """if True:
        import os, sys, treadle
        treadle.init(runtime_env={"working_dir": sys.argv[1]})
        treadle.get(treadle.remote(resources={"near": 1})(lambda: os.system("echo 1 > result")).remote())
    """
    (project := tmp_path / "project").mkdir()
    with Fleet() as fleet:
        [near], [silent] = fleet.start(resources="near=1"), fleet.start()
        script = f'python -c "$0" {project}; kill -STOP {silent.pid}; echo paused; sleep 2.5'
        with following("--name=job", "--address", near.address, "--", "sh", "-c", script, program) as client:
            # The stop waits for the silent node too, and so arrives after the command's exit.
            assert client.stdout.readline() == "paused\n"
            attempt("stop", "job", "--address", near.address)
            assert client.wait() in (75, 143)


def test_a_relative_path_means_the_same_file_in_a_submitted_driver_and_its_tasks(tmp_path):
    up()
    program = """if True:
        import os, sys, treadle
        read = lambda: open("config").read()
        os.chdir(sys.argv[1])
        print(read(), treadle.get(treadle.remote(read).remote()))
        os.chdir(os.environ["TREADLE_WORKING_DIR"] + "/sub/deeper")
        with treadle.Executor() as executor:
            print(executor.submit(read).result())
    """
    for name in ("project", "project/sub", "project/sub/deeper", "outside"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "config").write_text(name)
    for folder, name in {".": "project", "sub": "project/sub", tmp_path / "outside": "outside"}.items():
        printed = run("submit", "--working-dir", tmp_path / "project", "--", "python", "-c", program, folder).split()
        assert printed == [name, name, "project/sub/deeper"]


def test_one_of_a_jobs_processes_can_fail_it():
    up()
    done = attempt("submit", "--name=job", "--", "sh", "-c", 'echo "error: it came late" >> $TREADLE_JOB_FAILURES')
    assert (done.returncode, done.stdout, past_job("job")["exception"]) == (75, "", "it came late")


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
