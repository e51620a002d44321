"""Runs the main job on far more nodes than cores, and counts the failure detector's false alarms.

    python starved.py                         100 nodes on 3 cores, in the form in which everyone borrows from everyone
    python starved.py --nodes 400 --cores 12 --size 2000

Nothing fails, so every suspicion is a false one. The status is 1 if the job failed or any peer was given up on.
"""

import argparse
import json
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from drills.shuffle import Shuffle
from faultkit import Fleet

COUNTERS = ("peers_suspected", "peers_given_up", "peers_lost", "tasks_finished", "workers_started")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=100)
    parser.add_argument("--cores", type=int, default=3)
    parser.add_argument("--size", type=int, default=1000)
    parser.add_argument("--form", default="puts")
    args = parser.parse_args()

    job, totals = Shuffle(args.size, seed=1), Counter[str]()
    expected = job.digest
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-args.cores :])
    with Fleet(object_store_memory="256MiB") as fleet:
        address = fleet.start(args.nodes)[0].address
        command = job.command("--defer-check", f"--form={args.form}", f"--address={address}")
        run = subprocess.run(command, stdout=subprocess.PIPE, check=False)
        for node in fleet.members:
            metrics = node.metrics()
            totals.update({name: int(metrics[f"{name}_total"]) for name in COUNTERS})
    report = json.loads(run.stdout.splitlines()[-1]) if run.returncode == 0 else {}
    correct = report.get("digest") == expected
    print(json.dumps(vars(args) | {"correct": correct, "wall_s": report.get("wall_s"), **totals}))
    return 0 if correct and not totals["peers_given_up"] else 1


if __name__ == "__main__":
    sys.exit(main())
