"""Every node is drained and replaced, at new ports, while a remote driver is paused. It never finds the new nodes, which
hold its saved `put`. With `--control` the driver is not paused.
"""

import contextlib
import sys

from faultkit import Fleet
from support.processes import driver, paused

PROGRAM = """
    import contextlib, time

    treadle.init(address={address!r})
    ref = treadle.put(b"saved" * 200_000)
    treadle.wait([ref])
    say("saved")
    input()
    is_read = False
    for _ in range(2):
        with contextlib.suppress(treadle.exceptions.ObjectLostError):
            is_read = treadle.get(ref, timeout=30) == b"saved" * 200_000
            break
        time.sleep(5)
    say(is_read)
"""

with Fleet() as fleet:
    fleet.start(2)
    with driver(PROGRAM.format(address=fleet.answering()[0].address), fleet.remote_environment()) as sleeper:
        sleeper.hear()
        with contextlib.nullcontext() if "--control" in sys.argv else paused(sleeper.process):
            # The driver may yet read news of the first new nodes from its old link, so those are replaced too.
            for _ in range(2):
                old = fleet.answering()
                fleet.start(2)
                for node in old:
                    node.drain()
        sleeper.resume()
        is_read = sleeper.hear() == "True"
print("ok: the put was read" if is_read else "BUG: the driver cannot read its put")
sys.exit(int(not is_read))
