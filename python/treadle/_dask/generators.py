"""Refuses a graph in which two tasks draw from copies of one random generator, and so would get the same numbers.

Many tasks hold a generator that they never use, as inside a fitted model. So each task looks afterwards whether it has
drawn from its copy, and only then claims that generator from an actor. The original then takes that copy's state.
"""

from __future__ import annotations

import contextlib
import pickle
import uuid
from collections.abc import Iterator
from typing import Any

import treadle
from treadle import _native
from treadle._serialization.code import generator_watcher
from treadle.exceptions import UnsupportedError

# In a worker, these are the copies that it has unpickled for its next task, each with its graph and its original's id.
_arrived: list[tuple[str, int, Any]] = []


class Watch:
    """The driver's side, for one graph."""

    def __init__(self) -> None:
        self._graph = uuid.uuid4().hex
        # They are kept, so that no other takes their ids.
        self._sent: dict[int, Any] = {}
        self._claims: Any = None

    @contextlib.contextmanager
    def sending(self) -> Iterator[None]:
        token = generator_watcher.set(self._reduce)
        try:
            yield
        finally:
            generator_watcher.reset(token)
        if self._sent and self._claims is None:
            self._claims = _claims_of(self._graph)

    def advance_originals(self) -> None:
        for original, pickled in treadle.get(self._claims.copies.remote()).items() if self._sent else ():
            ours, theirs = (getattr(it, "bit_generator", it) for it in (self._sent[original], pickle.loads(pickled)))
            ours.__setstate__(theirs.__getstate__())

    def _reduce(self, generator: Any) -> tuple[Any, ...]:
        self._sent[id(generator)] = generator
        make, arguments, *state = generator.__reduce__()
        return _arrive, (self._graph, id(generator), make, arguments), *state


def _arrive(graph: str, original: int, make: Any, arguments: tuple[Any, ...]) -> Any:
    generator = make(*arguments)
    if _native.current_task() is not None:
        _arrived.append((graph, original, generator))
    return generator


@contextlib.contextmanager
def checking_draws(stage: int) -> Iterator[None]:
    """`stage` is the same for each attempt at one task."""
    before = [(*copy, pickle.dumps(copy[2])) for copy in _arrived]
    _arrived.clear()
    yield
    for graph, original, generator, state in before:
        after = pickle.dumps(generator)
        if after != state and not treadle.get(_claims_of(graph).claim.remote(original, stage, after)):
            raise UnsupportedError(
                f"Several tasks draw from one {type(generator).__name__}. Each has its own copy, so they would get the "
                "same numbers. Make the generator inside the function, or give each task its own, as `spawn` does."
            )


class _Claims:
    def __init__(self) -> None:
        self._first: dict[int, int] = {}
        self._copies: dict[int, bytes] = {}

    def claim(self, original: int, stage: int, copy: bytes) -> bool:
        self._copies[original] = copy
        return self._first.setdefault(original, stage) == stage

    def copies(self) -> dict[int, bytes]:
        return self._copies


_CLAIMS: Any = treadle.remote(num_cpus=0, max_restarts=-1, max_task_retries=-1, scheduling_strategy="DEFAULT")(_Claims)


def _claims_of(graph: str) -> Any:
    return _CLAIMS.options(name=f"draws-{graph}", namespace="treadle", get_if_exists=True).remote()
