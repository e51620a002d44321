"""A threaded actor loses increments of a global that only one thread writes, when another call brings a new subclass.

Promise: A3 and V1 (an actor keeps its state; reading a value changes nothing else).

Cause: `class_hooks.undone` saves the whole namespace of the base's `__init_subclass__`, which the actor's methods
share, and afterwards puts back whatever differs, whichever thread changed it. The window is as long as the walk over
what the base holds.

With `--control`, the base has no hook.
"""

import sys

import treadle

CONTROL = "--control" in sys.argv
import time  # noqa: E402

TOTAL = 0


class Model:
    kinds = []
    vocabulary = [[number] for number in range(100_000)]

    if not CONTROL:

        def __init_subclass__(cls):
            Model.kinds.append(cls)


@treadle.remote(max_concurrency=2)
class Counter:
    def __init__(self):
        self.is_counting, self.is_done = False, False

    def count(self):
        global TOTAL
        added, self.is_counting = 0, True
        while not self.is_done:
            TOTAL, added = TOTAL + 1, added + 1
            time.sleep(0.001)
        return TOTAL, added

    def accepts(self, model):
        return self.is_counting and isinstance(model, Model | None)

    def stop(self):
        self.is_done = True


with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    counter = Counter.remote()
    counted = counter.count.remote()
    while not treadle.get(counter.accepts.remote(None)):
        pass

    class Linear(Model):
        pass

    treadle.get(counter.accepts.remote(Linear()))
    counter.stop.remote()
    found, wanted = treadle.get(counted)
if found != wanted:
    print(f"BUG: got {found}, where the right answer is {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
