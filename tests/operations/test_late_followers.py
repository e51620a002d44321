"""A follower gets all the output that it asks for, or is told that it has not."""

import asyncio
import warnings

import pytest

from support import ON_RAY, eventually

pytestmark = pytest.mark.treadle_only("Ray keeps a job's whole output")

if not ON_RAY:
    from treadle.job_submission import JobSubmissionClient


@pytest.mark.parametrize(("lines", "is_whole"), [(3, True), (3_000_000, False)])
def test_a_late_follower_is_told_if_the_first_output_is_gone(shared_cluster, lines, is_whole):
    async def follow():
        return "".join([chunk async for chunk in client.tail_job_logs(job)])

    client = JobSubmissionClient(shared_cluster.address)
    job = client.submit_job(entrypoint=f"seq {lines}")
    eventually(lambda: client.get_job_status(job).is_terminal())
    with warnings.catch_warnings(record=True, action="always") as caught:
        assert asyncio.run(follow()).startswith("1\n2\n") == is_whole
    assert any("first output is gone" in str(it.message) for it in caught) != is_whole
