"""The files that Ray Data writes are where its program expects them, and are seen by nobody else."""

import shutil
from pathlib import Path
from typing import Any

import pandas as pd
import pytest
import ray.data

from support.outputs import files_under
from support.signals import Log

pytestmark = pytest.mark.short


@pytest.mark.usefixtures("job")
def test_a_write_is_whole_although_its_folder_is_removed_meanwhile(tmp_path: Path, log: Log) -> None:
    def look_and_remove(batch: Any) -> Any:
        log.add(len(files_under(tmp_path / "lake")))
        shutil.rmtree(tmp_path / "lake", ignore_errors=True)
        return batch

    rows = ray.data.range(400, override_num_blocks=4).map_batches(look_and_remove, compute=ray.data.TaskPoolStrategy(1))
    rows.write_parquet(str(tmp_path / "lake/output"), concurrency=1)
    assert sorted(pd.read_parquet(tmp_path / "lake/output")["id"]) == list(range(400))
    assert set(log.lines()) == {"0"} and "Write" in rows.stats()
