"""The kinds of node that Treadle adds to Dask's graphs. Any Dask scheduler can run them.

A shuffle of M partitions into R is M `Split` nodes, one `Exchange` and R `Gather` nodes, so it has M + R edges.
Treadle's scheduler never runs the `Exchange`. It makes each `Split` a task with R returns, and passes each `Gather` its
M pieces.
"""

from __future__ import annotations

from collections.abc import Hashable, Mapping, Sequence
from typing import Any

from dask._task_spec import GraphNode, Task

import treadle
from treadle._native import ObjectRef

Key = Hashable


class _Unfused(Task):  # type: ignore[misc]  # Dask's types are not checked.
    """A task that Dask's optimisers do not fuse with others, so that Treadle's scheduler can still find it."""

    __slots__ = ()
    block_fusion = True


class Split(_Unfused):
    """A task that returns a list with one piece for each `Gather` of its shuffle, and perhaps a shared one."""

    __slots__ = ()


class Exchange(_Unfused):
    """A task that calls `transpose`. Its arguments are the number of pieces in each `Split`, and then the splits."""

    __slots__ = ()

    @property
    def width(self) -> int:
        return int(self.args[0])

    @property
    def splits(self) -> list[Key]:
        return [split.key for split in self.args[1:]]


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


def transpose(width: int, *splits: Sequence[Any]) -> list[list[Any]]:
    return [[pieces[index] for pieces in splits] for index in range(width)]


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
