"""A worker returns one piece of a result, and another result that was made from a piece which it has dropped. Its machine then
vanishes with the second result, which the driver must compute again. With `--control` the worker returns no piece of the first.
"""

import sys
import time

import treadle
from faultkit import Fleet
from support import eventually
from treadle.exceptions import ObjectLostError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

SIZE = 2 << 20


@treadle.remote(num_returns=2)
def split():
    return bytes(SIZE), bytes(4 * SIZE)


@treadle.remote(copies=1)
def shorten(value):
    return value[:SIZE]


@treadle.remote(num_cpus=0)
def make(where, keeps_a_piece):
    kept, dropped = split.options(scheduling_strategy=where).remote()
    result = shorten.options(scheduling_strategy=where).remote(dropped)
    treadle.wait([result])
    return [result, kept if keeps_a_piece else None]


with Fleet(networked=True) as fleet:
    home, other, doomed = fleet.start(3)
    with treadle.init(home.address):
        eventually(lambda: len(treadle.nodes()) == 3)
        where = NodeAffinitySchedulingStrategy(doomed.node_id, soft=True)
        result, _kept = treadle.get(make.options(scheduling_strategy=where).remote(where, "--control" not in sys.argv))
        eventually(lambda: fleet.total("store_memory_bytes", [home, other]) < 4 * SIZE)
        fleet.power_off(doomed.host)
        began = time.monotonic()
        while time.monotonic() - began < 30:
            try:
                treadle.get(result)
                break
            except ObjectLostError:
                time.sleep(1)
        else:
            print("BUG: the result was not computed again within 30 s")
            sys.exit(1)
print("ok: the result was computed again")
