# also: --control
"""A task returns a subclass of `set` that may record the order of its members' addresses. Both nodes that hold the result crash.
Its reader gets a final error, or the same members if a rerun has the same bytes by chance (docs/values.md).

With `--control` the class has no `__iter__`, and the result must be computed again.
"""

import sys
import time

import treadle
from faultkit import Fleet


class Edge:
    def __init__(self, number):
        self.number = number


class Edges(set):
    def __init__(self, members):
        super().__init__(members)
        self.labels = []

    if "--control" not in sys.argv:

        def __iter__(self):
            return iter(list(super().__iter__()))


@treadle.remote(resources={"work": 1})
def edges():
    return Edges(map(Edge, range(50))), bytes(1_000_000)


def main():
    with Fleet() as fleet:
        workers = fleet.start(2, resources="work=2")
        with treadle.init(workers[0].address):
            result = edges.remote()
            treadle.wait([result], fetch_local=False)
            fleet.start()  # It joins only now, so that the copies are on the other two.
            while len(treadle.nodes()) < 3:
                time.sleep(0.1)
            fleet.kill(*workers)
            for worker in workers:
                fleet.restart(worker)
            deadline = time.monotonic() + 60
            while True:
                try:
                    assert {it.number for it in treadle.get(result, timeout=60)[0]} == set(range(50))
                    return None
                except treadle.exceptions.ObjectLostError as error:
                    if error.is_final and "--control" not in sys.argv:
                        return None
                    if error.is_final or time.monotonic() > deadline:
                        return f"the result was not computed again (is_final={error.is_final}): {error}"
                    time.sleep(1)


problem = main()
print(f"BUG: {problem}" if problem else "ok: the result was computed again, or is lost for good as documented")
sys.exit(1 if problem else 0)
