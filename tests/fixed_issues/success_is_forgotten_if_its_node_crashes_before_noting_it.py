"""A job with `--id` succeeds while another node's disk is briefly stalled, and its own node crashes within a second. `submit` says that it
"has already succeeded". Once the history has dropped the record, the id runs again in a connected cluster. docs/sharing.md: "Once the history has
dropped a job that succeeded, its id is refused with 75 for good." With `--control` the node crashes 4 s later.

Cause: only the job's own node makes `Fact::Succeeded`, in `Supervisor::run` (daemon/jobs/submitted.rs), and only after `await_durable` has
waited for the replicas' disks. The replicas that store the succeeded record note nothing, until they restart (`publish_those_of_old_disk`).
"""

import sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from faultkit import Fleet
from support.command import attempt, run

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    (own, other), runs, disk = fleet.start(2), Path(folder, "runs"), fleet.add_disk(512 << 20)
    fleet.start(dir=disk.path / "node")
    script = f"echo run >> {runs}; until [ -e {folder}/go ]; do sleep 0.05; done"
    submit = lambda node, *more: attempt("submit", *more, "--id=x", "--address", node.address, "sh", "-c", script)
    assert submit(own, "--no-wait").returncode == 0
    while not runs.exists():
        time.sleep(0.05)
    disk.stall()
    Path(folder, "go").touch()
    while "job succeeded" not in (own.folder / "node.log").read_text():
        time.sleep(0.01)
    time.sleep(4 if "--control" in sys.argv else 0.3)
    fleet.kill(own)
    disk.resume()
    time.sleep(3)
    assert "has already succeeded" in (said := submit(other).stderr), said
    with ThreadPoolExecutor(6) as pool:
        list(
            pool.map(lambda _: run("submit", "--address", other.address, "sh", "-c", "yes | head -c 65536"), range(540))
        )
    done = submit(other)
    count = len(runs.read_text().split())
print(
    f"{'BUG' if count > 1 else 'ok'}: the id ran {count} times, and the status is {done.returncode}: {done.stderr.strip()}"
)
sys.exit(int(count > 1))
