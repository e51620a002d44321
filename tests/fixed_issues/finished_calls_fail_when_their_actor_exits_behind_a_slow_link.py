# also: --loss
"""No fault at all. A remote driver on a clean link of 10 Mbit/s makes 1,500 calls, each with a result of 20 kB, to an actor that another actor
created, and then a last call that closes it with `exit_actor`. Every call runs and returns before the exit, and the node is healthy and has the
results. Yet hundreds of those calls give `ActorDiedError`, and their results, which cannot be computed again, are thrown away as they arrive.
That breaks A2 (only a call in flight at the death fails), "an actor's orderly exit loses nothing" (docs/promises.md) and O9 (a slow link is no
fault). With `--control` the driver creates the actor itself, so the news of the end stays in order behind the results.
With `--loss` the link is fast, there are 50 calls, and the actor's node loses its large packets for 9 s: all 50 fail.
(If the actor crashes instead, and has `max_restarts` and `max_task_retries`, hundreds of calls that had finished run a second time.)

Cause: the creator's `ActorState::Dead` comes on another channel than the results. `CallQueue::may_old_instance_answer` in
owner/tasks/state/call_queues.rs then waits only `LATE_ANSWERS_WITHIN` (4 s) unless the node has said `CallsWillBeAnswered`. But that notice is
itself queued behind the results, and results that keep arriving do not extend the wait.
"""

import os
import sys
import threading
import traceback

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "every call that had finished gave its result"
LOSS = "--loss" in sys.argv
CALLS = 50 if LOSS else 1500


@treadle.remote(num_cpus=0, resources={"far": 0.1})
class Reader:
    def __init__(self):
        self.rows = 0

    def next_row(self):
        self.rows += 1
        return os.urandom(20_000)

    def close(self, path):
        with open(path, "w") as file:
            file.write(str(self.rows))
        treadle.actor.exit_actor()


@treadle.remote(num_cpus=0, resources={"third": 0.1})
class Manager:
    def open(self):
        return Reader.remote()


def main():
    with Fleet(networked=True) as fleet:
        [home], [far] = fleet.start(1), fleet.start(resources='{"far": 1}')
        fleet.start(resources='{"third": 1}')
        os.environ.update(fleet.remote_environment())
        with treadle.init(home.address):
            manager = Manager.remote()
            reader = Reader.remote() if CONTROL else treadle.get(manager.open.remote(), timeout=60)
            treadle.get(reader.__ray_ready__.remote(), timeout=60)
            if LOSS:
                fleet.network.drop_large_packets(far.host, way="out")
                (healing := threading.Timer(9, fleet.heal)).start()
            else:
                fleet.network.throttle(fleet.outside, 10)
            refs = [reader.next_row.remote() for _ in range(CALLS)]
            reader.close.remote(str(fleet.folder / "count"))
            errors = []
            for ref in refs:
                try:
                    assert len(treadle.get(ref, timeout=90)) == 20_000
                except treadle.exceptions.ActorDiedError as error:
                    errors.append(error)
            if LOSS:
                healing.join()
            assert (fleet.folder / "count").read_text() == str(CALLS)
            return (
                errors
                and f"all {CALLS} calls ran and returned before the actor exited, but {len(errors)} of them gave {errors[0]!r}"
            )


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
