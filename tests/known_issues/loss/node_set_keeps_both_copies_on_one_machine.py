"""Machine A runs eight nodes that do the work, and machine B runs a node with `--cpus 0`, as a driver's machine often does.
Four jobs start together on B, so that each is given a node set, and run tasks that give new random bytes each time. A loses
power while they run. docs/promises.md says that a value's two copies are on different machines if the cluster has more than
one, so every value that `wait` had reported as saved must be readable from B. `--control` gives B's node a CPU.
"""

import os
import subprocess
import sys
import time

import treadle
from faultkit import Fleet

JOBS = 4


@treadle.remote(max_retries=0)
def make():
    time.sleep(0.02)
    return os.urandom(300_000)


def job(address, folder):
    treadle.init(address=address)
    print("up", flush=True)
    sys.stdin.readline()
    pending, saved = [make.remote() for _ in range(600)], []
    while pending and not os.path.exists(f"{folder}/stop"):
        ready, pending = treadle.wait(pending, num_returns=len(pending), timeout=0.05, fetch_local=False)
        saved += ready
    print("stopped", flush=True)
    sys.stdin.readline()
    lost = 0
    for ref in saved:
        try:
            treadle.get(ref, timeout=40)
        except treadle.exceptions.ObjectLostError as error:
            lost += error.is_final
    print(len(saved), lost, flush=True)
    treadle.shutdown()


def tell(jobs):
    for process in jobs:
        print(file=process.stdin, flush=True)


def main():
    with Fleet(networked=True, object_store_memory="1GiB") as fleet:
        [b] = fleet.start_machine(1, cpus=int("--control" in sys.argv))
        a = fleet.network.add_host()
        on_a = [fleet._launch(a, {"port": 7400 + index}) for index in range(8)]
        command = [sys.executable, __file__, "--job", b.address, str(fleet.folder)]
        with b.host.entered():
            jobs = [
                subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for _ in range(JOBS)
            ]
        for process in jobs:
            process.stdout.readline()
        tell(jobs)
        time.sleep(3)
        fleet.network.unplug(a)
        (fleet.folder / "stop").touch()
        for process in jobs:
            process.stdout.readline()
        fleet.power_off(a)
        fleet.network.plug_in(a)
        for node in on_a:
            fleet.restart(node)  # This proves the old nodes dead, so that a loss is final.
        tell(jobs)
        saved, lost = map(sum, zip(*(map(int, process.stdout.readline().split()) for process in jobs)))
        for process in jobs:
            process.wait(30)
    if not saved:
        print("No task had finished when the power was cut.")
        sys.exit(2)
    if lost:
        return f"BUG: {lost} of {saved} saved values were lost for good with one machine"
    return f"ok: all {saved} saved values survived the loss of one machine"


if "--job" in sys.argv:
    job(*sys.argv[2:])
else:
    verdict = main()
    print(verdict)
    sys.exit(int(verdict.startswith("BUG")))
