"""An actor with unlimited restarts makes a named placement group in its constructor, and has a long task running in it on another node. The actor's
node is drained. The new instance starts while the halted process still waits for that task, so it finds the group's name taken, and the
actor is dead for good. A named child actor with a call under way has the same effect. That breaks O4 ("actors
restart if allowed"). It resembles the known issue of a name that a silent process keeps, but here no process is silent and the old code has
been stopped. `kill(no_restart=False)` restarts the same actor. `--control` gives the group no name.

Cause: `Executor::on_program_stopped` reports the actor's end at once, while `Owner::end_unneeded_tasks` in owner/schedule.rs keeps the halted
process, and with it its groups, its called actors and their names, until the tasks that it submitted have ended. The restart waits only 45 s for them.
"""

import subprocess
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.util import placement_group
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy

CONTROL = "--control" in sys.argv
OK = "the actor was restarted"


@treadle.remote
def train():
    time.sleep(75)


@treadle.remote(resources={"far": 1}, max_restarts=-1, max_task_retries=-1)
class Coordinator:
    def __init__(self):
        self.group = placement_group([{"CPU": 1, "near": 1}], name="" if CONTROL else "training")

    def start(self):
        self.run = train.options(scheduling_strategy=PlacementGroupSchedulingStrategy(self.group)).remote()

    def ping(self):
        pass


def main():
    with Fleet(cpus=2) as fleet:
        [home], [old] = fleet.start(resources='{"near": 2}'), fleet.start(resources='{"far": 1}')
        with treadle.init(home.address):
            coordinator = Coordinator.remote()
            treadle.get(coordinator.ping.remote(), timeout=60)
            fleet.start(resources='{"far": 1}')
            treadle.get(coordinator.start.remote(), timeout=60)
            subprocess.run(
                ["treadle", "drain", old.address, "--timeout=1", f"--address={home.address}"],
                check=False,  # The command gives up on the long task, and the node goes on draining.
                capture_output=True,
            )
            try:
                return treadle.get(coordinator.ping.remote(), timeout=60)
            except treadle.exceptions.ActorDiedError as error:
                return f"the actor is dead for good: {str(error).splitlines()[-1]}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
