"""No file that a job wrote in a copy of its folder is deleted unless its user says so, whatever befalls the node."""

import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from support import eventually
from support.command import attempt, foreground, run, up

pytestmark = [pytest.mark.treadle_only("Treadle's own command line"), pytest.mark.usefixtures("down")]

IN_TASK = "import os, sys, treadle; treadle.get(treadle.remote(lambda it: os.system(it)).remote(sys.argv[1]))"
WRITERS = {"command": ["sh", "-c"], "task": ["python", "-c", IN_TASK]}
WRITES = "mkdir out; echo new > out/result; echo changed > data; mv moved out; ln -s data link; echo above > ../above"
WRITTEN = {"result": "new\n", "data": "changed\n", "moved": "sent", "link": "changed\n", "above": "above\n"}


@pytest.fixture
def project(tmp_path):
    (folder := tmp_path / "project").mkdir()
    for name in ("data", "moved", "untouched"):
        (folder / name).write_text("sent")
    return folder


def files_in(folder):
    return {it.name: it.read_text() for it in Path(folder).rglob("*") if it.is_file()}


def submit(project, writer, script, *options):
    return attempt("submit", "--working-dir", project, *options, "--", *WRITERS[writer], script)


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.parametrize(("ending", "status"), [("", 75), ("; exit 3", None)], ids=["succeeds", "fails"])
def test_exactly_the_written_files_are_where_the_job_says_and_outlast_the_node(writer, ending, status, project, home):
    up()
    done = submit(project, writer, WRITES + ending)
    assert done.returncode == (status or (3 if writer == "command" else 75)), done
    [folder] = set(re.findall(r"""kept in ["'](.*?)["']""", done.stderr))
    run("down")
    assert files_in(folder) == WRITTEN and list(home.iterdir()) == [home / "treadle-kept"]


@pytest.mark.parametrize("writer", WRITERS)
def test_nothing_is_kept_of_a_job_that_wrote_nothing_or_discards_its_files(writer, project, home):
    up()
    assert submit(project, writer, "cat data; chmod 600 data; mkdir empty; mkfifo pipe; rm moved").returncode == 0
    assert submit(project, writer, WRITES, "--discard-files").returncode == 0
    run("down")
    assert list(home.iterdir()) == []


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.parametrize("steps", [9, 10])
def test_a_file_above_all_of_its_jobs_folders_is_kept_when_the_node_stops(writer, steps, project, home):
    up()
    assert submit(project, writer, f"echo far > {'../' * steps}result").returncode == 0
    run("down")
    assert files_in(home) == files_in(home / "treadle-kept") == {"result": "far\n"}
    shutil.rmtree(home / "treadle-kept")


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.parametrize("discards", [False, True], ids=["kept", "discarded"])
@pytest.mark.parametrize("ending", ["stop", "down", "crash and down", "crash and restart"])
def test_the_files_of_a_job_that_is_cut_short_are_kept(writer, discards, ending, project, home, tmp_path):
    options = ["--dir", tmp_path / "node"] if ending == "crash and restart" else []
    kept = (tmp_path / "node" if options else home) / "treadle-kept"
    with foreground(*options) as node:
        try:
            node.stdout.readline()
            script = f"{WRITES}; touch {tmp_path}/written; sleep 600"
            submit(project, writer, script, "--no-wait", "--name=job", *["--discard-files"] * discards)
            eventually((tmp_path / "written").exists)
            if ending == "stop":
                run("stop", "job")
                eventually(lambda: discards or files_in(kept) == WRITTEN)
            elif "crash" in ending:
                os.kill(node.pid, signal.SIGKILL)
                node.wait()
            if options:
                with foreground(*options) as successor:
                    successor.stdout.readline()
                    successor.terminate()
            run("down")
        finally:
            node.kill()
    eventually(lambda: files_in(kept) == ({} if discards else WRITTEN))


def test_a_childs_write_through_a_mapping_is_kept_although_no_time_shows_it(project, home):
    program = """if True:
        import mmap, os
        before = os.stat("data")
        mmap.mmap(os.open("data", os.O_RDWR), 0).write(b"mine")
        os.utime("data", ns=(before.st_atime_ns, before.st_mtime_ns))
    """
    (project / "write.py").write_text(program)
    up()
    assert submit(project, "task", f"{sys.executable} write.py").returncode == 75
    assert files_in(home / "treadle-kept") == {"data": "mine"}


@pytest.mark.parametrize("writer", WRITERS)
def test_a_rewrite_that_restores_the_size_and_the_time_in_whole_seconds_is_kept(writer, project, home):
    up()
    assert submit(project, writer, "was=$(stat -c %Y data); printf mine > data; touch -d @$was data").returncode == 75
    assert files_in(home / "treadle-kept") == {"data": "mine"}


@pytest.mark.parametrize("discards", ["", "1"])
def test_a_driver_that_was_not_submitted_is_told_where_its_tasks_files_are(discards, project, home):
    program = IN_TASK.replace(
        "treadle.get", "treadle.init('local', num_cpus=1, runtime_env={'working_dir': '.'}); treadle.get"
    )
    variables = os.environ | {"TREADLE_DISCARD_FILES": discards}
    done = subprocess.run(
        [sys.executable, "-c", program, WRITES], cwd=project, env=variables, capture_output=True, text=True, check=True
    )
    folders = re.findall(r'kept in "(.*?)"', done.stderr)
    assert [files_in(it) for it in folders] == ([] if discards else [WRITTEN])
    assert files_in(home / "treadle-kept") == ({} if discards else WRITTEN)
