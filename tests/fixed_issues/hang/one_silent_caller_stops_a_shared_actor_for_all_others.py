# also: --power-off
"""A task queues 3,000 calls, and its node is paused or (`--power-off`) loses power. The actor, on another node, must go on
serving the driver. The control has no fault.
"""

import os
import sys
import tempfile
import time
import traceback
from pathlib import Path

import treadle
from support import eventually
from support.fleets import connected_fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


def on(node):
    return {"scheduling_strategy": NodeAffinitySchedulingStrategy(node.node_id, soft=False)}


@treadle.remote(num_cpus=0)
class Model:
    def load(self, gate):
        while not os.path.exists(gate):
            time.sleep(0.05)

    def predict(self, weights):
        return bytes(30_000)


@treadle.remote
def client(model, folder):
    model.load.remote(f"{folder}/gate")
    weights = treadle.put(bytes(200_000))
    refs = [model.predict.remote(weights) for _ in range(3000)]
    treadle.wait([weights])
    time.sleep(3)  # The calls are on their way.
    Path(folder, "sent").touch()
    return len(treadle.get(refs))


def main():
    power_off = "--power-off" in sys.argv
    with connected_fleet(3, networked=power_off) as fleet, tempfile.TemporaryDirectory() as folder:
        _, host, callers_node = fleet.members
        model = Model.options(**on(host)).remote()
        treadle.get(model.predict.remote(None), timeout=60)
        _running = client.options(**on(callers_node)).remote(model, folder)
        eventually(Path(folder, "sent").exists)
        if "--control" not in sys.argv:
            fleet.power_off(callers_node.host) if power_off else callers_node.freeze()
        Path(folder, "gate").touch()
        time.sleep(20)  # The node has been given up on by now.
        ref = model.predict.remote(None)
        if not treadle.wait([ref], timeout=60)[0]:
            return (
                f"the driver's call has no answer 80 s after the fault, although its actor is idle: {treadle.why(ref)}"
            )
        treadle.get(ref)
        return None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the actor served the driver")
    sys.exit(1 if problem else 0)
