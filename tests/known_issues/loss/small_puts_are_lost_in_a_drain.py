"""A task puts five small values, hands their refs to an actor on another node, and ends. That other node's store and
disk are full, and the task's node is then drained with `treadle drain`.

The values were saved, so they must stay readable: the drain must wait, fail with the node still up, or move them some
other way. docs/sharing.md says that a drain loses no objects, docs/cluster.md says that the command fails if objects
were lost, and promise 7 says the same. With --control the other node has room.
"""

import os
import subprocess
import sys
import threading
import time

import treadle
from faultkit import Fleet

VALUES = [bytes([index]) * 60_000 for index in range(5)]


def finish(status, line):
    print(line, flush=True)
    os._exit(status)


sys.excepthook = lambda kind, error, trace: (
    sys.__excepthook__(kind, error, trace),
    finish(2, f"set-up failed: {error!r}"),
)


@treadle.remote(num_cpus=0, resources={"stays": 1})
class Keeper:
    def keep(self, refs):
        self.refs = refs

    def are_right(self):
        return treadle.get(self.refs) == VALUES


@treadle.remote(resources={"leaves": 1})
def produce(keeper):
    refs = [treadle.put(value) for value in VALUES]
    treadle.wait(refs, num_returns=len(refs))
    treadle.get(keeper.keep.remote(refs))


def fill_the_store():
    ballast = []
    for size in (1 << 20, 70_000):
        for _ in range(200):
            try:
                ref = treadle.put(os.urandom(size), copies=1)
                treadle.get(ref, timeout=20)
            except treadle.exceptions.OutOfDiskError:
                break
            ballast.append(ref)
        else:
            finish(2, "set-up failed: the store never filled")
    return ballast


def main():
    with Fleet(object_store_memory="16MiB") as fleet:
        disk = fleet.add_disk(16 << 20)
        [stays] = fleet.start(dir=disk.path / "node", resources='{"stays": 1}')
        treadle.init(address=stays.address)
        keeper = Keeper.remote()
        treadle.get(keeper.keep.remote([]))
        if "--control" not in sys.argv:
            disk.fill()
            ballast = fill_the_store()  # noqa: F841
        [leaves] = fleet.start(resources='{"leaves": 1}')
        treadle.get(produce.remote(keeper))
        try:
            command = ["treadle", "drain", leaves.address, f"--address={stays.address}"]
            drain = subprocess.run(command, capture_output=True, text=True, timeout=45)
            said = f"exited with {drain.returncode}"
        except subprocess.TimeoutExpired:
            said = "is still waiting"
        time.sleep(1)
        try:
            right = treadle.get(keeper.are_right.remote(), timeout=40)
            verdict = (0, f"ok: the drain {said}, and the values are there") if right else (1, "BUG: other bytes")
        except treadle.exceptions.ObjectLostError as error:
            verdict = (
                1,
                f"BUG: the drain {said}, and the values are lost: {type(error).__name__}, is_final={error.is_final}",
            )
        treadle.shutdown()
        return verdict


threading.Timer(115, finish, (1, "BUG: hung for 115 s")).start()
finish(*main())
