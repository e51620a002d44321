"""A later life's task rewrites a Python file in its node's copy of the `working_dir`, and the task that runs that file is
adopted all the same (R1). With `--control` the file has another suffix.

Cause: no look at a shipped Python file was a sighting.
"""

import sys
import tempfile
from pathlib import Path

from faultkit import Fleet
from support.runs import named_run

CONTROL = "--control" in sys.argv
SCRIPT = f"""
import pathlib, runpy
treadle.init(runtime_env=dict(working_dir="."))
rules = pathlib.Path("rules.{"txt" if CONTROL else "py"}")
if LIFE == 2:
    treadle.get(treadle.remote(lambda: rules.write_text("RATE = 2")).remote())
print(treadle.get(ref := treadle.remote(lambda: (runpy.run_path(str(rules))["RATE"], bytes(LARGE))).remote())[0])
crash_in(1)
"""

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [node] = fleet.start(1, cpus=1)
    with named_run(node.address, Path(folder)) as run:
        Path(folder, "rules.txt" if CONTROL else "rules.py").write_text("RATE = 1")
        run.live(SCRIPT, -9)
        is_wrong = run.live(SCRIPT).stdout != "2\n"
print("BUG: the second life has the old rate" if is_wrong else "ok: the answer was right")
sys.exit(1 if is_wrong else 0)
