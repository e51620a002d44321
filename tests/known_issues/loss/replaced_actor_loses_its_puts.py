"""An actor with `max_restarts` puts two values and passes their refs to another actor. Its node is then paused until
the actor has been restarted elsewhere, and goes on. No process has crashed, so both values must still be readable.
With `--cut` the node is partitioned instead. The control pauses it for only 5 s.
"""

# also: --cut

import os
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support import eventually
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL, CUT = "--control" in sys.argv, "--cut" in sys.argv
SIZES = [100, 300_000]


@treadle.remote(num_cpus=0)
class Keeper:
    def keep(self, refs):
        self.refs = refs

    def read(self):
        found = []
        for ref in self.refs:
            try:
                found.append(len(treadle.get(ref, timeout=40)))
            except treadle.exceptions.RayError as error:
                found.append(f"{type(error).__name__} with is_final={getattr(error, 'is_final', None)}")
        return found


@treadle.remote(num_cpus=0, max_restarts=1, max_task_retries=-1)
class Owner:
    def pass_on(self, keeper):
        refs = [treadle.put(bytes(size)) for size in SIZES]
        treadle.wait(refs, num_returns=len(refs))
        treadle.get(keeper.keep.remote(refs))

    def pid(self):
        return os.getpid()


def on(node, actor, soft=False):
    return actor.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node.node_id, soft=soft)).remote()


def pid_of(owner):
    try:
        return treadle.get(owner.pid.remote())
    except treadle.exceptions.RayError:
        return None


def main():
    with Fleet(networked=True) as fleet:
        home, paused, _ = fleet.start(3)
        with treadle.init(home.address):
            keeper, owner = on(home, Keeper), on(paused, Owner, soft=True)
            treadle.get(owner.pass_on.remote(keeper))
            first = pid_of(owner)
            fleet.cut_off(paused) if CUT else paused.freeze()
            time.sleep(5) if CONTROL else eventually(lambda: pid_of(owner) not in (None, first), within_s=60)
            fleet.heal() if CUT else paused.thaw()
            time.sleep(8)
            found = treadle.get(keeper.read.remote())
    return found != SIZES and f"after the node came back, the two values were read as {found}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: both values were read")
    sys.exit(1 if problem else 0)
