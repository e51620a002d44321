"""An actor on a healthy node must answer a small call while its large results wait for a peer's stalled disk.

`--control` does not stall the disk.
"""

import os, sys, time, traceback
import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "the actor answered"


@treadle.remote(resources={"home": 1})
class Server:
    def read(self, size):
        return os.urandom(size)


def main():
    with Fleet() as fleet:
        [home], disk = fleet.start(resources="home=1"), fleet.add_disk(400 << 20)
        fleet.start(dir=disk.path / "node", object_store_memory="64MiB")
        with treadle.init(home.address):
            server = Server.remote()
            treadle.get(server.read.remote(1))
            if not CONTROL:
                disk.stall()
            _large = [server.read.remote(20 << 20) for _ in range(12)]
            time.sleep(4)
            ping = server.read.remote(1)
            return not treadle.wait([ping], timeout=45)[0] and f"no answer and no error in 45 s: {treadle.why(ping)}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
