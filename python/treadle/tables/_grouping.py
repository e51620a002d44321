"""Aggregates the groups of a list of parts.

If every aggregation can be made of partial results, each map combines its own rows first, and no key can be hot.
Otherwise all the rows of a group go to one task, in order, and pyarrow aggregates them as it would the whole table.
A part that already has whole groups, as after a join on some of the keys, is aggregated where it is.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from treadle.exceptions import UnsupportedError
from treadle.tables._exchange import check_keys, whole_keys
from treadle.tables._parts import Budget, Part, packed, selected, size_of
from treadle.tables._schemas import conformed, names_of, no_rows, with_one_dictionary
from treadle.tables._shuffle import merged


class Aggregation(NamedTuple):
    columns: tuple[str, ...]
    function: str
    options: bytes | None = None
    """These are serialised, since pyarrow's options cannot be pickled."""

    def for_pyarrow(self) -> tuple[Any, ...]:
        options = self.options and pc.FunctionOptions.deserialize(pa.py_buffer(self.options))
        return list(self.columns), self.function, options

    def settings(self) -> dict[str, Any]:
        found: dict[str, Any] = pa.ipc.open_file(self.options).read_all().column(0)[0].as_py() if self.options else {}
        return found


def _serialised(options: Any) -> bytes | None:
    return None if options is None else bytes(options.serialize())


def _aggregated(keys: list[str], aggregations: Sequence[Aggregation], table: Any) -> Any:
    groups = with_one_dictionary(table).group_by(keys, use_threads=False)
    return groups.aggregate([each.for_pyarrow() for each in aggregations])


class _State(NamedTuple):
    """A partial result. A null stands for no rows."""

    partial: Aggregation
    merge: str
    """The function that merges those of the maps."""
    as_float: bool = False
    of_distinct: bool = False
    """Whether it sees each of a group's values only once."""


class _Recipe(NamedTuple):
    states: list[_State]
    finish: Callable[..., Any]
    """It is given the type of the result, and then each merged state."""


def _itself(_kind: Any, state: Any) -> Any:
    return state


def _count(_kind: Any, count: Any) -> Any:
    return count.fill_null(0)


def _sum(least: int, skips_nulls: bool, kind: Any, total: Any, valid: Any, nulls: Any) -> Any:
    is_known = pc.and_(pc.greater_equal(valid, least), pc.or_(pc.equal(nulls, 0), skips_nulls))
    return pc.if_else(is_known, total.fill_null(pa.scalar(0, kind)), None)


def _mean(kind: Any, total: Any, count: Any) -> Any:
    if not pa.types.is_decimal(kind):
        return pc.divide(total, count.cast(kind, safe=False))
    # The quotient is cut off 20 digits further on, which cannot change how it rounds.
    quotient = pc.divide(total.cast(pa.decimal256(39, kind.scale)), count.cast(pa.decimal256(19, 0)))
    return pc.round(quotient, kind.scale, "half_towards_infinity").cast(kind)


def _pair(kind: Any, *states: Any) -> Any:
    return pa.StructArray.from_arrays([state.combine_chunks() for state in states], fields=list(kind))


# A state that pyarrow does not have. It is made from the list of a group's values.
_MOMENTS = "moments"
_ROWS = Aggregation((), "count_all")


def _moments(groups: Any, size: int, counts: Any, bases: Any, offsets: Any, squares: Any) -> Any:
    """Merges the members of each group, each of which has a count, a mean, and a sum of squared distances from that.

    A mean is a base and an offset, since values such as timestamps differ by far less than the rounding of their sum.
    """
    base = np.zeros(size)
    base[groups] = bases
    with np.errstate(all="ignore"):
        means, count = bases - base[groups] + offsets, np.bincount(groups, counts, size)
        offset = np.bincount(groups, counts * means, size) / count
        return count, base, offset, np.bincount(groups, squares + counts * (means - offset[groups]) ** 2, size)


def _members_of(lists: Any) -> tuple[Any, Any]:
    """Returns the group of each value that is not null, and those values."""
    values = (lists := lists.combine_chunks()).flatten()
    return pc.list_parent_indices(lists).filter(values.is_valid()).to_numpy(), values.drop_null()


def _as_one_list(column: Any) -> Any:
    """Without keys, pyarrow has no `list`."""
    return pa.chunked_array([pa.LargeListArray.from_arrays([0, len(column)], column.combine_chunks())])


def _moments_of_values(lists: Any) -> Any:
    """The four numbers are one binary value, since pyarrow makes no list of structs."""
    groups, values = _members_of(lists)
    numbers = np.stack(_moments(groups, len(lists), np.ones(len(values)), values.to_numpy(), 0.0, 0.0), axis=1)
    packed = pa.Array.from_buffers(pa.binary(32), len(lists), [None, pa.py_buffer(numbers.tobytes())])
    return pc.if_else(numbers[:, 0] > 0, packed, None)


