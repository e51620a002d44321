"""An actor submits a task whose input, borrowed from the driver, has a ref inside, and it keeps that input's sibling
result. The driver then drops the input, which frees the inner ref, and the node with the task's result is killed.

The task is run again with the freed input's bytes, and its get of the inner ref raises ObjectFreedError inside the user's code. A
rerun must be given working refs or not be started: the promises allow ObjectFreedError only to a process that was
silent for an hour. docs/known-bugs.md lists this as never seen. With --control the driver keeps its refs.
"""

import os
import sys
import tempfile
import threading
import time

import treadle
from treadle.cluster_utils import Cluster
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


def finish(status, line):
    print(line, flush=True)
    os._exit(status)


sys.excepthook = lambda kind, error, trace: (
    sys.__excepthook__(kind, error, trace),
    finish(2, f"set-up failed: {error!r}"),
)


@treadle.remote(resources={"work": 1})
def use(bundle, log):
    try:
        seen = treadle.get(bundle["inner"])[:5].decode()
    except treadle.exceptions.RayError as error:
        seen = type(error).__name__
    with open(log, "a") as file:
        print(seen, file=file)
    return seen * 100_000


@treadle.remote(num_returns=2, resources={"home": 0.1}, copies=1)
def make(boxed):
    return {"inner": boxed[0], "padding": bytes(500_000)}, bytes(2_000_000)


@treadle.remote(num_cpus=0, resources={"home": 0.1})
class Caller:
    def start(self, boxed, log, node):
        self.sibling = boxed[1]
        where = NodeAffinitySchedulingStrategy(node, soft=True)
        self.result = use.options(copies=1, scheduling_strategy=where).remote(boxed[0], log)
        treadle.wait([self.result])

    def read(self):
        try:
            return treadle.get(self.result)[:5]
        except treadle.exceptions.ObjectLostError as error:
            return type(error).__name__


threading.Timer(100, finish, (1, "BUG: hung for 100 s")).start()
with Cluster() as cluster, tempfile.NamedTemporaryFile("r") as log:
    cluster.add_node(resources={"home": 1}, object_store_memory=100 << 20)
    first, second = (cluster.add_node(resources={"work": 1}, object_store_memory=100 << 20) for _ in range(2))
    cluster.wait_for_nodes()
    cluster.connect()
    caller = Caller.remote()
    bundle, sibling = make.remote([treadle.put(b"right" * 100_000)])
    for _ in range(3):
        there = NodeAffinitySchedulingStrategy(second.node_id, soft=False)
        treadle.get(use.options(scheduling_strategy=there).remote(bundle, os.devnull))
    treadle.get(caller.start.remote([bundle, sibling], log.name, first.node_id))
    time.sleep(0.3)
    if "--control" not in sys.argv:
        del bundle
    time.sleep(1)
    cluster.remove_node(first, allow_graceful=False)
    answer = treadle.get(caller.read.remote())
    runs = log.read().split()
if not runs:
    finish(2, "set-up failed: the task never ran")
if set(runs) != {"right"}:
    finish(1, f"BUG: the runs of the task saw {runs}, and its reader got {answer}")
finish(0, f"ok: the runs of the task saw {runs}, and its reader got {answer}")
