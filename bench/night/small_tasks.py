"""Runs one of neighbours.py's analysts on this host, from the agreed time until the time is up or it gets SIGTERM.

    python small_tasks.py --start TIME --seconds 60 --address HOST:PORT

It records every latency, since percentiles from several hosts cannot be combined.
"""

import math
import queue
import signal
import sys
import threading
import time

from timetable import BENCH, parser, record, sleep_until

sys.path.append(str(BENCH))
import neighbours


def note_when_due(timed: list[tuple[float, float]]) -> None:
    """Wraps the analyst's collector to record when each task was due, which neighbours.py does not report."""
    collect, epoch = neighbours.collect, time.time() - time.monotonic()

    def collect_and_note(ray, ref, number, due, _latencies) -> None:
        latency = []
        collect(ray, ref, number, due, latency)
        timed.append((epoch + due, *latency))

    neighbours.collect = collect_and_note


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--address", required=True)
    options.add_argument("--runtime", choices=["treadle", "ray"], default="treadle")
    options.add_argument("--seconds", type=float, required=True)
    args = options.parse_args()

    started, stop, reports = threading.Barrier(1, lambda: sleep_until(args.start)), threading.Event(), queue.Queue()
    for number in (signal.SIGALRM, signal.SIGTERM):
        signal.signal(number, lambda *_: stop.set())
    signal.setitimer(signal.ITIMER_REAL, args.start + args.seconds - time.time())
    timed = []
    note_when_due(timed)
    neighbours.analyst(args, started, stop, reports)
    timed += [(args.start, refused) for refused in reports.get()]
    record(
        "small_tasks",
        start=args.start,
        due_s=[round(due - args.start, 2) for due, _ in timed],
        ms=[round(it * 1000, 1) if math.isfinite(it) else None for _, it in timed],
    )


if __name__ == "__main__":
    main()
