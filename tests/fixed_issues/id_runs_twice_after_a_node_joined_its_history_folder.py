"""A second node starts on the machine of a running job with `--id`, and so shares its history folder. The cluster then stops, that machine
last, after the job has succeeded. The other machines come back first, and the id must not run again (J4). With `--control` the second node
starts before the job does.
"""

import sys, tempfile, time
from pathlib import Path
from faultkit import Fleet
from support.command import attempt

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    runs, shared = Path(folder, "runs"), fleet.folder / "history"
    others = [fleet.start(dir=fleet.folder / f"node-{nth}")[0] for nth in range(2)]
    [own] = fleet.start(history_dir=shared)
    script = f"echo run >> {runs}; until [ -e {folder}/go ]; do sleep 0.05; done"
    submit = lambda node, *more: attempt("submit", *more, "--id=x", "--address", node.address, "sh", "-c", script)
    if "--control" in sys.argv:
        [neighbour] = fleet.start(history_dir=shared)
    assert submit(own, "--no-wait").returncode == 0
    while not runs.exists():
        time.sleep(0.05)
    if "--control" not in sys.argv:
        [neighbour] = fleet.start(history_dir=shared)
    time.sleep(2)  # The record reaches the disks.
    fleet.kill(*others)
    Path(folder, "go").touch()
    assert submit(own).returncode == 0 and runs.read_text() == "run\n"
    fleet.kill(own, neighbour)
    first, _ = [fleet.restart(it) for it in others]
    done = submit(first)
    count = len(runs.read_text().split())
print(
    f"{'BUG' if count > 1 else 'ok'}: the id ran {count} times, and the status is {done.returncode}: {done.stderr.strip()}"
)
sys.exit(int(count > 1))
