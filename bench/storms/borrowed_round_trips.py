"""Measures how long a borrower takes to get one object from its owner, on a cluster that is otherwise idle.

The last line printed is the result, as JSON.
"""

import time

from harness import Report, get, joined, living_nodes, on, parser, percentile

import treadle


@treadle.remote
def successor(number):
    return number + 1


@treadle.remote(num_cpus=0)
class Owner:
    def submit(self, number):
        return [successor.remote(number)]


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--count", type=int, default=2000)
    args = options.parse_args()
    with joined(args):
        report, seconds, values = Report(args), [], []
        owner = on(living_nodes()[-1], Owner).remote()
        for number in range(args.count):
            [borrowed] = get(owner.submit.remote(number))
            started = time.perf_counter()
            values.append(get(borrowed))
            seconds.append(time.perf_counter() - started)
        report.check("every answer is right", values == list(range(1, args.count + 1)))
        report.figure("p50_ms", percentile(seconds, 0.5) * 1000)
        report.figure("p99_ms", percentile(seconds, 0.99) * 1000)
    report.end()


if __name__ == "__main__":
    main()
