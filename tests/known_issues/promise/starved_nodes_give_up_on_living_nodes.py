# shows: sometimes
"""Ten nodes share 4% of one core, and read many objects from six other nodes. No process stops for long and no packet is
lost, so no node should be given up on. But the starved nodes do give up on each other.
The control does not starve them.
"""

import contextlib
import os
import sys
import traceback
from pathlib import Path

sys.path.append(str(Path(__file__).parents[3]))

import treadle
from bench import throttle
from drills.waiters import pinned
from faultkit import Fleet

CONTROL = "--control" in sys.argv
COLUMNS = 40


@treadle.remote
def put_row():
    return [treadle.put(os.urandom(200_000)) for _ in range(COLUMNS)]


@treadle.remote
def read(refs):
    return sum(map(len, treadle.get(refs)))


def starved(nodes):
    core, pids = max(os.sched_getaffinity(0)), [node.pid for node in nodes]
    for pid in throttle.with_descendants(pids):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), {core})
    throttle.RUNNING_S = 0.004
    return throttle.slowed(*pids)


def main():
    with Fleet() as fleet, treadle.init(address=fleet.start(16)[0].address):
        holders, readers = fleet.members[:6], fleet.members[6:]
        rows = treadle.get([pinned(put_row, node).remote() for node in holders * 4])
        treadle.get([pinned(read, node).remote([]) for node in readers])
        with contextlib.nullcontext() if CONTROL else starved(readers):
            reads = [pinned(read, readers[nth % 10]).remote([row[nth] for row in rows]) for nth in range(COLUMNS)]
            with contextlib.suppress(treadle.exceptions.ObjectLostError):
                treadle.wait(reads, num_returns=len(reads), timeout=40)
        given_up = fleet.total("peers_given_up_total", readers)
        return given_up and f"the starved nodes gave up on a living peer {given_up:.0f} times"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: no node was given up on")
    sys.exit(1 if problem else 0)
