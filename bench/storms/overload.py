"""Runs a job that asks for far more than the cluster has, and measures the effect on that job and on others.

    refuse    it submits tasks that cannot start until it is blocked and then refused; the accepted tasks then run
    flood     it submits short tasks without pause, under neighbours.py
    hog       it holds every slot with tasks that compute for an hour, under neighbours.py
    share     it floods while a second job fills the cluster too, and that job's rate is compared with its own alone

The last line printed is the result, as JSON.
"""

import itertools
import json
import multiprocessing
import subprocess
import sys
import time
from collections import deque
from pathlib import Path

from harness import Gate, Report, get, joined, living_nodes, on, parser, peak_mib, until
from heartbeats import Heartbeats, total

import treadle
from treadle.exceptions import BackpressureError

NEIGHBOURS = Path(__file__).parents[1] / "neighbours.py"
NEIGHBOURS_LIMIT_MS = 250
DRIVER_LIMIT_MIB = 1536
# A second job is owed half of the cluster.
SLOWDOWN_LIMIT = 2.5
HOUR_S = 3600
SHARE_TASK_S = 0.02


@treadle.remote
def echo(_gate, number, _padding):
    return number


@treadle.remote
def count_run(_gate, counter, _padding):
    get(counter.note.remote())


@treadle.remote(num_cpus=0)
def open_after(gate, blocker):
    treadle.wait(blocker)
    gate.open()


@treadle.remote
def compute(seconds):
    end = time.thread_time() + seconds
    while time.thread_time() < end:
        pass
    return seconds


@treadle.remote(num_cpus=0)
class RunCounter:
    notes = 0

    def note(self):
        self.notes += 1
        return self.notes


def refuse(args, report: Report, nodes: list[dict]) -> None:
    gate, counter, refs, padding = Gate(), on(nodes[0], RunCounter).remote(), [], bytes(args.argument_bytes)
    # A driver that is being refused cannot call the actor that opens the gate, but it can still cancel a task.
    blocker = echo.remote(gate.ref, 0, b"")
    open_after.remote(gate, [blocker])
    try:
        while peak_mib() < 2 * DRIVER_LIMIT_MIB:
            for number in range(len(refs), len(refs) + 1000):
                asked = time.monotonic()
                refs.append(echo.remote(gate.ref, number, padding))
    except BackpressureError:
        report.figure("refuse_blocked_s", time.monotonic() - asked)
    report.check("the driver is blocked, and then refused", report.get("refuse_blocked_s", 0) > 1)
    try:
        count_run.remote(gate.ref, counter, padding)
        report.check("the next task is refused too", False)
    except BackpressureError:
        pass
    report.figure("refuse_tasks_taken", len(refs))
    report.figure("refuse_driver_mib", peak_mib(), DRIVER_LIMIT_MIB)

    released = time.monotonic()
    treadle.cancel(blocker)
    report.check("every task that was taken runs", get(refs) == list(range(len(refs))))
    report.figure("refuse_drain_s", time.monotonic() - released)
    get(count_run.remote(gate.ref, counter, padding))
    until(lambda: not total(nodes, "treadle_tasks_running") + total(nodes, "treadle_tasks_queued"), "all is quiet")
    report.check("a refused task never runs", get(counter.note.remote()) == 2)
    report.figure("refuse_driver_peak_mib", peak_mib(), DRIVER_LIMIT_MIB)


def flood(seconds: float) -> dict:
    """Submits short tasks without pause, and keeps one ref in a hundred to check the answers."""
    end, kept = time.monotonic() + seconds, deque()
    while time.monotonic() < end:
        kept.append([compute.remote(0.001) for _ in range(100)][-1])
    ready, _ = treadle.wait(list(kept), num_returns=len(kept), timeout=0)
    return {"right": set(get(ready)) == {0.001}, "submitted": 100 * len(kept), "run": 100 * len(ready)}


def hog(seconds: float) -> dict:
    refs = [compute.remote(HOUR_S) for _ in range(4 * int(treadle.cluster_resources()["CPU"]))]
    until(lambda: "CPU" not in treadle.available_resources(), "every slot is taken")
    return {"right": not treadle.wait(refs, timeout=seconds)[0]}


def under_neighbours(args, report: Report, nodes: list[dict], load: str) -> None:
    address = ["--address", nodes[0]["Address"]]
    command = [sys.executable, __file__, *address, "--seconds", str(args.seconds), "--be", load]
    command = [sys.executable, NEIGHBOURS, *address, "--analysts", str(args.analysts), "--", *command]
    *_, job, neighbours = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    job, neighbours = json.loads(job), json.loads(neighbours)
    report.check(f"{load}: its own answers are right", job.pop("right"))
    report.check(f"{load}: no neighbour's task is missed", neighbours["missed"] == 0)
    report.figure(f"{load}_driver_peak_mib", job.pop("peak_mib"), DRIVER_LIMIT_MIB)
    report.figure(f"{load}_neighbours_p99_ms", neighbours["p99_ms"] or float("inf"), NEIGHBOURS_LIMIT_MS)
    report.update({f"{load}_{name}": value for name, value in job.items()})
    report.update({f"{load}_neighbours_{name}": neighbours[name] for name in ("tasks", "p50_ms", "max_ms")})


def flood_for_ever(address: str, flooding) -> None:
    treadle.init(address=address)
    for number in itertools.count():
        compute.remote(SHARE_TASK_S)
        if number == 100_000:
            flooding.set()


def share(args, report: Report, _nodes: list[dict]) -> None:
    count = round(treadle.cluster_resources()["CPU"] * args.seconds / 6 / SHARE_TASK_S)

    def timed() -> float:
        started = time.monotonic()
        report.check(
            "share: the answers are right",
            set(get([compute.remote(SHARE_TASK_S) for _ in range(count)])) == {SHARE_TASK_S},
        )
        return time.monotonic() - started

    alone, context = timed(), multiprocessing.get_context("spawn")
    flooding = context.Event()
    flooder = context.Process(target=flood_for_ever, args=(living_nodes()[0]["Address"], flooding), daemon=True)
    flooder.start()
    until(flooding.is_set, "the other job floods")
    report.figure("share_slowdown", timed() / alone, SLOWDOWN_LIMIT)
    report.check("share: the other job flooded throughout", flooder.is_alive())
    flooder.kill()


LOADS = {"flood": flood, "hog": hog}
CASES = ["refuse", *LOADS, "share"]


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--seconds", type=float, default=30, help="how long each load lasts")
    options.add_argument("--analysts", type=int, default=39)
    options.add_argument("--argument-bytes", type=int, default=0, help="of each task that waits; more fill it sooner")
    options.add_argument("--be", choices=LOADS, help="be that load and nothing else")
    options.add_argument("cases", nargs="*", metavar="CASE", default=CASES, help=", ".join(CASES))
    args = options.parse_args()
    if unknown := set(args.cases) - set(CASES):
        options.error(f"unknown cases: {', '.join(sorted(unknown))}")
    with joined(args):
        if args.be:
            return print(json.dumps(LOADS[args.be](args.seconds) | {"peak_mib": peak_mib()}))
        report, nodes = Report(args), living_nodes()
        heartbeats = Heartbeats(nodes)
        for case in args.cases:
            if case in LOADS:
                under_neighbours(args, report, nodes, case)
            else:
                {"refuse": refuse, "share": share}[case](args, report, nodes)
        heartbeats.stop(report)
    report.end()


if __name__ == "__main__":
    main()
