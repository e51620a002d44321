"""A task reads a stream of five records, and passes over any that fails validation while it is unpickled, by catching the error around
`next`. One is invalid. The task fails with `RuntimeError` after 1000 tries. With `--control` every record is valid.

Broken: a program that was right should go on working. CHANGELOG names the change.

Cause: `decode_or_keep` in crates/treadle-py/src/values/piece_list.rs keeps the piece after any error, not only a transient one.

A regression: 9677b56d gives the four valid records.
"""

import sys
import traceback

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv


def load(number):
    if number < 0:
        raise ValueError("an invalid record")
    return number


class Record:
    def __init__(self, number):
        self.number = number

    def __reduce__(self):
        return load, (self.number,)


@treadle.remote
def valid(records):
    found = []
    while True:
        try:
            found.append(next(records))
        except ValueError:
            continue
        except StopIteration:
            return found


def main():
    with Fleet(cpus=2, object_store_memory="128MiB") as fleet, treadle.init(fleet.start(1)[0].address):
        refs = [treadle.put(Record(number)) for number in ([1, 2, 3, 4] if CONTROL else [1, 2, -1, 3, 4])]
        try:
            assert treadle.get(valid.remote(treadle.stream(refs)), timeout=15) == [1, 2, 3, 4]
        except treadle.exceptions.GetTimeoutError:
            return "the loop over five records had not ended after 15 s"
        except RuntimeError:
            return "the loop raised RuntimeError, and gave no records"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the loop gave the valid records")
    sys.exit(1 if problem else 0)
