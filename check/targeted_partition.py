"""Two workloads that are timed around one partition, which separates a node from all other nodes but one.

One workload reads across the partition, and the other starts actors on the partitioned node. Random faults seldom hit
either at the right moment, so the nemesis waits until both are ready, and signals them when it has acted.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from random import Random

from check import client, recorder
from check.client import LARGE, STORED, Named
from check.clock import now
from check.remotes import Handle
from check.workloads import STOPPING, call_until_answered

# This is set when the nemesis has made the partition.
PARTITION_MADE = threading.Event()
_FIRST_READS, _LATER_READS, _ARGUMENTS = 32, 12, 4
_EARLY_ACTORS, _LATE_ACTORS, _CONSTRUCTOR_S = 5, 10, 4
# This is far longer than the nemesis takes to make the partition.
_TIMEOUT_S = 90


def read_across_partition(reader_host: str, name: str, rng: Random) -> None:
    """Runs on the node that reaches both sides. An actor on the partitioned node reads objects from the far side."""
    reader = Handle.create(f"{name}/reader", restarts=False, retries=False, host=reader_host)
    far = sorted(set(client.cpus_by_host()) - {reader_host, recorder.host()})
    makers = rng.sample(far, min(3, len(far)))
    objects: list[Named] = []
    for index in range(_FIRST_READS + _LATER_READS + _ARGUMENTS):
        # The history does not say where a second copy is, but an only copy is certainly on the far side.
        copies = 2 if index < _FIRST_READS and index % 4 else 1
        size, pure, host = rng.choice([STORED] * 7 + [LARGE]), rng.random() < 0.3, makers[index % len(makers)]
        objects += client.submit([f"{name}/{index}"], size, pure=pure, copies=copies, host=host)
    client.wait(objects, len(objects))
    client.get([reader.run(_read_each, f"{name}/nothing", [], 1)])
    _await_partition()
    client.get([reader.run(_read_each, f"{name}/first", objects[:_FIRST_READS], _FIRST_READS, now())])
    client.get([reader.run(_read_each, f"{name}/later", objects[_FIRST_READS:-_ARGUMENTS], 1)])
    client.get([reader.keep(f"{each.name}/kept", each.name, each.ref) for each in objects[-_ARGUMENTS:]])
    STOPPING.wait()


def start_actors(name: str, _rng: Random) -> None:
    """Runs on the partitioned node. Some actors are in their constructors at the partition, and more follow it."""
    create = partial(Handle.create, restarts=False, retries=False)
    time.sleep(1)
    actors = [create(f"{name}/early{at}", delay=_CONSTRUCTOR_S) for at in range(_EARLY_ACTORS)]
    _await_partition()
    actors += [create(f"{name}/late{at}") for at in range(_LATE_ACTORS)]
    with ThreadPoolExecutor(len(actors)) as pool:
        list(pool.map(call_until_answered, actors))
    STOPPING.wait()


def _await_partition() -> None:
    recorder.note("poised")
    if not PARTITION_MADE.wait(_TIMEOUT_S):
        raise TimeoutError("The nemesis never made the partition")


def _read_each(objects: list[Named], threads: int, since: float | None = None) -> None:
    """Reads each object separately. `since` is when the driver asked, so a slow call counts as part of the read."""
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(partial(client.get, since=since), ([each] for each in objects)))
