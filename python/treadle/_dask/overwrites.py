"""Has `to_parquet(overwrite=True)` stop the folder's other writes, before Dask deletes their markers."""

from __future__ import annotations

import functools
import inspect
from collections.abc import Callable
from typing import Any

import dask.dataframe
from dask.dataframe.dask_expr.io import parquet
from fsspec.utils import stringify_path

from treadle._output.folder import Folder
from treadle._output.marking import Marking


def install(is_wanted: Callable[[], bool]) -> None:
    write = parquet.to_parquet

    @functools.wraps(write)
    def stop_others_and_write(*arguments: Any, **keywords: Any) -> Any:
        given = inspect.signature(write).bind(*arguments, **keywords).arguments
        if given.get("overwrite") and is_wanted():
            fs, (path, *_), _, _ = parquet.get_engine("pyarrow").extract_filesystem(
                stringify_path(given["path"]), given.get("filesystem"), {}, {}, given.get("storage_options")
            )
            Marking(Folder(fs, path)).stop_others()
        return write(*arguments, **keywords)

    parquet.to_parquet = dask.dataframe.to_parquet = stop_others_and_write
