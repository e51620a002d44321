"""A *part* is one table of a `Partitions`: stored inputs, and the steps that are still to be applied to them.

The task that next needs a part applies those steps itself, so a join's rows are combined and cut without being stored.
Only steps that give the same table each time may wait like this. A user's function never does.
"""

from __future__ import annotations

import math
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack
from functools import partial
from typing import Any, NamedTuple

import pyarrow as pa

from treadle import _native
from treadle._native import ObjectRef
from treadle._objects.operations import cancel, get, wait
from treadle._remote import remote
from treadle._session.cluster_info import nodes

# Each use of a part repeats its steps, so a loop that keeps adding to them has its parts stored now and then.
_MOST_STEPS = 16
_PROGRESS_AFTER_S = 5.0
_LOOK_EVERY_S = 0.5


class Part(NamedTuple):
    step: Callable[..., Any] | None
    """Without one, the part is its only input."""
    inputs: tuple[Any, ...]
    """Each is a part, a ref or `merged` pieces."""
    rows: float
    bytes: float
    """Like `rows`, this is an estimate."""
    is_marked: bool = True
    """Whether a named run may adopt every one of the steps."""
    steps: int = 0
    whole_by: frozenset[str] | None = None
    """No other part of its table has a row that equals one of this part's in these columns."""

    @staticmethod
    def of(stored: Any, rows: float = 0, size: float = 0) -> Part:
        return Part(None, (stored,), rows, size)

    def then(self, step: Callable[..., Any], *others: Part, is_marked: bool = True) -> Part:
        """The step is given this part's table, and then those of the others. The sizes stay this part's."""
        inputs = self, *others
        is_marked = is_marked and all(part.is_marked for part in inputs)
        return Part(step, inputs, self.rows, self.bytes, is_marked, 1 + max(part.steps for part in inputs))

    def sized(self, rows: float, size: float) -> Part:
        return self._replace(rows=rows, bytes=size)

    def recipe(self, arguments: list[Any]) -> Any:
        """Returns what `evaluate` needs, and adds the stored inputs to the task's arguments."""

        def of_input(value: Any) -> Any:
            if isinstance(value, Part):
                return value.recipe(arguments)
            arguments.append(value)
            return len(arguments) - 1

        inputs = tuple(map(of_input, self.inputs))
        return inputs[0] if self.step is None else (self.step, inputs)

    def submit(self, name: str, num_returns: int = 1) -> Any:
        return self.task(name).options(num_returns=num_returns).remote(*self.arguments())

    def task(self, name: str) -> Any:
        return _EVALUATE.options(name=name, resume=self.is_marked)

    def arguments(self) -> list[Any]:
        stored: list[Any] = []
        return [self.recipe(stored), *stored]

    def ref(self, name: str) -> ObjectRef[Any]:
        is_stored = self.step is None and isinstance(self.inputs[0], ObjectRef)
        ref: ObjectRef[Any] = self.inputs[0] if is_stored else self.submit(name)
        return ref

    def stored(self, name: str) -> Part:
        return self if self.step is None else self.kept_as(self.submit(name))

    def kept_as(self, ref: ObjectRef[Any]) -> Part:
        return Part.of(ref, self.rows, self.bytes)._replace(whole_by=self.whole_by)

    def shallow(self, name: str) -> Part:
        return self.stored(name) if self.steps > _MOST_STEPS else self


def evaluate(recipe: Any, *stored: Any) -> Any:
    if isinstance(recipe, int):
        return stored[recipe]
    step, inputs = recipe
    return step(*[evaluate(each, *stored) for each in inputs])


_EVALUATE: Any = remote(evaluate)


def concatenated(parts: Sequence[Part]) -> Part:
    if len(parts) == 1:
        return parts[0]
    return parts[0].then(_concatenate, *parts[1:]).sized(sum(part.rows for part in parts), size_of(parts))


def _concatenate(*tables: Any) -> Any:
    return pa.concat_tables(tables)


def size_of(parts: Iterable[Part]) -> float:
    return sum(part.bytes for part in parts)


def runs_of(sizes: Iterable[float], most: float) -> list[slice]:
    """Groups neighbours, so that a group exceeds `most` only if it has one member."""
    starts, filled, count = [0], 0.0, 0
    for count, size in enumerate(sizes, 1):
        if filled + size > most and count - 1 > starts[-1]:
            starts.append(count - 1)
            filled = 0.0
        filled += size
    return list(map(slice, starts, [*starts[1:], count]))


def packed(parts: Sequence[Part], most: float) -> list[Part]:
    """Gives small neighbours to one task."""
    return [concatenated(parts[run]) for run in runs_of((part.bytes for part in parts), most)]


def selected(part: Part, schema: Any, columns: list[str]) -> Part:
    """Keeps only these columns. A step that has a `narrowed` method then does not make the others."""
    narrowed = getattr(part.step, "narrowed", None)
    fewer = part._replace(step=narrowed(columns)) if narrowed else part.then(partial(_select, columns))
    return fewer.sized(part.rows, part.bytes * max(len(columns), 1) / max(len(schema), 1))


def _select(columns: list[str], table: Any) -> Any:
    return table.select(columns)


class Budget(NamedTuple):
    """How much one task is given."""

    cpus: int
    most: float
    """A task's working memory is several times its input, and the store needs room too."""

    @staticmethod
    def of_cluster() -> Budget:
        offers = [node["Resources"] for node in nodes() if node["Alive"] and node["Resources"].get("CPU")]
        memory = min((offer.get("memory", 0) / max(offer["CPU"], 1) for offer in offers), default=0)
        return Budget(max(1, int(sum(offer["CPU"] for offer in offers))), min(max(memory / 32, 4 << 20), 256 << 20))

    def share(self, total: float) -> float:
        """Small tasks keep every CPU busy and work in its cache, but a shuffle's pieces shrink with their square."""
        return min(self.large_share(total), max(4 << 20, math.sqrt(total * (24 << 10))))

    def large_share(self, total: float) -> float:
        """This is for tasks whose results are better large, as files are."""
        return min(self.most, max(total / (4 * self.cpus), 1 << 20))

    def too_much(self, total: float) -> float:
        """Beyond this, a partition is worth another pass over its rows."""
        return min(4 * self.share(total), 2 * self.most)


def await_all(refs: list[ObjectRef[Any]], name: str) -> None:
    """Raises the first failure, and shows a bar if the refs take long. No value is fetched."""
    pending, began, bar = list(dict.fromkeys(refs)), time.monotonic(), None
    total = len(pending)
    with ExitStack() as stack:
        while pending:
            ready, pending = wait(pending, num_returns=len(pending), timeout=_LOOK_EVERY_S)
            get([ref for ref in ready if _native.failure_of(ref)])
            if bar is None and pending and time.monotonic() - began > _PROGRESS_AFTER_S:
                from treadle._observability.progress_bars import open_bar

                bar = stack.enter_context(open_bar(total, name))
            if bar is not None:
                bar.update(total - len(pending) - bar.n)


def gathered(refs: list[ObjectRef[Any]], name: str) -> list[Any]:
    """Gets the results of our own tasks. One failure, or Ctrl-C, cancels the rest."""
    try:
        await_all(refs, name)
        return get(refs)
    except BaseException:
        for ref in refs:
            cancel(ref)
        raise
