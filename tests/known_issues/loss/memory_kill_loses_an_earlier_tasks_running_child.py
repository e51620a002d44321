# shows: sometimes
"""A task submits a long child and hands its ref to an actor. A later task in the same worker leaks memory, and is killed
for it. The child's result must still come, but it is lost with the worker, since only what is saved can be handed over.
The control's later task does not leak.
"""

import sys
import time
import traceback

import treadle
from treadle.cluster_utils import Cluster

CONTROL = "--control" in sys.argv
MIB = 1 << 20


@treadle.remote(num_cpus=0)
class Keeper:
    def keep(self, refs):
        self.refs = refs

    def read(self):
        return treadle.get(self.refs[0])


@treadle.remote
def publish(keeper):
    treadle.get(keeper.keep.remote([treadle.remote(num_cpus=0)(lambda: time.sleep(10)).remote()]))


@treadle.remote
def leak():
    kept = b"x" * (1 if CONTROL else 600 * MIB)
    time.sleep(5)
    return len(kept)


def main():
    with Cluster() as cluster:
        treadle.init(cluster.add_node(num_cpus=1, memory=400 * MIB, object_store_memory=100 * MIB).address)
        try:
            keeper = Keeper.remote()
            treadle.get(keeper.keep.remote([]))
            treadle.get(publish.remote(keeper))
            treadle.wait([leak.remote()])
            treadle.get(keeper.read.remote(), timeout=40)
        except treadle.exceptions.ObjectLostError:
            return "an unrelated task's memory kill lost an earlier task's child"
        finally:
            treadle.shutdown()
    return None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the child's result came")
    sys.exit(1 if problem else 0)
