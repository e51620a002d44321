"""Checks that the API can be called from anywhere without a deadlock, and that an owner works while it holds the GIL.

Threads, destructors, the garbage collector, signal handlers and future callbacks all call get, wait, put and remote
while objects become ready, first in the driver and then in a task. Then the driver holds the GIL for a minute, while
other processes read its objects and wait for its tasks.

If anything hangs, every thread's stack is printed and the status is 1. The last line printed is the result, as JSON.
"""

import collections
import ctypes
import faulthandler
import gc
import itertools
import signal
import threading
import time

from harness import TIMEOUT_S, Gate, Report, SmallGets, get, joined, living_nodes, on, parser, small_objects
from heartbeats import Heartbeats

import treadle

CALLERS = ["thread", "destructor", "collector", "collector_callback", "signal", "future_callback"]
SIGNAL_EVERY_S = 0.002


@treadle.remote
def double(value):
    return value * 2


class ReentrantCallers:
    def __init__(self) -> None:
        self.numbers = itertools.count()
        # Appending is atomic, and a lock of our own would be the very deadlock that is being looked for.
        self.calls: collections.deque[tuple[str, bool]] = collections.deque()
        self.latest = (double.remote(0), 0)

    def call_everything(self, caller: str) -> None:
        number = next(self.numbers)
        # One value in fifty is too large to stay in its owner's memory.
        value = number.to_bytes(100_000, "little") if number % 50 == 0 else number
        try:
            ref = double.remote(treadle.put(value))
            (another, expected), self.latest = self.latest, (ref, value * 2)
            right = treadle.wait([ref])[0] == [ref] and treadle.get([ref, another]) == [value * 2, expected]
        except Exception as error:
            caller, right = f"{caller}: {error!r}", False
        self.calls.append((caller, right))

    def on_collection(self, phase: str, info: dict) -> None:
        if phase == "stop" and info["generation"] == 1:
            self.call_everything("collector_callback")

    def on_signal(self, *_) -> None:
        self.call_everything("signal")
        signal.setitimer(signal.ITIMER_REAL, SIGNAL_EVERY_S)

    def call_until(self, deadline: float) -> None:
        while time.monotonic() < deadline:
            called_back = threading.Event()
            future = double.remote(1).future()
            future.add_done_callback(lambda _: self.call_everything("future_callback"))
            future.add_done_callback(lambda _, event=called_back: event.set())
            CallsWhenDestroyed(self, "destructor")
            in_a_cycle = CallsWhenDestroyed(self, "collector")
            in_a_cycle.cycle = in_a_cycle
            self.call_everything("thread")
            called_back.wait()


class CallsWhenDestroyed:
    def __init__(self, callers: ReentrantCallers, caller: str) -> None:
        self.callers, self.caller, self.ref = callers, caller, double.remote(2)

    def __del__(self) -> None:
        self.callers.call_everything(self.caller)


def run_callers(threads: int, seconds: float) -> collections.Counter:
    """Counts the calls by caller and by whether they were right. It must run in a main thread, for its signals."""
    callers, deadline, thresholds = ReentrantCallers(), time.monotonic() + seconds, gc.get_threshold()
    gc.set_threshold(10, 2, 1000)
    gc.callbacks.append(callers.on_collection)
    signal.signal(signal.SIGALRM, callers.on_signal)
    signal.setitimer(signal.ITIMER_REAL, SIGNAL_EVERY_S)
    others = [threading.Thread(target=callers.call_until, args=(deadline,)) for _ in range(threads)]
    for thread in others:
        thread.start()
    callers.call_until(deadline)
    for thread in others:
        thread.join()
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
    gc.callbacks.remove(callers.on_collection)
    gc.set_threshold(*thresholds)
    gc.collect()
    return collections.Counter(callers.calls)


@treadle.remote(num_cpus=0)
class Borrower:
    def take(self, gate, refs):
        self.gate, self.refs = gate, refs

    def open_and_read(self, delay):
        time.sleep(delay)
        started = time.monotonic()
        self.gate.open()
        return get(self.refs), time.monotonic() - started


def hold_the_gil(args, report: Report, nodes: list[dict]) -> None:
    """The tasks are released, placed, recorded and reported to their borrower while their owner runs no Python."""
    gate, borrower = Gate(), on(nodes[-1], Borrower).remote()
    add = treadle.remote(lambda _gate, number: number + 1)
    get(borrower.take.remote(gate, [add.remote(gate.ref, number) for number in range(1000)]))
    small_gets = SmallGets(nodes[-1], small_objects(SmallGets.OBJECTS))
    read = borrower.open_and_read.remote(args.gil / 10)
    ctypes.PyDLL(None).sleep(args.gil)
    report.check("the borrower is served before the GIL is let go", bool(treadle.wait([read], timeout=0)[0]))
    values, seconds = get(read)
    report.check("the borrower has the right answers", values == list(range(1, 1001)))
    report.figure("gil_borrower_s", seconds)
    small_gets.stop(report, "gil_")


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--threads", type=int, default=32)
    options.add_argument("--seconds", type=float, default=20, help="for the driver, and again for the task")
    options.add_argument("--gil", type=int, default=60, help="how many seconds the driver holds the GIL")
    args = options.parse_args()
    with joined(args):
        report, nodes = Report(args), living_nodes()
        faulthandler.dump_traceback_later(2 * args.seconds + args.gil + TIMEOUT_S, exit=True)
        heartbeats = Heartbeats(nodes)
        in_a_task = treadle.remote(max_retries=0)(run_callers)
        for place, run in (("driver", run_callers), ("task", lambda *sizes: get(in_a_task.remote(*sizes)))):
            calls = run(args.threads, args.seconds)
            report[f"{place}_calls"] = {caller: count for (caller, _), count in calls.items()}
            report.check(f"{place}: every caller calls, and is right", set(calls) == {(it, True) for it in CALLERS})
        hold_the_gil(args, report, nodes)
        heartbeats.stop(report)
    report.end()


if __name__ == "__main__":
    main()
