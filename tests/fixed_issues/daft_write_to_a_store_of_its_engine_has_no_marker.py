# venv: .venv-libraries
"""Daft writes to a store that only its engine can reach, which here is one of OpenDAL's over a folder. A failed write
could leave no marker there, so it must be refused before its query runs, and the error's advice must work.

With `--hub` the store is `hf://`, for which a folder stands in. That is reached through fsspec, so a write that has
failed there must stop the next. `--control` writes to the folder.
"""

# also: --hub

import contextlib
import os
import sys
import tempfile
from pathlib import Path

import fsspec
from fsspec.implementations.dirfs import DirFileSystem

import treadle
from treadle._as_ray.daft import writers
from treadle.exceptions import UnfinishedWriteError, UnsupportedError

os.environ["DO_NOT_TRACK"] = "1"
treadle.install_as_ray()

import daft


def refuses_the_engines_store(top):
    @daft.func(use_process=False)
    def noted(number: int) -> int:
        Path(top, "ran").touch()
        return number

    rows = daft.range(4).select(noted(daft.col("id")))
    if "--control" not in sys.argv:
        try:
            rows.write_parquet("fs://store/rows", io_config=daft.io.IOConfig(opendal_backends={"fs": {"root": top}}))
            return False
        except UnsupportedError:
            if os.listdir(top):
                return False
    rows.write_parquet(f"{top}/rows")
    return daft.read_parquet(f"{top}/rows").count_rows() == 4


def marks_the_hub(top):
    """The engine itself would contact the real hub, so its part of the write is replaced by one that fails."""

    def write_a_file_and_fail(*_):
        Path(top, "datasets/team/rows/part.parquet").touch()
        raise InterruptedError

    Path(top, "datasets/team/rows").mkdir(parents=True)
    hub = type(
        "Hub", (DirFileSystem,), {"__init__": lambda self: DirFileSystem.__init__(self, top, target_protocol="file")}
    )
    fsspec.register_implementation("hf", hub, clobber=True)
    writers._stream_to_output = write_a_file_and_fail
    with contextlib.suppress(InterruptedError):
        daft.range(4).write_parquet("hf://datasets/team/rows")
    try:
        daft.range(4).write_parquet("hf://datasets/team/rows")
    except UnfinishedWriteError as error:
        return error.files == ["datasets/team/rows/part.parquet"]
    return False


with tempfile.TemporaryDirectory() as top, treadle.init(num_cpus=2, object_store_memory=256 << 20):
    daft.set_runner_ray()
    is_right = marks_the_hub(top) if "--hub" in sys.argv else refuses_the_engines_store(top)
print("ok: no rerun could double rows" if is_right else "BUG: a write had no marker")
sys.exit(not is_right)
