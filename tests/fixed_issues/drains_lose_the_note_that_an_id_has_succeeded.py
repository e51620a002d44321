"""A job with `--id` succeeds while one node is paused, and its own node is drained. The paused node wakes, and the remaining old node is
drained too, as a scaler would do. Every drain succeeds, but once the history has dropped the record, the id runs again in a connected
cluster. docs/sharing.md: "Once the history has dropped a job that succeeded, its id is refused with 75 for good."
With `--control` the pause ends before the first drain.

Cause: in daemon/jobs/starts.rs only the job's own node owes `Fact::Succeeded` to a silent one (`tell_when_back`), and that debt leaves with
it. Notes are otherwise copied only from a seed or an old disk. A drain hands over the records but not the notes, and a replica that stores
a succeeded record notes nothing.
"""

import sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from faultkit import Fleet
from support.command import attempt, run

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    (lasting, own, other), runs = fleet.start(3), Path(folder, "runs")
    submit = lambda node: attempt("submit", "--id=x", "--address", node.address, "sh", "-c", f"echo run >> {runs}")
    lasting.freeze()
    time.sleep(17)  # It is given up on.
    assert submit(own).returncode == 0
    if "--control" in sys.argv:
        lasting.thaw()
        time.sleep(4)
    own.drain()
    lasting.thaw()
    time.sleep(4)
    other.drain()
    assert "has already succeeded" in (said := submit(lasting).stderr), said
    with ThreadPoolExecutor(6) as pool:
        list(
            pool.map(
                lambda _: run("submit", "--address", lasting.address, "sh", "-c", "yes | head -c 65536"), range(540)
            )
        )
    done = submit(lasting)
    count = len(runs.read_text().split())
print(
    f"{'BUG' if count > 1 else 'ok'}: the id ran {count} times, and the status is {done.returncode}: {done.stderr.strip()}"
)
sys.exit(int(count > 1))
