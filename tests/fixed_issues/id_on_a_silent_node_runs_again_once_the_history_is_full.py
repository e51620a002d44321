"""The node of a running job with `--id` and no retries is paused, and 540 other jobs with 64 KiB of output each pass through the history.
`submit` then starts the id again, and both commands run to their ends. docs/sharing.md: if the job "has no retries, and is on a node that is
silent", or "if the id has been started before and no node that answers has that job's record", `submit` starts nothing, and exits with 75.
With `--control` the other jobs print nothing.

Cause: `Table::merge` in job_history/table.rs drops the record that was seen longest ago even if it has no outcome, and a silent node does
not refresh its own. `Census::lacks_a_record` then excuses every start from before `is_full_since`, although its node is listed as silent.
"""

import sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from faultkit import Fleet
from support.command import attempt, run

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    (own, *others), runs = fleet.start(4), Path(folder, "runs")
    script = f"echo began >> {runs}; until [ -e {folder}/go ]; do sleep 0.05; done; echo ended >> {runs}"
    submit = lambda node: attempt("submit", "--no-wait", "--id=x", "--address", node.address, "sh", "-c", script)
    assert submit(own).returncode == 0
    while not runs.exists():
        time.sleep(0.05)
    own.freeze()
    time.sleep(17)  # It is given up on.
    assert submit(others[0]).returncode == 75
    filler = "true" if "--control" in sys.argv else "yes | head -c 65536"
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda n: run("submit", "--address", others[n % 3].address, "sh", "-c", filler), range(540)))
    done = submit(others[0])
    own.thaw()
    time.sleep(4)
    Path(folder, "go").touch()
    time.sleep(2)
    events = runs.read_text().split()
is_bug = events.count("began") > 1
print(f"{'BUG' if is_bug else 'ok'}: {events}, and the status was {done.returncode}: {done.stderr.strip()}")
sys.exit(int(is_bug))
