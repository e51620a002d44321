"""The driver puts a value that has an actor's handle inside. A task passes that put on to a child, and returns the child's
large result. The actor must end when the driver drops its handle, but the child's input is kept for a rerun for as long
as the result is wanted, and the task's worker cannot see the handle inside. The control drops the result too.
"""

import sys
import traceback

import treadle
from support import MIB, eventually
from support.fleets import connected_fleet
from support.processes import is_gone
from support.tasks import Keeper

CONTROL = "--control" in sys.argv


def main():
    with connected_fleet(1):
        keeper, child = Keeper.remote(), treadle.remote(lambda _: bytes(MIB))
        pid = treadle.get(keeper.pid.remote())
        parent = treadle.remote(lambda refs: child.remote(refs[0]))
        results = [treadle.get(parent.remote([treadle.put({"keeper": keeper})]))]
        treadle.wait(results)
        del keeper
        if CONTROL:
            results.clear()
        try:
            eventually(lambda: is_gone(pid), within_s=20)
        except AssertionError:
            return "an actor that the program has no handle to is still running"
        return None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the actor ended")
    sys.exit(1 if problem else 0)
