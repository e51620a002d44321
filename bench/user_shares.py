"""Measures the part of the CPUs that one user's job gets beside another user's ten. It must be 40 to 60%.

    python bench/user_shares.py --nodes 1 --cpus 4             every pair of task lengths, with tasks that compute
    python bench/user_shares.py --nodes 24 --cpus 1 --sleep    more slots than the machine has cores
    python bench/user_shares.py --priority 3 --others 1        two jobs of one user, of which the first is due 75%

Tasks that compute are counted by their CPU time, so pin the script to as many cores as the cluster has CPUs. Tasks that
sleep are counted by the clock. Prints a line of JSON for each pair of lengths.
"""

import argparse
import collections
import itertools
import json
import random
import time

import drivers
import local

import treadle

SETTLES_AFTER_S = 2


@treadle.remote
def work(seconds: float, sleeps: bool) -> tuple[float, float, float]:
    began, spent = time.monotonic(), time.thread_time()
    time.sleep(seconds) if sleeps else None
    while not sleeps and time.thread_time() - spent < seconds:
        pass
    ended = time.monotonic()
    return began, ended, ended - began if sleeps else time.thread_time() - spent


def keep_busy(args: argparse.Namespace, length: float) -> float:
    """Keeps a backlog of tasks of about this length, and returns the seconds that they got while that was measured."""
    opens = time.monotonic() + SETTLES_AFTER_S
    closes, task, got = opens + args.seconds, work.options(max_retries=args.max_retries), 0.0
    size = max(1, int(0.01 * args.nodes * args.cpus / length))
    batches = (
        [task.remote(length * random.uniform(0.5, 1.5), args.sleep) for _ in range(size)] for _ in itertools.count()
    )
    backlog = collections.deque(itertools.islice(batches, max(8, 16 * args.nodes * args.cpus // size)))
    ended = []
    while time.monotonic() < closes + SETTLES_AFTER_S:
        if len(treadle.wait(backlog[0], num_returns=size, timeout=0.1)[0]) == size:
            ended += treadle.get(backlog.popleft())
            backlog.append(next(batches))
    left = [ref for batch in backlog for ref in batch]
    for began, end, used in ended + treadle.get(treadle.wait(left, num_returns=len(left), timeout=0)[0]):
        got += used * max(0, min(end, closes) - max(began, opens)) / (end - began)
    return got


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--cpus", type=int, default=4, help="of each node")
    parser.add_argument("--others", type=int, default=10, help="how many other jobs there are")
    parser.add_argument("--priority", type=float, help="the first job's; all jobs then have one user")
    parser.add_argument("--lengths", type=float, nargs="+", default=[0.0005, 0.02, 0.4], help="in seconds")
    parser.add_argument("--max-retries", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--sleep", action="store_true")
    args = parser.parse_args()
    with local.cluster(args.nodes, cpus=args.cpus):
        for ours, theirs in itertools.product(args.lengths, repeat=2):
            first = drivers.Job(keep_busy, (args, ours), "ann", args.priority or 1)
            other = drivers.Job(keep_busy, (args, theirs), "ann" if args.priority else "bob")
            got = drivers.run([first] + [other] * args.others)
            share, busy = got[0] / sum(got), sum(got) / (args.seconds * args.nodes * args.cpus)
            print(
                json.dumps({"task_s": ours, "others_task_s": theirs, "share": round(share, 3), "busy": round(busy, 2)}),
                flush=True,
            )


if __name__ == "__main__":
    main()
