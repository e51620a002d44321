"""A node has `--memory 300MiB`. A task fills 1 GiB of its own with `mmap.mmap(-1, size)`, and keeps it for 5 s. Nothing stops it.

`--memory` holds the workers to that amount, and only "the stored objects" are left out of their use (docs/sharing.md: Memory; S4, S7).
`--control` maps the memory privately, and the task fails with `OutOfMemoryError`.

Cause: `resident_anonymous_bytes` (treadle-node/src/daemon/memory_sampler.rs) leaves out all shared memory, and not only the store's.
"""

import mmap
import sys
import time
import traceback

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "the task was held to the limit"


@treadle.remote
def fill():
    buffer = mmap.mmap(-1, 1 << 30, flags=mmap.MAP_PRIVATE if CONTROL else mmap.MAP_SHARED)
    for _ in range(1024):
        buffer.write(b"x" * (1 << 20))
    time.sleep(5)


def main():
    with Fleet() as fleet:
        [node] = fleet.start(memory="300MiB")
        with treadle.init(node.address):
            try:
                treadle.get(fill.remote(), timeout=60)
            except treadle.exceptions.OutOfMemoryError:
                return None
            return "a task kept 1 GiB for 5 s on a node whose workers may use 300 MiB"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
