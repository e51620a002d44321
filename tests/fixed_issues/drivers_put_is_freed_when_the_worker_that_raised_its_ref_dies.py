# also: --pickle
"""The driver's own `put`, with two sound copies, is freed when an idle worker dies, if that worker had raised or pickled its ref.

Promise (C8, C12, C15): docs/ray.md says of "a ref that is pickled by hand, or is inside an exception" that "its object is kept until the
job ends". None of the four cases of a final loss applies: the owner lives, and no copy was destroyed. All options are the defaults.

Trigger: a task raises an exception that names its input's ref or, with `--pickle`, returns that ref pickled by hand. The driver keeps
the task's result, and drops its own ref. The worker, idle by then, is killed. In the control it is not.

Cause: `mark_escaped` (owner/objects/borrowing.rs) only adds a ref in the process that pickles. In a borrower that is an ordinary borrow,
which the owner releases `DEAD_BORROWER_GRACE` (30 s) after the borrower's death. The owner is never told that the ref has escaped.
"""

import gc
import os
import sys
import time
import traceback

import psutil

import treadle
from support import eventually
from support.fleets import connected_fleet
from treadle.exceptions import ObjectLostError

CONTROL = "--control" in sys.argv
SIZE = 500_000


def loss_of(ref, expected):
    for _ in range(30):
        try:
            assert treadle.get(ref, timeout=40) == expected
            return None
        except ObjectLostError as error:
            if error.is_final:
                return f"lost for good: {error}"
            time.sleep(1)
    raise TimeoutError("only transient errors")


@treadle.remote
def validate(batch):
    if "--pickle" in batch["flags"]:
        return os.getpid(), treadle.cloudpickle.dumps(batch["rows"])
    raise ValueError(os.getpid(), batch["rows"])


def outcome(result):
    try:
        return treadle.get(result, timeout=60)
    except ValueError as error:
        return error.cause.args


def main():
    with connected_fleet(2):
        rows = os.urandom(SIZE)
        result = validate.remote({"rows": treadle.put(rows), "flags": sys.argv})
        pid = outcome(result)[0]
        gc.collect()
        if not CONTROL:
            psutil.Process(pid).kill()
            eventually(lambda: not psutil.pid_exists(pid))
        time.sleep(45)  # A dead borrower's refs count for 30 s.
        ref = outcome(result)[1]
        return loss_of(treadle.cloudpickle.loads(ref) if isinstance(ref, bytes) else ref, rows)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the object was kept")
    sys.exit(1 if problem else 0)
