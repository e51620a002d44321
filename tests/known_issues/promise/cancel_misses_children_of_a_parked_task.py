"""A task submits a child without keeping its ref, and is then parked by a transient loss (its input's owner is paused for 16 s).
The parked task is cancelled with recursive=True. When the pause ends, the child starts all the same, and writes its file.
In the control the task is cancelled 3 s into the pause, while it is still running.
"""

import os
import signal
import sys
import time
import traceback

import treadle
from support.fleets import connected_fleet

CONTROL = "--control" in sys.argv


@treadle.remote(num_cpus=0)
class Source:
    def lend(self, to):
        self.ref = treadle.put("rows")
        treadle.get(to.take.remote([self.ref]))
        return os.getpid()


@treadle.remote(num_cpus=0)
class Client:
    def take(self, refs):
        self.refs = refs

    def start(self, folder):
        self.task = parent.remote(self.refs, folder)

    def cancel(self):
        treadle.cancel(self.task, recursive=True)
        try:
            treadle.get(self.task, timeout=10)
        except treadle.exceptions.TaskCancelledError:
            return True


@treadle.remote
def publish(rows, folder):
    (folder / "published").write_text(rows)


@treadle.remote
def parent(refs, folder):
    try:
        publish.remote(refs[0], folder)
        (folder / "started").touch()
        treadle.get(refs[0])
    finally:
        (folder / "ended").touch()


def main():
    with connected_fleet(1, cpus=2) as fleet:
        source, client = Source.remote(), Client.remote()
        pid = treadle.get(source.lend.remote(client))
        os.kill(pid, signal.SIGSTOP)
        try:
            client.start.remote(fleet.folder)
            deadline = time.monotonic() + 40
            while not (fleet.folder / ("started" if CONTROL else "ended")).exists():
                assert time.monotonic() < deadline
                time.sleep(0.05)
            time.sleep(3 if CONTROL else 1)
            assert treadle.get(client.cancel.remote())
            time.sleep(1)
            assert not (fleet.folder / "published").exists()
        finally:
            os.kill(pid, signal.SIGCONT)
        time.sleep(6)
        return (fleet.folder / "published").exists() and "a child started after its parent's recursive cancellation"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok")
    sys.exit(1 if problem else 0)
