"""A worker makes 20 calls and kills an actor, its method returns, and a second later its process is killed. Its node's link
is slow and full, but loses nothing. The method's result arrives and says that it succeeded, but no call runs and the killed
actor lives on. (C8 and "a fault costs time, never a right answer". Delivery is promised in so many words only for an orderly end.)

Cause: since 2dd91537 a `Frame::OvertakingProbe` carries `ProcessReport::Dead` past the backlog, and `on_process_report` marks
the worker dead, so what its node had already forwarded is discarded on arrival. Ignoring `Dead` in such a reply would keep the order.
A regression: 9677b56d and c0764ce8 pass. With `--control` the worker is not killed.
"""

import os
import signal
import sys
import tempfile
import time
import traceback
from pathlib import Path

import treadle
from drills.waiters import pinned
from support import eventually
from support.fleets import connected_fleet
from treadle.exceptions import ActorDiedError


@treadle.remote(num_cpus=0)
def long_task():
    time.sleep(1000)


@treadle.remote(num_cpus=0)
class Helper:
    calls = 0

    def make(self, size):
        return os.urandom(size)

    def add(self, count):
        self.calls += count
        return self.calls

    def prepare(self, task, sink, victim):
        self.sink, self.victim = sink, victim
        treadle.get([sink.add.remote(0), victim.add.remote(0)])
        return os.getpid(), task.remote()

    def work(self, done):
        for _ in range(20):
            self.sink.add.remote(1)
        treadle.kill(self.victim)
        done.touch()


def main():
    with connected_fleet(2, networked=True, cpus=2) as fleet, tempfile.TemporaryDirectory() as folder:
        home, slow = fleet.members
        busy, worker, sink, victim = [pinned(Helper, node).remote() for node in (slow, slow, home, home)]
        treadle.get(busy.make.remote(0))
        pid, owned = treadle.get(worker.prepare.remote(pinned(long_task, home), sink, victim))
        _waiting = owned.future()  # The driver's node now watches the worker.
        treadle.wait([owned], timeout=2)
        fleet.network.throttle(slow.host, mbit_s=1)
        backlog = [busy.make.remote(10_000) for _ in range(160)]
        time.sleep(1)
        done = Path(folder, "done")
        worked = worker.work.remote(done)
        eventually(done.exists)
        time.sleep(1)
        if "--control" not in sys.argv:
            os.kill(pid, signal.SIGKILL)
        treadle.get([worked, *backlog], timeout=60)
        time.sleep(3)
        calls = treadle.get(sink.add.remote(0), timeout=30)
        try:
            lives = treadle.get(victim.add.remote(0), timeout=30) == 0
        except ActorDiedError:
            lives = False
        if calls < 20 or lives:
            return f"the method succeeded, but {calls} of its 20 calls ran; the actor that it killed lives: {lives}"
        return None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the calls and the kill arrived")
    sys.exit(1 if problem else 0)
