# shows: sometimes
"""The driver holds a busy actor with a hook, has a task remove its group, and then drops the handle. That is a kill, which owes no
hook. Yet the job fails if the actor's node is slow to report the removal. With `--control` the handle is kept.

Cause: only the remover says which handles it has. The others are counted once the node has reported.
"""

import os, sys, time, treadle
from faultkit import Fleet
from support import eventually
from treadle.util import placement_group, remove_placement_group
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy


@treadle.remote(num_cpus=1)
class Server:
    def serve(self, started):
        started.touch()
        time.sleep(1000)

    def __ray_shutdown__(self):
        pass


with Fleet(cpus=2) as fleet:
    [near], [far] = fleet.start(resources="near=1"), fleet.start(resources="far=1")
    os.environ["TREADLE_JOB_FAILURES"] = str(failures := fleet.folder / "failures")
    with treadle.init(near.address):
        group = placement_group([{"CPU": 1, "far": 1}])
        server = Server.options(scheduling_strategy=PlacementGroupSchedulingStrategy(group)).remote()
        server.serve.remote(started := fleet.folder / "started")
        eventually(started.exists, 60)
        far.freeze()
        treadle.get(treadle.remote(resources={"near": 1})(lambda: remove_placement_group(group)).remote())
        if "--control" not in sys.argv:
            del server
        time.sleep(0.5)
        far.thaw()
        time.sleep(2)
    has_failed = failures.exists()
print("BUG: the job failed for a killed actor's hook" if has_failed else "ok: the job succeeded")
sys.exit(int(has_failed))
