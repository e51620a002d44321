# shows: sometimes
"""A driver behind a forwarder loses 30% of its packets while it moves large values. Its small reads are queued behind
those, and have neither a value nor an error for over 30 s, because health reports still get through.
The control loses nothing.
"""

import sys
import time
import traceback
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2]))

from faultkit import Fleet, Forwarder
from support.processes import driver

FAULT_S = 55
PROGRAM = """
import os, threading, time
import treadle

treadle.init(address={address!r})
make = treadle.remote(lambda size: os.urandom(size))
saved = make.remote(150_000)
treadle.wait([saved])
say("ready")
input()
end, small_reads = time.monotonic() + {fault_s}, []

def repeat(request, durations):
    while (start := time.monotonic()) < end:
        try:
            request()
        except treadle.exceptions.ObjectLostError:
            pass
        durations.append(time.monotonic() - start)
        time.sleep(0.2)

large = [lambda: treadle.get(make.remote(9_000_000)), lambda: treadle.wait([treadle.put(os.urandom(9_000_000))])]
work = [(lambda: treadle.get(saved), small_reads)] * 8 + [(request, []) for request in large]
threads = [threading.Thread(target=repeat, args=each) for each in work]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
say(max(small_reads))
"""


def longest_small_read_s():
    with Fleet(networked=True) as fleet:
        nodes, laptop = fleet.start(2), fleet.network.add_host()
        fleet.network.cut([laptop], [node.host for node in nodes])
        with Forwarder(nodes[0].address, host=fleet.network.add_host()) as forwarder, laptop.entered():
            program = PROGRAM.format(address=forwarder.address, fault_s=FAULT_S)
            with driver(program, fleet.remote_environment()) as client:
                client.hear()
                if "--control" not in sys.argv:
                    fleet.network.drop_at_random(laptop, 30)
                client.resume()
                time.sleep(FAULT_S)
                fleet.network.heal()
                return float(client.hear())


if __name__ == "__main__":
    try:
        longest = longest_small_read_s()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"{'BUG' if longest > 30 else 'ok'}: the longest small read took {longest:.0f} s")
    sys.exit(1 if longest > 30 else 0)
