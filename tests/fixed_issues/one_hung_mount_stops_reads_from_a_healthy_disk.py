"""A node has two `--dir`s, and has spilled 60 puts to the first, because the second was full. The second then hangs, as a network mount
does whose server has gone, so that even `stat` waits. The healthy disk must still be read and written.

`--control` has no hang. It needs /dev/fuse.
"""

import ctypes
import os
import sys
import time
import traceback

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "the healthy disk was read and written"
LIBC, DETACH = ctypes.CDLL(None, use_errno=True), 2


def main():
    with Fleet(object_store_memory="32MiB") as fleet:
        disk = fleet.add_disk(16 << 20)
        [node] = fleet.start(dir=[fleet.folder / "first", disk.path / "second"])
        disk.fill()
        with treadle.init(node.address), open("/dev/fuse", "r+b", buffering=0) as server:
            refs = [treadle.put(bytes([number]) * (2 << 20)) for number in range(60)]
            treadle.wait(refs, num_returns=60, fetch_local=False)
            time.sleep(3)
            if not CONTROL:
                options = f"fd={server.fileno()},rootmode=40000,user_id={os.getuid()},group_id={os.getgid()}"
                assert LIBC.mount(b"hung", bytes(disk.path), b"fuse", 0, options.encode()) == 0, os.strerror(
                    ctypes.get_errno()
                )
            try:
                began = time.monotonic()
                for number, ref in enumerate(refs):
                    try:
                        assert treadle.get(ref, timeout=max(0.1, began + 60 - time.monotonic()))[0] == number
                    except (treadle.exceptions.ObjectLostError, treadle.exceptions.GetTimeoutError) as error:
                        return f"put {number} could not be read after {time.monotonic() - began:.0f} s: {error}"
                print(f"the reads took {time.monotonic() - began:.0f} s")
                make = treadle.remote(lambda: os.urandom(2 << 20))
                more = [make.remote() for _ in range(60)]
                try:
                    treadle.get(more, timeout=60)
                except treadle.exceptions.RayError as error:
                    return f"new results could not be stored on the healthy disk: {error}"
            finally:
                server.close()
                if not CONTROL:
                    LIBC.umount2(bytes(disk.path), DETACH)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
