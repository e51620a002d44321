"""Measures what the main job costs the nodes that serve it: CPU seconds, page faults, packets and bytes spilled.

    python node_cost.py                          ten nodes like one-core machines of 4 GiB, as in the analysts' night
    python node_cost.py --nodes 400 --pause 1    one job after another on a large cluster

Each job prints one line of JSON. The driver's node is shown apart from the median of the others. Each node has its own
loopback address, so the cluster takes them for separate machines. Only TCP packets are counted, by `ss`.

Any further options are passed to shuffle.py.
"""

import argparse
import contextlib
import json
import os
import re
import statistics
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
from local import MIB, TREADLE, output_of

TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
STARTS_AT_ONCE = 8


@contextlib.contextmanager
def machines(count: int, *node_options: str) -> Iterator[tuple[str, list[psutil.Process]]]:
    """Starts the nodes, and yields the first node's address and all the nodes' processes, with that node first."""

    def start(nth: int, *options: str) -> str:
        listen = f"--listen=127.1.{nth // 200}.{nth % 200 + 1}"
        return output_of(TREADLE, "up", "--cpus=1", *node_options, listen, *options)[-1]

    with tempfile.TemporaryDirectory(prefix="treadle-") as home, ThreadPoolExecutor(STARTS_AT_ONCE) as pool:
        os.environ["TREADLE_HOME"] = home
        try:
            first = start(0)
            list(pool.map(lambda nth: start(nth, f"--join={first}"), range(1, count)))
            entries = [json.loads(path.read_text()) for path in Path(home).glob("*.json")]
            yield first, [psutil.Process(it["pid"]) for it in sorted(entries, key=lambda it: it["address"] != first)]
        finally:
            output_of(TREADLE, "down")


def pin(nodes: list[psutil.Process]) -> None:
    """Gives each node one core, which it shares with its workers."""
    cores = sorted(os.sched_getaffinity(0), reverse=True)
    for nth, node in enumerate(nodes):
        for process in (node, *node.children(recursive=True)):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, {cores[nth % len(cores)]})


def usage(node: psutil.Process) -> Counter:
    """Returns what a node and its workers have used so far. Workers that have ended are counted with their parent."""
    used = Counter()
    for process in (node, *node.children(recursive=True)):
        with contextlib.suppress(OSError):
            stat = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
            name = "node" if process is node else "workers"
            used[f"{name}_cpu_s"] += sum(map(int, stat[11:15])) / TICKS_A_SECOND
            used[f"{name}_faults"] += int(stat[7]) + int(stat[8])
    used["spilled_mib"] = node.io_counters().write_bytes / MIB
    return used


def traffic() -> dict[int, Counter]:
    """Returns, for each pid, what the process's open connections have carried in both directions."""
    carried = defaultdict(Counter)
    for line in output_of("ss", "--tcp", "--info", "--processes", "--numeric", "--oneline"):
        for pid in re.findall(r"pid=(\d+)", line):
            carried[int(pid)].update(
                links=1,
                packets=sum(map(int, re.findall(r" segs_(?:in|out):(\d+)", line))),
                data_packets=sum(map(int, re.findall(r" data_segs_(?:in|out):(\d+)", line))),
                traffic_mib=sum(map(int, re.findall(r" bytes_(?:sent|received):(\d+)", line))) / MIB,
            )
    return carried


def totals(nodes: list[psutil.Process]) -> list[dict]:
    carried = traffic()
    return [defaultdict(int, {**usage(node), **carried[node.pid]}) for node in nodes]


def measure_job(nodes: list[psutil.Process], options: list[str]) -> dict:
    before = totals(nodes)
    job = json.loads(output_of(sys.executable, "shuffle.py", *options)[-1])
    costs = [{name: new[name] - old[name] for name in new} for old, new in zip(before, totals(nodes), strict=True)]
    return {name: job[name] for name in ("wall_s", "release_s", "driver_cpu_s", "correct") if name in job} | {
        "drivers_node": {name: round(value, 2) for name, value in costs[0].items()},
        "median_node": {name: round(statistics.median(cost[name] for cost in costs[1:]), 2) for name in costs[0]},
        "all_cpu_s": round(sum(cost["node_cpu_s"] + cost["workers_cpu_s"] for cost in costs), 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--store", default="1580MiB", help="each node's; the default is what a 4 GiB machine gives")
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--pause", type=float, default=4, help="seconds before each job")
    parser.add_argument("--pin", action="store_true", help="keep each node and its workers to one core")
    parser.add_argument("--warm", action="store_true", help="obtain the store in advance, as a real machine does")
    args, passed_on = parser.parse_known_args()
    warm = [f"--warm-memory={args.store}"] if args.warm else []
    with machines(args.nodes, f"--object-store-memory={args.store}", *warm) as (address, nodes):
        if args.pin:
            pin(nodes)
        for _ in range(args.jobs):
            time.sleep(args.pause)
            print(json.dumps(measure_job(nodes, [f"--address={address}", *passed_on])), flush=True)


if __name__ == "__main__":
    main()
