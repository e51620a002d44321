"""A driver has queued 40,000 calls that each return 30 kB, on an actor whose node has 1 GiB. It keeps none of the results. The
driver is then paused for 8 s. The node buffers every result for it, runs out of memory, and kills an idle actor that holds 100 MiB.

"A pause or partition of up to 10 s causes no error" (C9), and a node "kills nothing while spilling would do" (S7). Here an actor that
has nothing to do with the calls loses its state. `--control` has no pause. `--partition` cuts the driver's machine off instead.
`--shared` has a task call the actor too.

Cause: a small result travels inside its report, and nothing bounds or spills the reports that wait for a silent owner. Only a
generator's items have such a window (executor/item_receipts.rs). The monitor (executor/memory_monitor.rs) can free memory only by
killing workers, although it is the node's own process that has grown.
"""
# also: --partition
# also: --shared

import os
import subprocess
import sys
import time
import traceback

import psutil

import treadle
from faultkit import Fleet
from support.control_groups import MemoryGroups

CONTROL, PARTITION = "--control" in sys.argv, "--partition" in sys.argv
OK = "both actors are alive"


@treadle.remote(num_cpus=0, resources={"small": 1})
class Keeper:
    def __init__(self):
        self.state = b"x" * (100 << 20)

    def size(self):
        return len(self.state)


@treadle.remote(num_cpus=0, resources={"small": 1})
class Embedder:
    def wait_for(self, path):
        while not path.exists():
            time.sleep(0.05)
        time.sleep(0.5)

    def embed(self):
        time.sleep(0.00003)
        return b"x" * 30_000


def main():
    with MemoryGroups() as groups, Fleet(cpus=2, networked=PARTITION) as fleet:
        [home] = fleet.start()
        with groups.new(1 << 30):
            [small] = fleet.start(resources="small=2", object_store_memory="400MiB")
        with treadle.init(home.address):
            keeper, embedder = Keeper.remote(), Embedder.remote()
            treadle.get([keeper.size.remote(), embedder.embed.remote()])
            embedder.wait_for.remote(fleet.folder / "go")
            for _ in range(40_000):
                embedder.embed.remote()
            time.sleep(2)
            if "--shared" in sys.argv:
                treadle.get(treadle.remote(lambda actor: actor.embed.remote() and None).remote(embedder))
            (fleet.folder / "go").touch()
            if CONTROL:
                time.sleep(8)
            elif PARTITION:
                fleet.cut_off(small)
                time.sleep(8)
                fleet.heal()
            else:
                subprocess.run(f"kill -STOP {os.getpid()}; sleep 8; kill -CONT {os.getpid()}", shell=True)
            if not small.is_running():
                return f"the node died, and the kernel killed {groups.kills_by_kernel()} processes"
            size = psutil.Process(small.pid).memory_info().rss >> 20
            try:
                treadle.get(embedder.embed.remote(), timeout=100)
                treadle.get(keeper.size.remote(), timeout=100)
            except treadle.exceptions.ActorDiedError as error:
                error = keeper.size.remote().future().exception(30) or error
                return f"the node's own process had {size} MiB. {error}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
