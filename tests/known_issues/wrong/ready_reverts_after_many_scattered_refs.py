"""An actor sees a ref ready, drops it, borrows an item of each of 140,000 streams, and takes the first ref out of the
same result again. `wait(timeout=0)` must still report it as ready. The control borrows only a thousand refs in between.
"""

import sys

import treadle

COUNT = 1000 if "--control" in sys.argv else 140_000


@treadle.remote
def fail():
    raise ValueError("expected")


@treadle.remote
def one_item():
    yield 0


@treadle.remote
class Monitor:
    def is_ready(self, boxes, timeout):
        return bool(treadle.wait(treadle.get(boxes[0]), timeout=timeout)[0])

    def borrow(self, refs):
        treadle.get(refs)


def main():
    treadle.init(num_cpus=2, object_store_memory=100 << 20, log_to_driver=False)
    box, monitor = treadle.put([fail.remote()]), Monitor.remote()
    treadle.get(monitor.is_ready.remote([box], 30))
    for _ in range(COUNT // 1000):
        treadle.get(monitor.borrow.remote([next(stream) for stream in [one_item.remote() for _ in range(1000)]]))
    return not treadle.get(monitor.is_ready.remote([box], 0)) and "a ref that was ready is reported as pending"


if __name__ == "__main__":
    problem = main()
    treadle.shutdown()
    print(f"BUG: {problem}" if problem else "ok: the ref stayed ready")
    sys.exit(1 if problem else 0)
