"""A generator with backpressure has a node's only licence, and its reader is paused until another task has borrowed the licence. Once
the reader is back, the generator must not run beside the borrower. The control does not pause the reader.
"""

import os
import signal
import sys
import time

import treadle
from support import eventually
from support.fleets import connected_fleet

CONTROL = "--control" in sys.argv


@treadle.remote(resources={"licence": 1}, _generator_backpressure_num_objects=2)
def batches():
    yield from range(20)


@treadle.remote(resources={"licence": 1})
def borrow(mark):
    mark.touch()
    time.sleep(600)


@treadle.remote(num_cpus=0)
class Reader:
    def begin(self):
        self.generator = batches.remote()
        next(self.generator)
        return os.getpid()

    def finish(self, mark):
        list(self.generator)
        mark.touch()


with connected_fleet(1, cpus=2, resources="licence=1") as fleet:
    reader, borrowed, finished = Reader.remote(), fleet.folder / "borrowed", fleet.folder / "finished"
    pid = treadle.get(reader.begin.remote())
    borrower = borrow.remote(borrowed)
    if not CONTROL:
        os.kill(pid, signal.SIGSTOP)
        eventually(borrowed.exists, 60)
        os.kill(pid, signal.SIGCONT)
    is_borrowed = borrowed.exists()
    reading, deadline = reader.finish.remote(finished), time.monotonic() + 20
    while not finished.exists() and time.monotonic() < deadline:
        time.sleep(0.1)
    is_shared = is_borrowed and finished.exists() and not treadle.wait([borrower], timeout=0)[0]
print(
    "BUG: a generator and its borrower had the only licence at once" if is_shared else "ok: it had one user at a time"
)
sys.exit(int(is_shared))
