"""A writer hangs, so the program drops it and tries again with the same path. The retry closes its file. As the job ends the old writer
is flushed, and its buffer overwrites the retry's rows. The job succeeds. `--control` kills the old writer first.

Cause: `flush_files` cannot tell whether another process has written a file since its buffer was filled.
"""

import os, sys, time, treadle
from faultkit import Fleet


@treadle.remote
class Writer:
    def begin(self, path, name):
        self.file = open(path, "w")
        self.file.write(f"{name}\n" * 100)

    def finish(self, hangs):
        time.sleep(1000 if hangs else 0)
        self.file.close()


def attempt(path, name, hangs):
    writer = Writer.remote()
    treadle.get(writer.begin.remote(path, name))
    treadle.wait([writer.finish.remote(hangs)], timeout=1 if hangs else 60)
    if "--control" in sys.argv:
        treadle.kill(writer)


with Fleet(cpus=2) as fleet:
    [node], rows = fleet.start(), fleet.folder / "rows"
    os.environ["TREADLE_JOB_FAILURES"] = str(failures := fleet.folder / "failures")
    with treadle.init(node.address):
        attempt(rows, "old", hangs=True)
        attempt(rows, "new", hangs=False)
        assert rows.read_text() == "new\n" * 100
    is_lost = rows.read_text() != "new\n" * 100 and not failures.exists()
print(
    "BUG: the job succeeded, and the retry's file is overwritten"
    if is_lost
    else "ok: the file is whole, or the job failed"
)
sys.exit(int(is_lost))
