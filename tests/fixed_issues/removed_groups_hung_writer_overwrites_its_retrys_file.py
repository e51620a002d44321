"""A writer hangs, so the program drops it, removes its group, and tries again with the same path. The old writer's buffer must not
overwrite the retry's closed file. `--control` kills the old writer first.

Cause: a dropped actor was flushed just before its halt, 5 s after the removal had returned.
"""

import os, sys, time, treadle
from faultkit import Fleet
from treadle.util import placement_group, remove_placement_group
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy


@treadle.remote(num_cpus=1)
class Writer:
    def begin(self, path, name):
        self.file = open(path, "w")
        self.file.write(f"{name}\n" * 100)

    def finish(self, hangs):
        time.sleep(1000 if hangs else 0)
        self.file.close()


def attempt(group, path, name, hangs):
    writer = Writer.options(scheduling_strategy=PlacementGroupSchedulingStrategy(group)).remote()
    treadle.get(writer.begin.remote(path, name))
    done, _ = treadle.wait([writer.finish.remote(hangs)], timeout=2 if hangs else 60)
    if "--control" in sys.argv:
        treadle.kill(writer)
    return bool(done)


with Fleet(cpus=4) as fleet:
    [node], rows = fleet.start(), fleet.folder / "rows"
    os.environ["TREADLE_JOB_FAILURES"] = str(failures := fleet.folder / "failures")
    with treadle.init(node.address):
        for name in "old", "new":
            group = placement_group([{"CPU": 1}])
            is_done = attempt(group, rows, name, hangs=name == "old")
            remove_placement_group(group)
        assert is_done and rows.read_text() == "new\n" * 100
    found, has_failed = set(rows.read_text().split()), failures.exists()
print(
    "ok: the retry's file is whole"
    if found == {"new"}
    else f"BUG: the retry's closed file now has {found}. Job failed: {has_failed}"
)
sys.exit(int(found != {"new"}))
