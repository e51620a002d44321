# also: --node-dies
"""A remote driver succeeds and exits while it is cut off from the cluster. After the heal, its job must be listed as
succeeded. With `--node-dies`, the driver's node confirms the end, and dies before the other node can hear of it. The
control has no partition.
"""

import sys
import time
import traceback

from faultkit import Fleet
from support import eventually
from support.command import ask
from support.processes import driver

CONTROL = "--control" in sys.argv
NODE_DIES = "--node-dies" in sys.argv


def outcomes(node):
    return [job["outcome"] for job in ask("jobs", "--all", "--address", node.address)["jobs"]]


def main():
    with Fleet(networked=True) as fleet:
        home, other = fleet.start(2)
        with driver(f"treadle.init({home.address!r}); say('up'); input()", fleet.remote_environment()) as job:
            job.hear()
            eventually(lambda: outcomes(other) == ["running"])
            time.sleep(3)  # The running job's record is copied in this time.
            if not CONTROL:
                fleet.cut_off(*([other] if NODE_DIES else [home, other]))
            job.resume()
            assert job.process.wait(40) == 0
        if NODE_DIES:
            fleet.power_off(home.host)
        fleet.heal()
        deadline = time.monotonic() + 35
        while (listed := outcomes(other)) != ["succeeded"] and time.monotonic() < deadline:
            time.sleep(1)
    return listed != ["succeeded"] and f"35 s after the heal, a job that succeeded is listed as {listed}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the job is listed as succeeded")
    sys.exit(1 if problem else 0)
