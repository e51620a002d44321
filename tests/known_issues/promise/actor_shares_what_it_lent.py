# also: --blocked-task
"""An actor has a node's only licence, and its driver is paused until another job's actor has borrowed the licence. With
`--blocked-task` the borrower is a task that waits in `get`. Once the driver is back, the actor must not run beside the
borrower. The control does not pause the driver.
"""

import signal
import sys
import time
import traceback

import treadle
from support.fleets import connected_fleet
from support.processes import driver

CONTROL = "--control" in sys.argv
BLOCKED_TASK = "--blocked-task" in sys.argv
PROGRAM = """
import pathlib

@treadle.remote(num_cpus=0, resources={{"licence": 1}})
class Model:
    def touch(self, name):
        pathlib.Path({folder!r}, name).touch()

treadle.init({address!r})
model = Model.remote()
say(treadle.get(model.touch.remote("first call")))
input()
ref = model.touch.remote("second call")
input()
"""


def borrow(mark):
    mark.touch()
    if BLOCKED_TASK:
        treadle.get(treadle.remote(resources={"absent": 1})(lambda: None).remote())
    time.sleep(600)


class Borrower:
    def borrow(self, mark):
        borrow(mark)


def appears(mark, seconds):
    deadline = time.monotonic() + seconds
    while not mark.exists() and time.monotonic() < deadline:
        time.sleep(0.1)
    return mark.exists()


def main():
    with connected_fleet(1, resources="licence=1") as fleet:
        program = PROGRAM.format(address=fleet.members[0].address, folder=str(fleet.folder))
        with driver(program) as owner:
            owner.hear()
            if not CONTROL:
                owner.process.send_signal(signal.SIGSTOP)
            with_licence = treadle.remote(resources={"licence": 1})
            actor = None if BLOCKED_TASK else with_licence(Borrower).remote()
            borrower = (with_licence(borrow) if actor is None else actor.borrow).remote(fleet.folder / "borrowed")
            is_borrowed = appears(fleet.folder / "borrowed", 45)
            owner.process.send_signal(signal.SIGCONT)
            owner.resume()
            has_run = appears(fleet.folder / "second call", 20)
            is_shared = is_borrowed and has_run and not treadle.wait([borrower], timeout=1)[0]
    return is_shared and "an actor and its borrower had a node's only licence at once"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the licence had one user at a time")
    sys.exit(1 if problem else 0)
