# also: --gil
"""A writer with no hook has confirmed a row of a gzip file, and is dropped in an endless call. The job succeeds, and the file has no
ending. With `--gil` the file is plain, and the call holds the GIL, so the row is lost. With `--control` there is no such call.

Cause: a flush beside the call needs the GIL, and closes nothing, since the call may still write.
"""

import ctypes, gzip, os, sys, time, treadle
from faultkit import Fleet

HOLDS_GIL = "--gil" in sys.argv
OPEN = open if HOLDS_GIL else gzip.open


@treadle.remote
class Writer:
    def write(self, path):
        self.file = OPEN(path, "wt")
        self.file.write("row")

    def stay(self):
        (ctypes.PyDLL(None) if HOLDS_GIL else time).sleep(1000)


def has_row(path):
    try:
        return OPEN(path, "rt").read() == "row"
    except EOFError:
        return False


def main():
    with Fleet(cpus=2) as fleet:
        [node], rows, failures = fleet.start(), fleet.folder / "rows", fleet.folder / "failures"
        os.environ["TREADLE_JOB_FAILURES"] = str(failures)
        with treadle.init(node.address):
            writer = Writer.remote()
            treadle.get(writer.write.remote(rows))
            if "--control" not in sys.argv:
                writer.stay.remote()
            del writer
        return not has_row(rows) and not failures.exists() and "the job succeeded, and its row cannot be read"


if __name__ == "__main__":
    problem = main()
    print(f"BUG: {problem}" if problem else "ok: the rows were saved, or the job failed")
    sys.exit(1 if problem else 0)
