# also: --named
"""A job with `--retries` works in a staging folder, and removes that folder if it gets SIGTERM, as for `treadle stop`. Its machine is
paused until a second life has started and has written its part there. Then it wakes.

J5 and docs/sharing.md: the lives overlap only "until about a second after it is back in touch. It then kills the command and all its
processes, with SIGKILL." Instead the first life gets SIGTERM and three seconds' grace. Its handler deletes what the second life has
written, and the job succeeds without it. With `--control` the command does not call `init`, and is killed as promised.
With `--named` the command names its run itself.

Cause: the second life's `init` stops the first one's driver. When gossip brings that back, `Jobs::on_event` in
crates/treadle-node/src/daemon/jobs/mod.rs takes it for a user's stop, and calls `SubmittedJobs::stop`. That beats the poll of
`lives::end_if_superseded`, and `Supervisor::await_exit` in submitted.rs acts only on the first interruption.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from faultkit import Fleet

SCRIPT = """
import os, pathlib, shutil, signal, sys, time, treadle

os.chdir(sys.argv[1])
life = "second" if os.path.exists("first-wrote") else "first"

def clean_up(*_):
    shutil.rmtree("staging", ignore_errors=True)
    pathlib.Path(f"{life}-cleaned").touch()
    os._exit(143)

signal.signal(signal.SIGTERM, clean_up)
pathlib.Path(f"{life}-pid").write_text(str(os.getpid()))
answer = 3
if "--control" not in sys.argv:
    treadle.init()
    answer = treadle.get(treadle.remote(sum).remote([1, 2]))
for part in ("a", "b"):
    os.makedirs("staging", exist_ok=True)
    pathlib.Path("staging", part).write_text(str(answer))
    pathlib.Path(f"{life}-wrote").touch()
    while not os.path.exists(f"{life}-go"):
        time.sleep(0.02)
os.rename("staging", "output")
"""
JOBS = ["one", "two", "three", "four"]
sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))


def until(condition, seconds=60):
    deadline = time.monotonic() + seconds
    while not all(map(condition, JOBS)):
        assert time.monotonic() < deadline
        time.sleep(0.1)


def treadle(node, *arguments):
    variables = fleet.remote_environment() | {"TREADLE_ADDRESS": node.address}
    command = [Path(sys.executable).with_name("treadle"), *arguments]
    return subprocess.run(
        command, cwd=folder, env=variables, capture_output=True, text=True, timeout=60, check=True
    ).stdout


with Fleet(networked=True) as fleet, tempfile.TemporaryDirectory() as folder:
    victim, healthy, _ = fleet.start(3)
    Path(folder, "night.py").write_text(SCRIPT)
    for job in JOBS:
        Path(folder, job).mkdir()
        named = ["env", f"TREADLE_RESUME=run-{job}"] if "--named" in sys.argv else []
        treadle(
            victim,
            "submit",
            "--no-wait",
            "--id",
            job,
            "--retries",
            "1",
            "--",
            *named,
            "python",
            "night.py",
            job,
            *sys.argv[1:],
        )
    until(lambda job: Path(folder, job, "first-wrote").exists())
    victim.freeze()
    until(lambda job: Path(folder, job, "second-wrote").exists())
    victim.thaw()
    until(lambda job: not Path("/proc", Path(folder, job, "first-pid").read_text()).exists())
    for job in JOBS:
        Path(folder, job, "second-go").touch()
    until(lambda job: json.loads(treadle(healthy, "jobs", "--json", job))["outcome"] == "succeeded")
    short = [job for job in JOBS if sorted(os.listdir(Path(folder, job, "output"))) != ["a", "b"]]
if short:
    print(
        f"BUG: in {len(short)} of {len(JOBS)} jobs the replaced life got SIGTERM and deleted its successor's file; all succeeded"
    )
    sys.exit(1)
print("ok: no replaced life ran its handler")
