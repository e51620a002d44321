"""The driver's side of a shuffle: keeps the maps' pieces, and passes them to reducers."""

from __future__ import annotations

import operator
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, Generic, NoReturn, TypeVar, cast, overload

from treadle import _native
from treadle._native import LazyRefs, ObjectRef
from treadle._submission.submitter import Submitter
from treadle.tables._cutting import Partitioned, checked_count

T = TypeVar("T")


class Partition(Sequence[ObjectRef[T]]):
    """The refs to one partition's pieces, in the order of the maps. A ref is made only when it is asked for.

    A slice of it is a `Partition` too. While either lives, so do all the pieces of its maps. It is pickled as a list.
    """

    def __init__(self, maps: tuple[LazyRefs, ...], index: int) -> None:
        self._maps, self._index = maps, index

    def __len__(self) -> int:
        return len(self._maps)

    @overload
    def __getitem__(self, position: int) -> ObjectRef[T]: ...
    @overload
    def __getitem__(self, position: slice) -> Partition[T]: ...
    def __getitem__(self, position: int | slice) -> Any:
        if isinstance(position, slice):
            return Partition(self._maps[position], self._index)
        return self._maps[position].at(self._index)

    def __reduce__(self) -> tuple[Any, ...]:
        return list, (), None, iter(self)


class Shuffle(Generic[T]):
    """Submits maps that each cut a table into `count` partitions. `shuffle[i]` is then a `Partition`.

    The pieces stay stored while the shuffle lives. Once it is dropped, each is freed when its reducers have finished.
    """

    def __init__(self, count: int) -> None:
        self._count = checked_count(count)
        self._maps: list[LazyRefs] | tuple[LazyRefs, ...] = []

    def map(self, task: Submitter[Callable[..., Partitioned[T]], Any], /, *args: Any, **kwargs: Any) -> None:
        """Submits a remote function or an actor's method, as `task.options(num_returns=count).remote(...)` would."""
        if not isinstance(task, Submitter):
            raise TypeError(f"A map must be a remote function or an actor's method, not {type(task)}.")
        if isinstance(self._maps, tuple):
            raise ValueError(
                "This shuffle's partitions have been read, and would lack this map. Submit every map first."
            )
        template: _native.Template = cast(Any, task).options(num_returns=self._count)._cached_remote().func
        self._maps.append(template.call_lazily(args, kwargs))

    def __len__(self) -> int:
        return self._count

    def __getitem__(self, index: int) -> Partition[T]:
        if not -self._count <= operator.index(index) < self._count:
            raise IndexError(f"This shuffle has {self._count} partitions, so it has no partition {index}.")
        self._maps = tuple(self._maps)
        return Partition(self._maps, operator.index(index) % self._count)

    def __iter__(self) -> Iterator[Partition[T]]:
        return (self[index] for index in range(self._count))

    def __reduce__(self) -> NoReturn:
        raise TypeError("A Shuffle stays in the process that made it. Pass its partitions instead")


def merged(pieces: Iterable[ObjectRef[T]]) -> T:
    """Returns an argument for a task, which the task receives as one table.

    That table is what `pyarrow.concat_tables`, `polars.concat` or `pandas.concat` gives for the pieces, and the task
    fails with whatever those raise. The pieces may be any refs to tables, and each is an input of the task.
    """
    refs, index = _refs(pieces)
    if not refs:
        raise ValueError("merged() needs at least one piece, because a table needs a schema.")
    return cast(T, _native.Merged(refs, index))  # That is what the task's parameter is declared as.


def batches(pieces: Iterable[ObjectRef[T]]) -> Iterator[T]:
    """Returns an argument for a task, which the task receives as an iterator over tables.

    Each table is what `merged` gives for the next pieces, up to the one that brings it to 16 MiB. The pieces are
    fetched as `treadle.stream` fetches them, so together they may be far larger than a machine.
    """
    refs, index = _refs(pieces)
    return cast(Iterator[T], _native.Streamed(refs, _native.TableBatches, index))


def _refs(pieces: Iterable[ObjectRef[T]]) -> tuple[tuple[ObjectRef[T] | LazyRefs, ...], int]:
    if isinstance(pieces, Partition):
        return pieces._maps, pieces._index
    refs = tuple(pieces)
    if others := set(map(type, refs)) - {ObjectRef}:
        raise TypeError(f"The pieces must be ObjectRefs, but one is a {others.pop()}.")
    return refs, 0
