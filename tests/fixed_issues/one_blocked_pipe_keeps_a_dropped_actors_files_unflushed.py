"""A writer with no hook has confirmed a row, and is dropped in a call that is blocked as it writes to a pipe, without the GIL.
Its group is removed. The row is lost, with no warning, and the job succeeds. With `--control` the call sleeps instead, which loses
the row too.

Cause: the actor is halted with no flush, since that could overwrite a retry's file.
"""

import os, sys, time, treadle
from faultkit import Fleet
from support import eventually
from treadle.util import placement_group, remove_placement_group
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy


@treadle.remote(num_cpus=1)
class Writer:
    def write(self, path):
        self.pipe = open(os.pipe()[1], "wb")
        self.file = open(path, "w")
        self.file.write("row")
        return os.getpid()

    def stay(self, started, sleeps):
        started.touch()
        time.sleep(1000) if sleeps else self.pipe.write(bytes(1 << 20))


with Fleet(cpus=2) as fleet:
    [node], rows, failures = fleet.start(), fleet.folder / "rows", fleet.folder / "failures"
    os.environ["TREADLE_JOB_FAILURES"] = str(failures)
    with treadle.init(node.address):
        group = placement_group([{"CPU": 1}])
        writer = Writer.options(scheduling_strategy=PlacementGroupSchedulingStrategy(group)).remote()
        pid = treadle.get(writer.write.remote(rows))
        writer.stay.remote(started := fleet.folder / "started", "--control" in sys.argv)
        del writer
        eventually(started.exists)
        remove_placement_group(group)
        eventually(lambda: not os.path.exists(f"/proc/{pid}"), 60)
    is_lost = rows.read_text() != "row" and not failures.exists()
print("BUG: the job succeeded without its confirmed row" if is_lost else "ok: the row was saved, or the job failed")
sys.exit(int(is_lost))
