"""A loop `state = remote(closure).remote(state)` keeps every closure it ever ran, in the driver and in the nodes.

Each step makes a function that captures 1 MiB, runs it on the latest state of 160 kB, waits, and drops the function and the
old state. Finished tasks are kept so that they can be run again, up to a limit of 256 MiB, but their functions are not
counted towards that limit. Memory must level off: docs/promises.md allows only a typed error when it runs out, and a node's
own memory serves every job. With `--control` the 1 MiB is passed as an argument instead of being captured.
"""

import gc
import os
import sys
import time

import numpy as np
import psutil

import treadle
from treadle.cluster_utils import Cluster

STEPS, ALLOWED_MIB = 1500, 900


def held_mib(pid):
    """Private memory, and the memory files that the process keeps open or mapped."""
    with open(f"/proc/{pid}/status") as status:
        held = next(int(line.split()[1]) << 10 for line in status if line.startswith("RssAnon"))
    files = {}
    for kind in ("fd", "map_files"):
        for name in os.listdir(f"/proc/{pid}/{kind}"):
            try:
                file = os.stat(f"/proc/{pid}/{kind}/{name}")
            except OSError:
                continue
            if not file.st_nlink:
                files[file.st_dev, file.st_ino] = file.st_blocks * 512
    return (held + sum(files.values())) >> 20


def main(cluster):
    try:
        cluster.add_node(num_cpus=1, object_store_memory=100 << 20)
        treadle.init(address=cluster.address)
        node = psutil.Process(treadle.nodes()[0]["Pid"])
    except Exception as error:
        return 2, f"set-up failed: {error!r}"
    state, with_argument = treadle.put(np.zeros(20_000)), treadle.remote(lambda state, batch: state + batch[0])
    for step in range(1, STEPS + 1):
        batch = np.full(125_000, float(step))
        if "--control" in sys.argv:
            state = with_argument.remote(state, batch)
        else:
            state = treadle.remote(lambda state, batch=batch: state + batch[0]).remote(state)
        try:
            assert treadle.get(state, timeout=60)[0] == step * (step + 1) / 2
        except treadle.exceptions.RayError as error:
            return 1, f"BUG: step {step} raised {error!r}"
        if step % 250 == 0:
            print(f"step {step}: driver {held_mib(os.getpid())} MiB, node {held_mib(node.pid)} MiB", flush=True)
    gc.collect()
    time.sleep(5)
    driver, daemon = held_mib(os.getpid()), held_mib(node.pid)
    seen = (
        f"holding one ref to 160 kB, the driver has {driver} MiB and the node, whose store is 100 MiB, has {daemon} MiB"
    )
    return (1, f"BUG: {seen}") if max(driver, daemon) > ALLOWED_MIB else (0, f"ok: {seen}")


if __name__ == "__main__":
    with Cluster() as cluster:
        status, words = main(cluster)
        treadle.shutdown()
    print(words)
    sys.exit(status)
