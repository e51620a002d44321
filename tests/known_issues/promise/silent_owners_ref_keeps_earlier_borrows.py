"""An actor has a ref of the driver's, and is then given one whose owner's node is paused. Once the first ref is dropped, its
object must be freed within 20 s. With `--control` the node is not paused.
"""

import os
import sys
import time

import treadle
from drills.waiters import pinned
from support import eventually
from support.fleets import connected_fleet
from support.tasks import Keeper


@treadle.remote
def publish(board):
    treadle.get(board.add.remote([treadle.put(1)]))


with connected_fleet(3) as fleet:
    home, host, silent = fleet.members
    holder, board = pinned(Keeper, host).remote(), pinned(Keeper, host).remote()
    treadle.get(pinned(publish, silent).remote(board))
    treadle.get(holder.add.remote([treadle.put(os.urandom(300_000))]))
    eventually(lambda: fleet.total("stored_parts", [home, host]))
    time.sleep(3)  # Borrows are registered at a tick.
    if "--control" not in sys.argv:
        silent.freeze()
    treadle.get(holder.add.remote(board.all.remote()))
    treadle.get(holder.call.remote(lambda items: items[0].clear()))
    deadline = time.monotonic() + 20
    while (left := fleet.total("stored_parts", [home, host])) and time.monotonic() < deadline:
        time.sleep(1)
    silent.thaw()
print(f"BUG: {left:.0f} copies are left" if left else "ok: the object was freed")
sys.exit(int(left > 0))
