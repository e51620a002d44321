# shows: sometimes
"""A task submits a deterministic child with one copy. That copy is lost, and the task returns the child's ref while the
child runs again. Seconds after the rerun has ended, the nodes of the task and of the new copy are killed. The child must
be computed again, but its lineage was never sent to the driver. The control returns the ref after the rerun.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
SIZE = 300_000


@treadle.remote(copies=1, resources={"child": 1})
def child(log):
    with open(log, "a") as file:
        file.write("x")
    time.sleep(3)
    return b"x" * SIZE


@treadle.remote(resources={"parent": 1})
class Parent:
    def submit(self, log):
        self.ref = child.remote(log)
        treadle.wait([self.ref], fetch_local=False)

    def lend(self):
        return [self.ref]


def main():
    with Fleet() as fleet:
        log = fleet.folder / "runs"
        [first], [owner], [holder] = fleet.start(), fleet.start(resources="parent=1"), fleet.start(resources="child=1")
        treadle.init(address=first.address)
        parent = Parent.remote()
        treadle.get(parent.submit.remote(log), timeout=60)
        [second_holder] = fleet.start(resources="child=1")
        fleet.kill(holder)
        deadline = time.monotonic() + 60
        while log.read_text() != "xx":
            assert time.monotonic() < deadline, "the child did not run again"
            time.sleep(0.05)
        time.sleep(5 if CONTROL else 0)
        [ref] = treadle.get(parent.lend.remote(), timeout=60)
        time.sleep(7)
        fleet.start(resources="child=1")
        fleet.kill(owner, second_holder)
        deadline = time.monotonic() + 60
        while True:
            try:
                assert treadle.get(ref, timeout=40) == b"x" * SIZE
                return None
            except treadle.exceptions.ObjectLostError as error:
                if error.is_final:
                    return "the result of a deterministic task is lost for good"
            assert time.monotonic() < deadline
            time.sleep(1)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the result was computed again")
    sys.exit(1 if problem else 0)
