"""A task has a subtask start a task that takes a file from an inbox. Its result is lost with a node, and the file is gone, so each
rerun's grandchild waits for ever, and the rerun times out. Other tasks must still run. With `--control` the rerun raises a `ValueError`.
"""

import sys
import time

import treadle
from support.fleets import connected_fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

IS_CONTROL = "--control" in sys.argv


@treadle.remote
def take(file):
    while not file.exists():
        time.sleep(0.1)
    return file.read_bytes()


@treadle.remote(copies=1)
def load(file):
    try:
        return treadle.get(treadle.remote(lambda: take.remote(file)).remote()).future().result(2)
    except TimeoutError:
        if IS_CONTROL:
            raise ValueError from None
        raise


with connected_fleet(3, cpus=2) as fleet:
    doomed, file = fleet.members[2], fleet.folder / "inbox"
    file.write_bytes(bytes(300_000))
    ref = load.options(scheduling_strategy=NodeAffinitySchedulingStrategy(doomed.node_id, soft=True)).remote(file)
    treadle.wait([ref], fetch_local=False)
    file.unlink()
    fleet.kill(doomed)
    time.sleep(45)
    del ref
    is_stuck = not treadle.wait([treadle.remote(lambda: 1).remote()], timeout=10)[0]
print("BUG: no task can run, even after the ref was dropped" if is_stuck else "ok: other tasks run")
sys.exit(int(is_stuck))
