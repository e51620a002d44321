"""A task with max_calls=1 submits a deterministic child and returns the child's ref, so its worker retires with no fault.

Then the two nodes that hold the child's result are killed, while a third is free. The child has the default retries
and no arguments, so its result must be computed again: promise 7 says so, and the exceptions allow a final loss only
for data that cannot be computed again. journal/inheritance.md admits that an inherited record never is. With --control
the driver submits the child itself.
"""

import os
import sys
import threading
import time

import treadle
from treadle.cluster_utils import Cluster

VALUE = b"x" * 2_000_000


def finish(status, line):
    print(line, flush=True)
    os._exit(status)


sys.excepthook = lambda kind, error, trace: (
    sys.__excepthook__(kind, error, trace),
    finish(2, f"set-up failed: {error!r}"),
)


@treadle.remote(resources={"work": 1})
def child():
    return b"x" * 2_000_000


@treadle.remote(max_calls=1, num_cpus=0)
def parent():
    return [child.remote()]


def get_patiently(ref):
    while True:
        try:
            return treadle.get(ref)
        except treadle.exceptions.ObjectLostError as error:
            if error.is_final:
                raise
            time.sleep(1)


threading.Timer(100, finish, (1, "BUG: the result was still unreadable after 100 s")).start()
with Cluster() as cluster:
    options = {"num_cpus": 1, "resources": {"work": 1}, "object_store_memory": 100 << 20}
    holders = [cluster.add_node(**options) for _ in range(2)]
    cluster.connect()
    [ref] = [child.remote()] if "--control" in sys.argv else treadle.get(parent.remote())
    treadle.wait([ref])
    cluster.add_node(**options)
    cluster.wait_for_nodes()
    time.sleep(3)
    for node in holders:
        os.kill(node.pid, 9)
    try:
        verdict = (0, "ok: it was computed again") if get_patiently(ref) == VALUE else (1, "BUG: other bytes")
    except treadle.exceptions.ObjectLostError as error:
        verdict = 1, f"BUG: the result of a deterministic task is lost for good: {type(error).__name__}"
finish(*verdict)
