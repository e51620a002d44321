"""An actor hangs in a call with text in a file's buffer. Its group is removed, which kills it (G3). A new actor
writes that file afresh, closes it and confirms. Seconds later the dead actor's buffer is written over it.
With `--control` the old actor has nothing in its buffer.

Cause: since ebb18a9c `Retirement::end_program` flushes before every halt under `WhenIdle`, even if the actor was killed while in
use. The fix was meant for dropped actors. A regression: 9677b56d and 9896d031 halt it without a write.
"""

import os, sys, time, treadle
from faultkit import Fleet
from support import eventually
from treadle.util import placement_group, remove_placement_group
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy


@treadle.remote(num_cpus=1)
class Writer:
    def pid(self):
        return os.getpid()

    def write(self, path, text, hung=None):
        with open(path, "w") as file:
            file.write(text)
            if hung:
                hung.touch()
                time.sleep(1000)


with Fleet(cpus=2) as fleet, treadle.init(fleet.start()[0].address):
    rows, hung, group = fleet.folder / "rows", fleet.folder / "hung", placement_group([{"CPU": 1}])
    old = Writer.options(scheduling_strategy=PlacementGroupSchedulingStrategy(group)).remote()
    pid = treadle.get(old.pid.remote())
    old.write.remote(rows, "" if "--control" in sys.argv else "stale", hung)
    eventually(hung.exists)
    remove_placement_group(group)
    treadle.get(Writer.remote().write.remote(rows, "the whole result"))
    assert rows.read_text() == "the whole result"
    eventually(lambda: not os.path.exists(f"/proc/{pid}"), 60)
    text = rows.read_text()
print(
    "ok: the file is as it was confirmed"
    if text == "the whole result"
    else f"BUG: the confirmed file now reads {text!r}"
)
sys.exit(int(text != "the whole result"))
