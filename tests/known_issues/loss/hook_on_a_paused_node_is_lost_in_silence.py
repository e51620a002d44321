"""A submitted job gives rows to a writer actor, which flushes them in `__ray_shutdown__`. The writer's node is paused, and the driver then
drops the handle and ends. `shutdown` stops waiting after 15 s, when the node is given up on. The node comes back a moment later, and kills
the actor with the job. The hook never runs and the rows are lost, but nothing is printed and the job succeeds. That breaks A7 ("A last call
is served, or the driver prints 'A last call may be lost' and a submitted job fails"). It is the same if only the actor's process is paused.
`--control` pauses the node for 5 s.

Cause: `Endings::conclude` in owner/actors/endings.rs reports only the actors that have sent `EndingNews::Began`, which a paused one has not.
`Actors::ask_if_winding_down` in owner/actors/wind_down.rs answers "nothing is winding down" for a node that has been given up on, although
the driver knows that it has stopped an actor there.
"""

import subprocess
import sys
import time
import traceback

from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "the rows were flushed, or the job failed"
JOB = """
import pathlib, sys, time, treadle
folder = pathlib.Path(sys.argv[1])

@treadle.remote(resources={"far": 1})
class Writer:
    rows = []
    def add(self, row):
        self.rows.append(row)
    def __ray_shutdown__(self):
        time.sleep(1)
        (folder / "rows").write_text(str(self.rows))

treadle.init()
writer = Writer.remote()
treadle.get([writer.add.remote(row) for row in range(100)])
(folder / "written").touch()
while not (folder / "paused").exists():
    time.sleep(0.05)
del writer
treadle.shutdown()
"""


def main():
    with Fleet() as fleet:
        [home, _], [far] = fleet.start(2), fleet.start(resources='{"far": 1}', cpus=2)
        (fleet.folder / "job.py").write_text(JOB)
        command = [
            "treadle",
            "submit",
            f"--address={home.address}",
            "--",
            sys.executable,
            fleet.folder / "job.py",
            fleet.folder,
        ]
        job = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        deadline = time.monotonic() + 60
        while not (fleet.folder / "written").exists():
            assert job.poll() is None and time.monotonic() < deadline, job.communicate(timeout=1)
            time.sleep(0.05)
        far.freeze()
        (fleet.folder / "paused").touch()
        deadline = time.monotonic() + (5 if CONTROL else 40)
        while job.poll() is None and time.monotonic() < deadline:
            time.sleep(0.05)
        far.thaw()
        output = job.communicate(timeout=60)[0]
        deadline = time.monotonic() + 15
        while not (fleet.folder / "rows").exists() and time.monotonic() < deadline:
            time.sleep(0.1)
        if (fleet.folder / "rows").exists() or (job.returncode and "A last call may be lost" in output):
            return None
        return f"the hook never ran, and the job exited with {job.returncode}, having printed {output!r}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
