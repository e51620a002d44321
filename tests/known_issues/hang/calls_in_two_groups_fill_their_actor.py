"""A busy actor is sent 1,200 calls with stored inputs of 500 kB, and its caller makes a call in another concurrency group
after each. The queued inputs must not get the actor killed for its memory. The control leaves the other calls out.
"""

import sys
import time

import treadle
from treadle.cluster_utils import Cluster

MIB = 1 << 20


@treadle.remote(resources={"source": 1}, copies=1)
def make(index):
    return bytes([index % 256]) * 500_000


@treadle.remote(resources={"actor": 1}, num_cpus=0, concurrency_groups={"health": 1})
class Total:
    total = 0

    def add(self, data):
        if not self.total:
            time.sleep(15)
        self.total += len(data)
        return self.total

    @treadle.method(concurrency_group="health")
    def ping(self):
        pass


def main():
    with Cluster() as cluster:
        cluster.add_node(object_store_memory=64 * MIB, resources={"source": 1})
        cluster.add_node(object_store_memory=64 * MIB, resources={"actor": 1}, memory=300 * MIB)
        cluster.connect()
        inputs, actor = [make.remote(index) for index in range(1200)], Total.remote()
        treadle.wait(inputs, num_returns=len(inputs))
        for data in inputs:
            last = actor.add.remote(data)
            if "--control" not in sys.argv:
                actor.ping.remote()
        try:
            treadle.get(last, timeout=120)
        except treadle.exceptions.RayActorError as error:
            return f"the actor lost its state: {error}"
        finally:
            treadle.shutdown()
    return None


if __name__ == "__main__":
    problem = main()
    treadle.shutdown()
    print(f"BUG: {problem}" if problem else "ok: the actor took every call")
    sys.exit(1 if problem else 0)
