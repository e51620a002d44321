"""A driver's node is paused for a few seconds. The driver moves, succeeds and exits before the node wakes. `treadle logs --job` must
not then say that the job was lost or has failed. In the control the node wakes before the job ends.
"""

import os
import subprocess
import sys
import time
import traceback

from faultkit import Fleet
from support import eventually
from treadle._daemon import run

CONTROL = "--control" in sys.argv
DRIVER = """
import sys, treadle
treadle.init(sys.argv[1])
for where in sys.stdin:
    print(treadle.get(treadle.remote(resources={where.strip(): 1})(lambda: 1).remote()), flush=True)
"""


def main():
    with Fleet() as fleet:
        [first], [second] = fleet.start(resources='{"first": 1}'), fleet.start(resources='{"second": 1}')
        address = f"--address={second.address}"
        environment = os.environ | {"TREADLE_JOB_NAME": "nightly"}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        driver = subprocess.Popen([sys.executable, "-c", DRIVER, first.address], env=environment, **pipes)

        def run_on(name):
            print(name, file=driver.stdin, flush=True)
            assert driver.stdout.readline() == "1\n"

        run_on("first")
        eventually(lambda: "nightly" in run("jobs", "--all", address))
        first.freeze()
        run_on("second")
        if CONTROL:
            first.thaw()
            run_on("first")
        driver.stdin.close()
        assert driver.wait() == 0
        time.sleep(2)
        first.thaw()
        time.sleep(5)
        print(log := run("logs", "--job=nightly", address))
        assert "job succeeded" in log
        return (
            "job lost" in log or "job failed" in log
        ) and "the log says that a job which succeeded was lost or failed"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the log is right")
    sys.exit(1 if problem else 0)
