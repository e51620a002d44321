"""The first calls to an actor with `max_concurrency=4` bring a NumPy array and a dict of arrays. Every call must
succeed, as it does on Ray (README; docs/ray.md lists threaded actors as the same), and so must later calls. The
control waits for one call to finish before it sends the others.
"""

import sys
import traceback

import numpy as np
import treadle

CONTROL = "--control" in sys.argv


@treadle.remote(max_concurrency=4)
class Measurer:
    def size(self, value):
        return len(value)


def error_of(ref):
    try:
        treadle.get(ref, timeout=30)
    except treadle.exceptions.RayTaskError as error:
        return repr(error.cause)[:80]


def main():
    treadle.init(num_cpus=2, object_store_memory=200e6)
    array = np.arange(5)
    for _ in range(10):
        actor = Measurer.remote()
        if CONTROL:
            treadle.get(actor.size.remote(array))
        refs = [actor.size.remote(value) for value in [array, {"a": array}] * 2]
        if errors := [error for error in map(error_of, refs) if error]:
            later = error_of(actor.size.remote(array))
            return (
                f"{len(errors)} of 4 calls failed with {errors[0]}, and a later call alone gave {later or 'its result'}"
            )


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    treadle.shutdown()
    print(f"BUG: {problem}" if problem else "ok: every call to ten actors succeeded")
    sys.exit(1 if problem else 0)
