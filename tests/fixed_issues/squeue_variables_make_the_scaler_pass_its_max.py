"""`treadle scale --max 2 --slurm` runs in a shell that has `SQUEUE_STATES=RUNNING`, one of the variables by which users and sites set `squeue`'s defaults. The
scaler does not see its queued job, says that it "has ended without joining", and submits another of the same name every 15 s for as long as the queue is
busy. It cancels none. `SQUEUE_PARTITION`, `SQUEUE_QOS` and `SQUEUE_NAMES` filter in the same way. The mock of `squeue` here obeys the variable
unless it is given `--states`, as Slurm's src/squeue/opts.c does.

O12: "The scaler keeps within --min and --max". `--control` leaves the variable out.

Cause: `BackEnd::list` in crates/treadle-node/src/cli/scale/back_ends.rs lets `squeue` inherit the `SQUEUE_*` variables, and `Planner::review_machines`
does not stop a machine that the back end has never listed.
"""

import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

SLURM = f"""#!{sys.executable}
import os, pathlib, sys
program, arguments = pathlib.Path(sys.argv[0]), sys.argv[1:]
queue = program.with_name("queue")
jobs = queue.read_text().split()
if program.name == "sbatch":
    with queue.open("a") as file:
        print(arguments[arguments.index("--job-name") + 1], file=file)
elif program.name == "scancel":
    queue.write_text("".join(job + "\\n" for job in jobs if job not in arguments))
elif "SQUEUE_STATES" not in os.environ or any(it.startswith(("--states", "-t")) for it in arguments):
    print("".join("PENDING " + job + "\\n" for job in jobs), end="")
"""


def main(folder):
    for name in ("sbatch", "squeue", "scancel"):
        (folder / name).write_text(SLURM)
        (folder / name).chmod(0o755)
    for name in ("queue", "node.sbatch"):
        (folder / name).touch()
    subprocess.run(["treadle", "up", "--cpus=1", "--object-store-memory=64MiB"], check=True, capture_output=True)
    variables = {"PATH": f"{folder}:{os.environ['PATH']}"} | (
        {} if "--control" in sys.argv else {"SQUEUE_STATES": "RUNNING"}
    )
    command = ["treadle", "scale", "--min=2", "--max=2", "--cpus=2", f"--slurm={folder}/node.sbatch"]
    scaler, deadline = (
        subprocess.Popen(command, env=os.environ | variables, stdout=subprocess.DEVNULL),
        time.monotonic() + 45,
    )
    while len(jobs := (folder / "queue").read_text().split()) < 3 and time.monotonic() < deadline:
        time.sleep(0.2)
    scaler.kill()
    assert jobs, "the scaler submitted nothing"
    return (
        (1, f"BUG: with --max 2 and one node, {len(jobs)} jobs are queued: {jobs}")
        if len(jobs) > 1
        else (0, "ok: one job is queued")
    )


with tempfile.TemporaryDirectory() as name:
    try:
        status, verdict = main(Path(name))
    except Exception:
        traceback.print_exc()
        status, verdict = 2, "the set-up failed"
    finally:
        subprocess.run(["treadle", "down"], capture_output=True)
print(verdict)
sys.exit(status)
