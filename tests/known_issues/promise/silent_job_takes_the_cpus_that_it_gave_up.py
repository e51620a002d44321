"""A job's task submits two long tasks to a node with one CPU, and the job's driver is then paused. The running task
gives up its CPU for other jobs, but its own job takes it, and so runs more tasks than the node's CPUs allow. The control
does not pause the driver.
"""

import signal
import sys
import time
import traceback

from faultkit import Fleet
from support.processes import driver

CONTROL = "--control" in sys.argv
PROGRAM = """
import os, time
import treadle

def long(folder):
    open(os.path.join(folder, str(os.getpid())), "w").close()
    time.sleep(600)

def submit(folder):
    treadle.get([treadle.remote(long).remote(folder) for _ in range(2)])

treadle.init(address={address!r})
ref = treadle.remote(num_cpus=0)(submit).remote({folder!r})
time.sleep(600)
"""


def count_within(folder, count, seconds):
    deadline = time.monotonic() + seconds
    while len(list(folder.iterdir())) < count and time.monotonic() < deadline:
        time.sleep(0.1)
    return len(list(folder.iterdir()))


def main():
    with Fleet() as fleet:
        [node], folder = fleet.start(cpus=1), fleet.folder / "started"
        folder.mkdir()
        with driver(PROGRAM.format(address=node.address, folder=str(folder)), fleet.remote_environment()) as program:
            assert count_within(folder, 1, 60) == 1
            if not CONTROL:
                program.process.send_signal(signal.SIGSTOP)
            running = count_within(folder, 2, 30)
            program.process.kill()
    return running > 1 and f"one job ran {running} tasks at once on a node with one CPU"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the job kept to the node's CPUs")
    sys.exit(1 if problem else 0)
