"""A task returns the ref of a subtask's result, and its machine then loses power with the only copy. The driver runs the subtask
again, and that crashes until it has no retry left. A further run would succeed. Within a minute, a read must give the result or a
final error. With `--control` the subtask does not crash.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

import treadle
from drills.waiters import pinned
from support import KIB
from support.fleets import connected_fleet
from support.signals import Log
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


def make(log, crashing_runs):
    if log.add() in crashing_runs:
        os._exit(1)
    return bytes(300 * KIB)


def is_decided(ref):
    try:
        return treadle.get(ref) == bytes(300 * KIB)
    except treadle.exceptions.ObjectLostError as error:
        return error.is_final


with connected_fleet(3, networked=True) as fleet, tempfile.TemporaryDirectory() as folder:
    doomed, arguments = fleet.members[2], (Log(Path(folder, "log")), [] if "--control" in sys.argv else [2, 3])
    there = NodeAffinitySchedulingStrategy(doomed.node_id, soft=True)
    child = treadle.remote(copies=1, num_cpus=0, max_retries=1, scheduling_strategy=there)(make)
    [result] = treadle.get(pinned(treadle.remote(lambda: [child.remote(*arguments)]), doomed).remote())
    treadle.wait([result], fetch_local=False)
    fleet.power_off(doomed.host)
    deadline = time.monotonic() + 60
    while not (has_answer := is_decided(result)) and time.monotonic() < deadline:
        time.sleep(1)
print("ok: the read has its answer" if has_answer else "BUG: reads still get an error that is not final")
sys.exit(int(not has_answer))
