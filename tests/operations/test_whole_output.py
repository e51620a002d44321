"""A job's output arrives whole, or its reader gets an error."""

import asyncio
import subprocess

import pytest

from support import ON_RAY, eventually
from support.command import COMMAND, past_job, up
from support.tools import running

pytestmark = [pytest.mark.treadle_only("Treadle's own command line"), pytest.mark.usefixtures("down")]

if not ON_RAY:
    from treadle.job_submission import JobSubmissionClient


def tail_after_a_pause(rows, retries, folder):
    """Reads a job's first line, and the others only when the job has ended."""
    client = JobSubmissionClient(up())
    script = f"echo 0; until [ -e {folder}/go ]; do sleep 0.05; done; seq -f %099.0f {rows}"
    job = client.submit_job(entrypoint=script, retries=retries)

    async def read():
        numbers = []
        async for lines in client.tail_job_logs(job):
            if not numbers:
                (folder / "go").touch()
                eventually(lambda: client.get_job_status(job).is_terminal(), 90)
            numbers += map(int, lines.split())
        return numbers

    return asyncio.run(read())


def test_a_follower_of_a_job_with_retries_gets_more_than_the_history_keeps(tmp_path):
    assert tail_after_a_pause(5000, 1, tmp_path) == list(range(5001))


def test_a_follower_that_has_missed_output_raises(tmp_path):
    with pytest.raises(RuntimeError, match="were missed"):
        tail_after_a_pause(300_000, 0, tmp_path)


def test_a_client_gets_a_jobs_lines_as_they_were_printed():
    client = JobSubmissionClient(up())
    job = client.submit_job(entrypoint=r"printf 'a,b\r\n\033[1mone\rtwo\n'")
    eventually(lambda: client.get_job_status(job).is_terminal())
    assert client.get_job_logs(job) == "a,b\r\n\033[1mone\rtwo\n"


def test_a_drain_waits_until_the_submitter_has_the_output_of_a_finished_job():
    staying = up()
    leaving = up("--join", staying)
    command = [COMMAND, "submit", "--address", leaving, "--name=export", "seq", "280000"]
    with running(*command, stdout=subprocess.PIPE) as submitter:
        assert int(submitter.stdout.readline()) == 1
        eventually(lambda: past_job("export", "--address", staying)["outcome"] == "succeeded")
        with running(COMMAND, "drain", "--timeout=3600", leaving) as drain:
            with pytest.raises(subprocess.TimeoutExpired):
                drain.wait(3)
            assert list(map(int, submitter.stdout)) == list(range(2, 280_001))
            assert (submitter.wait(), drain.wait()) == (0, 0)
