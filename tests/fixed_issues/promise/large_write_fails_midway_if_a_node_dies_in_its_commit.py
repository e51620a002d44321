# venv: .venv-ray
"""Ray Data writes 92 MiB to a folder that only the nodes mount, with stores of 64 MiB each. One of three nodes is killed during the commit.
The write fails and leaves part of its files, so a rerun doubles their rows. This needs root.

docs/ray.md: "If a node dies, Data's tasks are retried".
`--control` has stores of 256 MiB, and the same kill.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from faultkit import Fleet

DRIVER = """
import sys, numpy as np, treadle
treadle.install_as_ray()
import ray.data
treadle.init(sys.argv[1], key_file=sys.argv[2])
widen = lambda batch: {"id": batch["id"], "x": np.random.rand(len(batch["id"]), 100_000)}
try:
    ray.data.range(120, override_num_blocks=120).map_batches(widen, batch_size=None).write_parquet(sys.argv[3])
    print("written")
except Exception as error:
    print(repr(error)[:200])
"""

store = (256 if "--control" in sys.argv else 64) << 20
with tempfile.TemporaryDirectory() as top, Fleet(cpus=1, object_store_memory=store) as fleet:
    nodes, output = fleet.start(3), Path(top, "output")
    unmounted = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', top]
    command = [sys.executable, "-c", DRIVER, nodes[0].address, fleet.key_file, output]
    driver = subprocess.Popen(unmounted + command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)

    def files():
        return len(list(output.glob("*.parquet")))

    def is_committing(worker):
        try:
            return any(os.readlink(it).startswith(top) for it in Path(f"/proc/{worker.pid}/fd").iterdir())
        except OSError:
            return False

    while driver.poll() is None and files() < 70:
        time.sleep(0.001)
    victim, workers = None, [(node, worker) for node in nodes for worker in node.workers()]
    while victim is None:
        assert driver.poll() is None, "no commit was caught"
        for node, worker in workers:
            if is_committing(worker):
                worker.suspend()
                if is_committing(worker):
                    victim = node
                    break
                worker.resume()
    fleet.kill(victim)
    outcome, left = driver.communicate(timeout=200)[0].splitlines()[-1], files()
if (outcome, left) != ("written", 120):
    print(f"BUG: the write left {left} of 120 files, and gave {outcome}")
    sys.exit(1)
print("ok: the write survived the node's death")
