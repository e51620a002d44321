"""Watches this host and its own nodes, from the agreed time until the time is up or it gets SIGTERM.

    python host.py --start TIME --seconds 60 [--metrics URL ...]

Each host watches itself, because one machine that scraped hundreds of nodes each second would become the slowest.
"""

import math
import os
import signal
import sys
import threading
import time
from itertools import pairwise
from pathlib import Path

from machine import FIRST_HTTP_PORT, FIRST_PORT
from timeline import follow_until
from timetable import BENCH, parser, record, sleep_until

sys.path.append(str(BENCH / "storms"))
from heartbeats import (
    ANSWERED_ROUND_TRIP,
    DROPPED,
    GIVEN_UP,
    HANDLING,
    LIMIT_MS,
    MISSED,
    ROUND_TRIP,
    SCRAPE_EVERY_S,
    Latency,
    Rounds,
    growth,
    p99s_by_window,
    scrape,
)

EVERY_S = 0.25
ESTABLISHED = "01"
ANSWERED = "treadle_heartbeat_rtt_seconds_count"
MOST_MOMENTS = 20


def figure(file: str, name: str) -> int:
    return next(int(line.split()[1]) for line in Path(file).read_text().splitlines() if line.startswith(name))


def idle_s() -> float:
    return float(Path("/proc/uptime").read_text().split()[1])


def stolen_s() -> float:
    """Returns how long this virtual machine has been kept waiting for its cores."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def is_a_nodes(end: str) -> bool:
    return FIRST_PORT <= int(end.split(":")[1], 16) < FIRST_HTTP_PORT


def scrape_until(stop: threading.Event, urls: list[str], rounds: Rounds) -> None:
    while len(rounds) < 2 or not stop.is_set():
        rounds.append((time.monotonic(), [scrape(url) for url in urls]))
        stop.wait(SCRAPE_EVERY_S)


def slow_heartbeats(rounds: Rounds, latency: Latency = ROUND_TRIP) -> int:
    in_time = f'{latency.histogram}_bucket{{le="{LIMIT_MS / 1000}"}}'
    return round(growth(rounds, f"{latency.histogram}_count") - growth(rounds, in_time))


def troubled_seconds(rounds: Rounds) -> list[int]:
    """Returns the seconds with slow or missed heartbeats. Hosts that share one were probably slow to each other."""
    troubled = (pair for pair in map(list, pairwise(rounds)) if slow_heartbeats(pair) or growth(pair, MISSED))
    return [round(ended - rounds[0][0]) for _, (ended, _) in troubled][:MOST_MOMENTS]


def of_nodes(rounds: Rounds) -> dict:
    def worst(latency: Latency) -> float | None:
        p99 = max(map(max, p99s_by_window(rounds, latency)))
        return p99 if math.isfinite(p99) else None

    def worst_at_s(latency: Latency) -> int:
        windows = list(map(max, p99s_by_window(rounds, latency)))
        return round(rounds[windows.index(max(windows))][0] - rounds[0][0])

    sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    links = [(near, far) for _, near, far, state, *_ in sockets if state == ESTABLISHED]
    far_ends = [far.split(":")[0] for near, far in links if is_a_nodes(near) or is_a_nodes(far)]
    return {
        "heartbeat_handling_p99_ms": worst(HANDLING),
        "worst_handling_window_at_s": worst_at_s(HANDLING),
        "heartbeats_handled": growth(rounds, f"{HANDLING.histogram}_count"),
        "heartbeats_handled_late": slow_heartbeats(rounds, HANDLING),
        "heartbeats_dropped": growth(rounds, DROPPED),
        "failed_scrapes": sum(not sample for _, samples in rounds for sample in samples),
        "heartbeat_p99_ms": worst(ROUND_TRIP),
        "answered_heartbeat_p99_ms": worst(ANSWERED_ROUND_TRIP),
        "worst_window_at_s": worst_at_s(ROUND_TRIP),
        "heartbeats_answered": growth(rounds, ANSWERED),
        "heartbeats_slow": slow_heartbeats(rounds),
        "heartbeats_missed": growth(rounds, MISSED),
        "troubled_at_s": troubled_seconds(rounds),
        "peers_suspected": growth(rounds, "treadle_peers_suspected_total"),
        "found_slow": growth(rounds, "treadle_found_slow_total"),
        "transfers_hedged": growth(rounds, "treadle_transfers_hedged_total"),
        "pushed_bytes": growth(rounds, "treadle_pushed_bytes_total"),
        "fetched_bytes": growth(rounds, "treadle_fetched_bytes_total"),
        "workers_killed_for_memory": growth(rounds, "treadle_workers_killed_for_memory_total"),
        "spills_failed": growth(rounds, "treadle_spills_failed_total"),
        "peers_given_up": growth(rounds, GIVEN_UP),
        "connections": len(far_ends),
        "peers": len(set(far_ends)),
    }


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--seconds", type=float, required=True)
    options.add_argument("--metrics", nargs="*", default=[], metavar="URL")
    args = options.parse_args()
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    sleep_until(args.start)
    kills, idle, available = figure("/proc/vmstat", "oom_kill"), idle_s(), []
    rounds, looks, timeline = [], [], {}
    scraper = threading.Thread(target=scrape_until, args=(stop, args.metrics, rounds))
    follower = threading.Thread(
        target=follow_until, args=(stop, args.start, timeline, lambda: rounds[-1][1] if rounds else [])
    )
    scraper.start()
    follower.start()
    while len(available) < 2 or (not stop.wait(EVERY_S) and time.time() < args.start + args.seconds):
        looks.append((time.time() - args.start, stolen_s()))
        available.append(figure("/proc/meminfo", "MemAvailable"))
    stop.set()
    scraper.join()
    follower.join()
    record("timeline", **timeline)
    gap, at = max((later - earlier, earlier) for (earlier, _), (later, _) in pairwise(looks))
    record(
        "host",
        seconds=round(time.time() - args.start, 1),
        idle_core_s=round(idle_s() - idle, 1),
        stolen_core_s=round(looks[-1][1] - looks[0][1], 2),
        stood_still={"ms": round((gap - EVERY_S) * 1000), "at_s": round(at, 1)},
        least_available_mib=min(available) // 1024,
        killed_for_memory=figure("/proc/vmstat", "oom_kill") - kills,
        **(of_nodes(rounds) if args.metrics else {}),
    )


if __name__ == "__main__":
    main()
