"""Joins two lists of parts.

Rows that may match are brought into a *grid*: slices of the left side against slices of the right. Each cell is one
call of pyarrow's join. An ordinary partition is one cell, a hot key or a broadcast is a row of them, and a key that is
hot on both sides is a whole grid. A slice that meets several others is unmatched only where it is so in every cell. So
its cells leave out its unmatched rows, and one further part has those that no cell has matched.
"""

from __future__ import annotations

import pickle
from collections.abc import Sequence
from functools import partial, reduce
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from treadle.exceptions import UnsupportedError
from treadle.tables._exchange import Side, by_hash, check_keys, hashes
from treadle.tables._parts import Budget, Part, concatenated, gathered, packed, runs_of, size_of
from treadle.tables._schemas import names_of, no_rows, trial_table, with_one_dictionary
from treadle.tables._shuffle import merged

_LEFT, _RIGHT = _SIDES = 0, 1
_NAMES = "left", "right"
# The slices of each side.
Grid = tuple[list[Part], list[Part]]


class Join(NamedTuple):
    schemas: tuple[Any, Any]
    keys: tuple[list[str], list[str]]
    kind: str
    options: dict[str, Any]

    @staticmethod
    def checked(schemas: tuple[Any, Any], keys: Any, right_keys: Any, kind: str, options: dict[str, Any]) -> Join:
        names = (
            names_of(keys, schemas[0], "keys"),
            names_of(keys if right_keys is None else right_keys, schemas[1], "keys"),
        )
        join = Join(schemas, names, kind, options)
        join.schema()
        for schema, own in zip(schemas, names, strict=True):
            check_keys(schema, own)
        try:
            pickle.dumps(options)
        except pa.ArrowException as error:
            raise UnsupportedError(f"This filter cannot be sent to a task ({error}). Name its columns.") from None
        return join

    def schema(self) -> Any:
        return self.of(*map(trial_table, self.schemas)).schema

    def result_keys(self) -> frozenset[str] | None:
        """Returns the columns of the result that have each row's own key, if there are such."""
        # A full join gives a right row's keys to the left columns, which it cannot if one stands for two.
        is_coalesced = self.options["coalesce_keys"] and len(set(self.keys[_LEFT])) == len(self.keys[_LEFT])
        if self.kind == "full outer" and not is_coalesced:
            return None
        # Suffixes may change the names, but all of this side's columns are the result's first or last.
        side, names = _RIGHT if self.kind.startswith("right") else _LEFT, self.schema().names
        own = self.schemas[side].names
        return frozenset(names[own.index(key) - side * len(own)] for key in self.keys[side])

    @property
    def pairs_rows(self) -> bool:
        return not self.kind.endswith(("semi", "anti"))

    def asks_for_matches(self, side: int) -> bool:
        """Whether the result depends on which rows of this side match nothing at all."""
        return self.kind.startswith((_NAMES[side], "full"))

    def of(self, left: Any, right: Any, **changes: Any) -> Any:
        options = {"join_type": self.kind, **self.options, **changes}
        return with_one_dictionary(left).join(with_one_dictionary(right), *self.keys, use_threads=False, **options)

    def cell(self, only_matched: tuple[bool, ...], left: Any, right: Any) -> Any:
        both = left, right
        if not self.pairs_rows:
            side = _LEFT if self.asks_for_matches(_LEFT) else _RIGHT
            return self.rest(side, both[side], self.matched(side, *both))
        return self.of(*(both[at].filter(self.matched(at, *both)) if only_matched[at] else both[at] for at in _SIDES))

    def matched(self, side: int, left: Any, right: Any) -> Any:
        """Returns whether each row of this side has a match."""
        both, number = [left, right], "_" + max(left.column_names + right.column_names, key=len)
        if "filter_expression" not in self.options:
            both = [table.select(list(dict.fromkeys(keys))) for table, keys in zip(both, self.keys, strict=True)]
            both[1 - side] = _without_needless_repeats(both[1 - side], both[side].schema)
        rows = len(both[side])
        both[side] = both[side].append_column(number, pa.array(np.arange(rows)))
        found = self.of(*both, join_type=f"{_NAMES[side]} semi", left_suffix=None, right_suffix=None)
        marks = np.zeros(rows, bool)
        marks[found[number].to_numpy()] = True
        return pa.array(marks)

    def rest(self, side: int, table: Any, *marks: Any) -> Any:
        """Returns what the result has for a slice's rows beside their pairs, given what each cell has matched."""
        matched = reduce(np.logical_or, (each.to_numpy(zero_copy_only=False) for each in marks))
        both = list(map(no_rows, self.schemas))
        both[side] = table.filter(pa.array(matched if self.kind.endswith("semi") else ~matched))
        return self.of(*both, join_type=self.kind.replace("semi", "anti"))


