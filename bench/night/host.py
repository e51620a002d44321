"""Watches this host's memory and CPU, and its own nodes, from the agreed time until the time is up or it gets SIGTERM.

    python host.py --start TIME --seconds 60 [--metrics URL ...]

One machine that read hundreds of nodes' metrics each second would itself be the slowest of them.
"""

import math
import signal
import sys
import threading
import time
from pathlib import Path

from timetable import BENCH, parser, record, sleep_until

sys.path.append(str(BENCH / "storms"))
from heartbeats import GIVEN_UP, Rounds, growth, p99s_by_window, scrape

EVERY_S = 0.25
SCRAPE_EVERY = 4
ESTABLISHED = "01"


def figure(file: str, name: str) -> int:
    return next(int(line.split()[1]) for line in Path(file).read_text().splitlines() if line.startswith(name))


def idle_s() -> float:
    return float(Path("/proc/uptime").read_text().split()[1])


def of_nodes(rounds: Rounds) -> dict:
    def worst(count_missed: bool) -> float | None:
        p99 = max(map(max, p99s_by_window(rounds, count_missed)))
        return p99 if math.isfinite(p99) else None

    sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    far_ends = [far_end.split(":")[0] for _, _, far_end, state, *_ in sockets if state == ESTABLISHED]
    return {
        "heartbeat_p99_ms": worst(count_missed=True),
        "answered_heartbeat_p99_ms": worst(count_missed=False),
        "peers_suspected": growth(rounds, "treadle_peers_suspected_total"),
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
    rounds = []
    while not available or (not stop.wait(EVERY_S) and time.time() < args.start + args.seconds):
        if len(available) % SCRAPE_EVERY == 0:
            rounds.append((time.monotonic(), [scrape(url) for url in args.metrics]))
        available.append(figure("/proc/meminfo", "MemAvailable"))
    record(
        "host",
        seconds=round(time.time() - args.start, 1),
        idle_core_s=round(idle_s() - idle, 1),
        least_available_mib=min(available) // 1024,
        killed_for_memory=figure("/proc/vmstat", "oom_kill") - kills,
        **(of_nodes(rounds) if args.metrics else {}),
    )


if __name__ == "__main__":
    main()
