"""A writer with no hook has confirmed a row, and is dropped with one more call, whose input is not ready. The job ends and
succeeds. The driver says that the files are "flushed but not closed", and the file is empty (A5; docs/working.md: "the actor's
files are flushed"). With `--control` the call is itself the slow one.

Cause: `Worker::flush_files` answers `FilesFlushed` without flushing if no call is running.
9677b56d and 9896d031 lose the row too, but do not say that it was flushed.
"""

import os, sys, time, treadle
from faultkit import Fleet


@treadle.remote
class Writer:
    def write(self, path):
        self.file = open(path, "w")
        self.file.write("row")

    def stay(self, _):
        time.sleep(1000)


with Fleet(cpus=2) as fleet:
    [node], rows, failures = fleet.start(), fleet.folder / "rows", fleet.folder / "failures"
    os.environ["TREADLE_JOB_FAILURES"] = str(failures)
    with treadle.init(node.address):
        writer = Writer.remote()
        treadle.get(writer.write.remote(rows))
        writer.stay.remote(None if "--control" in sys.argv else treadle.remote(lambda: time.sleep(1000)).remote())
        del writer
    deadline = time.monotonic() + 10
    while rows.read_text() != "row" and time.monotonic() < deadline:
        time.sleep(0.1)
    is_lost = rows.read_text() != "row" and not failures.exists()
print("BUG: the job succeeded without its confirmed row" if is_lost else "ok: the row was saved, or the job failed")
sys.exit(int(is_lost))
