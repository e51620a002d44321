# also: --own
"""A function holds a busy actor with a hook, removes its group, and returns. That is a kill (G3), which owes no hook:
docs/working.md fails a job only if the actor "has no handle left when its group is removed". Yet the submitted job fails.
A task has made the actor, or with `--own` the driver. With `--control` the handle is kept for two more seconds.

Cause: `on_group_removed` counts the handles, and asks the borrowers, only once the node has reported the removal. A handle that
was dropped in between counts as dropped before. A regression: 9677b56d has neither case, and 9896d031 only `--own` (6b0fadd5).
"""

import subprocess
import sys

from faultkit import Fleet
from support.command import COMMAND

PROGRAM = """
import pathlib, sys, time, treadle
from treadle.util import placement_group, remove_placement_group
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy

@treadle.remote(num_cpus=1)
class Server:
    def serve(self, started):
        started.touch()
        time.sleep(1000)

    def __ray_shutdown__(self):
        pass

def make(group):
    return Server.options(scheduling_strategy=PlacementGroupSchedulingStrategy(group)).remote()

def work(started):
    group = placement_group([{"CPU": 1}])
    server = make(group) if "--own" in sys.argv else treadle.get(treadle.remote(num_cpus=0)(make).remote(group))
    server.serve.remote(started)
    while not started.exists():
        time.sleep(0.05)
    remove_placement_group(group)
    if "--control" in sys.argv:
        time.sleep(2)

work(pathlib.Path(sys.argv[1]))
print("done")
"""

with Fleet(cpus=2) as fleet:
    command = [COMMAND, "submit", "--address", fleet.start()[0].address, "--", "python", "-c", PROGRAM]
    done = subprocess.run(
        [*command, fleet.folder / "started", *sys.argv[1:]], capture_output=True, text=True, timeout=90
    )
assert "done" in done.stdout, done.stderr
print(
    f"BUG: the job failed with {done.returncode}: {done.stderr.splitlines()[-1]}"
    if done.returncode
    else "ok: the job succeeded"
)
sys.exit(int(done.returncode != 0))
