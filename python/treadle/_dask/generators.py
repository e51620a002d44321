"""Refuses a graph in which two tasks draw from copies of one random generator, and so would get the same numbers.

Many tasks hold a generator that they never use, as inside a fitted model. So each task looks afterwards whether it has
drawn from its copy, and only then claims that generator from an actor. The original then takes that copy's state.
A task that seeds its copy before it draws repeats nobody's numbers, and is never refused. But no task may draw
from an unseeded copy after that, since it would miss the seed.
"""

from __future__ import annotations

import contextlib
import functools
import pickle
import random
import uuid
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import treadle
from treadle import _native
from treadle._serialization.code import generator_watcher, reduce_watched_generator
from treadle.exceptions import ActorDiedError, UnsupportedError


class _Origin(NamedTuple):
    """Which generator a copy is of."""

    maker: str
    """The graph whose driver has the original, or the task that returned it."""
    number: int
    is_result: bool = False


# In a worker, these are the copies that it has unpickled for its next task.
_arrived: list[tuple[_Origin, Any]] = []
# These are the states in which the running task got its copies, by their ids, until it seeds one that it has not used.
_unseeded: dict[int, bytes] = {}
# These are the ids of those that it has given any state before it used them.
_assigned: set[int] = set()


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

    def advance_originals(self) -> None:
        for original, pickled in treadle.get(self._claims.copies.remote()).items() if self._sent else ():
            ours, theirs = (getattr(it, "bit_generator", it) for it in (self._sent[original], pickle.loads(pickled)))
            ours.__setstate__(theirs.__getstate__())

    def _reduce(self, generator: Any) -> tuple[Any, ...]:
        if self._claims is None:  # If a task were to create the actor, it would end with that task's handle.
            self._claims = _claims_of(self._graph)
        self._sent[id(generator)] = generator
        return _marked(generator, _Origin(self._graph, id(generator)))


def _marked(generator: Any, origin: _Origin) -> tuple[Any, ...]:
    make, arguments, *state = getattr(generator, "plain_reduction", generator.__reduce__)()
    return _arrive, (origin, make, arguments), *state


def _arrive(origin: _Origin, make: Any, arguments: tuple[Any, ...]) -> Any:
    generator = make(*arguments)
    if _native.current_task() is not None:
        if isinstance(generator, random.Random):
            for method in (random.Random.seed, random.Random.setstate):
                setattr(generator, method.__name__, functools.partial(_noting(method), generator))
        elif hasattr(generator, "set_state"):
            generator = _noting_kind(generator.__class__)(generator._bit_generator)
        _arrived.append((origin, generator))
    return generator


def _noting(seed: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(seed)
    def seed_and_note(generator: Any, /, *arguments: Any, **options: Any) -> None:
        is_unused = (first := _unseeded.get(id(generator))) and first == pickle.dumps(generator)
        seed(generator, *arguments, **options)
        if is_unused:
            _assigned.add(id(generator))
        if is_unused and (seed.__name__ == "seed" or first != pickle.dumps(generator)):
            _unseeded.pop(id(generator), None)

    return seed_and_note


@functools.cache
def _noting_kind(kind: Any) -> Any:
    """NumPy's class lets no method be replaced, and NumPy may not be installed."""

    class RandomState(kind):  # type: ignore[misc]
        seed, set_state, plain_reduction = _noting(kind.seed), _noting(kind.set_state), kind.__reduce__

        def __reduce__(self) -> Any:
            return reduce_watched_generator(self) or self.plain_reduction()

    return RandomState


def _stream_of(generator: Any) -> str:
    """NumPy's `Generator` is seeded by assigning a state. That shows in the parts of it which no draw changes."""
    state = generator.bit_generator.state.get("state") if hasattr(generator, "bit_generator") else None
    # Philox has a counter and a fixed key. The key of MT19937 is its changing state.
    return repr(state.get("key" if "counter" in state else "inc")) if isinstance(state, dict) else ""


@contextlib.contextmanager
def checking_draws(stage: int) -> Iterator[None]:
    """`stage` is the same for each attempt at one task."""
    generator_watcher.set(None)
    before = [(origin, copy, pickle.dumps(copy), _stream_of(copy)) for origin, copy in _arrived]
    _arrived.clear()
    _unseeded.clear()
    _assigned.clear()
    _unseeded.update({id(copy): state for _, copy, state, _ in before})
    yield
    unused = {}
    for origin, copy, state, stream in before:
        is_seeded = id(copy) not in _unseeded or _stream_of(copy) != stream
        # A task may have assigned the state that its copy already had. NumPy's `Generator` does not show that.
        is_unseeded = id(copy) not in _assigned and not hasattr(copy, "bit_generator")
        if (after := pickle.dumps(copy)) == state:
            unused[id(copy)] = origin, copy
        elif not _claim(origin, None if is_seeded else stage, is_unseeded, after):
            raise UnsupportedError(
                f"Several tasks use one {type(copy).__name__}. Each has its own copy, so they would get the same "
                "numbers, or miss each other's seeds. Make the generator inside the function, or give each task its "
                "own, as `spawn` does."
            )
    _watch_result(unused)


def _watch_result(known: dict[int, tuple[_Origin, Any]]) -> None:
    """Marks the generators that the running task returns. A copy that it only passes on is still of its original."""
    task = treadle.get_runtime_context().get_task_id()

    def reduce(generator: Any) -> tuple[Any, ...] | None:
        if task is None or treadle.get_runtime_context().get_task_id() != task:
            return None
        origin, _ = known.setdefault(id(generator), (_Origin(task, len(known), is_result=True), generator))
        return _marked(generator, origin)

    generator_watcher.set(reduce)  # The result is pickled after the task's function has returned.


def _claim(origin: _Origin, stage: int | None, is_unseeded: bool, state: bytes) -> bool:
    if not origin.is_result:
        return bool(treadle.get(_claims_of(origin.maker).claim.remote(origin, stage, is_unseeded, state)))
    job = treadle.get_runtime_context().get_job_id()
    with contextlib.suppress(ActorDiedError):  # It ends with the worker that has created it.
        return bool(treadle.get(_lasting_claims_of(job).claim.remote(origin, stage, is_unseeded)))
    _lasting_claims_of.cache_clear()
    return bool(treadle.get(_lasting_claims_of(job).claim.remote(origin, stage, is_unseeded)))


class _Claims:
    def __init__(self) -> None:
        self._first: dict[_Origin, int] = {}
        self._seeded: set[_Origin] = set()
        self._copies: dict[int, bytes] = {}

    def claim(self, origin: _Origin, stage: int | None, is_unseeded: bool, copy: bytes | None = None) -> bool:
        """A task that has seeded its copy gives no stage."""
        if copy is not None:
            self._copies[origin.number] = copy
        if stage is None:
            self._seeded.add(origin)
        elif is_unseeded and origin in self._seeded and origin not in self._first:
            return False
        return stage is None or self._first.setdefault(origin, stage) == stage

    def copies(self) -> dict[int, bytes]:
        return self._copies


_CLAIMS: Any = treadle.remote(num_cpus=0, max_restarts=-1, max_task_retries=-1, scheduling_strategy="DEFAULT")(_Claims)


def _claims_of(graph: str) -> Any:
    return _CLAIMS.options(name=f"draws-{graph}", namespace="treadle", get_if_exists=True).remote()


# The driver cannot know that a result holds a generator, so the workers keep the job's actor for those.
_lasting_claims_of = functools.cache(_claims_of)
