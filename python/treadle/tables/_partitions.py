"""`Partitions` and `read_parquet`. These check their arguments, and leave the planning to the other modules."""

from __future__ import annotations

import os
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import Any, Literal, Unpack

import pyarrow as pa

from treadle._native import ObjectRef
from treadle._objects.operations import get, put
from treadle._options import TaskOptions
from treadle._remote import remote
from treadle._session import lifecycle
from treadle.tables import _reading
from treadle.tables._exchange import check_keys, whole_keys
from treadle.tables._grouping import Grouping
from treadle.tables._joining import Join, joined
from treadle.tables._locations import located
from treadle.tables._parts import Budget, Part, await_all, evaluate, gathered, packed, size_of
from treadle.tables._schemas import Source, conformed, in_arrow, names_of, no_rows, unified
from treadle.tables._sorting import Sorting

Path = str | os.PathLike[str]


class Partitions:
    """One table, as a sequence of smaller ones on the cluster. Iterating gives a ref to each, in order.

    `join`, `group_by` and `sort_by` give what pyarrow's methods give on the whole table, apart from the rounding of
    sums and from the order of rows where pyarrow leaves that open. Each returns when its shuffle has been cut. A named
    run adopts an operation's tasks only if it is given `resume=True`.
    """

    def __init__(self, refs: Iterable[ObjectRef[Any]]) -> None:
        """Each ref is to a table of pyarrow or a frame of Polars. Their schemas are unified as those of files are."""
        if isinstance(refs, ObjectRef):
            raise TypeError("Partitions takes a list of refs. Write Partitions([ref]).")
        self._refs: list[ObjectRef[Any]] | None = list(refs)
        if others := set(map(type, self._refs)) - {ObjectRef}:
            raise TypeError(f"The partitions must be ObjectRefs, but one is a {others.pop()}. Use treadle.put().")
        self._known: tuple[list[Part], Any] | None = None
        self._name = "partitions"

    @staticmethod
    def _of(parts: list[Part], schema: Any, name: str) -> Partitions:
        made = Partitions([])
        made._refs, made._known, made._name = None, ([part.shallow(name) for part in parts], schema), name
        return made

    def _parts_and_schema(self) -> tuple[list[Part], Any]:
        if self._known is None:
            refs = list(self)
            await_all(refs, self._name)
            found = gathered(
                [Part.of(ref).then(_described, is_marked=False).submit("describe") for ref in refs], self._name
            )
            sources = [it._replace(name=f"partition {at}") for at, (it, *_) in enumerate(found)]
            schema, parts = unified(sources), []
            for ref, source, (_, is_arrow, rows, size) in zip(refs, sources, found, strict=True):
                part, fits = Part.of(ref, rows, size), is_arrow and source.schema.equals(schema, check_metadata=True)
                parts.append(part if fits else part.then(partial(conformed, schema, source.name)))
            self._known = parts or [Part(partial(no_rows, schema), (), 0, 0)], schema
        return self._known

    @property
    def schema(self) -> Any:
        """The table's `pyarrow.Schema`. After `map`, this waits for the tasks."""
        return self._parts_and_schema()[1]

    def __iter__(self) -> Iterator[ObjectRef[Any]]:
        """Has the partitions made and stored, once. Later operations then start from those."""
        if self._refs is None:
            parts, schema = self._parts_and_schema()
            refs = [part.ref(self._name) for part in parts]
            self._known = [it.kept_as(ref) for ref, it in zip(refs, parts, strict=True)], schema
            self._refs = refs
        return iter(self._refs)

    def __len__(self) -> int:
        """The number of partitions."""
        return len(self._parts_and_schema()[0] if self._refs is None else self._refs)

    def __repr__(self) -> str:
        columns = f" of {', '.join(self.schema.names)}" if self._known else ""
        return f"<{len(self)} Partitions{columns}>"

    def __reduce__(self) -> tuple[Any, ...]:
        return Partitions, (list(self),)

    def map(self, function: Callable[[Any], Any], /, **options: Unpack[TaskOptions]) -> Partitions:
        """Has a task call the function on each partition, and returns at once. The options are those of a task."""
        if not callable(function) or hasattr(function, "remote"):
            raise TypeError(f"map() takes a plain function of one table, not {function!r}.")
        if "num_returns" in options:
            raise ValueError("map() does not take num_returns, since its function returns one table.")
        name = options.get("name") or getattr(function, "__name__", "map")
        given: dict[str, Any] = {**options, "name": name}
        task: Any = remote(**given)(partial(_mapped, function))
        parts = self._parts_and_schema()[0] if self._refs is None else list(map(Part.of, self._refs))
        resume = options.get("resume") or False
        mapped = Partitions(task.options(resume=resume and it.is_marked).remote(*it.arguments()) for it in parts)
        mapped._name = name
        return mapped

    def collect(self) -> Any:
        """Returns the whole table as a `pyarrow.Table`, in this process."""
        await_all(refs := list(self), self._name)
        tables = list(map(in_arrow, get(refs)))
        sources = [_described(table)[0]._replace(name=f"partition {at}") for at, table in enumerate(tables)]
        schema = self.schema if self._known else unified(sources)
        fitted = [
            table if table.schema.equals(schema, check_metadata=True) else conformed(schema, source.name, table)
            for table, source in zip(tables, sources, strict=True)
        ]
        return pa.concat_tables(fitted) if fitted else no_rows(schema)

    def repartition(self, keys: str | Sequence[str], *, resume: bool = False) -> Partitions:
        """Puts all the rows of each key in one partition, in their order. So a hot key is not cut."""
        parts, schema = self._parts_and_schema()
        if not (names := names_of(keys, schema, "keys")):
            raise ValueError("Name at least one key column.")
        check_keys(schema, names)
        parts = whole_keys(parts, names, _budget(), "repartition", is_marked=resume)
        restore = partial(_with_metadata, schema.metadata)
        parts = [part.then(restore, is_marked=resume)._replace(whole_by=frozenset(names)) for part in parts]
        return self._of(parts, schema, "repartition")

    def join(
        self,
        right_table: Partitions | Any,
        keys: str | Sequence[str],
        right_keys: str | Sequence[str] | None = None,
        join_type: str = "left outer",
        left_suffix: str | None = None,
        right_suffix: str | None = None,
        coalesce_keys: bool = True,
        use_threads: bool = True,
        filter_expression: Any = None,
        *,
        resume: bool = False,
    ) -> Partitions:
        """As `pyarrow.Table.join`. The right side may also be a `pyarrow.Table`. `use_threads` changes nothing."""
        if isinstance(right_table, pa.Table):
            right_table = Partitions([put(right_table)])
        if not isinstance(right_table, Partitions):
            raise TypeError(f"The right side must be Partitions or a pyarrow Table, not {type(right_table)}.")
        (left, left_schema), (right, right_schema) = self._parts_and_schema(), right_table._parts_and_schema()
        options = {"left_suffix": left_suffix, "right_suffix": right_suffix, "coalesce_keys": coalesce_keys}
        options |= {} if filter_expression is None else {"filter_expression": filter_expression}
        join = Join.checked((left_schema, right_schema), keys, right_keys, join_type, options)
        return self._of(joined(join, left, right, _budget(), is_marked=resume), join.schema(), "join")

    def group_by(self, keys: str | Sequence[str], use_threads: bool = True) -> GroupBy:
        """As `pyarrow.Table.group_by`. Each group sees its rows in order, whatever `use_threads` says."""
        return GroupBy(self, names_of(keys, self.schema, "keys"))

    def sort_by(self, sorting: str | Sequence[tuple[str, ...]], *, resume: bool = False, **options: Any) -> Partitions:
        """As `pyarrow.Table.sort_by`, so rows with equal keys keep their order."""
        parts, schema = self._parts_and_schema()
        return self._of(
            Sorting.checked(schema, sorting, options).of(parts, _budget(), is_marked=resume), schema, "sort_by"
        )

    def write_parquet(
        self,
        path: Path,
        *,
        partition_by: str | Sequence[str] | None = None,
        mode: Literal["error", "append", "overwrite"] = "error",
        filesystem: Any = None,
        **options: Any,
    ) -> None:
        """Writes a folder of files, none of which appears until all have been made. It needs fsspec.

        `partition_by` makes Hive folders. `mode` says what to do if the folder has data already. The options are those
        of `pyarrow.parquet.write_table`, such as `compression`.
        """
        from treadle.tables._writing import Writing, check_mode

        check_mode(mode)
        parts, schema = self._parts_and_schema()
        writing = Writing.checked(schema, partition_by, options)
        writing.of(packed(parts, _budget().large_share(size_of(parts))), *located(path, filesystem), mode)