def _spread(ddof: int, is_root: bool, _kind: Any, lists: Any) -> Any:
    groups, packed = _members_of(lists)
    numbers = np.frombuffer(packed.buffers()[1] or b"", np.float64, 4 * len(packed), 32 * packed.offset)
    count, _, _, squares = _moments(groups, len(lists), *numbers.reshape(-1, 4).T)
    variance = squares / np.maximum(count - ddof, 1)
    return pa.array(np.sqrt(variance) if is_root else variance, pa.float64(), mask=count <= ddof)


def _recipe_for(aggregation: Aggregation, schema: Any, has_keys: bool) -> _Recipe | None:
    """Returns nothing if only the whole group would give exactly what pyarrow gives."""
    columns, function, settings = aggregation.columns, aggregation.function, aggregation.settings()

    def state(function: str, merge: str, options: Any = None, *, as_float: bool = False) -> _State:
        return _State(Aggregation(columns, function, _serialised(options)), merge, as_float)

    if function in ("count", "count_all"):
        return _Recipe([_State(aggregation, "sum")], _count)
    if len(columns) != 1 or pa.types.is_null(kind := schema.field(columns[0]).type):
        return None
    is_whole = pa.types.is_integer(kind) or pa.types.is_boolean(kind)
    is_number = is_whole or pa.types.is_floating(kind)
    least, skips_nulls = settings.get("min_count", 1), settings.get("skip_nulls", True)
    is_plain = least == 1 and skips_nulls
    match function:
        case "count_distinct" if pa.types.is_dictionary(kind) or pa.types.is_interval(kind):
            return None
        # Without keys, pyarrow tells floats apart in another way than it does those of a key.
        case "count_distinct" if has_keys or not pa.types.is_floating(kind):
            return _Recipe([_State(aggregation._replace(function="count"), "sum", of_distinct=True)], _count)
        case "sum" | "min" | "max" | "any" | "all" | "first" | "last" | "one" if is_plain:
            return _Recipe([state(function, function)], _itself)
        case "product" if is_plain and is_whole:
            return _Recipe([state(function, function)], _itself)
        case "min_max" | "first_last" if is_plain:
            return _Recipe([state(each, each) for each in function.split("_")], _pair)
        case "sum":
            counts = [state("count", "sum"), state("count", "sum", pc.CountOptions("only_null"))]
            return _Recipe([state("sum", "sum"), *counts], partial(_sum, least, skips_nulls))
        case "mean" if is_plain and (is_number or (pa.types.is_decimal128(kind) and kind.scale >= 0)):
            return _Recipe([state("sum", "sum", as_float=is_number), state("count", "sum")], _mean)
        case "variance" | "stddev" if is_number and skips_nulls and least <= 1 and settings.get("ddof", 0) >= 0:
            moments = [state(_MOMENTS, "list", as_float=True)]
            return _Recipe(moments, partial(_spread, settings.get("ddof", 0), function == "stddev"))
    return None


class _Combining(NamedTuple):
    """A table of partial results has the keys, or one constant in their place, and then a column for each state."""

    keys: list[str]
    recipes: list[_Recipe]
    result: Any

    @property
    def states(self) -> list[_State]:
        return list(dict.fromkeys(state for recipe in self.recipes for state in recipe.states))

    @property
    def partial_keys(self) -> list[str]:
        return [f"k{at}" for at in range(max(len(self.keys), 1))]

    def partials(self, distinct: tuple[str, ...] | None, table: Any) -> Any:
        """Makes the states that see only the distinct values of this column, or with none, all the others."""
        own = {
            at: it for at, it in enumerate(self.states) if (it.partial.columns if it.of_distinct else None) == distinct
        }
        keys = self.partial_keys[: len(self.keys)]
        inputs, aggregations = table.select(self.keys).rename_columns(keys), []
        for at, state in own.items():
            for name in state.partial.columns:
                column = table[name].cast(pa.float64(), safe=False) if state.as_float else table[name]
                inputs = inputs.append_column(f"v{at}", column)
            aggregations.append(state.partial._replace(columns=(f"v{at}",) * len(state.partial.columns)))
        if not keys and any(each.function == _MOMENTS for each in aggregations):
            others = iter(
                _aggregated([], [it for it in aggregations if it.function != _MOMENTS] or [_ROWS], inputs).columns
            )
            found = [
                _as_one_list(inputs[it.columns[0]]) if it.function == _MOMENTS else next(others) for it in aggregations
            ]
        else:
            listing = [it._replace(function="list") if it.function == _MOMENTS else it for it in aggregations]
            found = _aggregated(keys, listing, inputs).columns
        for at, each in enumerate(aggregations, len(keys)):
            found[at] = _moments_of_values(found[at]) if each.function == _MOMENTS else found[at]
        return pa.Table.from_arrays(
            found if keys else [pa.nulls(1), *found], self.partial_keys + [f"s{at}" for at in own]
        )

    def finish(self, partials: Any) -> Any:
        states, width = self.states, len(self.partial_keys)
        merges = [Aggregation((f"s{at}",), state.merge) for at, state in enumerate(states)]
        found = _aggregated(self.partial_keys, merges, partials).columns
        values = dict(zip(states, found[width:], strict=True))
        kinds = self.result.types[len(self.keys) :]
        results = [it.finish(kind, *map(values.get, it.states)) for it, kind in zip(self.recipes, kinds, strict=True)]
        return pa.Table.from_arrays(found[: len(self.keys)] + results, schema=self.result)


