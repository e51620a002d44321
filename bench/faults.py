"""Runs the main job under faults, each at a random moment with a fresh seed. Partitions and disk faults need root.

    python faults.py                          every drill, on 32 nodes: about half an hour
    python faults.py 'kill*' --repeats 5      the drills that match a pattern
    python faults.py --size 600 --brief       a smaller job, and waits of seconds where the promises say minutes

A drill in `tests/drills/faults.py` injects a fault into one run of `shuffle.py`, and is judged against an undisturbed
run made just before it on the same nodes. One that has a time limit runs with default tasks, and again as
NAME-idempotent. The other drills put data that cannot be recomputed at risk, while `shuffle.py` runs repeatedly as
background load. Each trial prints a line of JSON, and the last line is a summary. The exit status is 1 if any trial
failed.
"""

import argparse
import contextlib
import dataclasses
import fnmatch
import json
import os
import random
import sys
import tempfile
import traceback
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

import treadle
from drills import copies, losses
from drills.faults import FAULTS, kill
from drills.main_job import Fault, drill
from drills.shuffle import Shuffle
from drills.waiters import WAIT_TO_GIVE_UP_S
from faultkit import Fleet

Figures = dict[str, Any]


def inject_into_the_job(fault: Fault, args: argparse.Namespace, *, idempotent: bool = False) -> Figures:
    trial = drill(fault, args.nodes, args.size, args.form, idempotent=idempotent)
    if fault.limit is None:
        return dataclasses.asdict(trial)
    # A killed node is proved dead, so no task waits to give up on it.
    waits = not idempotent and fault.script is not kill
    limit_s = round(fault.limit(trial.undisturbed_s) + (WAIT_TO_GIVE_UP_S if waits else 0), 3)
    return dataclasses.asdict(trial) | {"limit_s": limit_s, "passed": trial.wall_s <= limit_s}


def beside_the_job(exercise: Callable[[Fleet], Figures], args: argparse.Namespace) -> Figures:
    with Fleet(networked=True, object_store_memory=f"{40 / args.nodes}%") as fleet, contextlib.ExitStack() as stack:
        first, *_ = fleet.start(args.nodes)
        treadle.init(address=first.address)
        stack.callback(treadle.shutdown)
        with Shuffle(args.size, random.SystemRandom().randrange(2**32)).as_load(first):
            return exercise(fleet)


def all_drills(brief: bool) -> dict[str, Callable[[argparse.Namespace], Figures]]:
    owner_faults = [*losses.NODE_FAULTS, "process-killed", "process-frozen"]
    exercises = {
        **{f"owner-{how}": partial(losses.lose_owner, how) for how in owner_faults},
        **{f"last-copy-{how}": partial(losses.lose_last_copy, how) for how in losses.NODE_FAULTS},
        **{f"holder-{how}": partial(copies.survive, how, "any") for how in losses.NODE_FAULTS},
        "heal": partial(losses.heal, 20 if brief else 120),
        "ten-kills": partial(copies.kill_one_by_one, 10, 3 if brief else 30),
        "drain-half": copies.drain,
    }
    injected = {name: partial(inject_into_the_job, fault) for name, fault in FAULTS.items()}
    timed = {
        f"{name}-idempotent": partial(run, idempotent=True) for name, run in injected.items() if FAULTS[name].limit
    }
    return injected | timed | {name: partial(beside_the_job, exercise) for name, exercise in exercises.items()}


def parse_args() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("drills", nargs="*", default=["*"], help=f"patterns for: {', '.join(all_drills(False))}")
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--size", type=int, default=2000, help="the number of maps, and of reduces")
    parser.add_argument("--form", choices=["returns", "puts"], default="returns", help="of the job that gets the fault")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--brief", action="store_true", help="shorten the long partition, and the gaps between kills")
    return parser.parse_args()


def main() -> int:
    args = parse_args()
    chosen = {
        name: run
        for name, run in all_drills(args.brief).items()
        if any(fnmatch.fnmatch(name, pattern) for pattern in args.drills)
    }
    if not chosen:
        sys.exit("No drill has such a name. --help lists them.")
    failed = []
    for name, run in [*chosen.items()] * args.repeats:
        try:
            figures = {"passed": True} | run(args)
        except Exception as error:
            traceback.print_exc()
            figures = {"passed": False, "error": repr(error)}
        failed += [] if figures["passed"] else [name]
        print(json.dumps({"drill": name} | figures), flush=True)
    print(json.dumps({"nodes": args.nodes, "size": args.size, "trials": len(chosen) * args.repeats, "failed": failed}))
    return 1 if failed else 0


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="treadle-", dir="/tmp") as home:
        os.environ["TREADLE_HOME"] = home
        sys.exit(main())
