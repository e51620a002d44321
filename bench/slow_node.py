"""Measures what one bad machine costs the main job. Each job has ten networked nodes of one core. This needs root.

    python slow_node.py [--jobs 1] [--size 2000] [--rounds 3] [FAULT ...]

Each run has a fresh cluster, which first runs the jobs with no fault to warm up. The fault begins `--at` seconds into
their second round, on a node that has no driver, and lasts until they end. The time is that of the slowest job.

    none        nothing happens
    stopped     the node and its workers are stopped for 90 ms in every 100
    quota       the node and its workers get a CPU quota of 10 ms in every 100 (this needs cgroups v1)
    crowded     nine other programs spin on the node's core
    slow_link   the node's link carries 150 Mbit/s each way, and loses nothing
    dead        the node's machine loses power, and sends no packet to say so
    all_slow    every node is stopped for 90 ms in every 100, for 5 s, which must get none of them listed as degraded

Every answer is checked. The script prints a line of JSON for each run, and then the times for each fault.
"""

import argparse
import contextlib
import json
import os
import random
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from throttle import slowed, with_descendants

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from drills.shuffle import Shuffle
from faultkit import Fleet

NODES_A_JOB = 10
ALL_SLOW_FOR_S = 5
SLOW_LINK_MBIT_S = 150
CPU_GROUPS = Path("/sys/fs/cgroup/cpu")
FAULTS = ["none", "stopped", "quota", "crowded", "slow_link", "dead", "all_slow"]


@contextlib.contextmanager
def under_quota(node: int) -> Iterator[None]:
    def move(pids: list[int], to: Path) -> None:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                (to / "cgroup.procs").write_text(str(pid))

    group = CPU_GROUPS / f"treadle-slow-{node}"
    group.mkdir()
    try:
        (group / "cpu.cfs_quota_us").write_text("10000")
        move(with_descendants([node]), group)
        yield
    finally:
        move(with_descendants([node]), CPU_GROUPS)
        group.rmdir()


@contextlib.contextmanager
def crowded(node: int) -> Iterator[None]:
    spin = ["taskset", "--cpu-list", str(min(os.sched_getaffinity(node))), "sh", "-c", "while :; do :; done"]
    others = [subprocess.Popen(spin, start_new_session=True) for _ in range(9)]
    try:
        yield
    finally:
        for program in others:
            program.kill()
            program.wait()


def under_fault(fault: str, fleet: Fleet) -> contextlib.AbstractContextManager[None]:
    victim = fleet.members[-1]
    if lasting := {"stopped": slowed, "quota": under_quota, "crowded": crowded}.get(fault):
        return lasting(victim.pid)
    if fault == "slow_link":
        fleet.network.throttle(victim.host, SLOW_LINK_MBIT_S)
    elif fault == "dead":
        fleet.power_off(victim.host)
    elif fault == "all_slow":
        with slowed(*(node.pid for node in fleet.members)):
            time.sleep(ALL_SLOW_FOR_S)
    return contextlib.nullcontext()


def pin(fleet: Fleet) -> None:
    """Confines each node and its workers to one core, for which they then compete as on a small machine."""
    cores = random.sample(sorted(os.sched_getaffinity(0)), len(fleet.members))
    for node, core in zip(fleet.members, cores, strict=True):
        for pid in with_descendants([node.pid]):
            for thread in os.listdir(f"/proc/{pid}/task"):
                os.sched_setaffinity(int(thread), {core})


def run(fault: str, job: Shuffle, args: argparse.Namespace) -> dict:
    with Fleet(networked=True, object_store_memory="3GiB") as fleet:
        homes = fleet.start(NODES_A_JOB * args.jobs)[: args.jobs]
        if not args.unpinned:
            pin(fleet)
        for this_round in "none", fault:
            with contextlib.ExitStack() as stack:
                runs = [stack.enter_context(job.running(home)) for home in homes]
                time.sleep(args.at)
                with under_fault(this_round, fleet):
                    wall_s = max(it.finish() for it in runs)
        counts = [node.metrics() for node in fleet.answering()]
    names = ["found_slow", "transfers_hedged"]
    return {"harm": fault, "wall_s": wall_s} | {
        name: sum(it.get(f"{name}_total", 0) for it in counts) for name in names
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("faults", nargs="*", default=FAULTS)
    parser.add_argument("--jobs", type=int, default=1, help="how many run at once")
    parser.add_argument("--size", type=int, default=2000)
    parser.add_argument("--at", type=float, default=2.5)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--unpinned", action="store_true", help="let every node use any core")
    args = parser.parse_args()
    times: dict[str, list[float]] = {fault: [] for fault in args.faults}
    for _ in range(args.rounds):
        job = Shuffle(args.size, random.randrange(2**32))
        for fault in args.faults:
            report = run(fault, job, args)
            times[fault].append(report["wall_s"])
            print(json.dumps(report), flush=True)
    print(json.dumps(times))


if __name__ == "__main__":
    main()
