"""Times jobs of other shapes than the main job, to show that its speed comes from general mechanisms.

    python other_shapes.py                              every shape, on a node of its own
    python other_shapes.py --nodes 32 join tree         some of them, on 32 nodes of one CPU
    python other_shapes.py --address HOST:PORT          on a running cluster on this machine
    python other_shapes.py --runtime ray > ray.json     the same programs on Ray
    python other_shapes.py --against ray.json           fail if any shape is slower than in that file

Each shape prints one line of JSON. The exit status is 1 if an answer was wrong or a figure missed its limit.
"""

import argparse
import contextlib
import importlib
import json
import random
import sys
from pathlib import Path

from shapes import adaptive, habits, hot_keys, join, shuffles, tree, uneven
from shapes.trial import Trial

SHAPES = {
    "join": join.run,
    "adaptive": adaptive.run,
    "tree": tree.run,
    "hot_keys": hot_keys.run,
    "large_pieces": shuffles.large_pieces,
    "uneven": uneven.run,
    "array_pieces": shuffles.array_pieces,
    "dict_pieces": shuffles.dict_pieces,
    "tree_reduction": habits.tree_reduction,
    "iterations": habits.iterations,
    "tied_to_nodes": habits.tied_to_nodes,
    "options_each_call": habits.options_each_call,
    "streams": habits.streams,
}


def parse_args() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("shapes", nargs="*", metavar="SHAPE", help=", ".join(SHAPES))
    parser.add_argument("--runtime", choices=["treadle", "ray"], default="treadle")
    where = parser.add_mutually_exclusive_group()
    where.add_argument("--address", help="CPU time is then the whole machine's, so it should be otherwise idle")
    where.add_argument("--nodes", type=int, help="start this many nodes of one CPU")
    parser.add_argument("--against", type=Path, help="what an earlier run printed")
    parser.add_argument("--seed", type=int, default=random.SystemRandom().randrange(2**32))
    args = parser.parse_args()
    if unknown := set(args.shapes) - set(SHAPES):
        parser.error(f"unknown shapes: {', '.join(sorted(unknown))}")
    return args


def start_nodes(runtime: str, count: int, cleanup: contextlib.ExitStack) -> str:
    cluster = importlib.import_module(f"{runtime}.cluster_utils").Cluster()
    cleanup.callback(cluster.shutdown)
    for _ in range(count):
        cluster.add_node(num_cpus=1)
    cluster.wait_for_nodes()
    return cluster.address


def main() -> int:
    args = parse_args()
    lines = args.against.read_text().splitlines() if args.against else []
    earlier = [json.loads(line) for line in lines if line.startswith("{")]  # Ray prints warnings among them.
    to_beat = {report["shape"]: report["wall_s"] for report in earlier}
    ray, passed = importlib.import_module(args.runtime), True
    with contextlib.ExitStack() as cleanup:
        ray.init(address=start_nodes(args.runtime, args.nodes, cleanup) if args.nodes else args.address)
        cleanup.callback(ray.shutdown)
        for name in args.shapes or SHAPES:
            trial = Trial(ray, args.seed, whole_machine=bool(args.address))
            trial.warm_up()
            correct = SHAPES[name](trial)
            if name in to_beat:
                trial.limit("times_earlier", trial.figures["wall_s"] / to_beat[name], 1)
            verdict = {"correct": correct, "missed": trial.missed, "runtime": args.runtime, "seed": args.seed}
            print(json.dumps({"shape": name} | trial.figures | verdict), flush=True)
            passed &= correct and not trial.missed
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
