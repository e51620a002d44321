"""A task leaves a daemon thread that writes in the copy of the job's folder after the task has returned.
Its node is then killed before any other task ends there. The job may succeed, but the file must outlast the clearing up.
With `--control` the node lives.
"""

import os
import sys
import tempfile
from pathlib import Path

from faultkit import Fleet
from support.command import attempt, run

PROGRAM = """
import os, sys, threading, time, treadle
project = sys.argv[1]
treadle.init(runtime_env={"working_dir": project})
def write():
    while not os.path.exists(f"{project}/go"):
        time.sleep(0.05)
    os.system(f"echo 1 > result; touch {project}/written")
treadle.get(treadle.remote(resources={"far": 1})(lambda: threading.Thread(target=write, daemon=True).start()).remote())
open(f"{project}/go", "w").close()
while not os.path.exists(f"{project}/written"):
    time.sleep(0.05)
if sys.argv[2:]:
    os.kill(int(sys.argv[2]), 9)
"""

with Fleet() as fleet, tempfile.TemporaryDirectory() as project:
    [home] = fleet.start()
    [far] = fleet.start(resources="far=1")
    victim = [] if "--control" in sys.argv else [str(far.pid)]
    done = attempt("submit", "--address", home.address, "--", "python", "-c", PROGRAM, project, *victim)
    assert done.returncode in (0, 75), done
    fleet.kill(far)
    run("down")
    kept = [it.read_text() for it in Path(os.environ["TREADLE_HOME"]).glob("treadle-kept/**/result")]
print("ok: the file is kept" if kept == ["1\n"] else "BUG: the thread's file is gone")
sys.exit(int(kept != ["1\n"]))
