# also: --method
"""An actor with default options, on a healthy node, gets a ref in its constructor (with `--method`, in a call). The
node with the object's only copy is paused for 24 s. Afterwards the actor must answer. The control pauses it for 8 s.
"""

import sys
import time
import traceback

import treadle
from drills.waiters import pinned
from support.fleets import connected_fleet

CONTROL, METHOD = "--control" in sys.argv, "--method" in sys.argv


@treadle.remote
class Model:
    def __init__(self, refs):
        self.parts = treadle.get(refs)

    def count(self, refs):
        return len(self.parts) + len(treadle.get(refs))


def main():
    with connected_fleet(2) as fleet:
        home, holder = fleet.members
        refs = [pinned(treadle.remote(lambda: bytes(300_000)), holder, copies=1, max_retries=0).remote()]
        treadle.wait(refs, fetch_local=False)
        holder.freeze()
        answer = pinned(Model, home).remote([] if METHOD else refs).count.remote(refs if METHOD else [])
        time.sleep(8 if CONTROL else 24)
        holder.thaw()
        time.sleep(6)
        try:
            assert treadle.get(answer, timeout=30) == 1
        except treadle.exceptions.RayError as error:
            return f"{type(error).__name__}, is_final={getattr(error, 'is_final', None)}, although nothing was lost"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok")
    sys.exit(1 if problem else 0)
