"""1,200 calls, each with one stored input of 500 kB, are queued for an actor whose first call takes 10 s. Its node's
workers may use 300 MiB, and the actor itself needs only one input at a time.

Treadle copies every queued call's input into the actor's process, and then kills the actor for using that memory, so
its state is lost. The calls must wait or be refused (promise 6: overload is refused, not dropped). journal/byte-credit.md
admits that these inputs pile up. With --control the driver sends fifty calls at a time.
"""

import os
import sys
import threading
import time

import treadle
from treadle.cluster_utils import Cluster

COUNT, SIZE = 1200, 500_000


def finish(status, line):
    print(line, flush=True)
    os._exit(status)


sys.excepthook = lambda kind, error, trace: (
    sys.__excepthook__(kind, error, trace),
    finish(2, f"set-up failed: {error!r}"),
)


@treadle.remote(resources={"actor": 1}, num_cpus=0)
class Total:
    total = 0

    def add(self, data, pause):
        time.sleep(pause)
        self.total += len(data)
        return self.total


@treadle.remote(resources={"source": 1}, copies=1)
def make(index):
    return bytes([index % 256]) * SIZE


threading.Timer(110, finish, (1, "BUG: hung for 110 s")).start()
with Cluster() as cluster:
    cluster.add_node(object_store_memory=64 << 20, resources={"source": 1})
    cluster.add_node(object_store_memory=64 << 20, resources={"actor": 1}, memory=300 << 20)
    cluster.connect()
    actor = Total.remote()
    inputs = [make.remote(index) for index in range(COUNT)]
    treadle.wait(inputs, num_returns=COUNT)
    try:
        calls = []
        for index, ref in enumerate(inputs):
            calls.append(actor.add.remote(ref, 0 if index else 10))
            if "--control" in sys.argv and index % 50 == 49:
                treadle.get(calls[-1])
        total = treadle.get(calls)[-1]
        verdict = (0, "ok: every call ran") if total == COUNT * SIZE else (1, f"BUG: the total is {total}")
    except treadle.exceptions.BackpressureError:
        verdict = 0, "ok: the overload was refused"
    except treadle.exceptions.RayActorError as error:
        verdict = 1, f"BUG: {type(error).__name__}: {str(error).partition(' on the node')[0].partition('died: ')[2]}"
finish(*verdict)
