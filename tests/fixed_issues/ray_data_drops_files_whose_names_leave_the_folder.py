# venv: .venv-ray
"""Ray Data writes the files of a `FilenameProvider` whose names start with `../`.

`--control` gives names within the folder.
"""

import sys
import tempfile
from pathlib import Path

import treadle

treadle.install_as_ray()

import ray.data
from ray.data.datasource import FilenameProvider

PREFIX = "" if "--control" in sys.argv else "../"


class Names(FilenameProvider):
    def get_filename_for_task(self, write_uuid, task_index):
        return f"{PREFIX}part-{task_index}.csv"


with tempfile.TemporaryDirectory() as folder:
    with treadle.init(num_cpus=2, object_store_memory=256 << 20):
        ray.data.range(12, override_num_blocks=2).write_csv(f"{folder}/output", filename_provider=Names())
    rows = sum(len(file.read_text().splitlines()) - 1 for file in Path(folder).rglob("*.csv"))
if rows != 12:
    print(f"BUG: the write succeeded, and {rows} of 12 rows are there")
    sys.exit(1)
print("ok: every row is written")
