"""Before `init(resume=...)`, a submitted script writes an ignored log beside itself, with the time in its name.
Submitted again, it adopts nothing. With `--control` it writes no log.

Cause: `_describe_package` in python/treadle/_resuming/descriptions.py covers the names in such a folder, since a task
may list it, and that cannot be told from the listing which every import makes.
"""

import contextlib
import sys
import tempfile
import time
from pathlib import Path

from faultkit import Fleet
from treadle.job_submission import JobSubmissionClient

CONTROL = "--control" in sys.argv


def write(files):
    for name, text in files.items():
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        Path(name).write_text(text)


def submit(command, runtime_env):
    client, deadline = JobSubmissionClient(address), time.monotonic() + 90
    job = client.submit_job(entrypoint=command, runtime_env=runtime_env)
    while not client.get_job_status(job).is_terminal():
        assert time.monotonic() < deadline, "the job did not end"
        time.sleep(0.1)
    return client.get_job_status(job) == "SUCCEEDED", client.get_job_logs(job).strip()


def main():
    script = f"""if True:
        import logging, sys, time, treadle
        if {not CONTROL}:
            logging.basicConfig(filename=str(time.time_ns()) + ".log", format="%(asctime)s %(message)s")
            logging.warning("starting")
        treadle.init(resume="nightly")
        @treadle.remote(resume=True)
        def part(number):
            return time.time_ns(), bytes(200_000)
        refs = [part.remote(number) for number in range(6)]
        print("stamps", *(stamp for stamp, _ in treadle.get(refs)), flush=True)
        time.sleep(3)
        raise RuntimeError("a later step fails")
    """
    write({".gitignore": "*.log", "job.py": script})
    outputs = [submit("python job.py", {"working_dir": "."})[1] for _ in range(2)]
    before, after = (set(each.split("stamps ")[1].splitlines()[0].split()) for each in outputs)
    print(f"adopted {len(before & after)} of 6")
    return None if before & after else "the second life adopted none of the 6 finished results"


with (
    Fleet() as fleet,
    tempfile.TemporaryDirectory() as folder,
    contextlib.chdir(folder),
    contextlib.ExitStack() as stack,
):
    (first,) = fleet.start(cpus=2)
    address = first.address
    bug = main()
print(f"BUG: {bug}" if bug else "ok: it did what was promised")
sys.exit(1 if bug else 0)
