# venv: .venv-ray
"""Ray Data's `write_csv` with names that lead into a subfolder that exists fails with FileNotFoundError. On Ray it writes them.

Cause: the private folder of `Attempt.stand_in_for` has none of the real one's subfolders or siblings. `--control` gives plain names.
"""

import contextlib
import sys
import tempfile
from pathlib import Path

import treadle

treadle.install_as_ray()

import ray.data
from ray.data.datasource import FilenameProvider

PREFIX = "" if "--control" in sys.argv else "sub/"


class Names(FilenameProvider):
    def get_filename_for_task(self, write_uuid, task_index):
        return f"{PREFIX}part-{task_index}.csv"


with tempfile.TemporaryDirectory() as folder:
    Path(folder, "output/sub").mkdir(parents=True)
    with contextlib.suppress(FileNotFoundError), treadle.init(num_cpus=2, object_store_memory=256 << 20):
        ray.data.range(12, override_num_blocks=2).write_csv(f"{folder}/output", filename_provider=Names())
    rows = sum(len(file.read_text().splitlines()) - 1 for file in Path(folder).rglob("*.csv"))
if rows != 12:
    print(f"BUG: the write failed, and {rows} of 12 rows are there")
    sys.exit(1)
print("ok: every row is written")
