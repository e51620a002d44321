"""A task makes its first call to an actor of a driver that is paused, and ends. No other process has a ref to that call. The drain of
the task's node must end. With `--control` the driver is not paused.
"""

import contextlib
import sys
import tempfile
from pathlib import Path

from drills.repair import drain
from faultkit import Fleet
from support import eventually
from support.processes import driver, paused

PROGRAM = """
    import pathlib, time
    from support.tasks import Keeper

    @treadle.remote(resources={{"leaving": 1}})
    def call(keeper, folder):
        (folder / "started").touch()
        while not (folder / "go").exists():
            time.sleep(0.05)
        keeper.add.remote(1)
        (folder / "called").touch()

    treadle.init({address!r})
    keeper = Keeper.options(resources={{"staying": 1}}).remote()
    treadle.get(keeper.pid.remote())
    task = call.remote(keeper, pathlib.Path({folder!r}))
    input()
"""

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [staying], [leaving] = fleet.start(resources="staying=1"), fleet.start(resources="leaving=1")
    with driver(PROGRAM.format(address=staying.address, folder=folder)) as job:
        eventually(Path(folder, "started").exists)
        with contextlib.nullcontext() if "--control" in sys.argv else paused(job.process):
            Path(folder, "go").touch()
            eventually(Path(folder, "called").exists)
            has_failed = drain(leaving, "--timeout=5").returncode != 0
        eventually(lambda: not leaving.is_running(), within_s=45)
        job.resume()
print("BUG: the drain failed" if has_failed else "ok: the node has left")
sys.exit(int(has_failed))
