"""The first life of a job with `--id` and `--retries` exits with 0 while its node is cut off, and the second fails. `treadle jobs --all` listed
the job as failed, but `treadle jobs ID` said that the cluster has no such job. docs/sharing.md: "`jobs`, `logs --job` and `stop` take that id too".
With `--control` the first life does not end by itself.

Cause: a replaced life's success is noted as the id's, so `is_earlier_try` in `History::find` (cli/history.rs) hid the job.
"""

import sys, tempfile, time
from pathlib import Path
from faultkit import Fleet
from support import eventually
from support.command import attempt, run

with Fleet(networked=True) as fleet, tempfile.TemporaryDirectory() as folder:
    (own, other, *_), runs = fleet.start(4), Path(folder, "runs")
    script = f"cd {folder}; echo >> runs; n=$(wc -l < runs); until [ -s go$n ]; do sleep 0.05; done; exit $(cat go$n)"
    run("submit", "--no-wait", "--id=x", "--retries=1", "--address", own.address, "sh", "-c", script)
    eventually(runs.exists)
    time.sleep(2)  # The others stand by.
    fleet.cut_off(own)
    if "--control" not in sys.argv:
        Path(folder, "go1").write_text("0")
    eventually(lambda: len(runs.read_text()) == 2, within_s=60)
    fleet.heal()
    time.sleep(10)
    Path(folder, "go2").write_text("3")
    eventually(lambda: "exit status 3" in run("jobs", "--all", "--address", other.address))
    done = attempt("jobs", "x", "--address", other.address)
print(f"BUG: {done.stderr.strip()}" if done.returncode else "ok: the job was found")
sys.exit(int(done.returncode != 0))
