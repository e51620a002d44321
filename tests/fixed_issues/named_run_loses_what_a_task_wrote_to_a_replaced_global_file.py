"""A module opens a file at import. A named run's task writes a row, and rebinds the global to the next file. Python would close and
flush the first. Here it stays empty for good, and the job succeeds. `--control` closes it by hand.

Naming a run must not change what it gives (R1). REGRESSION of 3c1a90db: 9677b56d and 9896d031 pass.
Cause: `own_globals._noted` has strong references to all that modules held at import, and after an effect nothing clears it.
"""

import sys, tempfile
from pathlib import Path
from faultkit import Fleet
from support.runs import named_run

CONTROL = "--control" in sys.argv
MODULE = f"""
out = open("first.csv", "a")
def write(row):
    out.write(row)
def rotate(name):
    global out
    {"out.close()" if CONTROL else ""}
    out = open(name, "a")
"""
SCRIPT = """
def work():
    import sink
    sink.write("a row")
    sink.rotate("second.csv")
treadle.get(treadle.remote(work).remote())
print(open("first.csv").read())
"""
with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [node] = fleet.start(1, cpus=1)
    Path(folder, "sink.py").write_text(MODULE)
    with named_run(node.address, Path(folder)) as run:
        seen = run.live(SCRIPT).stdout.strip()
    __import__("time").sleep(3)
    later = Path(folder, "first.csv").read_text()
is_bug = seen != "a row"
print(f"{'BUG' if is_bug else 'ok'}: after its task, the file has {seen!r}, and after the job {later!r}")
sys.exit(is_bug)
