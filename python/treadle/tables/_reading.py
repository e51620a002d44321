"""Plans the reading of Parquet files from their footers. Each part is a run of row groups."""

from __future__ import annotations

import base64
import contextlib
import dataclasses
import hashlib
import pickle
import posixpath
import re
from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq

from treadle.exceptions import UnfinishedWriteError
from treadle.tables._locations import PATH_TYPES, is_data, values_in
from treadle.tables._parts import Budget, Part, gathered, runs_of
from treadle.tables._schemas import Source, conformed, no_rows, unified

_MOST_FOOTERS_FOR_A_TASK = 256
_INTEGER = "0|-?[1-9][0-9]{0,19}"


class Place(NamedTuple):
    """A file or a folder that the user has named."""

    filesystem: Any
    path: str
    above: str
    """The part of its path whose Hive folders count too."""


class _File(NamedTuple):
    filesystem: Any
    path: str
    values: dict[str, str | None]
    """Those of its Hive folders."""
    digest: bytes = b""
    """That of its footer."""

    @contextlib.contextmanager
    def opened(self) -> Iterator[Any]:
        try:
            with self.filesystem.open_input_file(self.path) as source:
                # Reading ahead takes threads, and pays only where a request is slow.
                yield pq.ParquetFile(source, pre_buffer=not isinstance(self.filesystem, pyarrow.fs.LocalFileSystem))
        except (pa.ArrowInvalid, OSError) as error:
            if self.path in str(error):
                raise
            raise type(error)(f"{self.path} cannot be read as Parquet: {error}") from None


class _Footer(NamedTuple):
    digest: bytes
    source: Source
    path_types: Any
    groups: list[tuple[int, float]]
    """The rows of each row group, and about how many bytes its wanted columns take in memory."""


@dataclasses.dataclass(frozen=True)
class _Read:
    schema: Any
    runs: list[tuple[_File, list[int]]]

    def __call__(self) -> Any:
        tables = [self._read(file, groups) for file, groups in self.runs]
        return pa.concat_tables(tables) if tables else no_rows(self.schema)

    def narrowed(self, columns: list[str]) -> _Read:
        return _Read(pa.schema(map(self.schema.field, columns)), self.runs)

    def _read(self, file: _File, groups: list[int]) -> Any:
        with file.opened() as reader:
            if _digest_of(reader.metadata) != file.digest:
                raise OSError(f"{file.path} has changed since read_parquet() was called. Call that again.")
            wanted = set(self.schema.names)
            leaves = [at for at, path in enumerate(reader.reader.column_paths) if path[0] in wanted]
            table = reader.reader.read_row_groups(groups, column_indices=leaves, use_threads=False)
        for name in wanted.intersection(file.values):
            if name in table.column_names:
                if table[name].null_count < len(table):
                    continue
                table = table.drop_columns([name])
            value = pa.table([pa.array([file.values[name]], pa.string())], [name])
            typed = conformed(pa.schema([self.schema.field(name)]), file.path, value)
            table = table.append_column(name, pa.repeat(typed[name][0], len(table)))
        return conformed(self.schema, file.path, table)


