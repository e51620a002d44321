"""An actor's call returns eight values, which have a copy on each of two nodes. A bit of the first value is flipped
on one node, and a bit of the second value on the other node.

Each value still has an intact copy, and six have two, so all must be readable: the promises allow a loss only when
every copy of an object was destroyed or damaged. journal/repair-by-holders.md admits that one corrupt piece
invalidates its whole replica. With --control both bits are flipped on the same node.
"""

import os
import random
import sys
import threading
import time

import treadle
from faultkit import Fleet
from faultkit.corruption import flip_in_memory, flip_on_disk

COUNT = 8


def finish(status, line):
    print(line, flush=True)
    os._exit(status)


sys.excepthook = lambda kind, error, trace: (
    sys.__excepthook__(kind, error, trace),
    finish(2, f"set-up failed: {error!r}"),
)


def value(index):
    return random.Random(index).randbytes(100_000)


@treadle.remote(num_cpus=0)
class Maker:
    @treadle.method(num_returns=COUNT)
    def make(self):
        return tuple(value(index) for index in range(COUNT))


@treadle.remote
def is_right(data, index):
    return data == value(index)


def main():
    with Fleet(object_store_memory="100MiB") as fleet:
        nodes = [fleet.start(resources=f'{{"n{index}": 1}}')[0] for index in range(2)]
        treadle.init(address=nodes[0].address)
        maker = Maker.remote()
        refs = maker.make.remote()
        treadle.wait(refs, num_returns=COUNT)
        time.sleep(1)
        for index in range(2):
            node, sample = nodes[0 if "--control" in sys.argv else index], value(index)[5000:5064]
            if not flip_in_memory(node.pid, sample) + flip_on_disk(node.folder, sample):
                return 2, "set-up failed: the bytes were not found"
        lost, deadline = {}, time.monotonic() + 40
        for index, ref in enumerate(refs):
            while True:
                try:
                    if not treadle.get(is_right.options(resources={f"n{index % 2}": 1}).remote(ref, index)):
                        return 1, f"BUG: value {index} has other bytes"
                    break
                except treadle.exceptions.ObjectLostError as error:
                    if error.is_final or time.monotonic() > deadline:
                        lost[index] = error.is_final
                        break
                    time.sleep(0.5)
        treadle.shutdown()
        if lost:
            return (
                1,
                f"BUG: values {sorted(lost)} are lost (final: {all(lost.values())}), though each had an intact copy",
            )
        return 0, "ok: every value was read"


threading.Timer(110, finish, (1, "BUG: hung for 110 s")).start()
finish(*main())
