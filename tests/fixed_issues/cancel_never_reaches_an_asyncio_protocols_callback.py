"""`cancel` must interrupt a task whose own code blocks its event loop in `Protocol.data_received` (C18).

`--control` runs the same code from `call_soon`.
"""

import asyncio, socket, sys, time, traceback
import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "the task was cancelled"


@treadle.remote
def serve(mark):
    def process():
        mark.touch()
        for _ in range(6000):
            time.sleep(0.1)

    class Handler(asyncio.Protocol):
        def data_received(self, data):
            asyncio.get_running_loop().call_soon(process) if CONTROL else process()

    async def run():
        ours, theirs = socket.socketpair()
        await asyncio.get_running_loop().create_connection(Handler, sock=ours)
        theirs.send(b"request")
        await asyncio.sleep(600)

    asyncio.run(run())


def main():
    with Fleet() as fleet, treadle.init(fleet.start()[0].address):
        ref = serve.remote(mark := fleet.folder / "mark")
        while not mark.exists():
            assert not treadle.wait([ref], timeout=0.1)[0]
        treadle.cancel(ref)
        return not treadle.wait([ref], timeout=35)[0] and "the task still runs 35 s after it was cancelled"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
