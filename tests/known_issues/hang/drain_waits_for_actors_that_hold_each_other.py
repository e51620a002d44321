"""Two tasks each create an actor on another node, and each actor keeps the other's handle. A drain ends both tasks, and
must then finish, since nothing else has a handle to either actor. But each worker sees a borrower that is not its own, and
stays for it. In the control only one of the actors keeps a handle.
"""

import sys
import time
import traceback

import treadle
from drills.repair import drain
from drills.waiters import pinned
from support import eventually
from support.fleets import connected_fleet
from support.tasks import Keeper

CONTROL = "--control" in sys.argv


def main():
    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        keeper_class = pinned(Keeper, staying)
        run = pinned(treadle.remote(max_retries=0)(lambda function, *arguments: function(*arguments)), leaving)
        progress = keeper_class.remote()

        def work():
            first = keeper_class.remote()
            second = treadle.get(run.remote(lambda item: keeper_class.remote(item), first))
            treadle.get(first.add.remote(None if CONTROL else second))
            treadle.get(progress.add.remote(second.pid.remote()))
            time.sleep(600)

        run.remote(work)
        eventually(lambda: treadle.get(progress.all.remote()))
        return drain(leaving, "--timeout=0").returncode != 0 and "the drain failed, though nobody needs its node"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the drain finished")
    sys.exit(1 if problem else 0)
