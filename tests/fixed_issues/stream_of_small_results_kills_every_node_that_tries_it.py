"""A task adds up a `stream` of 20,000 results of 30 kB. There are two workers' nodes of 512 MiB, each with an idle actor. With no fault,
the kernel kills the node that is given the task, and then the node that is given its retry. Both actors' state is lost.

`stream` fetches "in batches of about 8 MiB" (S10), so its inputs "may be far larger than a machine", and "a node acts before the kernel"
(S7). `--control` has results of 40 kB, which are stored, and so has more data. With `--by-value`, a task has 12,000 arguments of 50 kB,
and should get `OutOfMemoryError` (S4).

Cause: a result of up to 32 KiB stays in its owner's memory, and travels inside the task's input list (`Outcome::Value`).
A node takes in that whole list, as it does a task's arguments, with no `Reservation` (node/memory_gauge.rs), and only then
cuts it into batches (executor/streamed_inputs.rs).
"""

import os
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support.control_groups import MemoryGroups

CONTROL = "--control" in sys.argv
MAPS = 20_000
OK = "the task ended, and every node is alive"


@treadle.remote(resources={"home": 0.01}, copies=1)
def make(size):
    return os.urandom(size)


@treadle.remote(resources={"work": 0.01})
def add_up(stream, *pieces):
    return sum(map(len, stream)) + sum(map(len, pieces))


@treadle.remote(num_cpus=0, resources={"work": 0.6})
class Keeper:
    def ping(self):
        pass


def submit():
    if "--by-value" in sys.argv:
        return add_up.remote([], *(os.urandom(50_000) for _ in range(100 if CONTROL else 12_000)))
    return add_up.remote(treadle.stream([make.remote(40_000 if CONTROL else 30_000) for _ in range(MAPS)]))


def main():
    with MemoryGroups() as groups, Fleet(cpus=2) as fleet:
        [home], workers = fleet.start(resources="home=1"), []
        for _ in range(2):
            with groups.new(512 << 20):
                workers += fleet.start(resources="work=1", object_store_memory="200MiB")
        with treadle.init(home.address):
            keepers = [Keeper.remote() for _ in workers]
            treadle.get([keeper.ping.remote() for keeper in keepers], timeout=60)
            total, deadline = submit(), time.monotonic() + 120
            while not treadle.wait([total], timeout=1)[0] and time.monotonic() < deadline:
                if not any(node.is_running() for node in workers):
                    break
            if dead := sum(not node.is_running() for node in workers):
                return f"{dead} of 2 nodes died, and the kernel killed {groups.kills_by_kernel()} processes"
            try:
                treadle.get([keeper.ping.remote() for keeper in keepers], timeout=60)
                assert treadle.get(total, timeout=1) >= 250 * MAPS
            except treadle.exceptions.ActorDiedError as error:
                return str(error)
            except treadle.exceptions.OutOfMemoryError as error:
                return None if "--by-value" in sys.argv else str(error)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
