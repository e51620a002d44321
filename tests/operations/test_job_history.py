"""What `treadle jobs --all`, `treadle jobs JOB` and `treadle logs --job` say of jobs that were not submitted."""

import getpass
import json
import subprocess
import sys
import time
from pathlib import Path

import pytest

import treadle
from support import eventually
from support.command import ask, attempt, past_job, refusal, run, submit, up

pytestmark = [pytest.mark.treadle_only("Treadle's own command line"), pytest.mark.usefixtures("down")]

# Each program comes with the outcome, the exit status and the start of the exception that its job is listed with.
ENDINGS = {
    "pass": ("succeeded", None, ""),
    "sys.exit(0)": ("succeeded", None, ""),
    "try: 1 / 0\nexcept Exception: pass\ntreadle.shutdown()": ("succeeded", None, ""),
    "import code; code.InteractiveInterpreter().runsource('1 / 0')": ("succeeded", None, ""),
    "1 / 0": ("failed", None, "ZeroDivisionError: division by zero"),
    "with context: {}['key']": ("failed", None, "KeyError: 'key'"),
    "sys.exit(3)": ("failed", 3, ""),
    "with context: sys.exit(4)": ("failed", 4, ""),
    "import atexit; atexit.register(treadle.shutdown)": ("succeeded", None, ""),
    "import atexit; atexit.register(treadle.shutdown); 1 / 0": ("failed", None, "ZeroDivisionError"),
    "import atexit; atexit.register(treadle.shutdown); sys.exit(5)": ("failed", 5, ""),
    "raise ValueError('\\udc80' * 100_000)": ("failed", None, "ValueError: \\udc80"),
    "time.sleep(1); os.kill(os.getpid(), 9)": ("failed", None, "The driver's process ended without shutting down"),
}


def test_a_job_is_listed_with_the_way_in_which_its_driver_ended(monkeypatch):
    up()
    before = int(time.time())
    for nth, program in enumerate(ENDINGS):
        monkeypatch.setenv("TREADLE_JOB_NAME", f"job-{nth}")
        subprocess.run([sys.executable, "-c", f"import os, sys, time, treadle\ncontext = treadle.init()\n{program}"])
    eventually(lambda: all(job["ended"] for job in ask("jobs", "--all")["jobs"]))
    for job, (outcome, exit_status, exception) in zip(ask("jobs", "--all")["jobs"], ENDINGS.values(), strict=True):
        assert (job["outcome"], job["exit_status"], job["user"]) == (outcome, exit_status, getpass.getuser()), job
        assert (job["exception"] or "")[: len(exception) or None] == exception
        assert before <= job["started"] <= job["ended"] <= time.time()
        assert len(job["traceback"] or "") < 10_000
    assert "job succeeded" in run("logs", "--job=job-0")
    assert "job failed  error=ZeroDivisionError" in run("logs", "--job=job-4")


def test_a_job_keeps_its_tasks_output_and_their_errors(monkeypatch):
    @treadle.remote(max_retries=0)
    def parse(row):
        print("parsing", row)
        return int(row)

    monkeypatch.setenv("TREADLE_JOB_NAME", "nightly")
    treadle.init(up())
    rows = [parse.options(name="parse").remote(row) for row in ("1", "x", "y", None)]
    treadle.wait(rows, num_returns=4)
    eventually(lambda: "parsing None" in run("logs", "--job=nightly"))
    assert past_job("nightly")["outcome"] == "running"
    treadle.shutdown()
    job = eventually(lambda: (job := past_job("nightly"))["ended"] and job)
    failures = [(it["function"], it["count"], it["exception"].partition(":")[0]) for it in job["failures"]]
    assert failures == [("parse", 2, "ValueError"), ("parse", 1, "TypeError")]
    assert "return int(row)" in run("jobs", "nightly")
    assert "a task failed  error=ValueError: invalid literal" in run("logs", "--job=nightly")
    assert run("logs", "--job=nightly", "--output").count("parsing") == 4