def _without_needless_repeats(keys: Any, others: Any) -> Any:
    """With large strings or dictionaries, pyarrow lists every matching pair even for a semi join."""
    kinds = [*keys.schema.types, *others.types]
    lists_pairs = any(str(kind).startswith(("large_", "dictionary")) for kind in kinds)
    if not lists_pairs or any("extension" in str(kind) for kind in kinds):  # It cannot group by an extension type.
        return keys
    return with_one_dictionary(keys).group_by(keys.column_names, use_threads=False).aggregate([])


def joined(join: Join, left: Sequence[Part], right: Sequence[Part], budget: Budget, *, is_marked: bool) -> list[Part]:
    share = budget.share(size_of(left) + size_of(right))
    sides = [packed(left, share), packed(right, share)]
    small = _LEFT if size_of(left) < size_of(right) else _RIGHT
    if size_of(sides[small]) <= share / 2:
        sides[small] = _measured(sides[small], is_marked)
    if size_of(sides[small]) <= share / 2:
        return _Plan(join, share, is_marked).parts_of([(sides[0], sides[1])])[0]
    partitions = by_hash(list(map(Side, sides, join.keys)), budget, "join", is_marked=is_marked)
    share = budget.share(sum(bucket.bytes for partition in partitions for bucket in partition))
    by_grid, keys = _Plan(join, share, is_marked).parts_of(_grids_of(partitions, share)), join.result_keys()
    return [part._replace(whole_by=keys) if len(parts) == 1 else part for parts in by_grid for part in parts]


def _measured(parts: list[Part], is_marked: bool) -> list[Part]:
    """Stores a side that seems small. One slice then has all of it, with its real size."""
    refs = [part.then(_with_size, is_marked=is_marked).submit("join", 2) for part in parts]
    rows, size = map(sum, zip(*gathered([size for _, size in refs], "join"), strict=True))
    return [Part.of(merged(table for table, _ in refs), rows, size)]


def _with_size(table: Any) -> tuple[Any, tuple[int, int]]:
    return table, (len(table), table.nbytes)


def _grids_of(partitions: list[Any], share: float) -> list[Grid]:
    grids: list[Grid] = []
    for run in runs_of((left.bytes + right.bytes for left, right in partitions), share):
        left, right = (
            buckets[0].slices(share) if buckets[0].bytes > 2 * share else [concatenated([it.whole() for it in buckets])]
            for buckets in zip(*partitions[run], strict=True)
        )
        grids.append((left, right))
    return grids


