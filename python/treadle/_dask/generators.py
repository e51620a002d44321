"""Refuses a graph in which two tasks draw from copies of one random generator, and so would get the same numbers.

Many tasks hold a generator that they never use, as inside a fitted model. So each task looks afterwards whether it has
drawn from its copy, and only then claims that generator from an actor. The original then takes that copy's state.
A task that seeds its copy before it draws repeats nobody's numbers, and is never refused. But no task may draw
from an unseeded copy after that, since it would miss the seed.

NumPy's `Generator` has no state of its own, so its bit generator is watched. So is a `SeedSequence`, for `spawn`.

A draw that cannot be checked is refused. Whoever runs the graph owns the actor, since it cannot know which results hold
generators. A restarted actor has forgotten its claims, so it grants none, and the next graph replaces it.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
import pickle
import random
import threading
import uuid
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import treadle
from treadle import _native
from treadle._serialization.definitions.code import generator_watcher, is_foreign_generator
from treadle._serialization.imports import loads
from treadle._serialization.pickling import dumps
from treadle.exceptions import ActorDiedError, GetTimeoutError, RayError, UnsupportedError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

_NAMESPACE = "treadle"
# A graph waits this long to hear whether the actor still has its claims. Most graphs never draw, so it then goes on.
_ASKING_SECONDS = 0.25
_CANNOT_BE_CHECKED = (
    "Treadle cannot tell which tasks have drawn from a random generator, since the process that kept that record has "
    "ended. Compute again. If the generator is in a persisted or a resumed result, make it anew."
)


class _Origin(NamedTuple):
    """Which generator a copy is of."""

    maker: str
    """The graph whose driver has the original, or the task that returned it."""
    number: int
    job: str
    era: str
    """The name of the job's actor that has the claims on it."""
    is_result: bool = False


# In a worker, these are the copies that it has unpickled for its next task.
_arrived: list[tuple[_Origin, Any]] = []
# These are the states in which the running task got its copies, by their ids, until it seeds one that it has not used.
_unseeded: dict[int, bytes] = {}
# These are the ids of those that it has given any state before it used them.
_assigned: set[int] = set()
# These are the ids of the bit generators whose states it has not read, and so cannot be putting back.
_unread: set[int] = set()


class _Eras:
    """Keeps the actor for this process's graphs. Tasks carry its name, which so is the same in each life of a run."""

    def __init__(self) -> None:
        self._lock, self._job = threading.Lock(), ""
        self._numbers = itertools.count()
        self._present: tuple[str, Any] = "", None

    def present(self) -> tuple[str, Any]:
        context = treadle.get_runtime_context()
        with self._lock:
            if self._job != (job := context.get_job_id()) or not _remembers(self._present[1]):
                owner = context.get_worker_id() if _native.identity()["is_worker"] else "driver"
                name = f"draws-{owner}-{next(self._numbers)}"
                here = NodeAffinitySchedulingStrategy(context.get_node_id(), soft=True)
                named = _CLAIMS.options(name=name, namespace=_NAMESPACE, scheduling_strategy=here)
                self._job, self._present = job, (name, named.remote())
            return self._present


def _remembers(claims: Any) -> bool:
    try:
        return bool(treadle.get(claims.remembers.remote(), timeout=_ASKING_SECONDS))
    except (GetTimeoutError, RayError) as error:
        return not isinstance(error, ActorDiedError)


_eras = _Eras()


