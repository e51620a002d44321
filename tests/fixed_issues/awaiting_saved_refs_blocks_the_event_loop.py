"""An async actor awaits 30 saved results with `asyncio.wait_for(asyncio.gather(*refs), 1)`, while the node with their one copy is paused for
9 s. Making each future blocks the event loop for a second, so the loop stands still until the pause is over: the timeout of 1 s does not
fire, and the actor, whose own node is healthy, answers no other call. With a longer pause it stands still for 20 s. That breaks L1 (`await
ref` and `ref.as_future()` are the "same" as Ray's, which never block) and C16 ("timeouts come at once"). `--control` does not pause the node.

Cause: `resolve` in python/treadle/_objects/futures.py reads a ready ref on the calling thread with `get(ref, 0)`, and `GetCall::new` in
treadle-py/src/calls/get.rs stretches that timeout to `LEAST_FETCH_TIME`, even if the bytes are on another node.
"""

import asyncio
import sys
import threading
import time
import traceback

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "the event loop kept running"


@treadle.remote(resources={"far": 1}, copies=1)
def make():
    return b"x" * 500_000


@treadle.remote(resources={"near": 1})
class Reader:
    async def prepare(self):
        self.refs = [make.remote() for _ in range(30)]
        treadle.wait(self.refs, num_returns=len(self.refs))

    async def read(self):
        began = time.monotonic()
        try:
            await asyncio.wait_for(asyncio.gather(*self.refs), 1)
        except TimeoutError:
            pass
        return time.monotonic() - began

    async def ping(self):
        pass


def main():
    with Fleet() as fleet:
        [home], [holder] = fleet.start(resources='{"near": 1}'), fleet.start(resources='{"far": 1}')
        with treadle.init(home.address):
            reader = Reader.remote()
            treadle.get(reader.prepare.remote(), timeout=60)
            if not CONTROL:
                holder.freeze()
            thaw = threading.Timer(9, holder.thaw)
            thaw.start()
            began, reading = time.monotonic(), reader.read.remote()
            treadle.get(reader.ping.remote(), timeout=60)
            ping, read = time.monotonic() - began, treadle.get(reading, timeout=60)
            thaw.join()
            return (
                f"a timeout of 1 s took {read:.1f} s, and a ping of the actor {ping:.1f} s"
                if max(ping, read) > 5
                else None
            )


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
