"""Writes parts as Parquet files, through the staging and the commit of `treadle._output`."""

from __future__ import annotations

import base64
import contextlib
import datetime
import os
import posixpath
import re
import uuid
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.fs
import pyarrow.parquet as pq
from fsspec.implementations.local import LocalFileSystem

from treadle._objects.operations import put
from treadle._output.attempt import Attempt
from treadle._output.files import StagedRemoval
from treadle._output.folder import Folder, absolute, arrow_folder, s3fs_like
from treadle._output.staging import Batch, Staging
from treadle.exceptions import UnsupportedError
from treadle.tables._cutting import by_row
from treadle.tables._locations import PATH_TYPES, folder_for, is_data
from treadle.tables._parts import Part, gathered
from treadle.tables._ranks import OFFSET_BYTES
from treadle.tables._schemas import decoded, names_of, no_rows

_SAMPLE_ROWS = 2048
_MODES = ("error", "append", "overwrite")
# These describe the files beside them, so they would mislead a reader once those have gone.
_SUMMARIES = ("_metadata", "_common_metadata")


class Writing(NamedTuple):
    schema: Any
    """That of the files."""
    partition_by: list[str]
    options: dict[str, Any]

    @staticmethod
    def checked(source: Any, partition_by: Any, options: dict[str, Any]) -> Writing:
        names = list(dict.fromkeys(names_of(partition_by or [], source, "columns of partition_by")))
        if len(set(source.names)) < len(source):
            raise ValueError(f"Give each column a name of its own, as the suffixes of a join do: {source.names}.")
        in_paths = pa.schema({name: decoded(no_rows(source)[name]).type for name in names})
        for field in in_paths:
            kinds = pa.types.is_integer, pa.types.is_boolean, pa.types.is_date32, pa.types.is_null
            if not (any(is_one(field.type) for is_one in kinds) or str(field.type) in ("string", "large_string")):
                raise UnsupportedError(
                    f"The column {field.name!r} has the type {field.type}, which a folder's name may not give back. "
                    "Partition by integers, strings, booleans or dates."
                )
        # An outer join puts nulls in a column, and leaves it declared as having none.
        fields = [field.with_nullable(True) for field in source if field.name not in names]
        if not fields:
            raise ValueError("A Parquet file needs at least one column that is not in partition_by.")
        if refused := {"filesystem", "metadata_collector", "store_schema"}.intersection(options):
            raise UnsupportedError(f"write_parquet() does not take {refused.pop()}=.")
        notes = {PATH_TYPES: base64.b64encode(in_paths.serialize())} if names else {}
        writing = Writing(pa.schema(fields, (source.metadata or {}) | notes), names, options)
        writing._write(no_rows(source), pa.BufferOutputStream(), options)
        return writing

    def stage(self, folder: Folder, name: str, is_first: bool, table: Any) -> tuple[Any, Any]:
        """The first part's file is written even without rows, to keep the schema."""
        options = {"use_dictionary": _worth_dictionaries(table.select(self.schema.names))} | self.options
        with Attempt() as attempt:
            for folders, rows in self._by_folder(table) if len(table) or (is_first and not self.partition_by) else ():
                self._write(rows, attempt.open(folder, posixpath.join(folder.path, *folders, name)), options)
        return attempt.staged, attempt.contents

    def _write(self, table: Any, file: Any, options: dict[str, Any]) -> None:
        own = pa.Table.from_arrays(table.select(self.schema.names).columns, schema=self.schema)
        pq.write_table(own, file, **options)

    def _by_folder(self, table: Any) -> Iterator[tuple[list[str], Any]]:
        if not self.partition_by:
            yield [], table
            return
        numbers, count = np.zeros(len(table), np.int64), 1
        for name in self.partition_by:
            values = pc.dictionary_encode(decoded(table[name]).combine_chunks(), "encode")
            kinds = max(len(values.dictionary), 1)
            numbers, count = numbers * kinds + values.indices.fill_null(0).to_numpy(), count * kinds
            if count > len(table):
                used, numbers = np.unique(numbers, return_inverse=True)
                count = len(used)
        pieces = by_row(table, numbers, count)
        for start, end in pairwise(pieces.bounds):
            if rows := pieces.table.slice(start, end - start):
                texts = [_text_of(name, decoded(rows[name][:1])) for name in self.partition_by]
                yield list(map(folder_for, self.partition_by, texts)), rows

    def of(self, parts: Sequence[Part], filesystem: Any, path: str, mode: str) -> None:
        with Staging() as staging:
            folder = staging.folder(*_for_staging(filesystem, path))
            marking = staging.marking(folder)

            def check_that_files_may_be_added() -> None:
                if mode != "overwrite":
                    marking.will_add()
                elif folder.is_local and (links := staging.look(folder, _linked_folders_in, folder.path)):
                    raise UnsupportedError(
                        f"{links[0]} is a link to a folder, whose files may be another table's too. Remove the link, "
                        "and overwrite again."
                    )
                if mode == "error" and (found := staging.look(folder, _data_in, folder)):
                    raise FileExistsError(f'{path} has {found[0]} already. Give mode="append" or mode="overwrite".')

            check_that_files_may_be_added()
            # Files are read in the order of their names, which is so that of the writes and then of the parts.
            write = f"{datetime.datetime.now(datetime.UTC):%Y%m%dT%H%M%S%f}-{uuid.uuid4().hex[:16]}"
            steps = [partial(self.stage, folder, f"{write}-{at:06}.parquet", not at) for at in range(len(parts))]
            tasks = [
                it.then(step, is_marked=False).submit("write_parquet", 2) for it, step in zip(parts, steps, strict=True)
            ]
            # The files wait in the stores, which spill them. Setting them aside would pass them all through here.
            staged = gathered([files for files, _ in tasks], "write_parquet")
            batches = [Batch(files, contents) for files, (_, contents) in zip(staged, tasks, strict=True) if files]
            check_that_files_may_be_added()
            if mode == "overwrite":
                staging.shut_out_all_others(folder)
                marking.overwrite()
            staging.commit(batches)
            if mode == "overwrite":
                old = [it for it in staging.look(folder, _data_in, folder) if write not in posixpath.basename(it)]
                marking.check()  # A write that has taken this one's place had added nothing when those were listed.
                staging.commit([Batch([StagedRemoval(folder, it) for it in old], put([]))])
                if folder.is_local:
                    staging.look(folder, _remove_emptied, folder.path, old)


