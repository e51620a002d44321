"""Ray's `JobSubmissionClient`, as the operators of Airflow and Dagster call it."""

import asyncio
import shutil
import subprocess
import sys

import pytest

from support import ON_RAY, eventually
from support.command import attempt, run, up
from support.wheels import wheel

pytestmark = [pytest.mark.treadle_only("it needs `treadle up`"), pytest.mark.usefixtures("down")]

if not ON_RAY:
    from treadle.exceptions import UnsupportedError
    from treadle.job_submission import JobStatus, JobSubmissionClient

PROGRAM = """
import os, treadle

def describe():
    import beside, library, tinypackage
    return beside.VALUE, library.VALUE, tinypackage.__name__, os.environ["REGION"]

print(*describe())
treadle.init(runtime_env={"env_vars": {"OTHER": "1"}})
print(*treadle.get(treadle.remote(describe).remote()))
"""


@pytest.fixture
def client(home):
    yield JobSubmissionClient(f"http://{up('--nodes=2')}", metadata={"team": "sales"})
    run("down")
    shutil.rmtree(home / "environments", ignore_errors=True)


def tail(client, job):
    async def read():
        return "".join([lines async for lines in client.tail_job_logs(job)])

    return asyncio.run(read())


def test_the_runtime_env_applies_to_the_entrypoint_and_to_its_tasks(client, tmp_path):
    (code := tmp_path / "code").mkdir()
    (code / "main.py").write_text(PROGRAM)
    (code / "beside.py").write_text("VALUE = 1")
    (library := tmp_path / "library.py").write_text("VALUE = 2")
    packages = ["--no-index", wheel(tmp_path / "wheels", "tinypackage", "1.0")]
    runtime_env = {"working_dir": code, "py_modules": [library], "pip": packages, "env_vars": {"REGION": "north"}}
    job = client.submit_job(entrypoint="python main.py", runtime_env=runtime_env, entrypoint_num_cpus=0)
    assert (output := tail(client, job)).count("1 2 tinypackage north\n") == 2, output
    assert (client.get_job_status(job), client.get_job_logs(job)) == (JobStatus.SUCCEEDED, output)
    assert "REGION" not in run("jobs", job, "--json")


def test_jobs_are_listed_and_stopped_and_say_why_they_failed(client):
    failing = client.submit_job(entrypoint="python -c '1 / 0'", metadata={"run": "7"})
    for _ in range(2):
        assert client.submit_job(entrypoint="sleep 1000", submission_id="--long") == "--long"
    eventually(lambda: client.get_job_status(failing).is_terminal())
    failed, running = JobSubmissionClient(client.get_address()).list_jobs()
    assert (failed.status, failed.driver_exit_code, failed.error_type) == ("FAILED", 1, "ZeroDivisionError")
    assert (failed.metadata, failed.entrypoint) == ({"run": "7", "team": "sales"}, "python -c '1 / 0'")
    assert (running.submission_id, running.status, running.end_time) == ("--long", "RUNNING", None)
    assert [client.stop_job("--long"), client.stop_job("--long"), client.stop_job(failing)] == [True, False, False]
    assert client.get_job_status("--long") == JobStatus.STOPPED


def test_mistakes_raise_and_submit_nothing(client):
    for method in (client.get_job_status, client.get_job_logs, client.stop_job, lambda job: tail(client, job)):
        with pytest.raises(RuntimeError, match="has no job unknown"):
            method("unknown")
    for error, keywords in [
        (UnsupportedError, {"entrypoint_num_gpus": 1}),
        (UnsupportedError, {"runtime_env": {"conda": "base"}}),
        (ValueError, {"runtime_env": {"working_dir": "/no/such/folder"}}),
        (ValueError, {"metadata": {"notes": "x" * 100_000}}),
        (TypeError, {"metadata": {"run": 7}}),
    ]:
        with pytest.raises(error):
            client.submit_job(entrypoint="true", **keywords)
    assert client.list_jobs() == []
    run("down")
    with pytest.raises(ConnectionError):
        JobSubmissionClient()


def test_the_client_is_there_under_rays_name():
    program = "import treadle; treadle.install_as_ray(); from ray.job_submission import JobSubmissionClient as it"
    assert (
        subprocess.check_output([sys.executable, "-c", f"{program}; print(it.__module__)"])
        == b"treadle.job_submission\n"
    )


def test_stopping_a_job_that_was_lost_says_that_it_had_ended():
    staying = up()
    leaving = up("--join", staying)
    job = JobSubmissionClient(leaving).submit_job(entrypoint="sleep 600")
    attempt("drain", "--timeout=0", leaving)
    client = JobSubmissionClient(staying)
    assert (client.get_job_status(job), client.stop_job(job)) == (JobStatus.FAILED, False)
