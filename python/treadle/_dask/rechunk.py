"""Makes Dask build an array's `rechunk` out of `Split`, `Exchange` and `Gather` nodes.

Dask's own has a task for each piece, which is given the whole old chunk. To keep those tasks few, it moves the array
several times. Here each old chunk is cut once, by the task that makes it.
"""

from __future__ import annotations

import functools
import math
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from itertools import groupby, product
from typing import Any, NamedTuple

from dask._task_spec import Alias, TaskRef
from dask.array.chunk import getitem
from dask.array.core import Array, concatenate_shaped
from dask.highlevelgraph import HighLevelGraph
from dask.tokenize import tokenize

from treadle._dask.nodes import Exchange, Gather, Split, transpose
from treadle._serialization.imports import import_module

_dasks = import_module("dask.array.rechunk")  # In its package, that name is the function's.
_Chunks = tuple[tuple[int, ...], ...]

# Handling a piece costs about as much as moving this many bytes, so for smaller pieces Dask's extra steps pay.
_LEAST_PIECE_BYTES = 4 << 10


def install(is_wanted: Callable[[], bool]) -> None:
    """Gives Treadle's exchange to every array that is rechunked while `is_wanted()` is true."""
    dasks_plan, dasks_step = _dasks.plan_rechunk, _dasks._compute_rechunk

    @functools.wraps(dasks_plan)
    def plan(old_chunks: _Chunks, new_chunks: _Chunks, itemsize: int, *limits: Any, **named_limits: Any) -> Any:
        size = itemsize * math.prod(map(sum, old_chunks))  # This is NaN if a chunk's size is unknown.
        if is_wanted() and size > 0 and size >= _LEAST_PIECE_BYTES * _count_pieces(old_chunks, new_chunks):
            return [new_chunks]
        return dasks_plan(old_chunks, new_chunks, itemsize, *limits, **named_limits)

    @functools.wraps(dasks_step)
    def step(array: Any, chunks: _Chunks) -> Any:
        cuts = is_wanted() and array.size > 0 and _count_pieces(array.chunks, chunks) > array.npartitions
        return (_rechunked if cuts else dasks_step)(array, chunks)

    vars(_dasks).update(plan_rechunk=plan, _compute_rechunk=step)


def _count_pieces(old: _Chunks, new: _Chunks) -> int:
    return math.prod(sum(map(len, axis)) for axis in _dasks.old_to_new(old, new))


class _Group(NamedTuple):
    """Along one axis, consecutive new chunks that are made from the same old ones."""

    new: list[int]
    cuts: dict[int, list[slice]]
    """For each of the old chunks, the part of it that goes to each of the new ones."""


def _groups(axis: list[list[tuple[int, slice]]]) -> list[_Group]:
    sources = list(map(dict, axis))
    runs = [list(run) for _, run in groupby(range(len(axis)), lambda new: list(sources[new]))]
    return [_Group(run, {old: [sources[new][old] for new in run] for old in sources[run[0]]}) for run in runs]


def _rechunked(array: Any, chunks: _Chunks) -> Any:
    token = tokenize(array, chunks, __name__)
    split_name, exchange_name, name = (f"rechunk-{part}-{token}" for part in ("split", "exchange", "merge"))
    nodes: list[Any] = []
    # For each old chunk, the slices along each axis for each of its exchanges, and how many pieces those make.
    grids: defaultdict[tuple[int, ...], list[list[list[slice]]]] = defaultdict(list)
    counts: defaultdict[tuple[int, ...], int] = defaultdict(int)
    for number, groups in enumerate(product(*map(_groups, _dasks.old_to_new(array.chunks, chunks)))):
        olds, news = list(product(*(it.cuts for it in groups))), list(product(*(it.new for it in groups)))
        if len(olds) == len(news) == 1 and _shape_of(array.chunks, olds[0]) == _shape_of(chunks, news[0]):
            nodes.append(Alias((name, *news[0]), (array.name, *olds[0])))  # This chunk need not even be stored.
            continue
        exchange, shape = (exchange_name, number), [len(group.cuts) for group in groups]
        splits = [TaskRef((split_name, *old)) for old in olds]
        nodes.append(Exchange(exchange, transpose, len(news), [counts[old] for old in olds], *splits))
        nodes += (Gather((name, *new), _gather, TaskRef(exchange), index, shape) for index, new in enumerate(news))
        for old in olds:
            grids[old].append([group.cuts[index] for group, index in zip(groups, old, strict=True)])
            counts[old] += len(news)
    nodes += (Split((split_name, *old), _split, counts[old], TaskRef((array.name, *old)), grids[old]) for old in grids)
    graph = HighLevelGraph.from_collections(name, {node.key: node for node in nodes}, dependencies=[array])
    return Array(graph, name, chunks, meta=array)


def _shape_of(chunks: _Chunks, position: tuple[int, ...]) -> list[int]:
    return [lengths[index] for lengths, index in zip(chunks, position, strict=True)]


def _split(_count: int, chunk: Any, grids: list[list[list[slice]]]) -> list[Any]:
    return [getitem(chunk, slices) for grid in grids for slices in product(*grid)]


def _gather(exchange: Mapping[int, Sequence[Any]], index: int, shape: list[int]) -> Any:
    first, *others = exchange[index]
    return concatenate_shaped([first, *others], shape) if others else first
