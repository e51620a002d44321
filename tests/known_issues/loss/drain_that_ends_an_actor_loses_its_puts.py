# also: --task
# also: --finished
"""An actor puts a large value, which gets two copies, and hands the ref to an actor on another node. The first actor's
node is then drained, and the drain ends that actor when its time is up. With --task a running task takes its place,
and with --finished a task that returns as soon as it has passed the ref on.

`treadle drain` exits with 0, and the value is lost for good although its copies were moved. docs/sharing.md says that
a drain loses no objects, and docs/cluster.md says that the command fails if objects were lost with the node. So the
value must be readable. With --control the actor exits by itself before the drain.
"""

import os
import subprocess
import sys
import threading
import time

import treadle
from faultkit import Fleet

VALUE = b"v" * 2_000_000


def finish(status, line):
    print(line, flush=True)
    os._exit(status)


sys.excepthook = lambda kind, error, trace: (
    sys.__excepthook__(kind, error, trace),
    finish(2, f"set-up failed: {error!r}"),
)


@treadle.remote(num_cpus=0, resources={"stays": 1})
class Keeper:
    refs = None

    def keep(self, refs):
        self.refs = self.refs or refs

    def has_refs(self):
        return self.refs is not None

    def is_right(self):
        return treadle.get(self.refs) == [VALUE]


def publish(keeper):
    ref = treadle.put(VALUE)
    treadle.wait([ref])
    treadle.get(keeper.keep.remote([ref]))


@treadle.remote(resources={"leaves": 1})
class Producer:
    def produce(self, keeper):
        publish(keeper)

    def end(self):
        treadle.actor.exit_actor()


@treadle.remote(resources={"leaves": 1})
def long_task(keeper):
    publish(keeper)
    time.sleep(0 if "--finished" in sys.argv else 60)


def main():
    with Fleet(object_store_memory="64MiB") as fleet:
        [stays] = fleet.start(resources='{"stays": 1}')
        fleet.start()
        [leaves] = fleet.start(resources='{"leaves": 1}')
        treadle.init(address=stays.address)
        keeper = Keeper.remote()
        if "--task" in sys.argv or "--finished" in sys.argv:
            running = long_task.remote(keeper)  # noqa: F841
        else:
            producer = Producer.remote()
            treadle.get(producer.produce.remote(keeper))
            if "--control" in sys.argv:
                treadle.wait([producer.end.remote()])
        while not treadle.get(keeper.has_refs.remote()):
            time.sleep(0.1)
        command = ["treadle", "drain", leaves.address, f"--address={stays.address}", "--timeout=5"]
        status = subprocess.run(command, capture_output=True).returncode
        time.sleep(10)
        try:
            verdict = (
                (0, "ok: the value is there") if treadle.get(keeper.is_right.remote()) else (1, "BUG: other bytes")
            )
        except treadle.exceptions.ObjectLostError as error:
            what = f"the drain exited with {status}, and the value is lost: {type(error).__name__}, is_final={error.is_final}"
            verdict = (1, f"BUG: {what}")
        treadle.shutdown()
        return verdict


threading.Timer(100, finish, (1, "BUG: hung for 100 s")).start()
finish(*main())
