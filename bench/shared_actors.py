"""Times what a job does with named actors on an idle cluster of five nodes. `--own` leaves out the detached ones."""

import statistics
import sys
import time

import treadle
from treadle.cluster_utils import Cluster


@treadle.remote
class Echo:
    def ping(self):
        pass


def report(what, operation, count=1000):
    times = []
    for _ in range(count):
        began = time.perf_counter()
        operation()
        times.append((time.perf_counter() - began) * 1000)
    print(f"{what}: median {statistics.median(times):.2f} ms, p99 {sorted(times)[count * 99 // 100]:.2f} ms")


with Cluster() as cluster:
    nodes = [cluster.add_node() for _ in range(5)]
    with treadle.init(address=nodes[0].address):
        named = Echo.options(name="own", get_if_exists=True)
        own = named.remote()
        report("a call to an ordinary actor", lambda: treadle.get(own.ping.remote()))
        report("get_actor of an ordinary actor", lambda: treadle.get_actor("own"))
        report("get_if_exists of an ordinary actor", named.remote)
    if "--own" not in sys.argv:
        with treadle.init(address=nodes[0].address, namespace="bench"):
            report("creating a detached actor", Echo.options(name="shared", lifetime="detached").remote, 1)
        with treadle.init(address=nodes[4].address, namespace="bench"):
            report("the first get_actor of another job", lambda: treadle.get_actor("shared"), 1)
            report("get_actor from another job", lambda: treadle.get_actor("shared"))
            shared = treadle.get_actor("shared")
            report("a call to a detached actor", lambda: treadle.get(shared.ping.remote()))
            report("killing it", lambda: treadle.kill(shared), 1)
