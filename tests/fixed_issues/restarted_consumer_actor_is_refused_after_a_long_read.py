"""A consumer actor with `max_restarts=-1` and `max_task_retries=-1` has one long call, which handles a `Queue`'s items one at a time. Once
it has handled more bytes than half of the cluster's stores, as any long-lived consumer does, its process is killed. The retry gets
`DuplicateAttemptError`, so the consumer stops and later items are not handled. It needed none of the old ones.
With `--control` nothing is killed.

Broken: a program that was right should go on working. docs/ray.md states the limit.

Cause: calls with retries now have logs (ancestry.rs), so the known limit for tasks (`_keep_to_budget`, `has_missed_items`) now
applies to actors too, which were the way to write a consumer that survives crashes. A reader cannot ask to read on.

A regression: at 9677b56d the retry reads on, and each item is handled once.
"""

import os
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.util.queue import Queue

CONTROL = "--control" in sys.argv


@treadle.remote(max_restarts=-1, max_task_retries=-1)
class Consumer:
    def pid(self):
        return os.getpid()

    def run(self, queue, handled):
        for number, _ in iter(queue.get, None):
            handled.put(number)


def main():
    with Fleet(cpus=2, object_store_memory="64MiB") as fleet, treadle.init(fleet.start(1)[0].address):
        queue, handled, consumer = Queue(), Queue(), Consumer.remote()
        pid = treadle.get(consumer.pid.remote())
        running = consumer.run.remote(queue, handled)
        for number in range(48):
            queue.put((number, os.urandom(1 << 20)))
            assert handled.get(timeout=30) == number
        time.sleep(6)  # The queue is idle for a while.
        if not CONTROL:
            os.kill(pid, 9)
        queue.put_nowait_batch([(48, b""), None])
        try:
            treadle.get(running, timeout=60)
        except treadle.exceptions.DuplicateAttemptError:
            return (
                f"after one crash the consumer got DuplicateAttemptError, and left {queue.qsize()} items in the queue"
            )


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the consumer carried on")
    sys.exit(1 if problem else 0)
