"""Watches this host's memory and CPU, from the agreed time until the time is up or it gets SIGTERM.

python host.py --start TIME --seconds 60
"""

import signal
import threading
import time
from pathlib import Path

from timetable import parser, record, sleep_until

EVERY_S = 0.25


def figure(file: str, name: str) -> int:
    return next(int(line.split()[1]) for line in Path(file).read_text().splitlines() if line.startswith(name))


def idle_s() -> float:
    return float(Path("/proc/uptime").read_text().split()[1])


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--seconds", type=float, required=True)
    args = options.parse_args()
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    sleep_until(args.start)
    kills, idle, available = figure("/proc/vmstat", "oom_kill"), idle_s(), []
    while not available or (not stop.wait(EVERY_S) and time.time() < args.start + args.seconds):
        available.append(figure("/proc/meminfo", "MemAvailable"))
    record(
        "host",
        seconds=round(time.time() - args.start, 1),
        idle_core_s=round(idle_s() - idle, 1),
        least_available_mib=min(available) // 1024,
        killed_for_memory=figure("/proc/vmstat", "oom_kill") - kills,
    )


if __name__ == "__main__":
    main()
