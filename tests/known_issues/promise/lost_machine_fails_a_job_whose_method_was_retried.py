"""An actor's method and its grandchild, which has a private actor with a hook, lose their machine. The restarted actor does all the work,
but the job fails with 75. docs/working.md: no hook is owed "if that task or one above it has been replaced".
`--control` restarts the node, which proves its death. A regression (of 0c02f065, left by 03f73923): 9677b56d and c0764ce8 pass.

Cause, from reading: `tenure_of_child` leaves out ancestors in actors, and a method's retry sends no `ReplacedBy` (owner/tasks/launching.rs).
"""

import subprocess, sys, time, traceback
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "the job succeeded"
JOB = """
import os, pathlib, sys, time, treadle
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy as At
home, mark = sys.argv[1], pathlib.Path(sys.argv[2])
here = lambda: treadle.get_runtime_context().get_node_id()
@treadle.remote(num_cpus=0)
class Connection:
    def query(self):
        return 42
    def __ray_shutdown__(self):
        pass
def hold():
    if not mark.exists():
        time.sleep(1)
        mark.write_text(here())
        time.sleep(600)
def work():
    connection = Connection.remote()
    answer = treadle.get(connection.query.remote())
    hold()
    return answer
def get(ref):
    while True:
        try: return treadle.get(ref)
        except treadle.exceptions.ObjectLostError as e:
            if e.is_final: raise
treadle.init()
other = next(it["NodeID"] for it in treadle.nodes() if it["NodeID"] not in (home, here()))
far = dict(scheduling_strategy=At(other, soft=True), num_cpus=0)
near = dict(scheduling_strategy=At(here(), soft=True), num_cpus=0)
def middle(): return get(treadle.remote(max_retries=0, **far)(work).remote())
class A:
    def work(self):
        if mark.exists(): return work()
        return get(treadle.remote(**near)(middle).remote())
a = treadle.remote(max_restarts=1, max_task_retries=1, **far)(A).remote()
assert get(a.work.remote()) == 42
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
    printed = job.communicate(timeout=100)[0]
    assert "all done" in printed, printed
    reason = next((line for line in printed.splitlines() if "last call" in line), printed)
    return job.returncode and f"the job did all its work, and exited with {job.returncode}: {reason}"


def main():
    with Fleet(networked=True) as fleet:
        nodes, mark = fleet.start(3), fleet.folder / "mark"
        job = submit(fleet, nodes[0], nodes[0].node_id, mark)
        while not (mark.exists() and mark.read_text()):
            assert job.poll() is None, job.stdout.read()
            time.sleep(0.1)
        [node] = [it for it in nodes if it.node_id == mark.read_text()]
        fleet.restart(node) if CONTROL else fleet.power_off(node.host)
        return verdict(job)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
