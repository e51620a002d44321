"""Finds the one schema of many tables or files, and gives each of them that schema."""

from __future__ import annotations

import sys
from collections import Counter
from collections.abc import Iterable
from typing import Any, NamedTuple

import pyarrow as pa

from treadle.exceptions import UnsupportedError


class Source(NamedTuple):
    name: str
    schema: Any
    blank: frozenset[str]
    """The columns that have only nulls here. A writer gives those any type."""


def unified(sources: Iterable[Source]) -> Any:
    """Each column gets a type that holds all of its values, and has the place in which it was first met."""
    found: dict[str, list[tuple[Source, Any]]] = {}
    kinds: list[Source] = []
    for source in sources:
        if not any(source.blank == it.blank and source.schema.equals(it.schema) for it in kinds[-8:]):
            kinds.append(source)
            if twice := [name for name, count in Counter(source.schema.names).items() if count > 1]:
                raise ValueError(f"{source.name} has several columns named {twice[0]!r}. Give each a name of its own.")
            for field in source.schema:
                found.setdefault(field.name, []).append((source, field))
    fields = [_unified_field(each, is_everywhere=len(each) == len(kinds)) for each in found.values()]
    return pa.schema(fields, kinds[0].schema.metadata if kinds else None)


def _unified_field(found: list[tuple[Source, Any]], *, is_everywhere: bool) -> Any:
    typed = [(source, field) for source, field in found if not pa.types.is_null(field.type)]
    (first, field), *others = [it for it in typed if it[1].name not in it[0].blank] or typed[:1] or found[:1]
    kind = field.type
    for source, other in others:
        if (wider := _wider(kind, other.type)) is None:
            raise TypeError(
                f"The column {field.name!r} has the type {other.type} in {source.name}, but {field.type} in "
                f"{first.name}. Leave it out, or give it one type."
            )
        kind = wider
    return field.with_type(kind).with_nullable(not is_everywhere or any(it.nullable for _, it in found))


def _wider(one: Any, other: Any) -> Any:
    if one == other:
        return one
    if not (pa.types.is_dictionary(one) and pa.types.is_dictionary(other)):
        one, other = _plain(one), _plain(other)
    try:
        schemas = [pa.schema({"": kind}) for kind in (one, other)]
        wider = pa.unify_schemas(schemas, promote_options="permissive").types[0]
    except pa.ArrowException:
        return None
    return None if _is_rounded(one, wider) or _is_rounded(other, wider) else wider


def _is_rounded(kind: Any, wider: Any) -> bool:
    """pyarrow turns a decimal into a float without checking that it stays the same."""
    kind, wider = _plain(kind), _plain(wider)
    if pa.types.is_decimal(kind):
        return bool(pa.types.is_floating(wider))
    if pa.types.is_map(kind):
        return _is_rounded(kind.key_type, wider.key_type) or _is_rounded(kind.item_type, wider.item_type)
    places = kind.names if pa.types.is_struct(kind) else range(kind.num_fields)
    return any(_is_rounded(kind.field(at).type, wider.field(at).type) for at in places)


def _plain(kind: Any) -> Any:
    kind = kind.value_type if pa.types.is_dictionary(kind) else kind
    return {"string_view": pa.large_string(), "binary_view": pa.large_binary()}.get(str(kind), kind)


def conformed(schema: Any, name: str, table: Any) -> Any:
    """Raises if a value would change."""
    table = in_arrow(table)

    def column_of(field: Any) -> Any:
        column = table[field.name] if field.name in present else None
        if column is not None and column.type == field.type:
            return column
        if column is None or column.null_count == len(column):
            return pa.nulls(len(table), field.type)
        try:
            return column.cast(field.type)
        except pa.ArrowException as error:
            raise ValueError(
                f"The column {field.name!r} of {name} has the type {column.type}, and does not fit in {field.type}: "
                f"{error}. Leave it out, or give it a type that holds every value."
            ) from None

    present = set(table.column_names)
    return pa.Table.from_arrays(list(map(column_of, schema)), schema=schema)


def in_arrow(table: Any) -> Any:
    if isinstance(table, pa.Table):
        return table
    frame: Any = getattr(sys.modules.get("polars"), "DataFrame", ())
    if isinstance(table, frame):
        return table.to_arrow()
    raise TypeError(
        f"A partition must be a pyarrow Table or a DataFrame of Polars, not {type(table)}. Convert it with map(), "
        "such as .map(lambda frame: pyarrow.Table.from_pandas(frame))."
    )


def trial_table(schema: Any) -> Any:
    """What pyarrow does to this shows the schema of its result, or why it refuses. It checks less of an empty table."""
    return pa.Table.from_arrays([pa.nulls(2, field.type) for field in schema], schema=schema)


def no_rows(schema: Any) -> Any:
    return trial_table(schema).slice(0, 0)


def names_of(columns: Any, schema: Any, what: str) -> list[str]:
    names = list(columns) if isinstance(columns, list | tuple) else [columns]
    for name in names:
        if not isinstance(name, str):
            raise UnsupportedError(f"Give {what} by their names, not as {name!r}.")
        if (count := len(schema.get_all_field_indices(name))) != 1:
            raise pa.ArrowInvalid(f"The {what} include {name!r}, but {count} columns have that name: {schema.names}.")
        if name.startswith("."):
            raise UnsupportedError(f"pyarrow takes {name!r} for a path. Rename that column with map().")
    return names


def with_one_dictionary(table: Any) -> Any:
    """pyarrow cannot join or group a column whose chunks have different dictionaries."""
    for position, field in enumerate(table.schema):
        if pa.types.is_dictionary(field.type) and table.column(position).num_chunks > 1:
            table = table.set_column(position, field, table.column(position).combine_chunks())
    return table


def decoded(column: Any) -> Any:
    return column.cast(column.type.value_type) if pa.types.is_dictionary(column.type) else column
