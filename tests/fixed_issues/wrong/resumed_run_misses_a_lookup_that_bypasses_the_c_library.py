"""Native code in a task looks for a file by a system call of its own, as Go's does, and the file is added between two lives.
The task is adopted all the same (R1). With `--control` the C library makes the call. The code is for x86-64.

Cause: crates/treadle-py/src/worker/effects/filter.rs cannot tell such a lookup or listing from a child's, which it must not hold.
"""

import sys
import tempfile
import traceback
from pathlib import Path

from faultkit import Fleet
from support.runs import named_run

CONTROL = "--control" in sys.argv
OK = "the task ran again"
SCRIPT = f"""
import ctypes, mmap
def look():
    code = mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE, prot=7)
    code.write(bytes.fromhex("b815000000 0f05 c3"))  # mov eax, SYS_access; syscall; ret
    address = ctypes.addressof(ctypes.c_char.from_buffer(code))
    access = ctypes.CDLL(None).access if {CONTROL} else ctypes.CFUNCTYPE(ctypes.c_int)(address)
    return access(b"data/chunk", 0) == 0, bytes(LARGE)
print(treadle.get(ref := treadle.remote(look).remote())[0])
crash_in(1)
"""


def main():
    with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
        [node] = fleet.start(1, cpus=1)
        Path(folder, "data").mkdir()
        with named_run(node.address, Path(folder)) as run:
            run.live(SCRIPT, -9)
            Path(folder, "data/chunk").touch()
            if run.live(SCRIPT).stdout != "True\n":
                return "the second life adopted a task that had found nothing"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
