# also: --drivers-actor
"""A task starts an unnamed actor with `max_restarts` and `max_task_retries`, whose one call sums a `Queue` up to a sentinel. The actor's
node is killed when it has taken half of the items. The call is retried, reads only the rest, and returns half a sum with no error.
The queue is empty. A plain task in the actor's place gives the whole sum. With `--drivers-actor` the driver starts the actor, which
only the class's docstring excepts. With `--control` no node is killed.

Broken: L2 ("a crashed reader's retry gets the same items or `DuplicateAttemptError`").

Cause: `_attempts_of` in python/treadle/util/queue/_actor.py keeps a ledger only for the tasks in `_native.ancestry()`, and an actor's
call that may be retried is not one of them. So its retry reads on from its creator's position.
"""

import sys
import tempfile
from pathlib import Path

import treadle
from faultkit import Fleet
from support.signals import Gate
from treadle.util.queue import Queue
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

ITEMS = 20


@treadle.remote(max_restarts=1, max_task_retries=1)
class Adder:
    def add_up(self, queue, gate):
        total = 0
        while (item := queue.get()) is not None:
            total += item
            if total == ITEMS // 2:
                gate.hold()
        return total


def add_up(queue, gate, node_id):
    adder = Adder.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node_id, soft=True)).remote()
    return treadle.get(adder.add_up.remote(queue, gate))


with tempfile.TemporaryDirectory() as folder, Fleet(cpus=2, object_store_memory="128MiB") as fleet:
    first, _second, victim = fleet.start(3)
    treadle.init(first.address)
    here, gate = (
        {"scheduling_strategy": NodeAffinitySchedulingStrategy(first.node_id, soft=False)},
        Gate(Path(folder, "gate")),
    )
    queue = Queue(actor_options=here)
    queue.put_nowait_batch([1] * ITEMS + [None])
    if "--drivers-actor" in sys.argv:
        adder = Adder.options(scheduling_strategy=NodeAffinitySchedulingStrategy(victim.node_id, soft=True)).remote()
        result = adder.add_up.remote(queue, gate)
    else:
        result = treadle.remote(add_up).options(**here).remote(queue, gate, victim.node_id)
    gate.wait_for()
    if "--control" not in sys.argv:
        fleet.kill(victim)
    gate.open()
    try:
        total = treadle.get(result, timeout=90)
    except treadle.exceptions.DuplicateAttemptError:
        print("ok: the retry was refused")
        sys.exit(0)
    left = queue.qsize()
    treadle.shutdown()

print(f"{'ok' if total == ITEMS else 'BUG'}: {ITEMS} ones add up to {total}, and {left} are left in the queue")
sys.exit(int(total != ITEMS))
