"""Sorts a list of parts, by cutting them into ranges whose bounds come from a sample.

pyarrow's sort is stable. So a row's place depends on its keys and then on its part, and a bound is such a pair. A run
of equal keys is thereby cut between parts like any other range.
"""

from __future__ import annotations

import itertools
import math
from collections.abc import Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from treadle._objects.operations import put
from treadle.exceptions import UnsupportedError
from treadle.tables._cutting import Partitioned, by_bounds, by_row
from treadle.tables._exchange import Exchange, count_for, noted
from treadle.tables._parts import Budget, Part, concatenated, gathered, packed, runs_of, selected, size_of
from treadle.tables._ranks import Ranks, ranks_of, rough_order, tells_all
from treadle.tables._schemas import decoded, names_of, trial_table

# With this many samples for each range, few ranges are a third larger than their share.
_SAMPLES_FOR_EACH_RANGE = 64


class Sorting(NamedTuple):
    schema: Any
    keys: list[tuple[Any, ...]]
    options: dict[str, Any]

    @staticmethod
    def checked(schema: Any, sorting: Any, options: dict[str, Any]) -> Sorting:
        keys = [(sorting, "ascending")] if isinstance(sorting, str) else list(sorting)
        trial_table(schema).sort_by(keys, **options)
        names_of([key[0] for key in keys], schema, "keys")
        # pyarrow may take other spellings too, which the ranks would misread.
        for way in [*(way for key in keys for way in key[1:]), options.get("null_placement") or "at_end"]:
            if way not in ("ascending", "descending", "at_start", "at_end"):
                raise UnsupportedError(f'Write "ascending", "descending", "at_start" or "at_end", not {way!r}.')
        return Sorting(schema, list(map(tuple, keys)), options)

    @property
    def names(self) -> list[str]:
        return list(dict.fromkeys(key[0] for key in self.keys))

    def keys_of(self, table: Any) -> Any:
        return pa.Table.from_arrays([decoded(table[name]) for name in self.names], self.names)

    def _ranks(self, keys: Any) -> Ranks:
        _, order, *placement = self.keys[0]
        nulls = self.options.get("null_placement") or (placement or ["at_end"])[0]
        return ranks_of(keys.column(0), is_descending=order == "descending", has_nulls_first=nulls == "at_start")

    def order(self, keys: Any) -> NDArray[np.intp]:
        rows, tied = rough_order(self._ranks(keys), are_exact=len(keys.columns) == 1 and tells_all(keys.column(0)))
        if len(tied):
            options = pc.SortOptions(self.keys, **self.options)
            rows[tied] = rows[tied][pc.sort_indices(keys.take(rows[tied]).combine_chunks(), options=options).to_numpy()]
        return rows

    def sort(self, table: Any) -> Any:
        return table.take(self.order(self.keys_of(table))).replace_schema_metadata(self.schema.metadata)

    def sample(self, count: int, seed: int, table: Any) -> tuple[Any, int]:
        """Returns the keys of some rows, and the number of all."""
        rows = np.sort(np.random.default_rng(seed).integers(len(table) or 1, size=min(count, len(table))))
        return self.keys_of(table.select(self.names).take(rows)), len(table)

    def with_sample(self, count: int, seed: int, table: Any) -> Partitioned[Any]:
        whole = by_bounds(table, [0, len(table)])
        return Partitioned(whole.table, whole.bounds, self.sample(count, seed, whole.table))

    def bounds(self, samples: list[tuple[Any, int]], count: int) -> tuple[Any, NDArray[np.int64]]:
        """Returns the keys of each bound, and the first part whose rows with those keys come after it."""
        keys, taken = pa.concat_tables(table for table, _ in samples), [len(table) for table, _ in samples]
        order = self.order(keys)
        weights = np.cumsum(np.repeat([rows / max(len(table), 1) for table, rows in samples], taken)[order])
        chosen = order[np.searchsorted(weights, weights[-1] * np.arange(1, count) / count)] if len(keys) else order
        return keys.take(chosen), np.repeat(np.arange(len(samples)), taken)[chosen]

    def cut(self, number: int, count: int, table: Any, bounds: tuple[Any, NDArray[np.int64]]) -> Partitioned[Any]:
        keys, parts = bounds
        own = self.keys_of(table)
        edges, ranks = self._ranks(keys), self._ranks(own)
        ranges = np.searchsorted(edges, ranks)
        if len(edges) and len(tied := np.flatnonzero(edges.take(ranges, mode="clip") == ranks)):
            # A stable sort of these rows among the bounds shows how many bounds come before each.
            before, after = keys.filter(parts <= number), keys.filter(parts > number)
            order = self.order(pa.concat_tables([before, own.take(tied), after]))
            passed = np.empty_like(order)
            passed[order] = np.cumsum((order < len(before)) | (order >= len(before) + len(tied)))
            ranges[tied] = passed[len(before) : len(before) + len(tied)]
        return noted(by_row(table, ranges, count))

    def of(self, parts: Sequence[Part], budget: Budget, *, is_marked: bool) -> list[Part]:
        total = size_of(parts)
        # Each range is a list of parts, with the size of the range that it was cut from if it is to be cut again.
        ranges: list[tuple[Sequence[Part], float | None]] = [(parts, math.inf)]
        if len(together := packed(parts, budget.share(total))) == 1:
            ranges = [(together, None)]
        for turn in itertools.count():
            if not (waiting := [own for own, size in ranges if size is not None]):
                break
            exchanges = self._exchanges(waiting, budget.share(total), turn > 0, is_marked)
            cuts = Exchange.buckets_of(exchanges, "sort_by")
            total = total if turn else sum(bucket.bytes for bucket in cuts[0])
            earlier, ranges, found = ranges, [], iter(cuts)
            for own, size in earlier:
                if size is None:
                    ranges.append((own, None))
                    continue
                for bucket in next(found):
                    if budget.too_much(total) < bucket.bytes < 0.75 * size:
                        ranges.append((bucket.slices(budget.share(total)), bucket.bytes))
                    else:
                        ranges.append(([bucket.whole()], None))
        wholes = [own[0] for own, _ in ranges]
        wholes = packed([part for part in wholes if part.rows] or wholes[:1], budget.share(total))
        return [part.then(self.sort, is_marked=is_marked) for part in wholes]

    def _exchanges(self, ranges: list[Sequence[Part]], share: float, is_again: bool, is_marked: bool) -> list[Exchange]:
        counts = [count_for(size_of(parts), share, is_again=is_again) for parts in ranges]
        sampled = [self._sampled(parts, count, is_marked) for parts, count in zip(ranges, counts, strict=True)]
        samples = iter(gathered([sample for own in sampled for _, sample in own], "sort_by"))
        exchanges = []
        for own, count in zip(sampled, counts, strict=True):
            keys, firsts = self.bounds(list(itertools.islice(samples, len(own))), count)
            parts = [part for part, _ in own]
            runs = runs_of((part.bytes for part in parts), share)
            bounds = Part.of(put((keys, np.searchsorted([run.stop for run in runs], firsts, "right"))))
            maps = [
                concatenated(parts[run]).then(partial(self.cut, number, count), bounds, is_marked=is_marked)
                for number, run in enumerate(runs)
            ]
            exchanges.append(Exchange(maps, count, "sort_by"))
        return exchanges

    def _sampled(self, parts: Sequence[Part], count: int, is_marked: bool) -> list[tuple[Part, Any]]:
        """Returns each part with a ref to its sample. A part whose keys are dear to make alone is stored meanwhile."""
        each_byte, sampled = _SAMPLES_FOR_EACH_RANGE * count / max(size_of(parts), 1), []
        for seed, part in enumerate(parts):
            wanted = math.ceil(part.bytes * each_byte) + 1
            if part.step is None or hasattr(part.step, "narrowed"):
                sample = selected(part, self.schema, self.names).then(
                    partial(self.sample, wanted, seed), is_marked=is_marked
                )
                sampled.append((part, sample.submit("sort_by")))
            else:
                table, ref = part.then(partial(self.with_sample, wanted, seed), is_marked=is_marked).submit(
                    "sort_by", 2
                )
                sampled.append((Part.of(table, part.rows, part.bytes), ref))
        return sampled
