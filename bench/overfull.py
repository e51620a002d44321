"""The overfull night: eight jobs of four users, on a cluster whose stores and disks hold only three of them at once.

    python bench/overfull.py                    the frozen shuffle, and the same night with room for all
    python bench/overfull.py --chains           chains of three shuffles, each submitted when the last has been read
    python bench/overfull.py --lose 1           one node is killed a few seconds into the night

A small job runs again and again beside each night. Every answer is checked. Each night prints a line of JSON.
"""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import local
import shuffle
from local import BENCH, TREADLE, output_of

USERS = ["ann", "bob", "cy", "di"]
JOBS = 8
#: The cluster's room, in jobs with both their copies. A node keeps a sixteenth of its disk from any one job.
HOLDS_JOBS = 3.3
STORES_PART = 0.25
SMALL_JOB = shuffle.Job(60, 60, 2048, 0)
LOSS_AFTER_S = 4


def shuffles_of(args: argparse.Namespace, seed: int) -> list[shuffle.Job]:
    """A chain's shuffles differ in size, and together are as large as the frozen job."""
    weights = [random.Random(f"{seed}/{nth}").randint(1, 5) for nth in range(3)] if args.chains else [1]
    sizes = [args.mean_bytes * weight // sum(weights) for weight in weights]
    return [shuffle.Job(args.size, args.size, size, seed + nth) for nth, size in enumerate(sizes)]


def run_chain(args: argparse.Namespace) -> None:
    import treadle

    treadle.init()
    stages = [shuffle.shuffle_returns(treadle, job, barrier=False) for job in shuffles_of(args, args.as_chain)]
    print(json.dumps({"digest": " ".join(shuffle.digest(results) for results, _held in stages)}))


def script(job: shuffle.Job, *options: str) -> list[str]:
    sizes = [f"--size={job.maps}", f"--mean-bytes={job.mean_bytes}", f"--seed={job.seed}"]
    return [sys.executable, str(BENCH / "shuffle.py"), *sizes, *options]


def run(command: list[str], user: str) -> dict[str, Any]:
    done = subprocess.run(command, env=os.environ | {"TREADLE_USER": user}, capture_output=True, text=True)
    if done.returncode != 0:
        print(done.stderr[-400:], file=sys.stderr)
    report = json.loads(done.stdout.splitlines()[-1]) if done.returncode == 0 else {"digest": None}
    return report | {"ended": time.monotonic(), "waited": "waits for room" in done.stderr}


def lose_nodes(count: int, spared_address: str | None) -> None:
    time.sleep(LOSS_AFTER_S)
    nodes = json.loads("".join(output_of(TREADLE, "status", "--json")))["nodes"]
    for node in random.sample([node for node in nodes if node["address"] != spared_address], count):
        os.kill(node["pid"], signal.SIGKILL)


def night(args: argparse.Namespace, holds_jobs: float, seeds: list[int]) -> tuple[list[str | None], dict[str, Any]]:
    job_bytes = 2 * args.size**2 * args.mean_bytes
    store = int(HOLDS_JOBS * job_bytes * STORES_PART / args.nodes)
    disk = int(holds_jobs * job_bytes / args.nodes) - store
    with local.cluster(args.nodes, f"--object-store-memory={store}", f"--spill-limit={disk}") as address:
        options = (f"--address={address}", "--defer-check")
        form = f"--form={args.form}"
        chain = [sys.executable, __file__, "--chains", f"--size={args.size}", f"--mean-bytes={args.mean_bytes}"]
        commands = [
            [*chain, f"--as-chain={it}"] if args.chains else script(*shuffles_of(args, it), form, *options)
            for it in seeds
        ]
        alone = [run(script(SMALL_JOB, *options), "eve") for _ in range(5)]
        beside, started = [], time.monotonic()
        with ThreadPoolExecutor(JOBS + 1) as pool:
            jobs = [pool.submit(run, command, USERS[nth % len(USERS)]) for nth, command in enumerate(commands)]
            pool.submit(lose_nodes, args.lose, address)
            while not all(job.done() for job in jobs):
                beside.append(run(script(SMALL_JOB, *options), "eve"))
                time.sleep(args.small_every)
    reports, small_s = [job.result() for job in jobs], sorted(it.get("wall_s", float("inf")) for it in beside)
    return [report["digest"] for report in reports], {
        "holds_jobs": holds_jobs,
        "seconds": round(max(report["ended"] for report in reports) - started, 1),
        "ends_s": sorted(round(report["ended"] - started, 1) for report in reports),
        "said_that_they_waited": sum(report["waited"] for report in reports),
        "small_jobs": len(beside),
        "small_jobs_right": all(report["digest"] == alone[0]["digest"] for report in beside),
        "small_alone_s": statistics.median(report["wall_s"] for report in alone),
        "small_median_s": statistics.median(small_s),
        "small_p95_s": small_s[len(small_s) * 95 // 100],
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--size", type=int, default=400, help="the number of maps, and of reduces")
    parser.add_argument("--mean-bytes", type=int, default=4096)
    parser.add_argument("--form", choices=shuffle.FORMS, default="returns")
    parser.add_argument("--chains", action="store_true")
    parser.add_argument("--lose", type=int, default=0, metavar="NODES")
    parser.add_argument("--small-every", type=float, default=0.3, metavar="SECONDS")
    parser.add_argument("--holds", type=float, nargs="+", default=[HOLDS_JOBS, 4 * JOBS], metavar="JOBS")
    parser.add_argument("--as-chain", type=int, metavar="SEED", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.as_chain is not None:
        run_chain(args)
        return 0
    seeds = [random.randrange(2**31) for _ in range(JOBS)]
    nights = [night(args, holds_jobs, seeds) for holds_jobs in args.holds]
    expected = [" ".join(shuffle.digest(shuffle.oracle(job)[0]) for job in shuffles_of(args, it)) for it in seeds]
    for digests, figures in nights:
        print(json.dumps({"right": sum(map(str.__eq__, expected, map(str, digests))), "of": JOBS} | figures))
    return int(any(digests != expected or not figures["small_jobs_right"] for digests, figures in nights))


if __name__ == "__main__":
    sys.exit(main())
