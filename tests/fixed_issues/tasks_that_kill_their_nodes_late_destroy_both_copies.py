"""Four tasks kill their node three seconds after they start. The other nodes have one CPU each, so the retries need four of them.

The saved results of other tasks must survive. With `--control` the tasks strike after half a second.

Cause: the first retry survived its trial of 2 s, and the other three then started at the same moment (node/quarantine_gate.rs).
"""

import os
import signal
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.exceptions import ObjectLostError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

DELAY_S = 0.5 if "--control" in sys.argv else 3
TASKS, SAVED, SIZE = 4, 160, 150_000
OK = "every saved result was read"


@treadle.remote(max_retries=0)
def make(number):
    return bytes([number]) * SIZE


@treadle.remote(max_retries=1)
def kill_the_node(daemons, folder):
    (folder / f"started-{os.getpid()}").touch()
    while len(list(folder.glob("started-*"))) < TASKS:
        time.sleep(0.02)
    time.sleep(DELAY_S)
    os.kill(daemons[treadle.get_runtime_context().get_node_id()], signal.SIGKILL)
    time.sleep(60)


def on(node, *, soft):
    return {"scheduling_strategy": NodeAffinitySchedulingStrategy(node.node_id, soft=soft)}


def is_lost(number, ref):
    try:
        assert treadle.get(ref, timeout=60) == bytes([number]) * SIZE
    except ObjectLostError as error:
        if not error.is_final:
            raise
        return True
    return False


def main():
    with Fleet() as fleet:
        [home] = fleet.start(cpus=0)
        nodes = fleet.start(cpus=TASKS) + fleet.start(7)
        daemons = {node.node_id: node.pid for node in nodes}
        with treadle.init(home.address):
            saved = [make.options(**on(nodes[it % len(nodes)], soft=False)).remote(it) for it in range(SAVED)]
            treadle.wait(saved, num_returns=SAVED, fetch_local=False)
            deadly = kill_the_node.options(**on(nodes[0], soft=True))
            treadle.wait([deadly.remote(daemons, fleet.folder) for _ in range(TASKS)], num_returns=TASKS, timeout=90)
            lost = sum(is_lost(number, ref) for number, ref in enumerate(saved))
            return lost and f"{lost} of {SAVED} saved results were lost for good"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