class GroupBy:
    """What `Partitions.group_by` returns."""

    def __init__(self, table: Partitions, keys: list[str]) -> None:
        self._table, self._keys = table, keys

    def aggregate(self, aggregations: Iterable[tuple[Any, ...]], *, resume: bool = False) -> Partitions:
        """As `pyarrow.TableGroupBy.aggregate`."""
        parts, schema = self._table._parts_and_schema()
        grouping = Grouping.checked(schema, self._keys, aggregations)
        return Partitions._of(grouping.of(parts, _budget(), is_marked=resume), grouping.schema, "group_by")


def read_parquet(
    source: Path | Sequence[Path],
    *,
    columns: Sequence[str] | None = None,
    schema: Any = None,
    filesystem: Any = None,
    resume: bool = False,
) -> Partitions:
    """Reads a file, a folder with everything beneath it, or a list of those. A path may be a URI, such as `s3://...`.

    Only the footers are read now. The files' schemas are unified, unless `schema` says what to make of them. The file
    system may be one of pyarrow's or of fsspec's.
    """
    if columns is not None and (isinstance(columns, str) or not 0 < len(columns) == len(set(columns))):
        raise ValueError(f"The columns must be a list of one or more different names, not {columns!r}.")
    if schema is not None and not (isinstance(schema, pa.Schema) and len(schema)):
        raise TypeError(f"The schema must be a pyarrow.Schema with at least one column, not {schema!r}.")
    if isinstance(source, str | os.PathLike):
        places = [_reading.Place(*located(source, filesystem), "")]
    else:  # Members of a list may differ in their Hive folders. A URI's query has none.
        places = [
            _reading.Place(*located(it, filesystem), re.sub(r"(://.*?)\?.*", r"\1", os.fspath(it))) for it in source
        ]
    wanted = None if columns is None else list(columns)
    return Partitions._of(*_reading.planned(places, wanted, schema, _budget(), is_marked=resume), "read_parquet")


def _budget() -> Budget:
    lifecycle.ensure_connected()
    return Budget.of_cluster()


def _mapped(function: Callable[[Any], Any], *arguments: Any) -> Any:
    return function(evaluate(*arguments))


def _described(value: Any) -> tuple[Source, bool, int, int]:
    table = in_arrow(value)
    blank = frozenset(
        name for name, it in zip(table.column_names, table.columns, strict=True) if it.null_count == len(it)
    )
    return Source("", table.schema, blank), table is value, len(table), table.nbytes


def _with_metadata(metadata: Any, table: Any) -> Any:
    return table.replace_schema_metadata(metadata)
