"""A task returns a ref that a living actor owns and has saved. The task's result queues on its node behind 340 MB of small results for a remote driver
on a clean link of 50 Mbit/s. The task's worker, now idle, is killed. When the result arrives, about 50 s later, the driver accepts it, but the ref
inside gives a final `ObjectFreedError`, although its owner and every node are alive and nobody was silent.
That breaks C12 (none of the four cases of final loss), C15 (a returned ref outlives the worker) and C8. `--control` leaves the worker alive.

Cause: an owner frees what a dead borrower had after `DEAD_BORROWER_GRACE` (30 s) and two rounds of the borrow barrier
(owner/objects/state/barrier.rs). The driver answers the barrier on the owner's channel, and the node answers `ListBarrierParticipants`
(node/borrow_barrier.rs) without regard to the dead worker's results that it has yet to deliver. So nothing covers a ref that is still in the node's
channel to the caller. The link must carry that channel's window of 16 MiB within a round's 5 s, so it does not show at 20 Mbit/s.
"""

import os
import signal
import sys
import time
import traceback

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "the returned ref can be read"
VALUE = b"model" * 40_000


@treadle.remote(num_cpus=0, resources={"third": 0.1})
class Registry:
    def publish(self):
        ref = treadle.put(VALUE)
        treadle.wait([ref])
        return [ref]


@treadle.remote(num_cpus=0, resources={"far": 0.1})
class Reader:
    def next_row(self):
        return os.urandom(20_000)

    def mark(self, path):
        path.touch()


@treadle.remote(resources={"far": 0.1})
def fetch(registry, path):
    box = treadle.get(registry.publish.remote())
    path.write_text(str(os.getpid()))
    return box


def await_file(path):
    while not path.exists():
        time.sleep(0.1)


def main():
    with Fleet(networked=True) as fleet:
        [home], _, _ = fleet.start(1), fleet.start(resources='{"far": 1}'), fleet.start(resources='{"third": 1}')
        os.environ.update(fleet.remote_environment())
        fleet.network.throttle(fleet.outside, 50)
        with treadle.init(home.address):
            registry, reader, mark, pid = (
                Registry.remote(),
                Reader.remote(),
                fleet.folder / "mark",
                fleet.folder / "pid",
            )
            rows = [reader.next_row.remote() for _ in range(17_000)]
            rows.append(reader.mark.remote(mark))
            await_file(mark)
            box = fetch.remote(registry, pid)
            await_file(pid)
            time.sleep(2)
            if not CONTROL:
                os.kill(int(pid.read_text()), signal.SIGKILL)
            [ref] = treadle.get(box, timeout=150)
            try:
                assert treadle.get(ref, timeout=60) == VALUE
            except treadle.exceptions.ObjectLostError as error:
                assert error.is_final and treadle.get(registry.publish.remote(), timeout=30)
                return f"a saved object whose owner and holders all live is lost for good: {error!r}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
