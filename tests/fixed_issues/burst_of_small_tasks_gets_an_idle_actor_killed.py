"""A node has 4 CPUs and 1 GiB, and an idle actor that holds 200 MiB. A job submits 300 tasks with `num_cpus=0.01` that only sleep for 2 s,
as downloads would. The node starts a worker for each at once, and the kernel kills the actor and other processes. There is no fault.

"A node acts before the kernel" (S7). Under Kubernetes the first such kill ends the whole pod. `--control` submits 30 tasks.

Cause (by reading): `grant_slots` (executor/dispatch.rs) starts workers without asking whether there is memory for them. The brake
(daemon/memory_brake.rs) does not pause the zygote that forks them, and the monitor kills only one small worker for each sample.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support.control_groups import MemoryGroups

CONTROL = "--control" in sys.argv
OK = "the actor is alive, and the kernel killed nothing"


@treadle.remote(num_cpus=0)
class Keeper:
    def __init__(self):
        self.state = b"x" * (200 << 20)

    def size(self):
        return len(self.state)


@treadle.remote(num_cpus=0.01)
def download():
    time.sleep(2)


def main():
    with MemoryGroups() as groups, Fleet(cpus=4) as fleet:
        with groups.new(1 << 30):
            [node] = fleet.start(object_store_memory="400MiB")
        with treadle.init(node.address):
            keeper = Keeper.remote()
            treadle.get(keeper.size.remote())
            refs = [download.remote() for _ in range(30 if CONTROL else 300)]
            left = treadle.wait(refs, num_returns=len(refs), timeout=60)[1]
            facts = f"The kernel killed {groups.kills_by_kernel()} processes, and {len(left)} tasks had not ended after 60 s."
            if not node.is_running():
                return f"the node died. {facts}"
            if left:
                print(treadle.why(left[0]))
            if error := keeper.size.remote().future().exception(30):
                return f"{facts} {error}"
            return facts if groups.kills_by_kernel() else None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
