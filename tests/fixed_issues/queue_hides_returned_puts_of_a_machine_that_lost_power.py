"""Actors put numbers into a `Queue`, and note each `put` that has returned. Their machine loses power. The queue's actor, on another
machine, lives, and no producer runs again. Some of the puts that had returned are not in the queue: for as long as one looks (45 s
here), `get` raises `Empty` and `qsize()` is 0, with no other error. Those items also keep their room in a queue with a `maxsize`.
A plain SIGKILL of a machine's only node does the same. With `--control` only the producers' processes are killed, and every item is there.

Broken: L2 ("`Queue` neither doubles nor loses items ... Exceptions: its actor dies, or a producer reruns") and C8.

Cause: `Queue._add` in python/treadle/util/queue/__init__.py returns once the item is staged, and only sends `publish` without waiting.
If that message is lost with the machine, `_give_up_on_puts` in _actor.py sets the item aside until the producer is proved dead, which a
machine that stays off never is.
"""

import sys
import tempfile
import time
from pathlib import Path

import treadle
from faultkit import Fleet
from support import eventually
from support.processes import is_gone
from treadle.util.queue import Empty, Queue
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

MACHINES, PRODUCERS_ON_EACH = 4, 4


@treadle.remote(num_cpus=0)
class Producer:
    def run(self, queue, name, folder):
        with open(Path(folder, name), "w", buffering=1) as returned:
            for number in range(10**9):
                queue.put(item := f"{name}-{number}")
                returned.write(f"{item}\n")


def on(node):
    return {"scheduling_strategy": NodeAffinitySchedulingStrategy(node.node_id, soft=False)}


with tempfile.TemporaryDirectory() as folder, Fleet(networked=True, object_store_memory="128MiB") as fleet:
    first, _second, *victims = fleet.start(2 + MACHINES)
    treadle.init(first.address, key_file=str(fleet.key_file))
    queue = Queue(actor_options=on(first))
    producers = [Producer.options(**on(node)).remote() for node in victims for _ in range(PRODUCERS_ON_EACH)]
    calls = [producer.run.remote(queue, f"p{number}", folder) for number, producer in enumerate(producers)]
    eventually(lambda: sum(file.stat().st_size > 200 for file in Path(folder).iterdir()) == len(producers), 60)
    for node in victims:
        workers = node.workers()
        if "--control" in sys.argv:
            for worker in workers:
                worker.kill()
        else:
            fleet.power_off(node.host)
        eventually(lambda: all(is_gone(worker.pid) for worker in workers), 30)
    returned = {item for file in Path(folder).iterdir() for item in file.read_text().split()}
    read, deadline = set(), time.monotonic() + 45
    while (returned - read and time.monotonic() < deadline) or queue.qsize():
        try:
            read.update(queue.get_nowait_batch(queue.qsize()))
            read.add(queue.get(timeout=1))
        except Empty:
            pass
    treadle.shutdown()

if missing := sorted(returned - read):
    print(
        f"BUG: the queue is empty, but {len(missing)} of {len(returned)} puts that had returned never came out: {missing}"
    )
    sys.exit(1)
print(f"ok: all {len(returned)} puts that had returned came out")
