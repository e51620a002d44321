"""A task raises an exception that is too large to be sent whole, and that has only parts of under 1 KiB. The error must be
an instance of the original class, but it is a plain `RayTaskError`. In the control the parts are fewer and larger.
"""

import os
import sys
import traceback

import treadle
from support.fleets import connected_fleet

CONTROL = "--control" in sys.argv
COUNT, SIZE = (3_000, 9_000) if CONTROL else (30_000, 900)


def fail():
    error = KeyError("many rows are wrong")
    vars(error).update({f"row_{number}": os.urandom(SIZE) for number in range(COUNT)})
    raise error


def main():
    with connected_fleet(1, object_store_memory="200MiB"):
        error = treadle.remote(fail).remote().future().exception(timeout=60)
        return not isinstance(error, KeyError) and f"the task's KeyError arrived as a {type(error).__name__}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the error kept its class")
    sys.exit(1 if problem else 0)