class Watch:
    """The driver's side, for one graph."""

    def __init__(self) -> None:
        self.era, self._claims = _eras.present()
        self._graph, self._job = uuid.uuid4().hex, treadle.get_runtime_context().get_job_id()
        # They are kept, so that no other takes their ids.
        self._sent: dict[int, Any] = {}

    @contextlib.contextmanager
    def sending(self, constants: Iterable[Any] = ()) -> Iterator[None]:
        """`constants` are the task's. Each chunk of Dask's random arrays has a seed of its own, and must keep it."""

        def reduce(generator: Any) -> tuple[Any, ...] | None:
            modules = (getattr(constant, "__module__", None) for constant in constants if callable(constant))
            is_a_chunks = not hasattr(generator, "random") and "dask.array.random" in modules
            is_a_chunks = is_a_chunks and id(generator) not in wrapped
            wrapped.add(id(getattr(generator, "_bit_generator", None)))
            return None if is_a_chunks else self._reduce(generator)

        wrapped = set[int]()
        token = generator_watcher.set(reduce)
        try:
            yield
        finally:
            generator_watcher.reset(token)

    def advance_originals(self) -> None:
        if not self._sent:
            return
        if (copies := treadle.get(self._claims.copies.remote(self._graph))) is None:
            raise UnsupportedError(_CANNOT_BE_CHECKED)
        self._claims.drop_copies.remote(self._graph)
        for original, pickled in copies.items():
            ours, theirs = self._sent[original], pickle.loads(pickled)
            if _is_bit_generator(ours):  # It must keep its own `SeedSequence`.
                ours.state = theirs if is_foreign_generator(type(ours)) else theirs.state
            else:
                ours.__setstate__(theirs if is_foreign_generator(type(ours)) else theirs.__reduce__()[2])

    def _reduce(self, generator: Any) -> tuple[Any, ...]:
        self._sent[id(generator)] = generator
        return _marked(generator, _Origin(self._graph, id(generator), self._job, self.era))


def _state_of(generator: Any) -> bytes:
    """A class that is not Python's or NumPy's own may be the script's, which plain `pickle` cannot name."""
    if not is_foreign_generator(type(generator)):
        return pickle.dumps(generator)
    return pickle.dumps(generator.state if _is_bit_generator(generator) else generator.__reduce__()[2])


def _is_bit_generator(generator: Any) -> bool:
    return hasattr(generator, "random_raw")


def _marked(generator: Any, origin: _Origin) -> tuple[Any, ...]:
    if hasattr(generator, "bit_generator"):
        return type(generator), (generator.bit_generator,)
    if is_foreign_generator(type(generator)):
        token = generator_watcher.set(None)
        try:
            return _arrive, (origin, loads, (dumps(generator),))
        finally:
            generator_watcher.reset(token)
    make, arguments, *state = getattr(generator, "plain_reduction", generator.__reduce__)()
    return _arrive, (origin, make, arguments), *state


def _arrive(origin: _Origin, make: Any, arguments: tuple[Any, ...]) -> Any:
    generator = make(*arguments)
    if _native.current_task() is not None:
        if isinstance(generator, random.Random):
            for method in (type(generator).seed, type(generator).setstate):
                setattr(generator, method.__name__, functools.partial(_noting(method), generator))
        elif hasattr(generator, "set_state"):
            generator = _noting_kind(generator.__class__)(generator._bit_generator)
        elif _is_bit_generator(generator) and not is_foreign_generator(type(generator)):
            generator = _noting_bit_kind(generator.__class__)(0)
        _arrived.append((origin, generator))
    return generator


