# also: --made-by-task
"""A producer's hook hands its buffer to a writer in the same group. The driver has created both, and a task removes the group.
Both end at once, so the hook gets `ActorDiedError`, its rows are lost, and the submitted job fails. With `--control` the driver removes it.

Cause: only an actor's creator gives turns (`advance_hooks_in`), and it was not asked before another process's removal.
With `--made-by-task` a task has created both, and the driver removes the group.
"""

import subprocess, sys, traceback
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "the job succeeded"


JOB = """
import sys, time, treadle
from treadle.util import placement_group, remove_placement_group
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy

@treadle.remote(num_cpus=1)
class Writer:
    def write(self, rows):
        pass

@treadle.remote(num_cpus=1)
class Producer:
    def __init__(self, writer):
        self.writer, self.rows = writer, [1]
    def flush(self):
        treadle.get(self.writer.write.remote(self.rows))
    def __ray_shutdown__(self):
        self.flush()

treadle.init()
group = placement_group([{"CPU": 2}])
inside = {"scheduling_strategy": PlacementGroupSchedulingStrategy(group)}
def make():
    writer = Writer.options(**inside).remote()
    return writer, Producer.options(**inside).remote(writer)
writer, producer = treadle.get(treadle.remote(num_cpus=0)(make).remote()) if "--made-by-task" in sys.argv else make()
treadle.get(producer.flush.remote())
if sys.argv[1:]:
    remove_placement_group(group)
else:
    treadle.get(treadle.remote(lambda: remove_placement_group(group)).options(num_cpus=0).remote())
time.sleep(1)
print("all done")
"""


def submit(fleet, node, *arguments):
    (folder := fleet.folder / "job").mkdir()
    (folder / "job.py").write_text(JOB)
    command = ["treadle", "submit", f"--address={node.address}", "--", "python", "job.py", *map(str, arguments)]
    return subprocess.Popen(
        command, cwd=folder, env=fleet.remote_environment(), text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )


def verdict(job):
    printed = job.communicate(timeout=120)[0]
    assert "all done" in printed, printed
    reason = next((line for line in printed.splitlines() if "last call" in line), printed)
    return job.returncode and f"the job did all its work, and exited with {job.returncode}: {reason}"


def main():
    with Fleet(cpus=2) as fleet:
        return verdict(submit(fleet, fleet.start()[0], *sys.argv[1:]))


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
