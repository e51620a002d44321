"""An actor whose last handle was dropped inside a reference cycle keeps its CPU, and the next actor waits for ever.

A small object holds an actor's handle and one of its own bound methods, which makes a cycle. The program drops
that object and makes another, whose actor needs the same CPU. The driver allocates nothing while it is blocked in `get`,
so Python's collector never runs unless the runtime asks for it. Ray asks when work waits for resources that actors hold,
and docs/ray.md lists "Refs in reference cycles" as the same, so the second `get` must return. `--control` has no cycle.
"""

import gc
import os
import sys
import time

import treadle

CONTROL = "--control" in sys.argv
PATIENCE_S = 60


@treadle.remote(num_cpus=1)
class Model:
    def predict(self, number):
        return number * 2


class Stage:
    def __init__(self):
        self.model = Model.remote()
        if not CONTROL:
            self.on_done = self.report

    def report(self):
        pass

    def run(self, number):
        return treadle.get(self.model.predict.remote(number), timeout=PATIENCE_S)


def main():
    try:
        treadle.init(num_cpus=1, object_store_memory=100 << 20)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        return 2
    gc.collect()  # The collector stays enabled. This only makes the run the same each time.
    for number in range(3):
        began = time.monotonic()
        try:
            answer = Stage().run(number)
        except treadle.exceptions.GetTimeoutError:
            print(
                f"BUG: actor {number + 1} had not started after {PATIENCE_S} s, behind an actor that nothing refers to"
            )
            return 1
        print(f"actor {number + 1} answered {answer} after {time.monotonic() - began:.1f} s")
    print("ok: each dropped actor made room for the next")
    return 0


if __name__ == "__main__":
    status = main()
    sys.stdout.flush()
    treadle.shutdown()
    os._exit(status)
