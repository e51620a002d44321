"""A task adds twice to a module's global, a `numpy.float64`. A later task reads it. The next life adds other numbers, but adopts
the reader's old result (R1; docs/resume.md: "changed a global of one of your own modules", and none of its limits covers this).
With `--control` it is Python's float. 9677b56d has it too. a3116fe9 reopened it: before that, the notes kept the old value.

Cause: `own_globals` notes such a number only by address, since it is not in `_PLAIN_VALUES` and takes no weak reference.
The first `+=` frees it, and the second is given its address.
"""

import sys, tempfile
from pathlib import Path
from faultkit import Fleet
from support.runs import named_run

SCRIPT = """
import totals
def add(numbers):
    for number in numbers:
        totals.TOTAL += number
def read():
    return float(totals.TOTAL), bytes(LARGE)
treadle.get(treadle.remote(add).remote([float(LIFE)] * 2))
print(treadle.get(ref := treadle.remote(read).remote())[0])
crash_in(1)
"""
with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [node] = fleet.start(1, cpus=1)
    Path(folder, "totals.py").write_text(
        f"import numpy\nTOTAL = {'float' if '--control' in sys.argv else 'numpy.float64'}(0)"
    )
    with named_run(node.address, Path(folder)) as run:
        first, second = float(run.live(SCRIPT, -9).stdout), float(run.live(SCRIPT).stdout)
assert first == 2 and second in (2, 4), (first, second)
print("BUG: the second life got the first one's total, 2 and not 4" if second == 2 else "ok: the second life got 4")
sys.exit(int(second == 2))
