"""A job with `--retries` has the same `--name` as its resumable run. Its node is killed, and `treadle stop NAME` says "Stopped job"
and exits with 0. The job is started again all the same, now without its saved results (J6). With `--control` the run has another name.

Cause: between two lives `cli/runs.rs::find` sees no running job of that name, and takes the run. `cli/jobs.rs::Stop::run` then adds
the job only if the word is its `--id`, and not if it is its name, or if the run's driver is part of it.
"""

import sys
import tempfile
import time
from pathlib import Path

from faultkit import Fleet
from support import eventually
from support.command import ask, past_job, run, submit

RUN = "other" if "--control" in sys.argv else "nightly"
SCRIPT = """
import sys, time, treadle
treadle.get(ref := treadle.remote(lambda: bytes(200_000)).remote())
treadle.get(treadle.remote(lambda: time.sleep(0.5)).remote())
print("life", file=open(sys.argv[1], "a"), flush=True)
time.sleep(600)
"""

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    home, other, _ = fleet.start(3)
    at, script, log = f"--address={other.address}", Path(folder, "nightly.py"), Path(folder, "log")
    script.write_text(SCRIPT)
    job = submit("nightly", f"TREADLE_RESUME={RUN} python {script} {log}", "--retries=2", f"--address={home.address}")
    eventually(log.exists)
    fleet.kill(home)
    eventually(lambda: ask("jobs", at)["runs"])
    assert run("stop", "nightly", at).startswith("Stopped job")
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
