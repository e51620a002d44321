# needs: daft
"""Two jobs on one cluster each run a Daft query under `shuffle_algorithm="flight_shuffle"`. One job's maps write their files over
the other's, since both are called daft_shuffle/N/map_M.arrow, under /tmp by default, with counters that start anew in each job. The first job
then gets the second job's rows in its result, with no error, if the pieces have the same lengths. Otherwise it fails with
an error such as "early eof".

L8: "Modin and Daft run unchanged" (if broken: a wrong count), on a cluster that jobs share. `--control` runs the second job after the first. A refusal of
the setting is right too.

Cause: Daft's engine names the files without the job, and `_adapt_flotilla` in python/treadle/_as_ray/daft/workers.py leaves
`flight_shuffle_dirs` as it is, although `task_folder.scratch_folder` would give each job a private folder.
"""

import json
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

JOB = """
import collections, json, pathlib, sys, time
import treadle
treadle.install_as_ray()
treadle.init("auto")
import daft

name, folder = sys.argv[1], pathlib.Path(sys.argv[2])
daft.set_runner_ray()
daft.set_execution_config(shuffle_algorithm="flight_shuffle", flight_shuffle_dirs=[str(folder)])  # It stands for /tmp.

def held(stage, is_slow):
    @daft.func(return_dtype=daft.DataType.int64())
    def same(key):
        if is_slow(key):
            (folder / f"{name}-{stage}").touch()
            while not (folder / f"{name}-{stage}-go").exists():
                time.sleep(0.05)
        return key % 1000
    return same(daft.col("key"))

rows = daft.read_csv(f"{folder}/{name}-*.csv").with_column("key", held("map", lambda key: key == 1999))
result = rows.repartition(2, "key").with_column("key", held("reduce", lambda key: True)).to_pydict()
print(json.dumps(collections.Counter(result["owner"])))
"""


def main(folder):
    subprocess.run(["treadle", "up", "--cpus=4", "--object-store-memory=128MiB"], check=True, capture_output=True)

    def until(is_so, job):
        deadline = time.monotonic() + 50
        while not is_so() and job.poll() is None:
            assert time.monotonic() < deadline, f"a job did not get far enough: {sorted(folder.rglob('*'))}"
            time.sleep(0.05)

    def start(name):
        for part in range(2):
            rows = "".join(f"{key},{name}\n" for key in range(part * 1000, part * 1000 + 1000))
            (folder / f"{name}-{part}.csv").write_text(f"key,owner\n{rows}")
        return subprocess.Popen(
            [sys.executable, "-c", JOB, name, folder], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )

    def release(*names):
        for name in names:
            (folder / f"{name}-go").touch()

    release("amy-reduce", "tom-map")
    amy = start("amy")
    until((folder / "amy-map").exists, amy)
    patience = time.monotonic() + 10
    until(lambda: any(it.stat().st_size for it in folder.rglob("*.arrow")) or time.monotonic() > patience, amy)
    if "--control" in sys.argv:
        release("amy-map")
        amy.wait(50)
    tom = start("tom")
    until((folder / "tom-reduce").exists, tom)
    release("amy-map")
    output, errors = amy.communicate(timeout=50)
    release("tom-reduce")
    tom.communicate(timeout=50)
    if amy.returncode and "Treadle does not support" in errors:
        return 0, "ok: the setting is refused"
    if amy.returncode and "DaftCoreException" in errors:
        return 1, f"BUG: Amy's job failed beside Tom's: {errors.strip().splitlines()[-1]}"
    assert amy.returncode == 0, errors
    if (owners := json.loads(output.splitlines()[-1])) != {"amy": 2000}:
        return 1, f"BUG: Amy's job read 2000 rows of hers, and succeeded with the rows {owners}"
    return 0, "ok: Amy's job got its own rows"


with tempfile.TemporaryDirectory() as name:
    try:
        status, verdict = main(Path(name))
    except Exception:
        traceback.print_exc()
        status, verdict = 2, "the set-up failed"
    finally:
        subprocess.run(["treadle", "down"], capture_output=True)
print(verdict)
sys.exit(status)
