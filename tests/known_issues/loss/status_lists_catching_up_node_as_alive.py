# also: --nodes
"""Replaces the four machines of a cluster one at a time, each by a new node at a new address, while a job holds saved objects.

It goes on to the next machine as soon as `treadle status --brief` (or, with --nodes, `treadle.nodes()`) lists the new node as alive.
docs/cluster.md ("Restarting nodes") says that a node which joins "at any address" is listed as catching up, and not as alive, until
the repairs are done, and that nothing is lost if you wait for that. So every object must still be readable at the end.
With --control it asks plain `treadle status` instead.
"""

import json
import os
import subprocess
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.exceptions import ObjectLostError


def is_listed_alive(fleet, node, via):
    if "--nodes" in sys.argv:
        return any(n["Address"] == node.address and n["Alive"] and n["State"] == "alive" for n in treadle.nodes())
    brief = [] if "--control" in sys.argv else ["--brief"]
    command = ["treadle", "status", "--json", *brief, "--address", via.address, "--key-file", str(fleet.key_file)]
    listed = json.loads(subprocess.run(command, capture_output=True, check=True, timeout=30).stdout)["nodes"]
    return any(n["address"] == node.address and n["alive"] and n["state"] == "alive" for n in listed)


def run(fleet):
    home, *nodes = fleet.start(5)
    treadle.init(home.address)
    # These results cannot be computed again. Each has two copies when `wait` returns.
    make = treadle.remote(max_retries=0, scheduling_strategy="SPREAD")(lambda number: bytes([number]) * 300_000)
    refs = [make.remote(number) for number in range(60)]
    treadle.wait(refs, num_returns=len(refs))

    waits = []
    for old in nodes:
        fleet.kill(old)
        start = time.monotonic()
        (new,) = fleet.start(1)
        while not is_listed_alive(fleet, new, home):
            if time.monotonic() > start + 60:
                raise TimeoutError("the new node was never listed as alive")
            time.sleep(0.2)
        waits.append(round(time.monotonic() - start, 1))

    deadline, lost = time.monotonic() + 40, 0
    for number, ref in enumerate(refs):
        while True:
            try:
                lost += treadle.get(ref, timeout=max(1, deadline - time.monotonic())) != bytes([number]) * 300_000
                break
            except (ObjectLostError, TimeoutError) as error:
                if getattr(error, "is_final", False) or time.monotonic() > deadline:
                    lost += 1
                    break
                time.sleep(1)
    treadle.shutdown()
    if lost:
        return (
            1,
            f"BUG: {lost} of {len(refs)} saved objects are gone; the new nodes were listed as alive after {waits} s",
        )
    return 0, f"ok: all {len(refs)} objects survived; the new nodes were listed as alive after {waits} s"


if __name__ == "__main__":
    code, line = 2, "the set-up failed"
    try:
        with Fleet(networked=True, object_store_memory="128MiB") as fleet:
            code, line = run(fleet)
    except Exception:
        traceback.print_exc()
    print(line, flush=True)
    os._exit(code)