def _text_of(name: str, value: Any) -> str | None:
    text: str | None = value.cast(pa.string())[0].as_py()
    if text and pa.types.is_date(value.type) and not re.fullmatch(r"\d{4}-\d\d-\d\d", text):
        raise ValueError(f"The column {name!r} has the date {text}, which could not be read from a folder's name.")
    return text


def _worth_dictionaries(table: Any) -> list[str] | bool:
    """A dictionary of values that hardly repeat takes most of the writer's time, and makes the file larger."""
    if len(table) < _SAMPLE_ROWS or not all(map(_is_plain, table.schema.types)):
        return True
    window = table.slice(0, 16 * _SAMPLE_ROWS)  # `take` would join the chunks of the whole table.
    sample = window.take(np.random.default_rng(0).choice(len(window), _SAMPLE_ROWS, replace=False))
    return [name for name in table.column_names if len(sample[name].unique()) < 0.99 * _SAMPLE_ROWS]


def _is_plain(kind: Any) -> bool:
    return bool(pa.types.is_primitive(kind) or pa.types.is_decimal(kind) or str(kind) in OFFSET_BYTES)


def check_mode(mode: object) -> None:
    if mode not in _MODES:
        raise ValueError(f"The mode must be one of {', '.join(map(repr, _MODES))}, not {mode!r}.")


def _for_staging(filesystem: Any, path: str) -> tuple[Any, str]:
    if isinstance(filesystem, pyarrow.fs.LocalFileSystem):
        if os.path.isfile(path):
            raise FileExistsError(f"{path} is a file, and the output is a folder of files. Give it another name.")
        return LocalFileSystem(), absolute(path)
    if filesystem.type_name == "s3" and (s3 := s3fs_like(filesystem)):
        return s3, path
    return arrow_folder(filesystem, path)[:2]


def _data_in(folder: Folder) -> list[str]:
    folder.fs.invalidate_cache()
    start = f"{folder.fs._strip_protocol(folder.path).rstrip('/')}/"
    names = {path: path.removeprefix(start) for path in folder.fs.find(start) if not path.endswith("/")}
    return [path for path, name in names.items() if path.startswith(start) and (is_data(name) or name in _SUMMARIES)]


def _linked_folders_in(top: str) -> list[str]:
    paths = (os.path.join(parent, name) for parent, folders, _ in os.walk(top) for name in folders)
    return [path for path in paths if os.path.islink(path) and is_data(f"{os.path.relpath(path, top)}/file")]


def _remove_emptied(top: str, removed: list[str]) -> None:
    for folder in sorted(set(map(os.path.dirname, removed))):
        with contextlib.suppress(OSError):
            while folder != top:
                os.rmdir(folder)
                folder = os.path.dirname(folder)
