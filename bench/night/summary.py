"""Checks the answers of one run and sums it up, from the lines that its programs printed on all the hosts.

    python summary.py FILE ...

Run it on a large machine: it computes each job's right answer. It ends with status 1 if any job was wrong or failed.
"""

import fileinput
import json
import math
import sys
from collections import defaultdict
from functools import cache
from statistics import median

from timetable import BENCH

sys.path.append(str(BENCH))
from neighbours import percentile_ms
from shuffle import Job, digest, oracle


@cache
def right_digest(job: Job) -> str:
    return digest(oracle(job)[0])


def of_jobs(lines: list[dict]) -> dict:
    ended = sorted((it for it in lines if "failed" not in it), key=lambda it: it["launched"])
    jobs = [Job(it["maps"], it["reduces"], it["mean_bytes"], it["seed"]) for it in ended]
    seconds = [it["wall_s"] for it in ended]
    return {
        "run": len(lines),
        "right": sum(it["digest"] == right_digest(job) for it, job in zip(ended, jobs, strict=True)),
        "seconds": seconds,
        "median_s": round(median(seconds), 3) if seconds else None,
        "driver_peak_mib": max((it["driver_peak_mib"] for it in ended), default=None),
    }


def of_small_tasks(lines: list[dict]) -> dict:
    seconds = sorted(math.inf if ms is None else ms / 1000 for it in lines for ms in it["ms"])
    shares = {"p50_ms": 0.5, "p99_ms": 0.99, "max_ms": 1.0}
    counts = {"drivers": len(lines), "tasks": len(seconds), "missed": seconds.count(math.inf)}
    return counts | {name: percentile_ms(seconds, share) for name, share in shares.items()}


def of_rounds(lines: list[dict]) -> dict:
    rounds = sorted({it["round"] for it in lines})
    return {"slowest_host_s": [max(it["seconds"] for it in lines if it["round"] == nth) for nth in rounds]}


def of_hosts(lines: list[dict]) -> dict:
    return {
        "hosts": len(lines),
        "least_available_mib": min(it["least_available_mib"] for it in lines),
        "killed_for_memory": sum(it["killed_for_memory"] for it in lines),
    }


SUMS = {"job": of_jobs, "small_tasks": of_small_tasks, "refs": of_rounds, "exchange": of_rounds, "host": of_hosts}


def main() -> int:
    kinds = defaultdict(list)
    with fileinput.input(openhook=fileinput.hook_compressed, encoding="utf-8") as lines:
        for line in map(json.loads, lines):
            kinds[line.pop("kind", "storm")].append(line)
    summary = {kind: SUMS.get(kind, list)(lines) for kind, lines in kinds.items()}
    print(json.dumps(summary))
    return int("job" in summary and summary["job"]["right"] < summary["job"]["run"])


if __name__ == "__main__":
    sys.exit(main())