def _noting(seed: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(seed)
    def seed_and_note(generator: Any, /, *arguments: Any, **options: Any) -> None:
        is_unused = (first := _unseeded.get(id(generator))) and first == _state_of(generator)
        seed(generator, *arguments, **options)
        if is_unused:
            _assigned.add(id(generator))
        if is_unused and ("seed" in seed.__name__ or first != _state_of(generator)):
            _unseeded.pop(id(generator), None)

    return seed_and_note


@functools.cache
def _noting_kind(kind: Any) -> Any:
    """NumPy's class lets no method be replaced, and NumPy may not be installed."""

    class RandomState(kind):  # type: ignore[misc]
        seed, set_state, plain_reduction = _noting(kind.seed), _noting(kind.set_state), kind.__reduce__
        __reduce__ = _reduce_copy

    return RandomState


@functools.cache
def _noting_bit_kind(kind: Any) -> Any:
    """A bit generator is seeded by assigning a state, which must have the name of its class."""
    assign_and_note = _noting(kind.state.__set__)

    def read(bits: Any) -> Any:
        _unread.discard(id(bits))
        return kind.state.__get__(bits)

    def assign(bits: Any, state: Any) -> None:
        is_new = id(bits) in _unread
        assign_and_note(bits, state)
        if is_new and id(bits) in _assigned:
            _unseeded.pop(id(bits), None)

    def plain_reduction(bits: Any) -> tuple[Any, ...]:
        return kind, (0,), kind.__reduce__(bits)[2]

    members = {"state": property(read, assign), "plain_reduction": plain_reduction, "__reduce__": _reduce_copy}
    if hasattr(kind, "_legacy_seeding"):  # `RandomState.seed` calls this.
        members["_legacy_seeding"] = _noting(kind._legacy_seeding)
    # Dask chooses its back end by the module of a bit generator.
    return type(kind.__name__, (kind,), members | {"__module__": kind.__module__})


def _reduce_copy(copy: Any) -> Any:
    watcher = generator_watcher.get()
    return (watcher and watcher(copy)) or copy.plain_reduction()


@contextlib.contextmanager
def checking_draws(stage: int, era: str) -> Iterator[None]:
    """`stage` is the same for each attempt at one task."""
    generator_watcher.set(None)
    before = [(origin, copy, _state_of(copy)) for origin, copy in _arrived]
    _arrived.clear()
    _unseeded.clear()
    _assigned.clear()
    _unseeded.update({id(copy): state for _, copy, state in before})
    _unread.clear()
    _unread.update(_unseeded)
    yield
    unused = {}
    for origin, copy, state in before:
        # A task may have put back the state that its copy already had, and then it is neither.
        is_seeded, is_unseeded = id(copy) not in _unseeded, id(copy) not in _assigned
        if (after := _state_of(copy)) == state:
            unused[id(copy)] = origin, copy
        elif not _claim(origin, None if is_seeded else stage, is_unseeded, after):
            raise UnsupportedError(
                f"Several tasks use one {type(copy).__name__}. Each has its own copy, so they would get the same "
                "numbers, or miss each other's seeds. Make the generator inside the function, or call `spawn` "
                "beforehand, and give each task its own."
            )
    _watch_result(unused, era)


def _watch_result(known: dict[int, tuple[_Origin, Any]], era: str) -> None:
    """Marks the generators that the running task returns. A copy that it only passes on is still of its original."""
    context = treadle.get_runtime_context()
    task = context.get_task_id()

    def reduce(generator: Any) -> tuple[Any, ...] | None:
        if task is None or treadle.get_runtime_context().get_task_id() != task:
            return None
        origin, _ = known.setdefault(
            id(generator), (_Origin(task, len(known), context.get_job_id(), era, is_result=True), generator)
        )
        return _marked(generator, origin)

    generator_watcher.set(reduce)  # The result is pickled after the task's function has returned.


def _claim(origin: _Origin, stage: int | None, is_unseeded: bool, state: bytes) -> bool:
    context, is_granted = treadle.get_runtime_context(), None
    # A persisted result outlasts its graph, and another graph has the same stages.
    drawer = context.get_task_id() if origin.is_result and stage is not None else stage
    if origin.job == context.get_job_id():
        with contextlib.suppress(ValueError, ActorDiedError):  # The actor has been replaced, or has lost its owner.
            claims = treadle.get_actor(origin.era, _NAMESPACE)
            is_granted = treadle.get(claims.claim.remote(origin, drawer, is_unseeded, state))
    if is_granted is None:
        raise UnsupportedError(_CANNOT_BE_CHECKED)
    return bool(is_granted)


class _Claims:
    """Answers `None` for what it has forgotten."""

    def __init__(self) -> None:
        self._remembers = not treadle.get_runtime_context().was_current_actor_reconstructed
        self._first: dict[_Origin, int | str] = {}
        self._seeded: set[_Origin] = set()
        self._copies: dict[str, dict[int, bytes]] = {}

    def remembers(self) -> bool:
        return self._remembers

    def claim(self, origin: _Origin, stage: int | str | None, is_unseeded: bool, copy: bytes) -> bool | None:
        """A task that has seeded its copy gives no stage."""
        if not self._remembers:
            return None
        if not origin.is_result:
            self._copies.setdefault(origin.maker, {})[origin.number] = copy
        if stage is None:
            self._seeded.add(origin)
        elif is_unseeded and origin in self._seeded and origin not in self._first:
            return False
        return stage is None or self._first.setdefault(origin, stage) == stage

    def copies(self, graph: str) -> dict[int, bytes] | None:
        return self._copies.get(graph, {}) if self._remembers else None

    def drop_copies(self, graph: str) -> None:
        self._copies.pop(graph, None)


# It may be restarted so that it never holds up a drain.
_CLAIMS: Any = treadle.remote(num_cpus=0, max_restarts=-1, max_task_retries=-1)(_Claims)
