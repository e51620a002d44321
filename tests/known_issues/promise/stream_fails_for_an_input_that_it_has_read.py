"""A task has read all of its stream when the only copies of those inputs are destroyed. It must succeed, as it would
with plain arguments. With `--control` it is given plain arguments.
"""

import sys
import time

import treadle
from faultkit import Fleet
from support import MIB, eventually

with Fleet() as fleet:
    [home], [holder] = fleet.start(resources="reader=1"), fleet.start(resources="holder=1")
    has_read, may_end = fleet.folder / "read", fleet.folder / "end"

    @treadle.remote(resources={"reader": 1})
    def read(stream, *values):
        size = sum(map(len, [*stream, *values]))
        has_read.touch()
        while not may_end.exists():
            time.sleep(0.05)
        return size

    with treadle.init(home.address):
        make = treadle.remote(copies=1, max_retries=0, resources={"holder": 1})(lambda: bytes(3 * MIB))
        refs = [make.remote() for _ in range(10)]
        reader = read.remote((), *refs) if "--control" in sys.argv else read.remote(treadle.stream(refs))
        eventually(has_read.exists)
        fleet.restart(holder)
        try:
            treadle.wait([reader], timeout=10)
            may_end.touch()
            has_failed = treadle.get(reader, timeout=60) != 30 * MIB
        except treadle.exceptions.ObjectLostError:
            has_failed = True
print("BUG: a task failed for an input that it had read" if has_failed else "ok: the task succeeded")
sys.exit(int(has_failed))
