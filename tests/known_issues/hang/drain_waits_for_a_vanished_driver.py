"""An actor puts a value and passes its ref to another actor. Their driver's machine then loses power, and its node is
started again. A drain of the first actor's node, with a timeout of 5 s, must end within a minute. The control kills the
driver while its machine is up.
"""

import signal
import subprocess
import sys
import traceback

from faultkit import Fleet
from support.command import COMMAND
from support.processes import driver

CONTROL = "--control" in sys.argv
PROGRAM = """
    from support.tasks import Keeper

    treadle.init(address={address!r})
    borrower = Keeper.options(resources={{"other": 1}}).remote()
    owner = Keeper.options(resources={{"drained": 1}}).remote(borrower)
    treadle.get(owner.call.remote(lambda kept: treadle.get(kept[0].add.remote([treadle.put(bytes(300_000))]))))
    say("ready")
    input()
"""


def main():
    with Fleet(networked=True) as fleet:
        [home], [drained], _ = fleet.start(), fleet.start(resources="drained=1"), fleet.start(resources="other=1")
        with home.host.entered(), driver(PROGRAM.format(address=home.address)) as job:
            job.hear()
            if not CONTROL:
                job.process.send_signal(signal.SIGSTOP)
                fleet.power_off(home.host)
        if not CONTROL:
            home.host.reset_connections()
            fleet.network.plug_in(home.host)
            fleet.restart(home)
        try:
            command = [COMMAND, "drain", drained.address, f"--address={drained.address}", "--timeout=5"]
            done = subprocess.run(command, capture_output=True, text=True, timeout=60)
        except subprocess.TimeoutExpired as waiting:
            return (
                f"after a minute the drain still says: {(waiting.stderr or waiting.stdout).decode().splitlines()[-1]}"
            )
    return done.returncode and f"the drain failed: {done.stderr.splitlines()[-1]}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the node has left")
    sys.exit(1 if problem else 0)
