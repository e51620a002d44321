"""An actor is given a ref whose owner's node is paused, and keeps it. The refs that it is given later, and drops, must be freed.
In the control the actor gets that ref before the pause.
"""

import os
import sys
import time
import traceback

import treadle
from support.fleets import connected_fleet
from treadle.exceptions import OutOfDiskError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


def on(node):
    return {"scheduling_strategy": NodeAffinitySchedulingStrategy(node.node_id, soft=False)}


@treadle.remote
def publish(board):
    treadle.get(board.configure.remote([treadle.put({"threshold": 3})]))


@treadle.remote(num_cpus=0)
class Window:
    def configure(self, settings):
        self.settings = settings

    def current(self):
        return self.settings

    def advance(self, batch):
        self.latest = batch
        return len(treadle.get(batch[0]))


def main():
    with connected_fleet(3, object_store_memory="32MiB", spill_limit="128MiB") as fleet:
        _, host, silent = fleet.members
        window = Window.options(**on(host)).remote()
        board = Window.options(**on(host)).remote()
        treadle.get(publish.options(**on(silent)).remote(board), timeout=60)
        if "--control" in sys.argv:
            treadle.get(window.configure.remote(board.current.remote()), timeout=60)
        time.sleep(3)  # Borrows are registered at a tick.
        silent.freeze()
        time.sleep(20)  # The node has been given up on by now.
        treadle.get(window.configure.remote(board.current.remote()), timeout=60)
        for step in range(400):
            try:
                treadle.get(window.advance.remote([treadle.put(os.urandom(1 << 20))]), timeout=60)
            except OutOfDiskError:
                return f"OutOfDiskError at step {step}, although only the last 1 MiB has a ref"
            time.sleep(0.05)
        return None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the dropped objects were freed")
    sys.exit(1 if problem else 0)
