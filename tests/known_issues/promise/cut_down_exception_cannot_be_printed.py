"""A task raises an exception whose `__str__` uses an attribute of 40 MiB, which is too large to be sent. Printing the
error's `cause` must not fail. In the control the attribute has 40 KiB.
"""

import sys
import traceback

import treadle
from support import KIB, MIB
from support.fleets import connected_fleet

CONTROL = "--control" in sys.argv


class BadBatchError(Exception):
    def __init__(self, batch):
        super().__init__()
        self.batch = batch

    def __str__(self):
        return f"batch {self.batch['name']} is bad"


def check(size):
    raise BadBatchError({"name": "seven", "rows": bytes(size)})


def main():
    with connected_fleet(1, object_store_memory="128MiB"):
        try:
            treadle.get(treadle.remote(check).remote(40 * (KIB if CONTROL else MIB)), timeout=60)
        except BadBatchError as error:
            cause = error.cause
    try:
        str(cause)
    except Exception as failure:
        return f"printing the cause raised {failure!r}"
    return None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the cause was printed")
    sys.exit(1 if problem else 0)
