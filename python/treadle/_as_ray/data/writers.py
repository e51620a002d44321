"""Stages the files that Data writes to a shared folder, and commits those of the attempts that count.

Every attempt at one of Data's tasks writes the same file names. An object store replaces a whole file at once, so a
repeat does no harm there. In a folder, an attempt that wakes late would cut short the file of its successor.

With `partition_cols` the names depend on the rows. So such a write, unless it is staged, is a task of its own, whose
every attempt is given the same saved blocks.

Data's readers skip a hidden folder only at the top of what they read, so they are taught to skip these at any depth.
"""

from __future__ import annotations

import copy
import dataclasses
import os
import shutil
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from fsspec.implementations.local import LocalFileSystem

from treadle._as_ray.data.retries import first_accepted
from treadle._output.folder import StagedFile, StagingFolder, absolute, is_staged
from treadle._output.staging import Staging


def _write_staged(sink: Any, folder: StagingFolder, blocks: Any, context: Any) -> tuple[str, list[str]]:
    """Returns the folder of the attempt that counts, and the paths of the files within it."""
    folder.require()
    sink = copy.copy(sink)
    sink.path, sink.try_create_dir = folder.new_path(), True
    os.mkdir(sink.path)
    try:
        sink.write(blocks, context)
    finally:
        if not folder.exists():  # The write has ended, and pyarrow may have made the folder again.
            shutil.rmtree(folder.path, ignore_errors=True)
    files = sorted(str(file.relative_to(sink.path)) for file in Path(sink.path).rglob("*") if file.is_file())
    return first_accepted(sink.path), files


def _can_be_staged(dataset: Any, sink: Any) -> bool:
    from pyarrow import fs
    from ray.data.datasource.file_datasink import _FileDatasink

    return (
        isinstance(sink, _FileDatasink)
        and type(sink).__module__.startswith("ray.data.")  # A program's own sink may use its path in any way.
        and isinstance(sink.filesystem.unwrap(), fs.LocalFileSystem)
        and sink.supports_distributed_writes
        and dataset.context.checkpoint_config is None  # A checkpoint says that a task's files are in place.
    )


def _patch_dataset(module: Any) -> None:
    write = module.Dataset.write_datasink

    def write_and_commit(dataset: Any, datasink: Any, **options: Any) -> None:
        with Staging() as staging:
            folder = None
            if _can_be_staged(dataset, datasink):
                datasink.on_write_start()  # This applies the `mode`, only once.
                if not datasink._skip_write:
                    folder = staging.shared_folder(LocalFileSystem(), absolute(datasink.path))
            if folder is None:
                write(dataset, datasink, **options)
                return
            staged, outcome = copy.copy(datasink), SimpleNamespace()
            staged.write = partial(_write_staged, datasink, folder)
            staged._is_staged = True
            staged.on_write_complete = partial(setattr, outcome, "result")
            write(dataset, staged, **options)
            staging.commit(
                [
                    [StagedFile(folder, f"{source}/{file}", f"{folder.output}/{file}") for file in files]
                    for source, files in outcome.result.write_returns
                ]
            )
        datasink.on_write_complete(outcome.result)

    module.Dataset.write_datasink = write_and_commit


def _names_files_by_rows(operator: Any) -> bool:
    sink = getattr(operator, "datasink_or_legacy_datasource", None)
    return bool(getattr(sink, "partition_cols", None)) and not getattr(sink, "_is_staged", False)


def _patch_fusion(module: Any) -> None:
    rule = module.FuseOperators
    can_fuse, can_join_reducer = rule._can_fuse, rule._can_fuse_map_into_shuffle_reduce

    def unless_it_names_files(decide: Any) -> Any:
        return lambda self, later, *args, **kwargs: (
            not _names_files_by_rows(self._op_map.get(later)) and decide(self, later, *args, **kwargs)
        )

    rule._can_fuse = unless_it_names_files(can_fuse)
    rule._can_fuse_map_into_shuffle_reduce = unless_it_names_files(can_join_reducer)


def _patch_listing_by_level(module: Any) -> None:
    expand = module._expand_directory

    def expand_committed(path: str, *args: Any, **kwargs: Any) -> Any:
        found = expand(path, *args, **kwargs)
        return dataclasses.replace(found, subdirs=[it for it in found.subdirs if not is_staged(it, path)])

    module._expand_directory = expand_committed


def _patch_whole_listing(module: Any) -> None:
    expand = module._expand_directory

    def expand_committed(path: str, *args: Any, **kwargs: Any) -> Any:
        return [(file, size) for file, size in expand(path, *args, **kwargs) if not is_staged(file, path)]

    module._expand_directory = expand_committed


PATCHES = {
    "ray.data._internal.datasource_v2.common.indexing_utils": _patch_listing_by_level,
    "ray.data._internal.logical.rules.operator_fusion": _patch_fusion,
    "ray.data.dataset": _patch_dataset,
    "ray.data.datasource.file_meta_provider": _patch_whole_listing,
}
