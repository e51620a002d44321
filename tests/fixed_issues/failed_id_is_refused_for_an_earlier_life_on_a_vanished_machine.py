"""A job with `--id` and `--retries` loses its machine in silence, and its second life runs on while the history
drops the first one's record. The second life fails by itself, and is listed as failed. The next `submit` started nothing and exited with
75, and `treadle stop ID` did not free the id. docs/sharing.md: if the earlier job "has failed", `submit` "starts a new job" (J4).
With `--control` the other jobs print nothing.

Cause: `may_be_running` in `Census::lacks_a_record` (daemon/jobs/census.rs) held for every start on a silent node whose record is gone,
even if a later start of that id has replaced it and still has its record.
"""

import json, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from faultkit import Fleet
from support.command import attempt, run

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    (own, *others), runs = fleet.start(4), Path(folder, "runs")
    script = f"echo run >> {runs}; until [ -e {folder}/go ]; do sleep 0.05; done; exit 3"
    submit = lambda node, *more: attempt(
        "submit", *more, "--id=x", "--retries=1", "--address", node.address, "sh", "-c", script
    )
    assert submit(own, "--no-wait").returncode == 0
    while not runs.exists():
        time.sleep(0.05)
    time.sleep(2)  # The others stand by.
    own.freeze()
    while len(runs.read_text().split()) < 2:
        time.sleep(0.1)
    filler = "true" if "--control" in sys.argv else "yes | head -c 65536"
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda n: run("submit", "--address", others[n % 3].address, "sh", "-c", filler), range(540)))
    Path(folder, "go").touch()
    while (
        json.loads(attempt("jobs", "x", "--json", "--address", others[0].address).stdout or "{}").get("outcome")
        != "failed"
    ):
        time.sleep(0.1)
    stopped = attempt("stop", "x", "--address", others[0].address)
    done = submit(others[0])
is_bug = done.returncode == 75
assert is_bug or done.returncode == 3, done
print(
    f"{'BUG' if is_bug else 'ok'}: submit gave {done.returncode}: {done.stderr.strip()}\nstop: {stopped.stderr.strip()}"
)
sys.exit(int(is_bug))
