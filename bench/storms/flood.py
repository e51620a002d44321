"""The callback flood: 200 processes wait on a million pending tasks, which are held for a minute and released at once.

    python flood.py                    one owner
    python flood.py --owners 100
    python flood.py --fail             the tasks' common input raises, so that a million outcomes come in one instant
    python flood.py --waiters 1        a million refs in one call

The waiters take turns at `wait`, `get`, `as_completed` and futures. One more waits on the same tasks as the first, and
is frozen from before the release until all the others have finished. The last line printed is the result, as JSON.
"""

import concurrent.futures
import os
import signal
import time

from harness import (
    TIMEOUT_S,
    Gate,
    GateBrokeError,
    Report,
    SmallGets,
    get,
    joined,
    living_nodes,
    on,
    parser,
    peak_mib,
    small_objects,
    until,
)
from heartbeats import Heartbeats, total

import treadle
from treadle import _native

GIVE_UP_AFTER_S = 15
RECOVERED_AFTER_S = 5


@treadle.remote
def square(_gate, number):
    return number * number


@treadle.remote(num_cpus=0)
def send_signal(pid, number):
    os.kill(pid, number)


@treadle.remote(num_cpus=0)
class Owner:
    def __init__(self):
        self.refs = {}

    def small_objects(self, count):
        return small_objects(count)

    def submit(self, gate, numbers):
        self.refs[numbers] = [square.remote(gate[0], number) for number in numbers]

    def lend(self, numbers):
        return self.refs[numbers]

    def figures(self):
        return _native.census() | {"peak_mib": peak_mib(), "cpu_s": time.process_time()}


def by_wait(refs):
    treadle.wait(refs, num_returns=len(refs))


def by_get(refs):
    try:
        treadle.get(refs)
    except GateBrokeError:
        by_wait(refs)


def by_as_completed(refs):
    assert sum(1 for _ in treadle.as_completed(refs)) == len(refs)


def by_futures(refs):
    concurrent.futures.wait([ref.future() for ref in refs])


WAYS = [by_wait, by_get, by_as_completed, by_futures]


@treadle.remote(num_cpus=0, max_concurrency=2)
class Waiter:
    def take(self, numbers, *lists):
        self.numbers, self.refs = numbers, [ref for refs in lists for ref in refs]
        return os.getpid()

    def wait(self, way):
        way(self.refs)

    def sees_at_once(self, ready):
        return treadle.wait(ready, timeout=0) == (ready, []) and ready[0].future().done()

    def count_right(self, failed):
        if not failed:
            values = treadle.get(self.refs, timeout=0)
            return sum(value == number * number for value, number in zip(values, self.numbers, strict=True))
        return sum(isinstance(ref.future().exception(timeout=0), GateBrokeError) for ref in self.refs)


