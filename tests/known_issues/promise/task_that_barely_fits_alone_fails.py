"""A task needs 640 MiB of a limit of 700 MiB, and starts beside a task that uses 68 MiB for 4 s. It fits alone, so it must succeed. In
the control the other task uses 200 MiB.
"""

import sys
import time
import traceback

import treadle
from support import MIB


@treadle.remote
def hold(size, seconds):
    kept = b"x" * (size * MIB)
    time.sleep(seconds)
    return len(kept) // MIB


def main():
    with treadle.init(address="local", num_cpus=2, _memory=700 * MIB):
        _other = hold.remote(200 if "--control" in sys.argv else 68, 4)
        time.sleep(1)
        try:
            assert treadle.get(hold.remote(640, 1), timeout=30) == 640
        except treadle.exceptions.OutOfMemoryError as error:
            return f"a task that fits alone was not run again: {error}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the task ran again")
    sys.exit(1 if problem else 0)
