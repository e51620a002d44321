"""A task returns the refs of subtasks that are already saved. Then its node, and no other, starts to lose large packets.

Every object still has a copy on a healthy node, and the driver has the refs. docs/promises.md allows a transient error only while
the owner or every copy is out of reach, and docs/cluster.md says that reads go to another node. So the driver's `wait` and `get`
must go on working. With --control that node is cut off altogether, which is a worse fault.
"""

import os
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.exceptions import ObjectLostError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

COUNT = 16


def on(node_id):
    return {"scheduling_strategy": NodeAffinitySchedulingStrategy(node_id, soft=False)}


@treadle.remote
def make(number):
    return bytes([number]) * 300_000


@treadle.remote
def plan(node_id):
    refs = [make.options(**on(node_id)).remote(number) for number in range(COUNT)]
    treadle.wait(refs, num_returns=COUNT)
    return refs


def run(fleet):
    home, healthy, faulty, *_ = fleet.start(5)
    os.environ.update(fleet.remote_environment())
    treadle.init(home.address)
    refs = treadle.get(plan.options(**on(faulty.node_id)).remote(healthy.node_id), timeout=30)
    assert not treadle.wait(refs, num_returns=COUNT, timeout=30)[1]
    time.sleep(1)

    if "--control" in sys.argv:
        fleet.cut_off(faulty)
    else:
        fleet.network.drop_large_packets(faulty.host)
    time.sleep(40)

    errors, deadline = [], time.monotonic() + 40
    for number, ref in enumerate(refs):
        try:
            treadle.wait([ref], timeout=0)
            if treadle.get(ref, timeout=max(1, deadline - time.monotonic())) != bytes([number]) * 300_000:
                return 1, "BUG: a value is wrong"
        except (ObjectLostError, TimeoutError) as error:
            errors.append(type(error).__name__)
    if errors:
        return (
            1,
            f"BUG: {len(errors)} of {COUNT} objects that have a copy on a healthy node gave {', '.join(set(errors))}",
        )
    return 0, f"ok: all {COUNT} objects were read"


if __name__ == "__main__":
    code, line = 2, "the set-up failed"
    try:
        with Fleet(networked=True, object_store_memory="64MiB") as fleet:
            code, line = run(fleet)
    except Exception:
        traceback.print_exc()
    print(line, flush=True)
    os._exit(code)
