"""A submitted script writes ignored files before `init`: part-1.csv, and in its second life part-2.csv too. A task with `resume=True`
that globs them is adopted, and misses the new one. `--control` uses names without a digit.

A changed shipped file reruns a task, `resume=True` or not (R2). REGRESSION of 2e7f9e7d: 9896d031 passes. 9677b56d does not ship the files.
Cause: keys leave these names out and rely on the worker's sightings, which `resume=True` overrides.
"""

import sys, tempfile
from pathlib import Path
from faultkit import Fleet
from support import eventually
from treadle.job_submission import JobSubmissionClient

CONTROL = "--control" in sys.argv
PROGRAM = """
import glob, pathlib, sys, treadle
for name in sys.argv[1:]:
    pathlib.Path(name).write_text("row")
treadle.init(resume="nightly")
ref = treadle.remote(resume=True)(lambda: len(glob.glob("*.csv"))).remote()
print("parts", treadle.get(ref))
raise RuntimeError("a later step fails")
"""
names = ["part-a.csv", "part-b.csv"] if CONTROL else ["part-1.csv", "part-2.csv"]
with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [node] = fleet.start(1, cpus=2)
    Path(folder, "night.py").write_text(PROGRAM)
    Path(folder, ".gitignore").write_text("*.csv")
    client, counts = JobSubmissionClient(node.address), []
    for life in (1, 2):
        job = client.submit_job(
            entrypoint=f"python night.py {' '.join(names[:life])}", runtime_env={"working_dir": folder}
        )
        eventually(lambda: client.get_job_status(job).is_terminal())
        counts.append(int(client.get_job_logs(job).split("parts ")[1].split()[0]))
is_bug = counts != [1, 2]
print(f"{'BUG' if is_bug else 'ok'}: lives that shipped 1 and 2 files counted {counts}")
sys.exit(is_bug)
