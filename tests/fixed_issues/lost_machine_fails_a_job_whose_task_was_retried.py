"""A task with a private actor loses its machine, and its retry succeeds. The submitted job must succeed too.

The replaced attempt's actor owes no hook (C10). `--control` restarts the node, which proves its death.
"""

import subprocess, sys, time, traceback
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "the job succeeded"


JOB = """
import pathlib, sys, time, treadle
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

@treadle.remote(num_cpus=0)
class Connection:
    def query(self):
        return 42
    def __ray_shutdown__(self):
        pass

@treadle.remote
def work(mark):
    connection = Connection.remote()
    answer = treadle.get(connection.query.remote())
    if not mark.exists():
        time.sleep(1)
        mark.write_text(treadle.get_runtime_context().get_node_id())
        time.sleep(600)
    return answer

treadle.init()
other = next(it["NodeID"] for it in treadle.nodes() if it["NodeID"] not in (sys.argv[1], treadle.get_runtime_context().get_node_id()))
work = work.options(scheduling_strategy=NodeAffinitySchedulingStrategy(other, soft=True))
assert treadle.get(work.remote(pathlib.Path(sys.argv[2]))) == 42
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
