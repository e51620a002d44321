"""A submitted command makes an ignored file of 300 MiB, for which the archive has no room. `init` warns, and a task
that opens it fails, but one that asks `test -e` is told no. With `--control` the file has 1 MiB.

Cause: `unpack` in python/treadle/_runtime_env/archives.py makes a link that cannot be followed, and `test -e`
hides every error.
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
        import os, shutil, treadle
        os.mkdir("cache")
        open("cache/input", "w").truncate({1 if CONTROL else 300} << 20)
        treadle.init()
        print(treadle.get(treadle.remote(lambda: not os.system("test -e cache/input")).remote()))
        shutil.rmtree("cache")
    """
    write({".gitignore": "cache/", ".rayignore": "cache/", "job.py": script})
    succeeded, output = submit("python job.py", {"working_dir": "."})
    return "the task did not find its driver's file" if succeeded and "False" in output else None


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
