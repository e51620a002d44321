"""All nodes crash under a job with `--id` and `--retries`. All come back, the job's own with a new disk. The id must then start a new job (J4).
With `--control` that node keeps its disk.
"""

import sys, tempfile, time
from pathlib import Path
from faultkit import Fleet
from support.command import attempt

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    nodes, runs = [fleet.start(dir=fleet.folder / f"node-{nth}")[0] for nth in range(3)], Path(folder, "runs")
    script = f"echo $TREADLE_NODE_DIR >> {runs}; until [ -e {folder}/go ]; do sleep 0.05; done"
    submit = lambda node, *more: attempt(
        "submit", *more, "--retries=2", "--id=x", "--address", node.address, "sh", "-c", script
    )
    assert submit(nodes[-1], "--no-wait").returncode == 0
    while not runs.exists():
        time.sleep(0.05)
    time.sleep(2)  # The record reaches the disks.
    [own] = [it for it in nodes if str(it.folder) == runs.read_text().strip()]
    fleet.kill(*nodes)
    time.sleep(4)  # The command has 3 s to end.
    Path(folder, "go").touch()
    first, _ = [fleet.restart(it) for it in nodes if it is not own]
    fleet.restart(own) if "--control" in sys.argv else fleet.restart(own, "none")
    deadline = time.monotonic() + 35
    while (done := submit(first)).returncode and time.monotonic() < deadline:
        time.sleep(2)
print(f"{'BUG' if done.returncode else 'ok'}: the status is {done.returncode}: {done.stderr.strip()}")
sys.exit(int(done.returncode != 0))
