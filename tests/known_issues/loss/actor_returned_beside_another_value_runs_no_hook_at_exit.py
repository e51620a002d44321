"""A task with `num_returns=2` returns a writer actor and its settings. The driver writes 100 rows, waits for them, drops the handle and its ref,
keeps only the ref to the settings, and calls `shutdown`. No process has a handle and no call is unfinished, but the actor is killed:
`__ray_shutdown__` never runs, the rows are lost, and nothing is printed. It is the same if the driver keeps only the result of a task that had
the handle inside a large argument. No fault is needed. That breaks A4 ("An actor ends with its last handle") and A7, which excuses only "actors
the driver still holds at exit". `--control` waits 5 s before `shutdown`, and the hook then runs.

Cause: a piece of a record that still has other refs is freed only at the next tick (`trim_at_next_tick` in `Objects::next_unreferenced`,
owner/objects/ref_counting.rs), and the handle inside it with it. `await_ended_actors` in treadle-py/src/calls/actors.rs does not trim first.
"""

import pathlib
import subprocess
import sys
import tempfile
import time
import traceback

import treadle

CONTROL = "--control" in sys.argv
OK = "the rows were flushed, or the driver was told"


@treadle.remote
class Writer:
    def __init__(self, path):
        self.path, self.rows = path, []

    def add(self, row):
        self.rows.append(row)

    def __ray_shutdown__(self):
        self.path.write_text(str(self.rows))


@treadle.remote(num_returns=2)
def set_up(path):
    return Writer.remote(path), {"rows": 100}


def job(path):
    treadle.init(num_cpus=2)
    writer, settings = set_up.remote(path)
    treadle.get([treadle.get(writer).add.remote(row) for row in range(treadle.get(settings)["rows"])])
    del writer
    if CONTROL:
        time.sleep(5)
    treadle.shutdown()


def main():
    with tempfile.TemporaryDirectory() as folder:
        path = pathlib.Path(folder, "rows")
        job = subprocess.run(
            [sys.executable, __file__, "--job", path, *sys.argv[1:]], capture_output=True, text=True, timeout=120
        )
        assert "finished" in job.stdout, job.stderr
        if path.exists() or "A last call may be lost" in job.stderr:
            return None
        return f"the hook never ran, and the job exited with {job.returncode}, having printed {job.stderr!r}"


if "--job" in sys.argv:
    job(pathlib.Path(sys.argv[2]))
    print("finished")
    sys.exit()


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
