"""Checks the answers of one run and summarises it, from the lines that its programs printed on all the hosts.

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

from timeline import of_cluster
from timetable import BENCH

sys.path.append(str(BENCH))
from neighbours import percentile_ms
from shuffle import Job, digest, oracle

HEARTBEAT_LIMIT_MS = 100
MOST_HOSTS_NAMED = 5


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
        "data_bytes": sum(job.maps * job.reduces * job.mean_bytes for job in jobs),
        "last_launched": max(it["launched"] for it in lines),
        "median_s": round(median(seconds), 3) if seconds else None,
        "driver_peak_mib": max((it["driver_peak_mib"] for it in ended), default=None),
    } | (by_the_outside_clock(lines) if "due" in lines[0] else {})


def by_the_outside_clock(lines: list[dict]) -> dict:
    """From the agreed start until a job's process has exited. A night with a failed job has no time."""
    start, by_kind = min(it["due"] for it in lines), defaultdict(list)
    for it in lines:
        kind = "failed" if "failed" in it else f"{it['maps']} x {it['mean_bytes']}"
        by_kind[kind if it["due"] == start else f"{kind}, later"].append(round(it["exited"] - it["due"], 2))
    night_s = max(it["exited"] for it in lines if it["due"] == start) - start
    return {
        "night_s": None if any("failed" in it for it in lines) else round(night_s, 2),
        "until_exit_s": {kind: sorted(seconds) for kind, seconds in by_kind.items()},
    }


def spread(ms: list[float | None]) -> dict:
    seconds = sorted(math.inf if it is None else it / 1000 for it in ms)
    shares = {"p50_ms": 0.5, "p99_ms": 0.99, "max_ms": 1.0} if ms else {}
    counts = {"tasks": len(seconds), "missed": seconds.count(math.inf)}
    return counts | {name: percentile_ms(seconds, share) for name, share in shares.items()}


def of_small_tasks(lines: list[dict]) -> dict:
    return {"drivers": len(lines)} | spread([ms for it in lines for ms in it["ms"]])


def of_small_tasks_beside(lines: list[dict], jobs: list[dict]) -> dict:
    """Summarises only the small tasks that were due while a job ran, so that idle time does not flatter the result."""
    timed = [(it["start"] + due, ms) for it in lines for due, ms in zip(it["due_s"], it["ms"], strict=True)]
    beside = [ms for due, ms in timed if any(job["launched"] <= due <= job["exited"] for job in jobs)]
    sent_until = min(it["start"] + max(it["due_s"]) for it in lines)
    return spread(beside) | {"outlasted_the_jobs": sent_until >= max(job["exited"] for job in jobs)}


def of_rounds(lines: list[dict]) -> dict:
    rounds = sorted({it["round"] for it in lines})
    return {"slowest_host_s": [max(it["seconds"] for it in lines if it["round"] == nth) for nth in rounds]}


def of_exchange(lines: list[dict]) -> dict:
    """Links are counted at both ends. A round is whole only if every link carried its share."""
    if "peers" not in lines[0]:
        return of_rounds(lines)
    rounds = [[it for it in lines if it["round"] == nth] for nth in sorted({it["round"] for it in lines})]
    counts = {name: [sum(it[name] for it in of) for of in rounds] for name in ("peers", "unopened", "unfinished")}
    return of_rounds(lines) | {
        "median_host_s": [round(median(it["seconds"] for it in of), 3) for of in rounds],
        "hosts": list(map(len, rounds)),
        "whole": [not any(it["unopened"] or it["unfinished"] for it in of) for of in rounds],
        **counts,
    }


def of_hosts(lines: list[dict]) -> dict:
    return {
        "hosts": len(lines),
        "least_available_mib": min(it["least_available_mib"] for it in lines),
        "killed_for_memory": sum(it["killed_for_memory"] for it in lines),
    } | of_nodes([it for it in lines if "peers" in it])


def of_nodes(lines: list[dict]) -> dict:
    """A heartbeat's p99 is the upper edge of its bucket, or null if it is beyond them all or a node was down."""
    if not lines:
        return {}
    counts = ["peers_suspected", "peers_given_up", "heartbeats_answered", "heartbeats_slow", "heartbeats_missed"]
    counts += ["heartbeats_handled", "heartbeats_handled_late", "heartbeats_dropped", "failed_scrapes"]
    counts += ["found_slow", "transfers_hedged", "pushed_bytes", "fetched_bytes", "workers_killed_for_memory"]
    counts += ["spills_failed"]
    summary = {name: sum(it[name] for it in lines) for name in counts if name in lines[0]}
    summary["stood_still"] = sum(it["stood_still"]["ms"] > HEARTBEAT_LIMIT_MS for it in lines if "stood_still" in it)
    for name in ("connections", "peers"):
        summary[name] = {"median": median(it[name] for it in lines), "most": max(it[name] for it in lines)}
    for name in ("heartbeat_handling_p99_ms", "heartbeat_p99_ms", "answered_heartbeat_p99_ms"):
        if name not in lines[0]:
            continue
        figures = {it["host"]: math.inf if it[name] is None else it[name] for it in lines}
        worst = max(figures, key=figures.get)
        over = [host for host, figure in figures.items() if figure > HEARTBEAT_LIMIT_MS]
        summary[name] = {"worst": figures[worst] if math.isfinite(figures[worst]) else None, "on": worst}
        summary[name] |= {"over": len(over), "first_over": over[:MOST_HOSTS_NAMED]}
    return summary


def of_harms(lines: list[dict]) -> list[dict]:
    times = defaultdict(list)
    for line in lines:
        times[line["what"]].append(line["at"])
    return [{"what": what, "hosts": len(at), "from": min(at), "to": max(at)} for what, at in times.items()]


def of_latecomers(lines: list[dict]) -> dict:
    return {"hosts": len(lines), "most_s": max(it["seconds"] for it in lines)}


SUMS = {
    "late": of_latecomers,
    "job": of_jobs,
    "small_tasks": of_small_tasks,
    "refs": of_rounds,
    "exchange": of_exchange,
    "grid_exchange": of_exchange,
    "host": of_hosts,
    "timeline": lambda lines: of_cluster([{name: it[name] for name in it.keys() - {"host"}} for it in lines]),
    "own_python": lambda lines: {"median_host_s": median(it["seconds"] for it in lines)},
    "harm": of_harms,
}


def main() -> int:
    kinds = defaultdict(list)
    with fileinput.input(openhook=fileinput.hook_compressed, encoding="utf-8") as lines:
        for line in map(json.loads, lines):
            kinds[line.pop("kind", "storm")].append(line)
    summary = {kind: SUMS.get(kind, list)(lines) for kind, lines in kinds.items()}
    if kinds["job"] and kinds["small_tasks"] and "due_s" in kinds["small_tasks"][0]:
        summary["small_tasks_beside_jobs"] = of_small_tasks_beside(kinds["small_tasks"], kinds["job"])
    if "own_python" in summary and all(summary["exchange"]["whole"]):
        exchange_s = min(summary["exchange"]["median_host_s"])
        summary["floor_s"] = round(exchange_s + summary["own_python"]["median_host_s"], 1)
    print(json.dumps(summary))
    return int("job" in summary and summary["job"]["right"] < summary["job"]["run"])


if __name__ == "__main__":
    sys.exit(main())
