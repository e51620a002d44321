"""Of a job's lives, only the later stops the earlier, and the earlier gets no chance to clear up."""

import os
import signal

import pytest

from support import ON_RAY, eventually
from support.command import ask, attempt, past_job, run
from support.processes import is_gone

pytestmark = pytest.mark.treadle_only("Treadle's own command line")

if not ON_RAY:
    from faultkit import Fleet

WITHIN_S = 90
PROGRAM = """
import os, pathlib, signal, sys, time, treadle

folder = sys.argv[1]

def note(name):
    pathlib.Path(folder, f"{name}.new").write_text(str(os.getpid()))
    os.rename(f"{folder}/{name}.new", f"{folder}/{name}")

def work(life):
    note(f"{life}-task")
    while not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)

life = "second" if os.path.exists(f"{folder}/first") else "first"
signal.signal(signal.SIGTERM, lambda *_: (note(f"{life}-cleared-up"), os._exit(1)))
note(life)
if folder.endswith("alone"):
    work(life)
else:
    treadle.get(treadle.remote(resources={"far": 1}, num_cpus=0)(work).remote(life))
"""


def submit(node, folder, *options):
    folder.mkdir()
    program = ["python", "-c", PROGRAM, folder]
    run("submit", "--no-wait", f"--id={folder.name}", "--address", node.address, *options, *program)


def pid_in(path):
    eventually(path.exists, WITHIN_S)
    return int(path.read_text())


def await_end(path):
    pid = pid_in(path)
    eventually(lambda: is_gone(pid), WITHIN_S)


@pytest.mark.parametrize("ending", [signal.SIGCONT, signal.SIGKILL], ids=["woken", "killed"])
def test_a_replaced_life_loses_its_tasks_and_is_killed_without_a_sigterm(ending, tmp_path):
    plain, named, alone = folders = [tmp_path / name for name in ("plain", "named", "alone")]
    with Fleet() as fleet:
        (paused, other), _ = fleet.start(2), fleet.start(resources="far=4")
        submit(paused, plain, "--retries=1")
        submit(paused, alone, "--retries=1")
        submit(paused, named, "--retries=1", "env", "TREADLE_RESUME=sales")
        for folder in folders:
            pid_in(folder / "first-task")
        os.kill(paused.pid, signal.SIGSTOP)
        try:
            for folder in folders:
                pid_in(folder / "second-task")
            for folder in (plain, named):
                await_end(folder / "first-task")
        finally:
            os.kill(paused.pid, ending)
        for folder in folders:
            await_end(folder / "first")
            assert not (folder / "first-cleared-up").exists()
            (folder / "go").touch()
        for name in ("plain", "named", "alone"):
            eventually(lambda it=name: past_job(it, "--address", other.address)["outcome"] == "succeeded", WITHIN_S)


def test_a_life_that_nothing_has_replaced_may_clear_up_when_it_is_stopped(tmp_path):
    with Fleet() as fleet:
        node, _ = fleet.start(2, resources="far=1")
        submit(node, folder := tmp_path / "job", "--retries=1")
        pid_in(folder / "first-task")
        run("stop", "job", "--address", node.address)
        await_end(folder / "first")
    assert (folder / "first-cleared-up").exists()


def test_a_stop_ends_a_driver_whose_commands_node_is_paused(tmp_path):
    with Fleet() as fleet:
        (paused, other), _ = fleet.start(2), fleet.start(resources="far=1")
        submit(paused, folder := tmp_path / "job", "sh", "-c", f'"$0" "$@"; touch {tmp_path}/next-step')
        pid_in(folder / "first-task")
        os.kill(paused.pid, signal.SIGSTOP)
        try:
            attempt("stop", "job", "--address", other.address)
            await_end(folder / "first")
        finally:
            os.kill(paused.pid, signal.SIGCONT)
        eventually(lambda: not ask("jobs", "--address", paused.address)["jobs"], WITHIN_S)
        assert past_job("job", "--address", paused.address)["outcome"] == "stopped"
    assert not (tmp_path / "next-step").exists()
