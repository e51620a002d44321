"""A submitted command makes an ignored file of 300 MiB, for which the archive has no room. As docs/sharing.md says,
`init` warns, a task that opens it fails, and `test -e` finds it missing. With `--control` the file has 1 MiB, and is sent.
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
        print("test", treadle.get(treadle.remote(lambda: not os.system("test -e cache/input")).remote()))
        print("cat", treadle.get(treadle.remote(lambda: not os.system("cat cache/input >/dev/null")).remote()))
        shutil.rmtree("cache")
    """
    write({".gitignore": "cache/", ".rayignore": "cache/", "job.py": script})
    succeeded, output = submit("python job.py", {"working_dir": "."})
    is_as_said = f"test {CONTROL}" in output and f"cat {CONTROL}" in output and ("no room" in output) != CONTROL
    return None if succeeded and is_as_said else output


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
