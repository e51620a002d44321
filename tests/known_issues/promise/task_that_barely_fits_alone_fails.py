"""A task needs 640 MiB of a limit of 700 MiB, and is killed beside a task that uses 68 MiB. It fits alone, so it must succeed. In
the control the other task uses 200 MiB.
"""

import sys
import tempfile
import traceback
from pathlib import Path

import treadle
from support import MIB, eventually
from support.processes import is_gone
from support.signals import Gate


@treadle.remote
def hold(size, before, after):
    before.hold()
    kept = b"x" * (size * MIB)
    after.hold()
    return len(kept) // MIB


def main(folder):
    opened, finish = Gate(folder / "opened"), Gate(folder / "finish")
    opened.open()
    with treadle.init(address="local", num_cpus=2, _memory=700 * MIB):
        _other = hold.remote(200 if "--control" in sys.argv else 68, opened, finish)
        finish.wait_for()
        large = hold.remote(640, opened, finish)
        pids = opened.wait_for(2)
        eventually(lambda: any(map(is_gone, pids)), within_s=60)
        finish.open()
        try:
            assert treadle.get(large, timeout=30) == 640
        except treadle.exceptions.OutOfMemoryError as error:
            return f"a task that fits alone was not run again: {error}"


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as scratch:
            problem = main(Path(scratch))
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the task ran again")
    sys.exit(1 if problem else 0)
