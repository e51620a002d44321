"""An actor's creator, which is on another node, is paused for 6 s. Meanwhile the actor's last handle is dropped, and the
actor is then asked for with `get_if_exists`. That handle must work. The control has no pause.
"""

import os
import sys
import time
import traceback

import treadle
from drills.waiters import pinned
from support.fleets import connected_fleet
from support.tasks import Keeper

CONTROL = "--control" in sys.argv


def main():
    with connected_fleet(2) as fleet:
        home, other = fleet.members
        creator, shared = pinned(Keeper, other).remote(), pinned(Keeper, home).options(name="it", get_if_exists=True)
        first, pid = treadle.get(creator.call.remote(lambda _: (shared.remote(), os.getpid())))
        treadle.get(first.all.remote())
        time.sleep(1)
        if not CONTROL:
            other.freeze_worker(pid)
        del first
        time.sleep(0.5)
        # These calls keep the creator from reading of the old handle and of the new one together.
        calls = [creator.add.remote(bytes(50_000)) for _ in range(200)]
        time.sleep(3)
        found = shared.remote()
        time.sleep(2.5)
        other.thaw()
        treadle.get(calls)
        time.sleep(1)
        try:
            treadle.get(found.all.remote(), timeout=30)
        except treadle.exceptions.ActorDiedError as error:
            return str(error)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok")
    sys.exit(1 if problem else 0)
