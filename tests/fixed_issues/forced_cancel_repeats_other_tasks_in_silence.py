"""`cancel(force=True)` of one short task runs others a second time, with no warning, and REPEATED stays at 0.

Promise (C11): "Every repeat is counted under REPEATED in `treadle jobs`", and "the driver prints a warning the first time". A program
that checks either of those is told that no effect was doubled. No fault is needed, and all options are the defaults.

Trigger: every tenth of 1,000 short tasks is cancelled by force while they run. The control cancels without force.

Cause: since 4af57e84, `stop_worker` (node/executor/worker_events.rs) halts a worker that has been sent several tasks, and does not kill it.
`spare` then queues all the others again, even those that have run and whose reports were still to come. Unlike `end_sent_tasks`, it does
not call `announce_restart`.
"""

import json
import sys
import tempfile
import time
import traceback
from pathlib import Path

import treadle
from support.fleets import connected_fleet
from treadle import _daemon


@treadle.remote
def append(path, row):
    with open(path, "a") as file:
        file.write(f"{row}\n")


def main():
    with connected_fleet(1, cpus=2) as fleet, tempfile.TemporaryDirectory() as folder:
        doubled = 0
        for batch in range(200):
            path = Path(folder, str(batch))
            path.touch()
            refs = [append.remote(str(path), row) for row in range(1000)]
            treadle.wait(refs, num_returns=100, timeout=60)
            for ref in refs[::10]:
                treadle.cancel(ref, force="--control" not in sys.argv)
            assert not treadle.wait(refs, num_returns=len(refs), timeout=60)[1]
            rows = [row for row in map(int, path.read_text().split()) if row % 10]
            doubled += len(rows) - len(set(rows))
            if doubled >= 5:
                break
        counted, deadline = 0, time.monotonic() + 25
        while counted < doubled and time.monotonic() < deadline:  # The driver reports its counts at intervals.
            time.sleep(0.5)
            (job,) = json.loads(_daemon.run("jobs", "--json", f"--address={fleet.members[0].address}"))["jobs"]
            counted = job["tasks"]["repeated"]
        print(f"{doubled} repeats in {batch + 1} batches, and {counted} counted")
        return counted < doubled and f"{doubled} tasks that were not cancelled ran twice, and REPEATED is {counted}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: every repeat was counted")
    sys.exit(1 if problem else 0)
