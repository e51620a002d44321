# venv: .venv-libraries
"""A Daft job reads with `checkpoint=CheckpointConfig(...)` and writes Parquet to a shared folder. One task raises, after others have
finished. The job is run again, which is what the checkpoint is for, and succeeds. The rows of the tasks that had finished are in no
file, and no later run will write them: the checkpoint says that they are done. With `--control` the first run does not fail.

Broken: L7 ("Daft ... write output once") and L8 ("Modin and Daft run unchanged").

Cause: `_adapt_runner.run` and `_write_on_workers` in python/treadle/_as_ray/daft/writers.py stage every write, and commit only when
the whole query has succeeded. Otherwise `Staging.__exit__` deletes the staged files. But Daft's engine seals a task's keys in the
checkpoint as soon as that task has written its file. Ray Data's adapter does not stage under a checkpoint for this reason
(`_can_be_staged`). Daft's has no such test.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import pyarrow as pa
from pyarrow import parquet

FILES, ROWS = 4, 100
JOB = """
import sys, time
from pathlib import Path
import treadle

treadle.install_as_ray()
treadle.init(num_cpus=4)
import daft

daft.set_runner_ray(noop_if_initialized=True)
top, fails, last = Path(sys.argv[1]), sys.argv[2] == "fail", int(sys.argv[3])

@daft.func
def enrich(key: int) -> int:
    if fails and key == last:
        deadline = time.monotonic() + 15
        while len(list(top.glob("checkpoint/**/manifest*"))) < 3 and time.monotonic() < deadline:
            time.sleep(0.1)
        raise ConnectionError("the service is down")
    return key * 2

settings = daft.KeyFilteringSettings(num_workers=1, cpus_per_worker=0.5)
checkpoint = daft.CheckpointConfig(daft.CheckpointStore(f"file://{top}/checkpoint"), on="key", settings=settings)
rows = daft.read_parquet(f"{top}/in", checkpoint=checkpoint)
rows.with_column("value", enrich(daft.col("key"))).write_parquet(f"{top}/out")
"""

with tempfile.TemporaryDirectory() as folder:
    top = Path(folder)
    (top / "in").mkdir()
    (top / "job.py").write_text(JOB)
    for number in range(FILES):
        parquet.write_table(
            pa.table({"key": range(number * ROWS, (number + 1) * ROWS)}), top / "in" / f"{number}.parquet"
        )
    for how in ("pass" if "--control" in sys.argv else "fail", "pass"):
        command = [sys.executable, top / "job.py", top, how, str(FILES * ROWS - 1)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=80)
        if ("the service is down" not in done.stderr) if how == "fail" else done.returncode:
            print(f"set-up: the run that should {how} gave {done.returncode}: {done.stderr[-1500:]}")
            sys.exit(2)
    keys = sorted(
        key for file in (top / "out").glob("*.parquet") for key in parquet.read_table(file)["key"].to_pylist()
    )

is_wrong = keys != list(range(FILES * ROWS))
print(f"{'BUG' if is_wrong else 'ok'}: the second run succeeded, and the output has {len(keys)} of {FILES * ROWS} rows")
sys.exit(int(is_wrong))
