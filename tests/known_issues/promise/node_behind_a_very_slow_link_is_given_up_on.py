# shows: sometimes
"""One node of three has a link of 0.1 Mbit/s that its transfers keep full. It must not be given up on, but can be.
With `--control` its link is not slowed.
"""

import sys

import treadle
from drills.packet_loss import make
from drills.waiters import pinned
from support import MIB
from support.fleets import connected_fleet
from treadle.exceptions import GetTimeoutError, NodeDiedError, ObjectLostError

with connected_fleet(3, networked=True) as fleet:
    *others, slow = fleet.members
    if "--control" not in sys.argv:
        fleet.network.throttle(slow.host, mbit_s=0.1)
    refs = [pinned(make, node).options(max_retries=0).remote(MIB) for node in [slow] * 2 + others * 19]
    # Which of these ends the get is a race. The nodes' own count is what shows the bug.
    try:
        treadle.get(refs, timeout=35)
    except (GetTimeoutError, NodeDiedError):
        pass
    except ObjectLostError as error:
        if error.is_final or "--control" in sys.argv:
            raise
    given_up = fleet.total("peers_given_up_total")
print("BUG: a node was given up on" if given_up else "ok: no node was given up on")
sys.exit(int(given_up > 0))
