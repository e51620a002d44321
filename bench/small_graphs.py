"""Times an analyst's small graphs of short tasks, on nodes that are shared with shuffles and a flood of tiny tasks.

    python bench/small_graphs.py                 each job has its own user
    python bench/small_graphs.py --one-user

A graph has 24 tasks that each make an array, 6 that add four of those, and one that adds the rest. In a nested graph,
the 6 submit their own four and wait for them. A fresh graph has new functions, as when a notebook's cell is edited.
Each form has a driver of its own, and the p99 of each must be under 1 s. The last line printed is the result, as JSON.
"""

import argparse
import json
import random
import time

import drivers
import local
import numpy as np

import treadle

LOAD_SETTLES_AFTER_S = 3
FORMS = ["plain", "nested", "fresh"]


def compute_for(seconds: float) -> None:
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        pass


def functions(args: argparse.Namespace, offset: int) -> tuple:
    @treadle.remote
    def load(number):
        compute_for(args.task_ms / 1000)
        return np.full(args.kib * 128, number + offset)

    @treadle.remote
    def add(*arrays):
        compute_for(args.task_ms / 1000)
        return sum(arrays)

    @treadle.remote
    def load_and_add(numbers):
        return sum(treadle.get([load.remote(number) for number in numbers]))

    return load, add, load_and_add


def analyse(args: argparse.Namespace, form: str) -> dict:
    time.sleep(LOAD_SETTLES_AFTER_S)
    until, seconds, offset = time.monotonic() + args.seconds, [], 0
    load, add, load_and_add = functions(args, offset)
    while (began := time.monotonic()) < until:
        if form == "fresh":
            load, add, load_and_add = functions(args, offset := offset + 1)
        groups = [range(first, first + 4) for first in range(0, 24, 4)]
        sums = [load_and_add.remote(it) if form == "nested" else add.remote(*map(load.remote, it)) for it in groups]
        assert (treadle.get(add.remote(*sums)) == sum(range(24)) + 24 * offset).all()
        seconds.append(time.monotonic() - began)
        time.sleep(random.uniform(0, 2 * args.pause))
    p50, p99 = np.percentile(seconds, [50, 99], method="higher").round(3)
    return {"graphs": len(seconds), "first_s": round(seconds[0], 3), "p50_s": p50, "p99_s": p99}


def shuffle(args: argparse.Namespace) -> int:
    @treadle.remote(num_returns=args.size)
    def split():
        compute_for(random.uniform(0, 2 * args.shuffle_task_ms / 1000))
        return [bytes(2048)] * args.size

    @treadle.remote
    def join(*pieces):
        compute_for(random.uniform(0, 2 * args.shuffle_task_ms / 1000))
        return sum(map(len, pieces))

    until, ended = time.monotonic() + LOAD_SETTLES_AFTER_S + args.seconds, 0
    while (left := until - time.monotonic()) > 0:
        rows = [split.remote() for _ in range(args.size)]
        joined = [join.remote(*column) for column in zip(*rows, strict=True)]
        ready = treadle.wait(joined, num_returns=args.size, timeout=left)[0]
        assert all(total == 2048 * args.size for total in treadle.get(ready))
        ended += len(ready) + len(treadle.wait([row[0] for row in rows], num_returns=args.size, timeout=0)[0])
    return ended


def flood(args: argparse.Namespace) -> int:
    echo, batch = treadle.remote(lambda number: number), list(range(50_000))
    until, ended = time.monotonic() + LOAD_SETTLES_AFTER_S + args.seconds, 0
    while (left := until - time.monotonic()) > 0:
        ready, rest = treadle.wait(list(map(echo.remote, batch)), num_returns=len(batch), timeout=left)
        assert rest or treadle.get(ready) == batch
        ended += len(ready)
    return ended


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--cpus", type=int, default=4, help="of each node")
    parser.add_argument("--shuffles", type=int, default=6)
    parser.add_argument("--size", type=int, default=300, help="each shuffle's maps, and its reduces")
    parser.add_argument("--shuffle-task-ms", type=float, default=200)
    parser.add_argument("--task-ms", type=float, default=10, help="of the graph's tasks")
    parser.add_argument("--kib", type=int, default=256, help="of each result in the graph")
    parser.add_argument("--pause", type=float, default=1, help="the mean seconds between an analyst's graphs")
    parser.add_argument("--forms", nargs="+", choices=FORMS, default=FORMS)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--one-user", action="store_true")
    args = parser.parse_args()
    jobs = [drivers.Job(analyse, (args, form)) for form in args.forms]
    jobs += [drivers.Job(shuffle, (args,))] * args.shuffles + [drivers.Job(flood, (args,))]
    with local.cluster(args.nodes, cpus=args.cpus):
        results = drivers.run(job if args.one_user else job._replace(user=str(nth)) for nth, job in enumerate(jobs))
    *shuffled, flooded = results[len(args.forms) :]
    print(json.dumps(dict(zip(args.forms, results, strict=False), shuffle_tasks=sum(shuffled), tiny_tasks=flooded)))


if __name__ == "__main__":
    main()
