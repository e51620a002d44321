"""Jobs that end at once, which the job history must go on listing with their true outcomes."""

import os

import treadle
from check import recorder


def run_short_jobs(address: str, count: int) -> None:
    """Runs jobs one after another in this process, which then ends with the last job's exception."""
    for left in reversed(range(count)):
        name = os.environ["TREADLE_JOB_NAME"] = f"short-{recorder.unique()}"
        treadle.init(address=address)
        if not left:
            recorder.note("job", name=name, outcome="failed")
            raise RuntimeError("This job fails on purpose")
        treadle.shutdown()
        recorder.note("job", name=name, outcome="succeeded")
