# also: --remote
"""A task submits a deterministic subtask with 17 MiB by value, and returns the result's ref to the driver. The two nodes that have
run them then crash together, while a third node and the driver live. With `--remote` the driver has no node beside it, and 200 KB is enough.

The result must be computed again, as it is if the driver submits the same task. It was lost for good. With `--control` the argument has 50 KB.

Cause: only a driver beside a node fetched its workers' large arguments, and only those of up to 16 MiB (journal/further-copies.md).
"""

import os
import sys
import time
import traceback

import treadle
from faultkit import Fleet

IS_REMOTE = "--remote" in sys.argv
ARGUMENT = 50_000 if "--control" in sys.argv else 200_000 if IS_REMOTE else 17 << 20
SIZE = 1_000_000
OK = "the result was computed again"


@treadle.remote(resources={"work": 1})
def stretch(data):
    return data[:1] * SIZE


@treadle.remote(resources={"work": 1})
def plan():
    result = stretch.remote(b"7" * ARGUMENT)
    treadle.wait([result], fetch_local=False)
    return result


def main():
    with Fleet() as fleet:
        workers = fleet.start(2, resources="work=2")
        if IS_REMOTE:
            os.environ.update(fleet.remote_environment())
        with treadle.init(workers[0].address):
            result = treadle.get(plan.remote(), timeout=60)
            fleet.start()  # It joins only now, so that the copies are on the other two.
            while len(treadle.nodes()) < 3:
                time.sleep(0.1)
            fleet.kill(*workers)
            for worker in workers:
                fleet.restart(worker)
            deadline = time.monotonic() + 60
            while True:
                try:
                    assert treadle.get(result, timeout=60) == b"7" * SIZE
                    return None
                except treadle.exceptions.ObjectLostError as error:
                    if error.is_final or time.monotonic() > deadline:
                        return f"the result was not computed again (is_final={error.is_final}): {error}"
                    time.sleep(1)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
