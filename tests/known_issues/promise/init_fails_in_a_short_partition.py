"""Known bug P8. A driver on another machine calls `init` as a partition of 6 s begins between it and the node that it names.

"A pause or partition of up to 10 s causes no error" (C9), but `init` raises `ClusterUnreachableError` after about 2 s.
`--control` has no partition.

Cause: `dial` in crates/treadle-net/src/bridge.rs gives each address one try of `CONNECT_LIMIT`, which is 2.5 s, and `init` does not
try again.
"""

import subprocess
import sys
import time
import traceback

from faultkit import Fleet

OK = "init waited, and the job ran"
SCRIPT = """
import sys, time, treadle
print(flush=True), input()
started = time.monotonic()
try:
    treadle.init(sys.argv[1])
    print(treadle.get(treadle.remote(lambda: "ran").remote()))
except Exception as error:
    print(f"{type(error).__name__} after {time.monotonic() - started:.1f} s")
"""


def main():
    with Fleet(networked=True) as fleet:
        node, *_ = fleet.start(3)
        command = [sys.executable, "-c", SCRIPT, node.address]
        with subprocess.Popen(
            command, env=fleet.remote_environment(), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as driver:
            driver.stdout.readline()
            if "--control" not in sys.argv:
                fleet.cut_off(node)
            print(file=driver.stdin, flush=True)
            time.sleep(6)
            fleet.heal()
            said = driver.communicate(timeout=60)[0].strip()
        assert said
        return said != "ran" and f"in a partition of 6 s, init raised {said}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
