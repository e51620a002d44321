# also: --gil
"""A dropped actor is slow to write a snapshot under a scratch name as its job ends. With `--gil` it only has a log, whose buffer is
empty, and its call holds the GIL. Nothing is lost, but the job fails. `--control` keeps the handle.

Cause: a scratch file is known only by its being renamed or deleted, and no buffer can be read without the GIL.
"""

import ctypes, gzip, logging, os, sys, time, treadle
from faultkit import Fleet
from support import eventually

HOLDS_GIL = "--gil" in sys.argv


@treadle.remote
class Background:
    def run(self, folder):
        if HOLDS_GIL:
            logging.getLogger("background").addHandler(logging.FileHandler(folder / "log"))
            (folder / "started").touch()
            ctypes.PyDLL(None).sleep(1000)
        with gzip.open(folder / "snapshot.part", "wb"):
            (folder / "started").touch()
            time.sleep(1000)
        os.replace(folder / "snapshot.part", folder / "snapshot.gz")


with Fleet(cpus=2) as fleet:
    [node] = fleet.start()
    os.environ["TREADLE_JOB_FAILURES"] = str(failures := fleet.folder / "failures")
    with treadle.init(node.address):
        actor = Background.remote()
        actor.run.remote(fleet.folder)
        eventually((fleet.folder / "started").exists, 60)
        if "--control" not in sys.argv:
            del actor
    has_failed = failures.exists()
print("BUG: nothing was lost, but the job failed" if has_failed else "ok: the job succeeded")
sys.exit(int(has_failed))