class Grouping(NamedTuple):
    source: Any
    keys: list[str]
    aggregations: list[Aggregation]
    schema: Any

    @staticmethod
    def checked(source: Any, keys: list[str], given: Any) -> Grouping:
        aggregations = [
            Aggregation(
                tuple(names_of(columns, source, "aggregated columns")),
                function.removeprefix("hash_"),
                _serialised(options[0] if options else None),
            )
            for columns, function, *options in given
        ]
        for name in (name for each in aggregations if each.function == "distinct" for name in each.columns):
            if pa.types.is_dictionary(kind := source.field(name).type) or pa.types.is_null(kind):
                raise UnsupportedError(f"pyarrow can abort in the distinct of {name!r}, a {kind}. Cast it with map().")
        schema = _aggregated(keys, aggregations, no_rows(source)).schema
        if keys:
            check_keys(source, keys)
        return Grouping(source, keys, aggregations, schema)

    def of(self, parts: Sequence[Part], budget: Budget, *, is_marked: bool) -> list[Part]:
        needed = [*self.keys, *(name for each in self.aggregations for name in each.columns)]
        needed = needed or self.source.names[:1]  # pyarrow does not always keep the rows of a table with no columns.
        whole, mixed = list[Part](), list[Part]()
        for part in parts:
            has_whole_groups = part.whole_by is not None and part.whole_by.issubset(self.keys)
            (whole if has_whole_groups else mixed).append(selected(part, self.source, list(dict.fromkeys(needed))))
        found = [part.then(partial(_aggregated, self.keys, self.aggregations), is_marked=is_marked) for part in whole]
        return found + (self._across(mixed, budget, is_marked) if mixed else [])

    def _across(self, parts: list[Part], budget: Budget, is_marked: bool) -> list[Part]:
        parts = packed(parts, budget.share(size_of(parts)))

        def brought_together(parts: Sequence[Part], keys: list[str]) -> list[Part]:
            if len(parts) == 1:
                return list(parts)
            if keys:
                return whole_keys(parts, keys, budget, "group_by", is_marked=is_marked)
            refs = [part._replace(is_marked=part.is_marked and is_marked).ref("group_by") for part in parts]
            return [Part.of(merged(refs), 1, 0)]

        recipes = [_recipe_for(each, self.source, bool(self.keys)) for each in self.aggregations]
        if None in recipes or not (recipes or self.keys):
            whole = partial(_aggregated, self.keys, self.aggregations)
            return [part.then(whole, is_marked=is_marked) for part in brought_together(parts, self.keys)]

        combining = _Combining(self.keys, list(filter(None, recipes)), self.schema)
        distinct = list(dict.fromkeys(state.partial.columns for state in combining.states if state.of_distinct))
        sources: dict[tuple[str, ...] | None, list[Part]] = {}
        if not distinct or not all(state.of_distinct for state in combining.states):
            sources[None] = parts
        for columns in distinct:
            pair = list(dict.fromkeys([*self.keys, *columns]))
            unique = partial(_aggregated, pair, ())
            sources[columns] = [it.then(unique) for it in brought_together([it.then(unique) for it in parts], pair)]
        trials = [combining.partials(columns, no_rows(self.source)).schema for columns in sources]
        with_every_state = partial(conformed, pa.unify_schemas(trials), "")
        partials = [
            part.then(partial(combining.partials, columns)).then(with_every_state)
            for columns, own in sources.items()
            for part in own
        ]
        together = brought_together(partials, combining.partial_keys[: len(self.keys)])
        return [part.then(combining.finish, is_marked=is_marked) for part in together]
