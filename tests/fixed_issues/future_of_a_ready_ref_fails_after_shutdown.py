"""The future of a ref that was ready must have its value after `shutdown`, whatever the value's size.

`--control` uses small values.
"""

import sys, traceback
import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "the future had its value"


def main():
    with Fleet() as fleet:
        with treadle.init(fleet.start()[0].address):
            refs = [treadle.remote(lambda: bytes(1 if CONTROL else 1 << 20)).remote() for _ in range(20)]
            treadle.wait(refs, num_returns=len(refs))
            futures = [ref.future() for ref in refs]
        errors = [error for future in futures if (error := future.exception(10))]
        return errors and f"{len(errors)} of 20 futures of ready refs failed: {errors[0]!r}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
