"""Times the main job in each of its settings against its limits. Every run has a fresh seed and a new driver.

    python bench/main_job.py                  every setting
    python bench/main_job.py nodes_32 puts    some of them

The script prints a line of JSON for each setting. A limit applies to the median, and the first and worst runs are
given too. Only the nodes themselves stay warm between runs, because each run waits until the stores are idle again.
"""

import argparse
import json
import statistics
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import local
from local import BENCH, MIB, TREADLE, output_of, own_bytes

Report = dict[str, Any]

IDLE_MIB = 64
IDLE_WITHIN_SECONDS = 10


class Cluster:
    def __init__(self, address: str) -> None:
        self.address = address
        self.pids = [node["pid"] for node in json.loads("".join(output_of(TREADLE, "status", "--json")))["nodes"]]
        self.idle_after: list[float] = []

    def await_idle(self) -> None:
        started = time.monotonic()
        while (largest := max(map(own_bytes, self.pids)) / MIB) >= IDLE_MIB:
            if time.monotonic() - started > IDLE_WITHIN_SECONDS:
                sys.exit(f"a node still holds {largest:.0f} MiB")
            time.sleep(0.1)
        self.idle_after.append(time.monotonic() - started)

    def shuffle(self, *options: str) -> Report:
        report = shuffle("--address", self.address, *options)
        self.await_idle()
        return report


@contextmanager
def cluster(nodes: int) -> Iterator[Cluster]:
    with local.cluster(nodes) as address:
        yield Cluster(address)


def shuffle(*options: str) -> Report:
    report: Report = json.loads(output_of(sys.executable, BENCH / "shuffle.py", *options)[-1])
    assert report["correct"], report
    return report


def summary(reports: list[Report], ratios: list[float], limit: float) -> Report:
    median = round(statistics.median(ratios), 2)
    return {
        "median": median,
        "limit": limit,
        "met": median <= limit,
        "first": round(ratios[0], 2),
        "worst": round(max(ratios), 2),
        "wall_s": [report["wall_s"] for report in reports],
        "floor_s": [report["floor_s"] for report in reports],
        "driver_mib": max(report["driver_peak_mib"] for report in reports),
    }


def against_floor(reports: list[Report], limit: float) -> Report:
    return summary(reports, [report["times_floor"] for report in reports], limit)


def embedded(runs: int) -> Report:
    with local.cluster(0):
        return against_floor([shuffle() for _ in range(runs)], 3)


def on_nodes(nodes: int, runs: int, limit: float) -> Report:
    with cluster(nodes) as running:
        reports = [running.shuffle() for _ in range(runs)]
        return against_floor(reports, limit) | {"idle_after_s": round(max(running.idle_after), 1)}


def against_plain(runs: int, limit: float, options: list[str], plain: list[str], work: float = 1) -> Report:
    """Alternates runs with the `plain` options and with `options`, and compares their times for each unit of `work`."""
    with cluster(32) as running:
        pairs = [(running.shuffle(*plain), running.shuffle(*options)) for _ in range(runs)]
    ratios = [other["wall_s"] / work / base["wall_s"] for base, other in pairs]
    return summary([other for _, other in pairs], ratios, limit) | {"plain_s": [base["wall_s"] for base, _ in pairs]}


def among_neighbours(runs: int) -> Report:
    with cluster(32) as running:
        one = f"{sys.executable} {BENCH / 'shuffle.py'} --address {running.address}"
        back_to_back = ["sh", "-ec", "; ".join([one] * runs)]
        alone = [json.loads(line) for line in output_of(*back_to_back)]
        lines = output_of(sys.executable, BENCH / "neighbours.py", "--address", running.address, "--", *back_to_back)
    *reports, theirs = map(json.loads, lines)
    usual = statistics.median(report["wall_s"] for report in alone)
    result = summary(reports, [report["wall_s"] / usual for report in reports], 1.3)
    unharmed = theirs["missed"] == 0 and theirs["p99_ms"] < 100
    return result | {"met": result["met"] and unharmed, "plain_s": usual, "neighbours": theirs}


SMALL_PIECES = ["--mean-bytes", "512"]
SETTINGS: dict[str, Callable[[int], Report]] = {
    "embedded": embedded,
    "nodes_32": lambda runs: on_nodes(32, runs, 4),
    "nodes_400": lambda runs: on_nodes(400, runs, 7),
    "barrier": lambda runs: against_plain(runs, 1.6, ["--barrier"], []),
    "puts": lambda runs: against_plain(runs, 4, ["--form", "puts"], []),
    "size_5000": lambda runs: against_plain(runs, 1.3, ["--size", "5000", *SMALL_PIECES], SMALL_PIECES, 2.5**2),
    "neighbours": among_neighbours,
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("settings", nargs="*", metavar="SETTING", help=", ".join(SETTINGS))
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    if unknown := set(args.settings) - set(SETTINGS):
        parser.error(f"unknown settings: {', '.join(sorted(unknown))}")

    all_met = True
    for name in args.settings or SETTINGS:
        report = SETTINGS[name](args.runs)
        all_met &= report["met"]
        print(json.dumps({"setting": name} | report, separators=(",", ":")), flush=True)
    return 0 if all_met else 1


if __name__ == "__main__":
    sys.exit(main())
