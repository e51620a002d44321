"""A deterministic generator with num_returns="dynamic" yields a value, and the two nodes that hold it are killed.

Promise 7 of docs/promises.md says that Treadle computes again whatever can be computed again, so `get` must give the value.
docs/known-bugs.md lists this. With --control a plain task returns the value.
"""

import os
import random
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.exceptions import ObjectLostError

CONTROL = "--control" in sys.argv


def table(seed):
    return random.Random(seed).randbytes(300_000)


@treadle.remote
def plain():
    return table(7)


@treadle.remote
def generator():
    yield table(7)


def submit():
    if CONTROL:
        return plain.remote(), None
    stream = treadle.get(generator.options(num_returns="dynamic").remote())
    return list(stream)[0], stream


def run(fleet):
    (home,) = fleet.start(1, cpus=0)
    workers = fleet.start(3)
    treadle.init(home.address)
    ref, kept = submit()
    assert treadle.wait([ref], timeout=30)[0]
    time.sleep(1)

    # Only the result is this large, so this finds the nodes that hold it.
    holders = [node for node in [home, *workers] if node.metrics()["store_memory_bytes"] >= 300_000]
    assert len(holders) == 2
    fleet.kill(*holders)
    fleet.start(2)
    deadline = time.monotonic() + 40
    try:
        while True:
            try:
                is_right = treadle.get(ref, timeout=40) == table(7)
                return (0, "ok: it was computed again") if is_right else (1, "BUG: the value is wrong")
            except ObjectLostError as error:
                if error.is_final or time.monotonic() > deadline:
                    return 1, f"BUG: the item was not computed again: {type(error).__name__}, is_final={error.is_final}"
                time.sleep(1)
    finally:
        treadle.shutdown()


if __name__ == "__main__":
    code, line = 2, "the set-up failed"
    try:
        with Fleet(cpus=2, object_store_memory="64MiB") as fleet:
            code, line = run(fleet)
    except Exception:
        traceback.print_exc()
    print(line, flush=True)
    os._exit(code)
