"""Measures many jobs of long tasks on one node: how many run at once, their memory, and the delay of short tasks.

    python cpu_limit.py                                  forty jobs of 3 s tasks on 8 CPUs
    python cpu_limit.py --seconds 3600 --watch 10        tasks of an hour, watched for ten seconds
    python cpu_limit.py --seconds 3600 --watch 10 --misjudged     their function was short the first few times
    python cpu_limit.py --jobs 6 --cpus 4 --mib 400      each task holds 400 MiB

Meanwhile one more job times a function that it has run before. The last line printed is the result, as JSON.
"""

import argparse
import itertools
import json
import multiprocessing
import random
import tempfile
import time
from pathlib import Path

from neighbours import percentile_ms

import treadle
from treadle.cluster_utils import Cluster

WARM_UP_CALLS = 5
SHORT_TASK_EVERY_S = 0.05
SHORT_TASK_TIMEOUT_S = 5


@treadle.remote
def work(number: int, seconds: float, mib: int = 0, log: Path | None = None) -> int:
    def note(change: int) -> None:
        if log:
            with log.open("a") as file:
                file.write(f"{time.monotonic()} {change}\n")

    note(+1)
    held = b"x" * (mib << 20)
    time.sleep(seconds)
    del held
    note(-1)
    return number


@treadle.remote
def short(number: int, seconds: float) -> int:
    time.sleep(seconds)
    return number


def job(args: argparse.Namespace, address: str, log: Path, start) -> None:
    treadle.init(address=address)
    for number in range(WARM_UP_CALLS * args.misjudged):
        treadle.get(work.remote(number, 0))
    start.wait()
    refs = [work.remote(it, args.seconds * random.uniform(0.8, 1.2), args.mib, log) for it in range(args.tasks)]
    assert treadle.get(refs) == list(range(args.tasks))


def time_short_task(number: int, seconds: float) -> float:
    started = time.monotonic()
    try:
        assert treadle.get(short.remote(number, seconds), timeout=SHORT_TASK_TIMEOUT_S) == number
    except treadle.exceptions.GetTimeoutError:
        return float("inf")
    return time.monotonic() - started


def memory_mib(pid: int) -> float:
    """Returns the proportional set size of a process and its descendants, in which shared pages count once."""
    try:
        lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
        children = [child for it in Path(f"/proc/{pid}/task").glob("*/children") for child in it.read_text().split()]
    except OSError:
        return 0
    own = sum(int(line.split()[1]) for line in lines if line.startswith("Pss:")) / 1024
    return own + sum(memory_mib(int(child)) for child in children)


def most_at_once(log: Path) -> int:
    changes = sorted(tuple(map(float, line.split())) for line in log.read_text().splitlines())
    return int(max(itertools.accumulate(change for _, change in changes)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--jobs", type=int, default=40)
    parser.add_argument("--cpus", type=int, default=8)
    parser.add_argument("--tasks", type=int, default=3, help="for each job")
    parser.add_argument("--seconds", type=float, default=3, help="the mean length of a long task")
    parser.add_argument("--short-ms", type=float, default=1)
    parser.add_argument("--mib", type=int, default=0)
    parser.add_argument("--misjudged", action="store_true")
    parser.add_argument("--watch", type=float, default=600, help="seconds after which the jobs are killed")
    args = parser.parse_args()

    context = multiprocessing.get_context("spawn")
    with tempfile.TemporaryDirectory() as folder, Cluster() as cluster:
        node, log, start = cluster.add_node(num_cpus=args.cpus), Path(folder) / "log", context.Barrier(args.jobs + 1)
        jobs = [context.Process(target=job, args=(args, cluster.address, log, start)) for _ in range(args.jobs)]
        treadle.init(address=cluster.address)
        for number in range(WARM_UP_CALLS):
            time_short_task(number, args.short_ms / 1000)
        for process in jobs:
            process.start()
        start.wait()
        started, latencies, peak_mib = time.monotonic(), [], 0.0
        while any(process.is_alive() for process in jobs) and time.monotonic() < started + args.watch:
            latencies.append(time_short_task(len(latencies), args.short_ms / 1000))
            peak_mib = max(peak_mib, memory_mib(node.pid))
            time.sleep(random.expovariate(1 / SHORT_TASK_EVERY_S))
        figures = {
            "wall_s": round(time.monotonic() - started, 1),
            "failed_jobs": sum(bool(process.exitcode) for process in jobs),
            "most_at_once": most_at_once(log),
            "peak_mib": round(peak_mib),
            "short_tasks": len(latencies),
            "short_p99_ms": percentile_ms(sorted(latencies), 0.99),
            "short_max_ms": percentile_ms(sorted(latencies), 1),
        }
        for process in jobs:
            process.kill()
        treadle.shutdown()
    print(json.dumps(vars(args) | figures))


if __name__ == "__main__":
    main()
