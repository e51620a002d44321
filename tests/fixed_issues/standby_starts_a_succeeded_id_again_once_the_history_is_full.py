# also: --fail
"""A job with `--id` and `--retries` ends while one of its standbys is paused, and the history drops its record before that node wakes.
When the job's node was drained, however much later, the standby ran the command again. docs/sharing.md: "Once the history has dropped
a job that succeeded, its id is refused with 75 for good", and `--retries` starts only a command whose node was lost under it (J4, J5).
With `--fail` the command fails by itself, so that its id is free. With `--control` the other jobs print nothing.

Cause: the only record left was the standby's own stale copy, which said "running", and `next_step` in daemon/jobs/lives.rs believed it.
"""

import sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from faultkit import Fleet
from support.command import attempt, run

status = 3 if "--fail" in sys.argv else 0
with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    (own, other, standby), runs = fleet.start(3), Path(folder, "runs")
    script = f"echo run >> {runs}; until [ -e {folder}/go ]; do sleep 0.05; done; exit {status}"
    submit = lambda node: attempt("submit", "--id=x", "--retries=1", "--address", node.address, "sh", "-c", script)
    with ThreadPoolExecutor(6) as pool:
        first = pool.submit(submit, own)
        while not runs.exists() and not first.done():
            time.sleep(0.05)
        time.sleep(2)  # Both others stand by.
        standby.freeze()
        time.sleep(17)  # It is given up on.
        Path(folder, "go").touch()
        assert first.result().returncode == status, first.result()
        filler = "true" if "--control" in sys.argv else "yes | head -c 65536"
        list(pool.map(lambda _: run("submit", "--address", other.address, "sh", "-c", filler), range(540)))
    standby.thaw()
    time.sleep(20)  # It catches up, and asks after the job.
    own.drain()
    time.sleep(10)
    count = len(runs.read_text().split())
print(f"{'BUG' if count > 1 else 'ok'}: the id ran {count} times")
sys.exit(int(count > 1))
