"""One node is killed while it runs a harmless task for each of ten owners. Each task can now run on only one other node, a different
one for each, as with placement groups, labels or custom resources. All those nodes are idle.

The retries start one every 5 s, so the last waits 46 s, and its waiter has neither bytes nor an error meanwhile (C4, C9: nothing
lasts beyond 5 s after a fault's end). The delay grows with the number of owners, of any job. `--control` uses one owner and one task.

Cause: `QuarantineGate::ask` (node/quarantine_gate.rs) opened one node in each step for the whole cluster, whoever can use it.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet

OWNERS = 1 if "--control" in sys.argv else 10
OK = "every retry started within 30 s"


@treadle.remote(num_cpus=0)
def work(folder, doomed, nth):
    if treadle.get_runtime_context().get_node_id() == doomed:
        (folder / f"started-{nth}").touch()
        time.sleep(999)
    return time.monotonic()


@treadle.remote(num_cpus=0, resources={"home": 0.01})
def owner(folder, doomed, nth):
    return treadle.get(work.options(resources={f"r{nth}": 1}).remote(folder, doomed, nth))


def main():
    with Fleet(object_store_memory="32MiB") as fleet:
        [home] = fleet.start(resources="home=1")
        [doomed] = fleet.start(resources=",".join(f"r{nth}=1" for nth in range(OWNERS)))
        with treadle.init(home.address):
            refs = [owner.remote(fleet.folder, doomed.node_id, nth) for nth in range(OWNERS)]
            while len(list(fleet.folder.glob("started-*"))) < OWNERS:
                time.sleep(0.1)
            for nth in range(OWNERS):
                fleet.start(resources=f"r{nth}=1")
            killed_at = time.monotonic()
            fleet.kill(doomed)
            delays = sorted(round(at - killed_at) for at in treadle.get(refs, timeout=120))
            return delays[-1] > 30 and f"on idle nodes, the retries started after {delays} s"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
