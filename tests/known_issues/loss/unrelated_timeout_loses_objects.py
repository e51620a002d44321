"""A task puts a large value and hands its ref to an actor, returns the ref of a child that is still running, and ends.
An unrelated task with timeout=1 then overruns. No fault is injected.

Treadle runs that task in the worker that owns both objects, and kills the worker, so the saved value and the child's
result are lost for good. docs/ray.md says only that a task with a timeout is stopped, and journal/owner-death.md says
that a worker which others depend on is kept. Both objects must be readable. With --control the task ends in time.
"""

import os
import sys
import threading
import time

import treadle

VALUE = b"x" * 2_000_000


def finish(status, line):
    print(line, flush=True)
    os._exit(status)


sys.excepthook = lambda kind, error, trace: (
    sys.__excepthook__(kind, error, trace),
    finish(2, f"set-up failed: {error!r}"),
)


@treadle.remote(num_cpus=0)
class Keeper:
    def keep(self, refs):
        self.refs = refs

    def is_right(self):
        return treadle.get(self.refs) == [VALUE]


@treadle.remote(num_cpus=0)
def child():
    time.sleep(8)
    return True


@treadle.remote
def produce(keeper):
    ref = treadle.put(VALUE)
    treadle.wait([ref])
    treadle.get(keeper.keep.remote([ref]))
    result = child.remote()
    treadle.wait([result], timeout=1)
    return [result]


@treadle.remote(timeout=1, max_retries=0)
def unrelated(seconds):
    time.sleep(seconds)


threading.Timer(90, finish, (1, "BUG: hung for 90 s")).start()
treadle.init(num_cpus=1, object_store_memory=100 << 20)
keeper = Keeper.remote()
[result] = treadle.get(produce.remote(keeper))
for _ in range(3):
    treadle.wait([unrelated.remote(0 if "--control" in sys.argv else 60)])
time.sleep(8)
lost = []
for what, ref in (("the saved put", keeper.is_right.remote()), ("the child's result", result)):
    try:
        if not treadle.get(ref):
            finish(1, f"BUG: {what} has other bytes")
    except treadle.exceptions.ObjectLostError as error:
        lost.append(f"{what} ({type(error).__name__}, is_final={error.is_final})")
treadle.shutdown()
finish(*((1, f"BUG: another task's timeout lost {' and '.join(lost)}") if lost else (0, "ok: both were read")))
