"""A driver gives a writer actor 100 rows and waits for them, sends one more without waiting, drops the actor's only handle and calls
`shutdown`. That returns at once and kills the actor: `__ray_shutdown__` never runs, so the 100 confirmed rows are lost too, and nothing is
printed. It is the same if a finished task has left the call, or if the last call is `__ray_terminate__`. No fault is needed. That breaks
docs/ray.md ("`shutdown` waits for the actors that have just ended, or lost their last handle, to finish their files and their calls") and A7,
which excuses only "actors the driver still holds at exit". `--control` waits for the last row.

Cause: `CallQueues::add_call` keeps a ref to the actor while a call is unfinished, so the actor has not been stopped, and
`Actors::hosts_of_ending_actors` in owner/actors/wind_down.rs does not list an actor that only unfinished calls keep alive.
`await_ended_actors` in treadle-py/src/calls/actors.rs then neither waits for it nor reports it.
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
        time.sleep(0.01)
        self.rows.append(row)

    def __ray_shutdown__(self):
        self.path.write_text(str(self.rows))


def job(path):
    treadle.init(num_cpus=2)
    writer = Writer.remote(path)
    treadle.get([writer.add.remote(row) for row in range(100)])
    last = writer.add.remote(100)
    if CONTROL:
        treadle.get(last)
    del writer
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
