"""The kinds of node that Treadle adds to Dask's graphs. Any Dask scheduler can run them.

A shuffle of M partitions into R is M `Split` nodes, one `Exchange` and R `Gather` nodes, so it has M + R edges. A
rechunk has one `Exchange` for each group of new chunks that are made from the same old ones. Treadle's scheduler never
runs an `Exchange`. It makes each `Split` a task with a return for each piece, and passes each `Gather` its own pieces.
"""

from __future__ import annotations

from collections.abc import Hashable, Iterable, Mapping, Sequence
from itertools import islice
from typing import Any

from dask._task_spec import GraphNode, Task
from dask.delayed import Delayed

import treadle
from treadle._native import ObjectRef

Key = Hashable


class _Unfused(Task):  # type: ignore[misc]  # Dask's types are not checked.
    """A task that Dask's optimisers do not fuse with others, so that Treadle's scheduler can still find it."""

    __slots__ = ()
    block_fusion = True


class Split(_Unfused):
    """A task that returns a sequence of pieces. Its first argument is their number."""

    __slots__ = ()

    @property
    def count(self) -> int:
        return int(self.args[0])


class Exchange(_Unfused):
    """A task that calls `transpose`."""

    __slots__ = ()

    @property
    def width(self) -> int:
        return int(self.args[0])

    @property
    def offsets(self) -> tuple[int, ...]:
        return tuple(self.args[1])

    @property
    def splits(self) -> list[Key]:
        return [split.key for split in self.args[2:]]


class Gather(_Unfused):
    """A task that reads one item of an `Exchange`, and may also read an item that all the gathers share.

    Its arguments are the exchange, its own item's index, a constant, and the shared item's index if there is one.
    """

    __slots__ = ()

    @property
    def exchange(self) -> Key:
        key: Key = self.args[0].key
        return key

    @property
    def index(self) -> int:
        return int(self.args[1])

    @property
    def indexes(self) -> list[int]:
        return [self.index, *self.args[3:]]


class Write(_Unfused):
    """A task that stages files. Nothing that reads it may start until they have been committed."""

    __slots__ = ()


class InDriver(_Unfused):
    """A task that the driver runs itself, because it must run exactly once, or must change the driver's own object."""

    __slots__ = ()


def transpose(width: int, offsets: Sequence[int], *splits: Iterable[Any]) -> list[list[Any]]:
    """Takes `width` pieces of each split, from that split's offset on. Item `i` has the `i`th taken of each."""
    rows = [islice(pieces, offset, offset + width) for offset, pieces in zip(offsets, splits, strict=True)]
    return list(map(list, zip(*rows, strict=True)))


class Persisted(GraphNode):  # type: ignore[misc]
    """A chunk that `persist` left on the cluster. The chunk is freed when the last graph that has this node is."""

    block_fusion = True

    def __init__(self, key: Key, object_ref: ObjectRef[Any]) -> None:
        self.key, self.object_ref, self._dependencies = key, object_ref, frozenset[Key]()

    def result(self) -> Any:
        """Returns the chunk.

        `dask.array.assert_eq` looks for this method, because dask.distributed's futures have it.
        """
        return treadle.get(self.object_ref)

    def __call__(self, _values: object = ()) -> Any:
        return self.result()

    def copy(self) -> Persisted:
        return Persisted(self.key, self.object_ref)

    def substitute(self, subs: Mapping[Key, object], key: Key | None = None) -> Persisted:
        return self if key is None else Persisted(key, self.object_ref)

    def __reduce__(self) -> tuple[Any, ...]:
        return Persisted, (self.key, self.object_ref)

    def __dask_tokenize__(self) -> object:
        # Dask would otherwise pickle the ref to make a token, and a ref that other code has pickled is never freed.
        return type(self).__name__, self.object_ref.hex()

    def __repr__(self) -> str:
        return f"Persisted({self.key!r}, {self.object_ref!r})"


def as_delayed(ref: ObjectRef[Any]) -> Any:
    key = f"partition-{ref.hex()}"
    return Delayed(key, {key: Persisted(key, ref)})
