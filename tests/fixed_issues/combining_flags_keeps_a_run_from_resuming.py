"""Marked tasks that only combine two members of the program's own `enum.Flag` are not adopted. `--control` uses one member.

docs/resume.md lists why a task runs again, and these change no global. REGRESSION of 3c1a90db: 9677b56d and 9896d031 pass.
Cause: `own_globals` counts Python's own cache, `_value2member_map_`.
"""

import sys, tempfile
from pathlib import Path
from faultkit import Fleet
from support.runs import named_run

SCRIPT = f"""
from modes import Mode
def work():
    ran("work")
    return {"Mode.READ" if "--control" in sys.argv else "Mode.READ | Mode.WRITE"}, bytes(LARGE)
treadle.get(refs := [marked(work).remote() for _ in range(10)])
crash_in(1)
"""
with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [node] = fleet.start(1, cpus=1)
    Path(folder, "modes.py").write_text("import enum\nclass Mode(enum.Flag):\n    READ, WRITE = 1, 2")
    with named_run(node.address, Path(folder)) as run:
        run.live(SCRIPT, -9)
        again = run.live(SCRIPT).ran.get("work")
print(f"BUG: {again} of 10 tasks ran again" if again else "ok: every task was adopted")
sys.exit(bool(again))
