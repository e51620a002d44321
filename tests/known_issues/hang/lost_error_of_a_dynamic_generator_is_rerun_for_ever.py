"""A dynamic generator always ends with a long `MemoryError`, which is stored as its last item. The only copy is destroyed. A read
of that item must give the error or a final loss within a minute. With `--control` the error is short, and so is not stored.
"""

import sys
import time

import treadle
from support import KIB
from support.fleets import connected_fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


def generate(length):
    yield bytes(300 * KIB)
    raise MemoryError("x" * length)


def is_decided(ref):
    try:
        treadle.get(ref)
    except MemoryError:
        return True
    except treadle.exceptions.ObjectLostError as error:
        return error.is_final


with connected_fleet(2) as fleet:
    there = NodeAffinitySchedulingStrategy(fleet.members[1].node_id, soft=True)
    task = treadle.remote(copies=1, scheduling_strategy=there, num_returns="dynamic")(generate)
    _, error_item = treadle.get(task.remote(1 if "--control" in sys.argv else 300 * KIB))
    fleet.kill(fleet.members[1])
    deadline = time.monotonic() + 60
    while not (has_answer := is_decided(error_item)) and time.monotonic() < deadline:
        time.sleep(1)
print("ok: the read has its answer" if has_answer else "BUG: the generator is still being run again")
sys.exit(int(not has_answer))
