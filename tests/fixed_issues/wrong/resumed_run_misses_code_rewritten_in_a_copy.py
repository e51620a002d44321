"""A later life's task rewrites a Python file in its node's copy of the `working_dir`, and the task that imports that file is
adopted all the same (R1). With `--control` the file is run by its path.

Cause: an import of shipped code is no sighting, or any effect would make every task that imports a shipped module run again.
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
rules = pathlib.Path("rules.py")
if LIFE == 2:
    treadle.get(treadle.remote(lambda: rules.write_text("RATE = 2")).remote())
rate = lambda: runpy.run_path(str(rules))["RATE"] if {CONTROL} else __import__("rules").RATE
print(treadle.get(ref := treadle.remote(lambda: (rate(), bytes(LARGE))).remote())[0])
crash_in(1)
"""

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [node] = fleet.start(1, cpus=1)
    with named_run(node.address, Path(folder)) as run:
        Path(folder, "rules.py").write_text("RATE = 1")
        run.live(SCRIPT, -9)
        is_wrong = run.live(SCRIPT).stdout != "2\n"
print("BUG: the second life has the old rate" if is_wrong else "ok: the answer was right")
sys.exit(1 if is_wrong else 0)
