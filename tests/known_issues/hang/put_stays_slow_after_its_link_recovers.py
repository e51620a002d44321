# shows: sometimes
"""Twelve remote drivers each put 8 MiB over a link of 4 Mbit/s, which recovers after 12 s. Each put must be saved within
5 s of that. There are up to three rounds. The bug shows only where the machine's congestion control is BBR. The control
does not slow the link.
"""

import contextlib
import sys
import time
import traceback

from faultkit import Fleet
from support.processes import driver

CONTROL = "--control" in sys.argv
PROGRAM = """
import os, time
treadle.init({address!r})
value = os.urandom(8 << 20)
say("up")
while True:
    input()
    treadle.wait([treadle.put(value)], timeout=35, fetch_local=False)
    say(time.monotonic())
"""


def lateness(fleet, node, jobs):
    if not CONTROL:
        fleet.network.throttle(node.host, mbit_s=4)
    for job in jobs:
        job.resume()
    time.sleep(12)
    if not CONTROL:
        fleet.network.unthrottle(node.host)
    recovered = time.monotonic()
    return max(float(job.hear()) for job in jobs) - recovered


def main():
    with Fleet(networked=True) as fleet, contextlib.ExitStack() as stack:
        [node] = fleet.start()
        program = PROGRAM.format(address=node.address)
        jobs = [stack.enter_context(driver(program, fleet.remote_environment())) for _ in range(12)]
        for job in jobs:
            job.hear()
        for _ in range(3):
            if (late := lateness(fleet, node, jobs)) > 5:
                return f"a put was still going {late:.1f} s after its link had recovered"
    return None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: every put ended within 5 s")
    sys.exit(1 if problem else 0)
