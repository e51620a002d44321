# also: --busy
"""Two tasks each create an actor on a node that stays, and each actor keeps the other's handle. Nothing else has a handle, so
a drain that ends the first task must finish. It fails if the second task, which has long ended, ran on
the node that stays, or (`--busy`) one actor is in a long call from the ended task. With `--control` both actors have one creator.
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

CONTROL, BUSY = "--control" in sys.argv, "--busy" in sys.argv


def main():
    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        keeper_class = pinned(Keeper, staying)
        run = treadle.remote(max_retries=0)(lambda function, *arguments: function(*arguments))
        subtask = pinned(run, leaving if BUSY else staying)
        progress = keeper_class.remote()

        def work():
            first = keeper_class.remote()
            if CONTROL:
                second = keeper_class.remote(first)
            else:
                second = treadle.get(subtask.remote(lambda item: keeper_class.remote(item), first))
            treadle.get(first.add.remote(second))
            if BUSY:
                first.call.remote(lambda _: time.sleep(600))
            treadle.get(progress.add.remote(1))
            time.sleep(600)

        pinned(run, leaving).remote(work)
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
