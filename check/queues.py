"""A workload whose tasks share the items of a `Queue`, while faults get those tasks retried."""

import contextlib
import time
from itertools import chain
from random import Random

import treadle
from check import client
from check.workloads import STOPPING
from treadle.util.queue import Empty, Queue

_READERS, _ITEMS_EACH = 4, 5
_WAIT_S = 60


def shared_queue(name: str, _rng: Random) -> None:
    """Every item is in the result of exactly one reader, however often the readers ran."""
    items = list(range(_READERS * _ITEMS_EACH))
    # The items die with the queue's actor.
    with client.attempting(name):
        queue = Queue(actor_options={"num_cpus": 0})
        queue.put_nowait_batch(items)
        taken = treadle.get([_take.remote(queue) for _ in range(_READERS)], timeout=_WAIT_S)
        client.compare("the items that a queue's readers took", name, items, sorted(chain(*taken)))
    STOPPING.wait(0.5)


@treadle.remote(num_cpus=0, scheduling_strategy="SPREAD")
def _take(queue: Queue) -> list[int]:
    taken = []
    with contextlib.suppress(Empty):
        for _ in range(_ITEMS_EACH):
            taken.append(queue.get_nowait())
            time.sleep(0.5)
    return taken
