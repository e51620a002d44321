"""Six idempotent tasks freeze whichever node runs them, as soon as they start. Further attempts spend no retry, so they take down a node
every few seconds. Once those are restarted, some saved objects are lost (C8). With `--control` the tasks are not idempotent.

Cause: a node started such a task while it still had last copies to replace, and a task could have any number of attempts at once.
"""

import os
import signal
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support import eventually
from treadle.exceptions import ObjectLostError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv
TASKS, OBJECTS, SIZE = 6, 168, 150_000
OK = "no saved object was lost"


@treadle.remote(max_retries=1, idempotent=not CONTROL)
def deadly(folder, number, daemons):
    (folder / f"started-{number}").touch()
    while not (folder / "go").exists():
        time.sleep(0.01)
    node = treadle.get_runtime_context().get_node_id()
    (folder / f"hit-{node}").touch()
    os.kill(daemons[node], signal.SIGSTOP)
    time.sleep(600)


def submit(first, *arguments):
    return deadly.options(scheduling_strategy=NodeAffinitySchedulingStrategy(first, soft=True)).remote(*arguments)


def is_lost(ref):
    deadline = time.monotonic() + 40
    while True:
        try:
            return len(treadle.get(ref, timeout=60)) != SIZE
        except ObjectLostError as error:
            if error.is_final:
                return True
            assert time.monotonic() < deadline
            time.sleep(0.5)


def main():
    with Fleet(object_store_memory="128MiB") as fleet:
        [home], nodes = fleet.start(cpus=0), fleet.start(7, cpus=TASKS)
        daemons = {node.node_id: node.pid for node in nodes}
        with treadle.init(home.address):
            make = treadle.remote(lambda: treadle.put(os.urandom(SIZE)))
            places = [
                NodeAffinitySchedulingStrategy(nodes[number % 7].node_id, soft=False) for number in range(OBJECTS)
            ]
            saved = treadle.get([make.options(scheduling_strategy=place).remote() for place in places])
            refs = [submit(nodes[0].node_id, fleet.folder, number, daemons) for number in range(TASKS)]
            eventually(lambda: len(list(fleet.folder.glob("started-*"))) == TASKS)
            (fleet.folder / "go").touch()
            treadle.wait(refs, num_returns=TASKS, timeout=40)
            hit = {
                node: path.stat().st_mtime for node in nodes if (path := fleet.folder / f"hit-{node.node_id}").exists()
            }
            for ref in refs:
                treadle.cancel(ref)
            fleet.kill(*(node for node in hit if node.is_running()))
            for node in hit:
                fleet.restart(node, cpus=0)
            times = sorted(round(at - min(hit.values()), 1) for at in hit.values())
            print(f"nodes went down at {times} s", file=sys.stderr)
            lost = sum(map(is_lost, saved))
            return lost and f"nodes went down at {times} s, and {lost} of {OBJECTS} saved objects are lost for good"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