def test_a_name_means_the_job_that_is_running_or_else_the_latest():
    up()
    assert run("jobs", "--all") == "No job has run.\n"
    for words in ("monday", "tuesday\x1b[2J"):
        run("submit", "--name=nightly", "--", "echo", words)
    assert run("logs", "--job=nightly", "--output") == "tuesday\\u{1b}[2J\n"
    assert "\x1b" not in run("jobs", "nightly")
    first = submit("nightly", "sleep 600")
    run("submit", "--name=nightly", "--", "true")
    assert past_job("nightly")["job_id"] == first
    submit("nightly", "sleep 600")
    assert "2 jobs are called nightly" in refusal("logs", "--job=nightly")
    for command in (["logs", "--job"], ["jobs"]):
        for unknown in ("nightyl", "0" * len(first)):
            assert f"has no job {unknown}" in refusal(*command, unknown)


def test_a_cluster_that_is_started_again_with_its_key_has_its_history(tmp_path):
    for key in ("ours", "theirs"):
        run("key", tmp_path / key)
    up("--nodes=5", "--key-file", tmp_path / "ours")
    run("submit", "--name=nightly", "--", "echo", "result")
    submit("interrupted", "sleep 600")
    run("down")
    up("--key-file", tmp_path / "theirs")
    assert ask("jobs", "--all")["jobs"] == []
    run("down")
    up("--nodes=2", "--key-file", tmp_path / "ours")
    assert [job["outcome"] for job in ask("jobs", "--all")["jobs"]] == ["succeeded", "lost"]
    assert run("logs", "--job=nightly", "--output") == "result\n"


def unpack_sample(name, folder):
    sample = Path(__file__).parent / f"samples/{name}.tar.gz"
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", sample], cwd=folder, check=True)


def covers(new, old):
    """Whether one JSON value has all that another has."""
    if isinstance(old, dict):
        return all(key in new and covers(new[key], value) for key, value in old.items())
    return len(new) == len(old) and all(map(covers, new, old)) if isinstance(old, list) else new == old


@pytest.mark.parametrize("build", ["a92818d", "d757a03a", "0.1.0", "9677b56d", "b26e5de2"])
def test_a_history_that_an_earlier_build_wrote_opens_whole_and_survives_being_added_to(build, tmp_path):
    # The sample has that build's folder, and what its own `treadle jobs JOB --json` said of each job.
    unpack_sample(f"history-{build}", tmp_path)
    old_jobs = json.loads((tmp_path / "jobs.json").read_text())
    assert [job["outcome"] for job in old_jobs] == ["succeeded", "failed", "stopped", "failed"]
    for restarts in range(2):
        up("--history-dir", tmp_path / "history")
        eventually(lambda: len(ask("jobs", "--all")["jobs"]) == len(old_jobs) + restarts)  # noqa: B023
        assert [old["name"] for old in old_jobs if not covers(past_job(old["job_id"]), old)] == []
        assert ("parse" if build in ("9677b56d", "b26e5de2") else "has no profile") in run(
            "jobs", "nightly", "--profile"
        )
        run("submit", "true")
        run("down")


@pytest.mark.parametrize(
    ("sample", "dropped", "succeeded", "free"),
    [
        ("history-9677b56d", [], ["nightly-1"], []),
        ("ids-b26e5de2", [], ["succeeded", "second-try"], ["failed", "stopped", "unfinished"]),
        ("ids-b26e5de2", ["*.redb"], ["succeeded", "second-try"], ["failed", "stopped", "unfinished"]),
        ("ids-b26e5de2", ["*.redb", "started-*"], ["succeeded", "second-try"], ["failed"]),
    ],
)
def test_of_an_earlier_builds_ids_only_those_that_have_not_succeeded_run_again(
    sample, dropped, succeeded, free, tmp_path, monkeypatch
):
    # What is dropped is what later jobs would have pushed out. Only a record says whose a job was.
    unpack_sample(sample, tmp_path)
    for pattern in dropped:
        for file in (tmp_path / "history").glob(pattern):
            file.unlink()
    monkeypatch.setenv("TREADLE_USER", "root")
    for _ in range(2):
        up("--history-dir", tmp_path / "history")
        for name in succeeded + free:
            done = attempt("submit", f"--id={name}", "sh", "-c", f"echo {name} >> {tmp_path}/runs")
            assert done.returncode == (75 if dropped and name in succeeded else 0), done.stderr
        run("down")
    assert (tmp_path / "runs").read_text().split() == free if free else not (tmp_path / "runs").exists()
