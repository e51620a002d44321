"""A task of a submitted job starts a thread, no daemon, that writes a file for 35 s. The scaler must not take its node
for spare meanwhile (O13, J7). With `--control` the scaler keeps its node anyway.
"""

import sys

from faultkit import Fleet
from support import eventually
from support.command import COMMAND, past_job, run, submit
from support.tools import running

SCRIPT = """
import os, sys, threading, time, treadle
def upload(path):
    for part in range(35):
        with open(path, "a") as file:
            print(part, file=file)
        time.sleep(1)
    open(path + ".done", "w").close()
start = treadle.remote(lambda path: threading.Thread(target=upload, args=[path]).start() or os.getpid())
worker = treadle.get(start.remote(sys.argv[1]))
while os.path.exists(f"/proc/{worker}") and not os.path.exists(sys.argv[1] + ".done"):
    time.sleep(0.1)
"""

with Fleet() as fleet:
    [first], script, output = fleet.start(cpus=0), fleet.folder / "job.py", fleet.folder / "output"
    at, least = f"--address={first.address}", 2 if "--control" in sys.argv else 1
    script.write_text(SCRIPT)
    options = [f"--min={least}", "--max=2", "--cpus=1", "--shrink-after=3", at, f"--key-file={fleet.key_file}"]
    options += ["--start=touch $TREADLE_MACHINE_NAME.start", "--stop=true"]
    job = submit("upload", f"python {script} {output}", at)
    with running(COMMAND, "scale", *options, cwd=fleet.folder, stdout=sys.stderr):
        fleet.start(machine_name=eventually(lambda: list(fleet.folder.glob("*.start")))[0].stem)
        eventually(lambda: past_job(job, at)["ended"], 300)
    print(run("logs", "--job", job, at), run("logs", "--job", job, "--output", at), file=sys.stderr)
    outcome, parts = past_job(job, at)["outcome"], len(output.read_text().split())
print(f"BUG: {parts} of 35 parts were written, and the job {outcome}" if parts < 35 else "ok: the file is whole")
sys.exit(1 if parts < 35 else 0)
