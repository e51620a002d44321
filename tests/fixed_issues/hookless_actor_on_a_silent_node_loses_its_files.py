"""A writer with no hook has confirmed a row. Its node is paused, its handle is dropped, and the job ends. The row is not in the
file, and the job succeeds. With `--control` the node is not paused.

Cause: the driver lists only actors with hooks (`list_with_driver`), and does not know which others have unflushed files.
"""

import os, sys, treadle
from faultkit import Fleet


@treadle.remote(resources={"far": 1})
class Writer:
    def write(self, path):
        self.file = open(path, "w")
        self.file.write("row")


def main():
    with Fleet(cpus=2) as fleet:
        [near], [far] = fleet.start(), fleet.start(resources="far=1")
        rows, failures = fleet.folder / "rows", fleet.folder / "failures"
        os.environ["TREADLE_JOB_FAILURES"] = str(failures)
        with treadle.init(near.address):
            writer = Writer.remote()
            treadle.get(writer.write.remote(rows))
            if "--control" not in sys.argv:
                far.freeze()
            del writer
        return rows.read_text() != "row" and not failures.exists() and "the job succeeded without its row"


if __name__ == "__main__":
    problem = main()
    print(f"BUG: {problem}" if problem else "ok: the rows were saved, or the job failed")
    sys.exit(1 if problem else 0)