def planned(
    places: Sequence[Place], columns: list[str] | None, schema: Any, budget: Budget, *, is_marked: bool
) -> tuple[list[Part], Any]:
    """Returns the parts and their schema. Tasks do the looking, since only they need see the files."""

    def asked(question: Any, items: Sequence[Any]) -> list[Any]:
        size = min(-(-len(items) // budget.cpus), _MOST_FOOTERS_FOR_A_TASK) or 1
        steps = [partial(question, items[start : start + size]) for start in range(0, len(items), size)]
        refs = [Part(step, (), 0, 0, is_marked=False).submit("read_parquet") for step in steps]
        return [answer for answers in gathered(refs, "read_parquet") for answer in answers]

    files: list[_File] = asked(_files_in, places)
    wanted = columns if columns is not None or schema is None else schema.names
    footers: list[_Footer] = asked(partial(_footers_of, wanted), files)
    if schema is None:
        schema = unified([*(footer.source for footer in footers), *_sources_of_paths(files, footers, columns)])
    if missing := [name for name in columns or () if name not in schema.names]:
        advice = "Give schema= to read it as nulls" if files else "There are no files. Give schema= to read no rows"
        raise pa.ArrowInvalid(f"There is no column {missing[0]!r}. {advice}.")
    schema = schema if columns is None else pa.schema(map(schema.field, columns), schema.metadata)

    files = [file._replace(digest=footer.digest) for file, footer in zip(files, footers, strict=True)]
    groups = [
        (number, group, rows, size + rows * sum(len(value or "") + 4 for value in files[number].values.values()))
        for number, footer in enumerate(footers)
        for group, (rows, size) in enumerate(footer.groups)
        if rows
    ]
    sizes, parts = [size for *_, size in groups], []
    for run in runs_of(sizes, budget.share(sum(sizes))):
        by_file: dict[int, list[int]] = {}
        for number, group, _, _ in groups[run]:
            by_file.setdefault(number, []).append(group)
        read = _Read(schema, [(files[number], own) for number, own in by_file.items()])
        parts.append(Part(read, (), sum(rows for _, _, rows, _ in groups[run]), sum(sizes[run]), is_marked))
    return parts, schema


def _files_in(places: Sequence[Place]) -> list[_File]:
    files = []
    for filesystem, path, above in places:
        kind = filesystem.get_file_info(path).type
        if kind == pyarrow.fs.FileType.NotFound:
            raise FileNotFoundError(f"There is no {path} on this node. Name a file, a folder or a list of them.")
        if kind == pyarrow.fs.FileType.File:
            files.append(_File(filesystem, path, values_in(above)))
            continue
        found = [
            it.path for it in filesystem.get_file_info(pyarrow.fs.FileSelector(path, recursive=True)) if it.is_file
        ]
        if markers := [it for it in found if re.fullmatch("_started_treadle_[0-9a-f]{32}", posixpath.basename(it))]:
            error = UnfinishedWriteError(
                f"A write to {path} is being committed or did not finish, so rows may be missing or doubled. Read "
                f"again when it has ended or has been repeated. To read the files as they are, delete {markers[0]}."
            )
            error.markers = markers
            raise error
        names = {
            it: posixpath.relpath(f"/{it}".replace("//", "/"), f"/{path}".replace("//", "/")) for it in sorted(found)
        }
        files += [_File(filesystem, it, values_in(f"{above}/{name}")) for it, name in names.items() if is_data(name)]
    return files


def _digest_of(metadata: Any) -> bytes:
    return hashlib.blake2b(pickle.dumps(metadata, 4), digest_size=16).digest()


def _footers_of(columns: list[str] | None, files: Sequence[_File]) -> list[_Footer]:
    return [_footer_of(file, None if columns is None else set(columns)) for file in files]


def _footer_of(file: _File, columns: set[str] | None) -> _Footer:
    with file.opened() as reader:
        metadata, whole, paths = reader.metadata, reader.schema_arrow, reader.reader.column_paths
        digest = _digest_of(metadata)
    notes = dict(whole.metadata or {})
    path_types = notes.pop(PATH_TYPES, None)
    schema = pa.schema([_roomy(it) for it in whole if columns is None or it.name in columns], notes or None)
    leaves = {at: path for at, path in enumerate(paths) if columns is None or path[0] in columns}
    blank, groups = set(schema.names), []
    for group in map(metadata.row_group, range(metadata.num_row_groups)):
        size = 0.0
        for at, path in leaves.items() if group.num_rows else ():
            chunk = group.column(at)
            size += max(chunk.total_uncompressed_size, chunk.num_values * _width_of(chunk))
            statistics = chunk.statistics
            if (
                len(path) > 1
                or not statistics
                or not statistics.has_null_count
                or statistics.null_count < group.num_rows
            ):
                blank.discard(path[0])
        groups.append((group.num_rows, size))
    path_schema = pa.ipc.read_schema(pa.py_buffer(base64.b64decode(path_types))) if path_types else pa.schema([])
    return _Footer(digest, Source(file.path, schema, frozenset(blank)), path_schema, groups)


def _roomy(field: Any) -> Any:
    """pandas gives each file the narrowest codes for its own categories, and those of all the files may not fit."""
    if pa.types.is_dictionary(kind := field.type) and kind.index_type.bit_width < 32:
        return field.with_type(pa.dictionary(pa.int32(), kind.value_type, kind.ordered))
    return field


def _width_of(chunk: Any) -> float:
    """A dictionary hides how long the strings are, so the least and the greatest stand for them all."""
    if chunk.physical_type in ("BYTE_ARRAY", "FIXED_LEN_BYTE_ARRAY"):
        known = chunk.statistics
        return 4 + ((len(known.min_raw) + len(known.max_raw)) / 2 if known and known.has_min_max else 16)
    return {"BOOLEAN": 0.125, "INT32": 4, "FLOAT": 4}.get(chunk.physical_type, 8)


def _sources_of_paths(files: list[_File], footers: list[_Footer], columns: list[str] | None) -> Iterator[Source]:
    """A folder's values are text. They get the type that was recorded or that a file has, or else they look like."""
    names = dict.fromkeys(name for file in files for name in file.values if columns is None or name in columns)
    for name in names:
        schemas = (it for footer in footers for it in (footer.path_types, footer.source.schema) if name in it.names)
        known = list(dict.fromkeys(schema.field(name).type for schema in schemas))
        known = [kind for kind in known if not pa.types.is_null(kind)]
        for file, footer in zip(files, footers, strict=True) if any(map(pa.types.is_integer, known)) else ():
            has_own = name in footer.source.schema.names and name not in footer.source.blank
            if not has_own and not re.fullmatch(_INTEGER, file.values.get(name) or "0"):
                raise TypeError(
                    f"The column {name!r} has integers in some files, but text in the path {file.path}. Give schema= "
                    "to say which it is."
                )
        for kind in known or [_type_of({file.values.get(name) for file in files})]:
            yield Source(f"the folders named {name}=", pa.schema({name: kind}), frozenset())


def _type_of(values: set[str | None]) -> Any:
    """As in pyarrow, integers are `int32`. But a code such as 007 stays text, since it would not be written back so."""
    texts = [value for value in values if value is not None]
    is_integer = bool(texts) and all(re.fullmatch(_INTEGER, it) and abs(int(it)) < 1 << 31 for it in texts)
    return pa.int32() if is_integer else pa.string()