class _Plan(NamedTuple):
    join: Join
    share: float
    is_marked: bool

    def parts_of(self, grids: list[Grid]) -> list[list[Part]]:
        if not self.join.pairs_rows:
            return list(map(self._cells_and_rests, grids, grids))
        # The larger side of a grid is cut further if its rows would each make many.
        larger = [_LEFT if size_of(left) >= size_of(right) else _RIGHT for left, right in grids]
        repeats = self._most_repeats(grids, larger)
        finer = list(grids)
        risky = [at for at, grid in enumerate(grids) if self._may_burst(grid, larger[at], repeats[at])]
        cuts = []
        for at in risky:
            side, slices = larger[at], list(grids[at])
            # Rows are about to be named by their places, which only a stored table is sure to keep.
            slices[side] = [self._marked(part).stored("join") for part in slices[side]]
            grids[at] = slices[0], slices[1]
            cuts += self._submit_cuts(grids[at], side)
        found = iter(gathered(cuts, "join"))
        for at in risky:
            ranges = [each for part in grids[at][larger[at]] for each in _ranges_of(part, *next(found))]
            finer[at] = (ranges, grids[at][1]) if larger[at] == _LEFT else (grids[at][0], ranges)
        return list(map(self._cells_and_rests, grids, finer))

    def _marked(self, part: Part) -> Part:
        return part._replace(is_marked=part.is_marked and self.is_marked)

    def _may_burst(self, grid: Grid, side: int, repeats: float) -> bool:
        """Whether a cell's result may be too large, if each row of this side matches that many."""
        width = max(map(_width, grid[1 - side]))
        return any(repeats * (part.bytes + part.rows * width) > 6 * self.share for part in grid[side])

    def _most_repeats(self, grids: list[Grid], larger: list[int]) -> list[float]:
        """For each grid, no slice of its smaller side has more rows of one key than this."""
        repeats = [max(part.rows for part in grid[1 - side]) for grid, side in zip(grids, larger, strict=True)]
        asked = [
            (at, part.then(partial(_most_repeats, self.join.keys[1 - side]), is_marked=self.is_marked).submit("join"))
            for at, (grid, side) in enumerate(zip(grids, larger, strict=True))
            if self._may_burst(grid, side, repeats[at])
            for part in grid[1 - side]
        ]
        found: dict[int, int] = {}
        for (at, _), most in zip(asked, gathered([ref for _, ref in asked], "join"), strict=True):
            repeats[at] = found[at] = max(found.get(at, 0), most)
        return repeats

    def _submit_cuts(self, grid: Grid, side: int) -> list[Any]:
        tally = partial(_tally, self.join.keys[1 - side])
        tallies = [part.then(tally, is_marked=self.is_marked).stored("join") for part in grid[1 - side]]
        cut = partial(_even_ranges, self.join.keys[side], max(map(_width, grid[1 - side])), 2 * self.share)
        return [part.then(cut, *tallies, is_marked=self.is_marked).submit("join") for part in grid[side]]

    def _cells_and_rests(self, grid: Grid, finer: Grid) -> list[Part]:
        join, is_marked = self.join, self.is_marked
        has_rest = tuple(join.asks_for_matches(side) and len(finer[1 - side]) > 1 for side in _SIDES)
        parts = []
        if join.pairs_rows or not any(has_rest):
            cell = partial(join.cell, has_rest)
            for left in finer[_LEFT]:
                for right in finer[_RIGHT]:
                    rows = max(left.rows, right.rows)
                    parts.append(
                        left.then(cell, right, is_marked=is_marked).sized(rows, rows * (_width(left) + _width(right)))
                    )
        for side in filter(has_rest.__getitem__, _SIDES):
            for own in grid[side]:
                pairs = [(own, other) if side == _LEFT else (other, own) for other in grid[1 - side]]
                marks = [left.then(partial(join.matched, side), right, is_marked=is_marked) for left, right in pairs]
                parts.append(
                    own.then(partial(join.rest, side), *(it.stored("join") for it in marks), is_marked=is_marked)
                )
        return parts


def _width(part: Part) -> float:
    return part.bytes / max(part.rows, 1)


def _matchable(keys: list[str], table: Any) -> NDArray[np.bool_] | slice:
    """A null matches nothing, however many there are."""
    nulls = [table[key].is_null().to_numpy() for key in keys if table[key].null_count]
    return ~reduce(np.logical_or, nulls) if nulls else slice(None)


def _tally(keys: list[str], table: Any) -> tuple[NDArray[np.uint64], NDArray[np.intp]]:
    ordered = np.sort(hashes(table, keys)[_matchable(keys, table)])
    starts = np.flatnonzero(np.append(True, ordered[1:] != ordered[:-1]))[: len(ordered)]
    return ordered[starts], np.diff(starts, append=len(ordered))


def _most_repeats(keys: list[str], table: Any) -> int:
    return int(_tally(keys, table)[1].max(initial=0))


def _even_ranges(
    keys: list[str], others_width: float, most: float, table: Any, *tallies: Any
) -> tuple[list[int], list[int]]:
    """Returns bounds between which the rows make about `most` bytes with any one slice, and how many rows they make."""
    own, made = hashes(table, keys), np.ones(len(table), np.int64)
    for known, counts in tallies:
        if len(known):
            places = np.minimum(np.searchsorted(known, own), len(known) - 1)
            np.maximum(made, np.where(known[places] == own, counts[places], 0), out=made)
    before = np.append(0, np.cumsum(made))
    step = max(1, int(most / (table.nbytes / max(len(table), 1) + others_width + 1)))
    bounds = [0, *(np.flatnonzero(np.diff(before[:-1] // step)) + 1).tolist(), len(table)]
    return bounds, np.diff(before[bounds]).tolist()


def _ranges_of(part: Part, bounds: list[int], made: list[int]) -> list[Part]:
    """Each is sized by the rows that it makes."""
    return [
        part.then(partial(_rows, start, end)).sized(rows, rows * _width(part))
        for (start, end), rows in zip(pairwise(bounds), made, strict=True)
    ]


def _rows(start: int, end: int, table: Any) -> Any:
    return table.slice(start, end - start)
