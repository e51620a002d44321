# venv: .venv-ray
# also: --drain
"""A driver on a machine with no node runs a Tune search with `max_failures=-1`. The node that it happened to connect to is killed, or
with `--drain` is drained, which succeeds. The driver moves to another node, as promised, but `fit()` raises an actor's error, or
`TuneError: Unknown trainable` if the node has been restarted, and the whole search ends.
With `--control` another node is killed, and every trial finishes.

Broken: L10 ("Tune and Train go on from their checkpoints when a node dies or falls silent, if their `FailureConfig` allows it") and
O1 ("Any member ... may leave"). The documents except the driver's node only for Daft.

Cause: Tune keeps its trainables, and the values of `with_parameters`, in `internal_kv`. `find` in
python/treadle/_as_ray/core/keeper.py puts that in one actor on the driver's first node, with no copy. Once that actor has died,
`find` starts an empty one in silence, so `_internal_kv_get` answers `None` for keys whose put had returned.
"""

import os
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

import treadle

treadle.install_as_ray()
import ray
from ray import tune

from faultkit import Fleet
from support import eventually
from support.signals import Gate

TRIALS = 6
with tempfile.TemporaryDirectory() as folder, Fleet(networked=True, cpus=1) as fleet:
    nodes, gate, faults = fleet.start(3), Gate(Path(folder, "gate")), []
    os.environ.update(fleet.remote_environment())
    ray.init(nodes[0].address, log_to_driver=False)
    own = ray.get_runtime_context().get_node_id()
    victim = next(node for node in nodes if (node.node_id == own) != ("--control" in sys.argv))

    def square(config):
        gate.hold()
        tune.report({"square": config["x"] ** 2})

    def fail():
        eventually(lambda: len(gate.arrivals()) >= len(nodes), 90)
        if "--drain" in sys.argv:
            command = ["treadle", "drain", victim.address, "--timeout=2", f"--address={nodes[-1].address}"]
            subprocess.run(command, check=True, capture_output=True)
        else:
            fleet.kill(victim)
        faults.append(victim)

    def fail_and_go_on():
        try:
            fail()
        finally:
            gate.open()

    (thread := threading.Thread(target=fail_and_go_on, daemon=True)).start()
    settings = tune.RunConfig(storage_path=folder, verbose=0, failure_config=tune.FailureConfig(max_failures=-1))
    try:
        results = tune.Tuner(
            square, param_space={"x": tune.grid_search(list(range(TRIALS)))}, run_config=settings
        ).fit()
        outcome = sorted(result.metrics.get("square", -1) for result in results)
    except Exception as error:
        outcome = repr(error)
    thread.join(60)
    ray.shutdown()

if not faults:
    print("set-up: the fault was not dealt")
    sys.exit(2)
is_wrong = outcome != [x**2 for x in range(TRIALS)]
print(f"{'BUG' if is_wrong else 'ok'}: after one of three nodes had gone, the search gave {outcome}")
sys.exit(int(is_wrong))
