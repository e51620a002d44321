"""A job with `--retries` and no `--id` succeeds while one of its standbys is paused. The history drops its record, and its node is drained,
before the standby wakes. The command must not run again (J5). With `--control` the other jobs print nothing.
"""

import sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from faultkit import Fleet
from support.command import attempt, run

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    (own, other, standby), runs = fleet.start(3), Path(folder, "runs")
    script = f"echo run >> {runs}; until [ -e {folder}/go ]; do sleep 0.05; done"
    submit = lambda node: attempt("submit", "--retries=1", "--address", node.address, "sh", "-c", script)
    with ThreadPoolExecutor(6) as pool:
        first = pool.submit(submit, own)
        while not runs.exists() and not first.done():
            time.sleep(0.05)
        time.sleep(2)  # Both others stand by.
        standby.freeze()
        time.sleep(17)  # It is given up on.
        Path(folder, "go").touch()
        assert first.result().returncode == 0, first.result()
        filler = "true" if "--control" in sys.argv else "yes | head -c 65536"
        list(pool.map(lambda _: run("submit", "--address", other.address, "sh", "-c", filler), range(540)))
    own.drain()
    standby.thaw()
    time.sleep(30)
    count = len(runs.read_text().split())
print(f"{'BUG' if count > 1 else 'ok'}: the job ran {count} times")
sys.exit(int(count > 1))
