"""Four subtasks kill the node on which their parent runs too. The parent's retry submits them again, and they take four nodes at once.

The saved results of other tasks must survive. With `--control` the driver submits the four itself.

Their owner was lost with them, so they are suspect because their parent is (owner/tasks/suspect_children.rs).
"""

import os
import subprocess
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support import eventually
from treadle.exceptions import ObjectLostError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

IS_CONTROL = "--control" in sys.argv
TASKS, SAVED, SIZE = 4, 160, 150_000
OK = "every saved result was read"


@treadle.remote(max_retries=0)
def make(number):
    return bytes([number]) * SIZE


@treadle.remote
def kill_the_node(daemons, folder):
    (folder / f"started-{os.getpid()}-{treadle.get_runtime_context().get_node_id()}").touch()
    while len(list(folder.glob("started-*"))) % TASKS:
        time.sleep(0.02)
    time.sleep(0.5)
    # One task strikes for all, since the first death could otherwise get the others cancelled as orphans.
    own = treadle.get_runtime_context().get_node_id()
    struck = {path.name.rpartition("-")[2] for path in folder.glob("started-*")}
    pids = [daemons[node] for node in sorted(struck, key=lambda node: node == own)]
    subprocess.run(["sh", "-c", 'kill -KILL "$@"', "kill", *map(str, pids)], check=False, start_new_session=True)
    time.sleep(60)


def on(node, *, soft):
    return {"scheduling_strategy": NodeAffinitySchedulingStrategy(node.node_id, soft=soft)}


def submit(place, daemons, folder):
    refs = [kill_the_node.options(max_retries=int(IS_CONTROL), **place).remote(daemons, folder) for _ in range(TASKS)]
    treadle.wait(refs, num_returns=TASKS, timeout=90)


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
            first = on(nodes[0], soft=True)
            if IS_CONTROL:
                submit(first, daemons, fleet.folder)
            else:
                parent = treadle.remote(num_cpus=0, max_retries=1, **first)(submit)
                retry = parent.remote(first, daemons, fleet.folder)
                eventually(lambda: sum(not node.is_running() for node in nodes) > TASKS, within_s=90)
                treadle.cancel(retry, force=True)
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
