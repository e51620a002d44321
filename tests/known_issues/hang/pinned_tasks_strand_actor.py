"""Two nodes are full of actors, a new actor waits on one of them, and three tasks that select that node wait behind it.

When the other node's actor is killed, the new actor must start there, since it may run anywhere. docs/promises.md lets
work wait without a limit only while it is slow or no node can run it, and docs/ray.md lists labels as the same as
Ray's. With `--control` the three tasks are not submitted.
"""

import sys
import time

import treadle
from treadle.cluster_utils import Cluster

ROUNDS, PATIENCE_S = 4, 60


@treadle.remote(num_cpus=1)
class Service:
    def ping(self):
        return "pong"


@treadle.remote
def maintenance():
    pass


def main(cluster):
    try:
        cluster.add_node(num_cpus=0, object_store_memory=100 << 20)
        nodes = {
            name: cluster.add_node(num_cpus=1, labels={"name": name}, object_store_memory=100 << 20) for name in "ab"
        }
        cluster.wait_for_nodes()
        cluster.connect()
    except Exception as error:
        print(f"set-up failed: {error!r}")
        return 2
    for round_number in range(1, ROUNDS + 1):
        holders = {name: Service.options(label_selector={"name": name}).remote() for name in nodes}
        treadle.get([holder.ping.remote() for holder in holders.values()], timeout=30)
        newcomer = Service.remote()
        call = newcomer.ping.remote()
        time.sleep(1)
        full, freed = "ab" if nodes["a"].address in str(treadle.why(call)) else "ba"
        pinned = maintenance.options(label_selector={"name": full})
        tasks = [pinned.remote() for _ in range(0 if "--control" in sys.argv else 3)]
        time.sleep(1)
        treadle.kill(holders[freed])
        if not treadle.wait([call], timeout=PATIENCE_S)[0]:
            print(treadle.why(call))
            free = treadle.available_resources().get("CPU")
            print(f"BUG: in round {round_number} the actor had not started after {PATIENCE_S} s, with CPU={free} free")
            return 1
        treadle.kill(holders[full])
        treadle.kill(newcomer)
        treadle.get(tasks, timeout=30)
    print("ok: the actor started on the node that came free")
    return 0


if __name__ == "__main__":
    with Cluster() as cluster:
        status = main(cluster)
    sys.exit(status)