def shares(tasks: int, count: int) -> list[range]:
    return [range(tasks * nth // count, tasks * (nth + 1) // count) for nth in range(count)]


def overlap(first: range, second: range) -> range:
    return range(max(first.start, second.start), min(first.stop, second.stop))


def hand_out(args, gate: Gate, owners: list, waiters: list) -> tuple[list[range], list[int]]:
    """Has the owners submit the tasks and pass the refs to the waiters. Returns each waiter's share and its pid."""
    wanted = shares(args.tasks, args.waiters)
    lots = [
        [
            (owner, lot)
            for owner, owned in zip(owners, shares(args.tasks, args.owners), strict=True)
            if (lot := overlap(owned, share))
        ]
        for share in wanted
    ]
    get([owner.submit.remote([gate.ref], lot) for of_waiter in lots for owner, lot in of_waiter])
    wanted, lots = [*wanted, wanted[0]], [*lots, lots[0]]
    taken = [
        waiter.take.remote(share, *(owner.lend.remote(lot) for owner, lot in of_waiter))
        for waiter, share, of_waiter in zip(waiters, wanted, lots, strict=True)
    ]
    return wanted, get(taken)


def await_subscriptions(node: dict, count: int) -> None:
    until(lambda: total([node], "treadle_subscriptions") >= count, f"every wait at {node['Address']} is subscribed")


def await_thawed(wait: treadle.ObjectRef, was_given_up_on: bool) -> None:
    """An actor that was given up on may be unreachable after its thaw, but only for the promised time."""
    recovered_at = time.monotonic() + RECOVERED_AFTER_S
    while True:
        try:
            return treadle.get(wait, timeout=TIMEOUT_S)
        except treadle.exceptions.ActorUnreachableError:
            if not was_given_up_on or time.monotonic() > recovered_at:
                raise
            time.sleep(0.1)


def storm(args, report: Report) -> None:
    # The last node has the frozen waiter and nothing else of note, so that it can be frozen whole.
    *nodes, last = living_nodes()
    gate = Gate()
    owners = [on(nodes[(nth + 1) % len(nodes)], Owner).remote() for nth in range(args.owners)]
    waiters = [on(nodes[nth % len(nodes)], Waiter).remote() for nth in range(args.waiters)]
    waiters.append(on(last, Waiter).remote())
    rows = get([owner.small_objects.remote(SmallGets.OBJECTS // args.owners + 1) for owner in owners])
    heartbeats = Heartbeats((nodes if args.freeze_node else [*nodes, last])[: args.scrape])
    small_gets = SmallGets(nodes[0], [pair for column in zip(*rows, strict=True) for pair in column])

    started = time.monotonic()
    wanted, pids = hand_out(args, gate, owners, waiters)
    waits = [waiter.wait.remote(WAYS[(nth + args.first_way) % len(WAYS)]) for nth, waiter in enumerate(waiters)]
    for nth, node in enumerate(nodes[: args.waiters]):
        await_subscriptions(node, sum(map(len, wanted[nth : args.waiters : len(nodes)])))
    await_subscriptions(last, len(wanted[-1]))
    report.figure("set_up_s", time.monotonic() - started)

    ready = [square.remote(None, 3)]
    get(ready)
    at_once = get([waiter.sees_at_once.remote(ready) for waiter in waiters])
    report.check("a ready object resolves on the spot", all(at_once))
    report.check("no wait ends early", not treadle.wait(waits, timeout=args.hold)[0])

    def signal_frozen(number: int) -> None:
        os.kill(last["Pid"], number) if args.freeze_node else get(on(last, send_signal).remote(pids[-1], number))

    before = get([owner.figures.remote() for owner in owners])
    signal_frozen(signal.SIGSTOP)
    released = time.monotonic()
    try:
        gate.open(broken=args.fail)
        get(waits[:-1])
        report.figure("release_s", time.monotonic() - released)
    finally:
        signal_frozen(signal.SIGCONT)
    down_for_long = time.monotonic() - released > GIVE_UP_AFTER_S - 1
    await_thawed(waits[-1], down_for_long and args.freeze_node and not args.idempotent)
    after = get([owner.figures.remote() for owner in owners])
    small_gets.stop(report)
    heartbeats.stop(report, node_is_down=args.freeze_node, may_give_up=down_for_long)

    right = get([waiter.count_right.remote(args.fail) for waiter in waiters])
    report.check("every waiter has every answer", right[:-1] == list(map(len, wanted[:-1])))
    report.check("the frozen waiter misses nothing", right[-1] == len(wanted[-1]))
    for name in ("messages_sent", "packets_sent", "cpu_s"):
        report.figure(f"release_owner_{name}", sum(it[name] for it in after) - sum(it[name] for it in before))
    report.figure("owner_peak_mib", max(it["peak_mib"] for it in after))


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--tasks", type=int, default=1_000_000)
    options.add_argument("--waiters", type=int, default=200)
    options.add_argument("--owners", type=int, default=1)
    options.add_argument("--hold", type=float, default=60, help="seconds")
    options.add_argument("--fail", action="store_true", help="release the tasks by failing their input")
    options.add_argument("--first-way", type=int, default=0, help="the first waiter's way: wait is 0, get is 1...")
    options.add_argument("--freeze-node", action="store_true", help="freeze that waiter's node, on this machine")
    options.add_argument("--idempotent", action="store_true", help="do not wait 15 s for a frozen node's tasks")
    args = options.parse_args()
    if args.idempotent:
        os.environ["TREADLE_IDEMPOTENT"] = "1"
    if args.freeze_node and args.address:
        options.error("--freeze-node needs a cluster of its own")
    with joined(args):
        report = Report(args)
        storm(args, report)
    report.end()


if __name__ == "__main__":
    main()
