"""The job "nightly" fails, which leaves its run "nightly". It is submitted again with `--retries`, and its node dies in a step
before the driver. `treadle stop nightly` says "Stopped job" and exits with 0, but only discards the saved results, and the job
starts again (J6). With `--control` there is no older run. 9677b56d has it too.

Cause: `Stop::run` takes a job of that name only if `run.id` is among its ids. Here the run's driver was part of the earlier job.
"""

import sys, tempfile, time
from pathlib import Path
from faultkit import Fleet
from support import eventually
from support.command import ask, past_job, run, submit

SCRIPT = """
import os, time, treadle
treadle.get(ref := treadle.remote(lambda: bytes(200_000)).remote())
treadle.get(treadle.remote(lambda: time.sleep(0.5)).remote())
os.kill(os.getpid(), 9)
"""
with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    home, other, _ = fleet.start(3)
    at, script, log = f"--address={other.address}", Path(folder, "nightly.py"), Path(folder, "log")
    script.write_text(SCRIPT)
    driver = f"TREADLE_RESUME=nightly python {script}"
    if "--control" not in sys.argv:
        first = submit("nightly", driver, at)
        eventually(lambda: past_job(first, at)["ended"] and ask("jobs", at)["runs"])
    job = submit("nightly", f"echo life >> {log}; sleep 600; {driver}", "--retries=2", f"--address={home.address}")
    eventually(lambda: log.exists() and past_job(job, at))
    fleet.kill(home)
    said = run("stop", "nightly", at)
    assert said.startswith("Stopped job")
    deadline = time.monotonic() + 15
    while log.read_text().count("life") < 2 and time.monotonic() < deadline:
        time.sleep(0.2)
    found = past_job(job, at)
is_revived = found["outcome"] != "stopped"
print(
    f"BUG: the stopped job is {found['outcome']}, in life {found['lives']}"
    if is_revived
    else "ok: the job stayed stopped"
)
sys.exit(int(is_revived))
