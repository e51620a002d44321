"""A submitted job succeeds only if nothing that its tasks left on any node is lost, whatever becomes of that node."""

import pytest

from support import ON_RAY
from support.command import attempt

pytestmark = pytest.mark.treadle_only("Treadle's own command line")

if not ON_RAY:
    from faultkit import Fleet

PRELUDE = """
import os, subprocess, sys, time, treadle
project, far_pid, far_address, address = sys.argv[1:]
treadle.init(address or None, runtime_env={"working_dir": project})
shell = treadle.remote(lambda script: os.system(script))
far = shell.options(resources={"far": 1})
crash = lambda: os.kill(int(far_pid), 9)
"""


@pytest.fixture
def submit(tmp_path):
    (project := tmp_path / "project").mkdir()
    (project / "data").write_text("1\n")
    with Fleet() as fleet:
        [near], [far] = fleet.start(), fleet.start(resources="far=1")

        def submit(program, address="", *options):
            arguments = [PRELUDE + program, project, far.pid, far.address, address]
            return attempt("submit", "--address", near.address, *options, "python", "-c", *arguments)

        yield submit


@pytest.mark.parametrize(
    ("scripts", "lost"),
    [
        (["true"], None),
        (["echo 1 > result"], "result"),
        (["mkdir -p a/b", "echo 1 > a/b/result"], "a/b/result"),
        (["true", "echo 2 > data"], "data"),
        (["true", "echo 1 > ../result"], "../result"),
        (["true", "mkdir ../../out; echo 1 > ../../out/result"], "../../out/result"),
        (["true", "echo 1 > scratch; rm scratch", "echo 1 > scratch; mv scratch result"], "result"),
        (["true", "cp -p data result"], "result"),
        (["echo 1 > scratch", "rm scratch"], None),
        (["echo 1 > scratch", "mkdir a; echo 1 > a/result", "rm scratch"], "a/result"),
    ],
)
def test_a_crash_fails_a_job_exactly_if_a_finished_task_had_left_a_file_on_that_node(scripts, lost, submit):
    done = submit(f"for script in {scripts}: treadle.get(far.remote(script))\ncrash()")
    assert done.returncode == (75 if lost else 0), done
    assert lost is None or "--discard-files" in done.stderr


@pytest.mark.parametrize(("use", "status"), [("write(b'2')", 75), ("read()", 0)])
def test_a_crash_fails_a_job_that_has_written_through_a_mapping(use, status, submit):
    steps = ["pass", "sys.it = mmap.mmap(os.open('data', os.O_RDWR), 0)", f"sys.it.{use}"]
    program = f"""
run = treadle.remote(resources=dict(far=1))(lambda step: exec("import mmap, os, sys; " + step))
for step in {steps}:
    treadle.get(run.remote(step))
crash()
"""
    done = submit(program)
    assert (done.returncode, 'such as "data"' in done.stderr) == (status, bool(status)), done


def test_the_scratch_file_of_a_task_that_a_crash_cuts_short_does_not_fail_its_job(submit, tmp_path):
    program = f"""
ref = far.remote("echo 1 > scratch; echo working; touch {tmp_path}/began; sleep 600")
while not os.path.exists("{tmp_path}/began"):
    time.sleep(0.05)
crash()
"""
    assert submit(program).returncode == 0


@pytest.mark.parametrize("fault", ["crash()", "os.system(f'treadle drain {far_address}')"], ids=["crash", "drain"])
def test_a_job_fails_for_the_file_of_an_earlier_step_whose_node_has_gone_since(fault, submit):
    done = submit(f"treadle.get(far.remote('echo 1 > result')); treadle.shutdown(); {fault}")
    assert done.returncode == 75 and 'such as "result"' in done.stderr


def test_a_job_fails_for_a_file_on_a_node_that_its_driver_has_started(submit):
    done = submit("treadle.get(shell.remote('echo 1 > result'))", "local")
    assert done.returncode == 75 and 'such as "result"' in done.stderr
    assert submit("treadle.get(shell.remote('echo 1 > result'))", "local", "--discard-files").returncode == 0


@pytest.mark.parametrize("writer", ["os.system({!r})", "treadle.get(far.remote({!r}))"], ids=["command", "task"])
@pytest.mark.parametrize("steps", [2, 8])
def test_a_job_fails_for_a_file_far_above_its_copy(writer, steps, submit, tmp_path):
    path = "../" * steps + "result"
    done = submit(writer.format(f"echo 1 > {path}"), "", "--working-dir", tmp_path / "project")
    assert done.returncode == 75 and path in done.stderr, done


def test_a_job_fails_for_what_it_left_on_another_cluster(submit):
    with Fleet() as other:
        address, program = other.start()[0].address, "treadle.get(shell.remote('echo 1 > result'))"
        done = submit(program, address)
        assert done.returncode == 75 and 'such as "result"' in done.stderr, done
        assert submit(program, address, "--discard-files").returncode == 0
        assert submit("treadle.get(shell.remote('true'))", address).returncode == 0


def test_a_job_fails_for_a_file_whichever_node_its_driver_is_attached_to(tmp_path):
    program = f"{PRELUDE}treadle.get(shell.remote('echo 1 > result'))"
    with Fleet() as fleet:
        attached, *others = fleet.start(5)
        # At least one of these keeps no part of the history.
        for node in others:
            command = ["python", "-c", program, tmp_path, "", "", attached.address]
            assert attempt("submit", "--address", node.address, *command).returncode == 75


POOL = """
def square(numbers):
    import concurrent.futures, multiprocessing
    sys.pool = concurrent.futures.ProcessPoolExecutor(2, multiprocessing.get_context("{}"))
    return list(sys.pool.map(abs, numbers))
treadle.get(treadle.remote(square).remote([1, 2]))
"""
PROCESS = """
import multiprocessing
start = lambda: multiprocessing.get_context("{}").Process(target=time.sleep, args=[600]).start()
treadle.get(treadle.remote(start).remote())
"""
UNFINISHED = """
ref = far.remote(f"touch {project}/began; sleep 600")
while not os.path.exists(f"{project}/began"):
    time.sleep(0.05)
"""


@pytest.mark.parametrize(
    ("program", "status"),
    [
        pytest.param("treadle.get(far.remote('sleep 600 &'))", 75, id="left running"),
        pytest.param(
            "treadle.get(treadle.remote(max_calls=1)(lambda: os.system('sleep 600 &')).remote())", 75, id="own worker"
        ),
        pytest.param(
            "treadle.get(far.remote('sleep 600 &')); os.system(f'treadle drain {far_address}')", 75, id="drain"
        ),
        pytest.param("treadle.get(far.remote('sleep 600 & sleep 0.1'))" + UNFINISHED, 75, id="before a task given up"),
        pytest.param(PROCESS.format("fork"), 75, id="forked process"),
        pytest.param(PROCESS.format("spawn"), 75, id="spawned process"),
        pytest.param(POOL.format("fork"), 0, id="forked pool"),
        pytest.param(POOL.format("spawn"), 0, id="spawned pool"),
        pytest.param(POOL.format("forkserver"), 0, id="served pool"),
        pytest.param(UNFINISHED, 0, id="task given up"),
    ],
)
def test_a_job_fails_if_work_that_a_finished_task_left_running_is_killed(program, status, submit):
    done = submit(program)
    assert (done.returncode, "--kill-leftovers" in done.stderr) == (status, bool(status)), done
