"""Measures how many tiny tasks a second many drivers run together. 200 drivers must reach half the rate of 16.

    python bench/many_drivers.py 16 200

The drivers share a fixed number of tasks. The first round has to start their workers, and the later rounds need not.
Prints a line of JSON for each number of drivers.
"""

import argparse
import json
import time

import drivers
import local

import treadle


@treadle.remote
def double(number: int) -> int:
    return 2 * number


def run_rounds(rounds: int, tasks: int) -> list[float]:
    seconds = []
    for _ in range(rounds):
        began = time.monotonic()
        assert treadle.get([double.remote(number) for number in range(tasks)]) == list(range(0, 2 * tasks, 2))
        drivers.together()
        seconds.append(time.monotonic() - began)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("drivers", type=int, nargs="*", default=[16, 200])
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--cpus", type=int, default=1, help="of each node")
    parser.add_argument("--tasks", type=int, default=400_000, help="in each round")
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    for count in args.drivers:
        with local.cluster(args.nodes, cpus=args.cpus):
            seconds = drivers.run([drivers.Job(run_rounds, (args.rounds, args.tasks // count))] * count)
            nodes = json.loads("".join(local.output_of(local.TREADLE, "status", "--json")))["nodes"]
        rates = [round(args.tasks / max(of_round)) for of_round in zip(*seconds, strict=True)]
        started = sum(node["usage"]["counters"]["workers_started"] for node in nodes)
        print(json.dumps({"drivers": count, "tasks_per_s": rates, "workers_started": started}), flush=True)


if __name__ == "__main__":
    main()
