# shows: sometimes
"""An actor is busy, on a node in a control group of 512 MiB, while calls with 600 MiB of arguments are queued for it. A
call to another of its concurrency groups follows, which releases them all from their caller. The node keeps them in
memory, and the kernel kills the actor or the node. The control makes no call to the other group.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support import MIB
from support.control_groups import MemoryGroups

GROUP = {} if "--control" in sys.argv else {"concurrency_group": "other"}


@treadle.remote(concurrency_groups={"other": 1})
class Sink:
    def take(self, data, seconds=0):
        time.sleep(seconds)
        return len(data)


def main():
    with MemoryGroups() as groups, Fleet(object_store_memory=None) as fleet:
        with groups.new(512 * MIB):
            [node] = fleet.start(1)
        treadle.init(address=node.address)
        try:
            sink = Sink.remote()
            treadle.get(sink.take.remote(b""))
            sink.take.remote(b"", 10)
            sizes = [sink.take.remote(b"x" * 90_000) for _ in range(7000)]
            treadle.get([sink.take.options(**GROUP).remote(b""), *sizes], timeout=60)
        except treadle.exceptions.RayError as error:
            return f"the queued calls ended in {type(error).__name__}"
        finally:
            treadle.shutdown()
    return None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: every call was answered")
    sys.exit(1 if problem else 0)
