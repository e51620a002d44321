"""The fan-out storm: 50,000 tasks from 40 submitters wait on one object, of 4 KiB and then of 32 MiB.

Each size is run with a tenth of the tasks too, to show that the messages of the object's owner do not grow with them.
The last line printed is the result, as JSON.
"""

import time

import numpy as np
from harness import Gate, Report, get, joined, living_nodes, on, parser, until
from heartbeats import Heartbeats, total

import treadle
from treadle import _native

# The owner may send each node an outcome, the value, and the value again if the node dropped its copy while idle.
MESSAGES_A_NODE = 4
# Each submitter is a borrower, so the owner also sends it the ref and confirms its borrow, and later its release.
MESSAGES_A_SUBMITTER = 4


@treadle.remote
def make(_gate, size):
    return np.arange(size // 8, dtype=np.int64) * 7


@treadle.remote
def pick(values, number):
    return int(values[number * 7919 % len(values)])


@treadle.remote(num_cpus=0)
class Owner:
    def make(self, gate, size):
        return [make.remote(gate[0], size)]

    def messages(self):
        return _native.census()["messages_sent"]


@treadle.remote(num_cpus=0)
class Submitter:
    def submit(self, hot, numbers):
        self.numbers, self.refs = numbers, [pick.remote(hot[0], number) for number in numbers]

    def count_right(self, size):
        values, self.refs = get(self.refs), []
        return sum(value == number * 7919 % (size // 8) * 7 for value, number in zip(values, self.numbers, strict=True))


def storm(report: Report, nodes: list[dict], owner, submitters: list, size: int, tasks: int) -> None:
    name, gate = f"{size >> 10}_kib_{tasks}_tasks", Gate()
    hot = get(owner.make.remote([gate.ref], size))
    messages, fetched = get(owner.messages.remote()), total(nodes, "treadle_fetched_bytes_total")
    get([it.submit.remote(hot, range(nth, tasks, len(submitters))) for nth, it in enumerate(submitters)])
    hosts = nodes[: len(submitters)]
    until(lambda: total(hosts, "treadle_subscriptions") >= len(hosts), "all have subscribed")

    released = time.monotonic()
    gate.open()
    right = sum(get([submitter.count_right.remote(size) for submitter in submitters]))
    report.figure(f"{name}_s", time.monotonic() - released)
    report.check(f"{name}: every task has the right answer", right == tasks)
    messages = get(owner.messages.remote()) - messages
    report.figure(f"{name}_owner_messages", messages)
    most = MESSAGES_A_NODE * len(nodes) + MESSAGES_A_SUBMITTER * len(submitters)
    report.check(f"{name}: the owner sends at most {most} messages", messages <= most)
    fetches = (total(nodes, "treadle_fetched_bytes_total") - fetched) / size
    report.figure(f"{name}_fetches_a_node", fetches / len(nodes), 1.5)


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--tasks", type=int, default=50_000)
    options.add_argument("--submitters", type=int, default=40)
    options.add_argument("--kib", type=int, nargs="+", default=[4, 32 << 10], help="the sizes of the object")
    args = options.parse_args()
    with joined(args):
        report, nodes = Report(args), living_nodes()
        owner = on(nodes[-1], Owner).remote()
        submitters = [on(nodes[nth % len(nodes)], Submitter).remote() for nth in range(args.submitters)]
        heartbeats = Heartbeats(nodes[: args.scrape])
        for kib in args.kib:
            for tasks in (args.tasks // 10, args.tasks):
                storm(report, nodes, owner, submitters, kib << 10, tasks)
        heartbeats.stop(report)
    report.end()


if __name__ == "__main__":
    main()
