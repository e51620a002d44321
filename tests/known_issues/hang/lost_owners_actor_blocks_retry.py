"""A task creates an actor that takes the cluster's only GPU, and the task's machine then loses power.

The task is run again elsewhere, and it must finish, or its waiter must get an error. Promise 7 says that a fault costs
time and that whatever can be computed again is, and promise 4 allows a waiter 30 s without news of a lost owner. With
`--control` the actor's node has a second GPU, so the first attempt's actor is not in the way.
"""

import json
import sys
import tempfile
import time
from pathlib import Path

import treadle
from faultkit import Fleet, can_make_networks

PATIENCE_S = 90


@treadle.remote(num_cpus=0, resources={"gpu": 1})
class Model:
    def step(self):
        return "trained"


@treadle.remote(resources={"coordinator": 1})
def train(marker):
    model = Model.remote()
    result = treadle.get(model.step.remote())
    if not marker.exists():
        marker.write_text(treadle.get_runtime_context().get_node_id())
        time.sleep(600)
    return result


def main(fleet, marker):
    try:
        [gpu_node] = fleet.start(1, resources=json.dumps({"gpu": 2 if "--control" in sys.argv else 1}))
        coordinators = fleet.start(2, resources='{"coordinator": 1}')
        treadle.init(address=gpu_node.address, key_file=str(fleet.key_file))
        ref, deadline = train.remote(marker), time.monotonic() + 20
        while not (marker.exists() and marker.read_text()):
            assert time.monotonic() < deadline, "the task did not start"
            time.sleep(0.05)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        return 2
    fleet.power_off(next(node.host for node in coordinators if node.node_id == marker.read_text()))
    try:
        assert treadle.get(ref, timeout=PATIENCE_S) == "trained"
    except treadle.exceptions.GetTimeoutError:
        print(treadle.why(ref))
        print(
            f"BUG: {PATIENCE_S} s after its machine was lost, the task's retry still waited for the orphaned actor's GPU"
        )
        return 1
    except treadle.exceptions.RayError as error:
        print(f"the waiter got {type(error).__name__}")
    print("ok: the task did not hang")
    return 0


if __name__ == "__main__":
    if not can_make_networks():
        print("set-up failed: this needs root, ip, nft, ss and tc")
        sys.exit(2)
    with tempfile.TemporaryDirectory() as folder, Fleet(networked=True) as fleet:
        status = main(fleet, Path(folder, "first-node"))
        treadle.shutdown()
    sys.exit(status)
