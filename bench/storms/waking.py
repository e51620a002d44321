"""Measures how soon a waiter wakes after its object is saved, while a million other waits are pending.

    python waking.py --nodes 4                  eight other processes hold the million waits
    python waking.py --nodes 4 --beside         one process holds them, and the timed waiters are its threads
    python waking.py --nodes 4 --in-owner       the owner holds them, and the timed waiters are its threads

An actor returns the time twenty times a second, to calls that the million tasks' owner has made. A thread for each way
of waiting takes those results in turn. The p99 must be under 1 s while the million waits are set up, held and released.
The clocks are compared, so all nodes must be on one machine. The last line printed is the result, as JSON.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from flood import WAYS, shares, square
from harness import Gate, Report, get, joined, living_nodes, on, parser, percentile
from heartbeats import Heartbeats

import treadle

PERIOD_S = 0.05
MOST_TICKS = 4000
LIMIT_MS = 1000


@treadle.remote(num_cpus=0)
class Clock:
    def tick(self):
        time.sleep(PERIOD_S)
        return time.monotonic()


@treadle.remote(num_cpus=0, max_concurrency=4)
class Process:
    """Plays any of the parts: the owner, a holder of waits, or the home of the timed waiters."""

    def start_clock(self, clock):
        return [clock.tick.remote() for _ in range(MOST_TICKS)]

    def submit(self, gate, numbers):
        return [square.remote(gate[0], number) for number in numbers]

    def take(self, refs):
        self.refs = refs

    def wait(self, way):
        way(self.refs)

    def is_right(self, numbers):
        return get(self.refs) == [number * number for number in numbers]

    def start_timing(self, ticks):
        self.stopping, pool = threading.Event(), ThreadPoolExecutor(len(WAYS))
        pending = treadle.wait(ticks, num_returns=len(ticks), timeout=1)[1]
        self.timings = [pool.submit(self.follow, pending, way) for way in WAYS]

    def follow(self, ticks, way):
        wakings = []
        for tick in itertools.takewhile(lambda _: not self.stopping.is_set(), ticks):
            way([tick])
            woke_at = time.monotonic()
            wakings.append((get(tick), woke_at))
        return wakings

    def stop_timing(self):
        self.stopping.set()
        return [waking for timing in self.timings for waking in timing.result()]


def storm(args, report: Report) -> None:
    nodes, gate = living_nodes(), Gate()
    places = itertools.cycle(nodes)
    owner = on(next(places), Process).remote()
    holders = [owner] if args.in_owner else [on(next(places), Process).remote() for _ in range(1 if args.beside else 8)]
    timed = holders[0] if args.beside or args.in_owner else on(next(places), Process).remote()
    heartbeats = Heartbeats(nodes[: args.scrape])
    get(timed.start_timing.remote(owner.start_clock.remote(clock := on(next(places), Clock).remote())))

    times, lots = [time.monotonic()], shares(args.tasks, len(holders))
    get([it.take.remote(owner.submit.remote([gate.ref], lot)) for it, lot in zip(holders, lots, strict=True)])
    waits = [it.wait.remote(WAYS[(nth + args.first_way) % len(WAYS)]) for nth, it in enumerate(holders)]
    times.append(time.monotonic())
    report.check("no wait ends early", not treadle.wait(waits, timeout=args.hold)[0])
    times.append(time.monotonic())
    gate.open()
    get(waits)
    times.append(time.monotonic())
    time.sleep(2)  # A waiter that has fallen behind must catch up, or its worst wakings would not be counted.

    wakings = get(timed.stop_timing.remote())
    heartbeats.stop(report)
    treadle.kill(clock)
    report.check(
        "every answer is right", all(get([it.is_right.remote(lot) for it, lot in zip(holders, lots, strict=True)]))
    )
    for phase, (began, ended) in zip(["set_up", "held", "release"], itertools.pairwise(times), strict=True):
        delays = [1000 * (woke_at - saved_at) for saved_at, woke_at in wakings if began <= woke_at and saved_at < ended]
        report.figure(f"{phase}_s", ended - began)
        report.figure(f"{phase}_waking_p99_ms", percentile(delays, 0.99), LIMIT_MS)


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--tasks", type=int, default=1_000_000)
    options.add_argument("--hold", type=float, default=15, help="seconds")
    options.add_argument("--first-way", type=int, default=0, help="the first holder's way: wait is 0, get is 1...")
    options.add_argument("--beside", action="store_true")
    options.add_argument("--in-owner", action="store_true")
    args = options.parse_args()
    with joined(args):
        report = Report(args)
        storm(args, report)
    report.end()


if __name__ == "__main__":
    main()
