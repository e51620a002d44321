"""Refuses a graph in which two tasks draw from copies of one random generator, and so would get the same numbers.

Many tasks hold a generator that they never use, as inside a fitted model. So each task looks afterwards whether it has
drawn from its copy, and only then claims that generator from an actor. The original then takes that copy's state.
A task that seeds its copy before it draws repeats nobody's numbers, and is never refused. But no task may draw
from an unseeded copy after that, since it would miss the seed.

NumPy's `Generator` has no state of its own, so its bit generator is watched. So is a `SeedSequence`, for `spawn`.
"""

from __future__ import annotations

import contextlib
import functools
import pickle
import random
import uuid
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import treadle
from treadle import _native
from treadle._serialization.code import generator_watcher
from treadle.exceptions import ActorDiedError, ObjectLostError, UnsupportedError


class _Origin(NamedTuple):
    """Which generator a copy is of."""

    maker: str
    """The graph whose driver has the original, or the task that returned it."""
    number: int
    era: str | None = None
    """For a task's result, this says which of the job's actors has the claims on it."""


# In a worker, these are the copies that it has unpickled for its next task.
_arrived: list[tuple[_Origin, Any]] = []
# These are the states in which the running task got its copies, by their ids, until it seeds one that it has not used.
_unseeded: dict[int, bytes] = {}
# These are the ids of those that it has given any state before it used them.
_assigned: set[int] = set()
# These are the ids of the bit generators whose states it has not read, and so cannot be putting back.
_unread: set[int] = set()
# The driver cannot know that a result holds a generator, so the workers keep the job's actors for those.
_lasting_claims: dict[str, Any] = {}


class Watch:
    """The driver's side, for one graph."""

    _next_era = ""

    def __init__(self) -> None:
        self.era = Watch._next_era
        self._graph = uuid.uuid4().hex
        # They are kept, so that no other takes their ids.
        self._sent: dict[int, Any] = {}
        self._claims: Any = None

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

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        """Starts a new era after a loss, since the worker that owns this era's actor may never answer again.

        Older generators stay with their actor, because no other knows who has drawn from them.
        """
        try:
            yield
        except ObjectLostError:
            Watch._next_era = self._graph
            raise

    def advance_originals(self) -> None:
        for original, pickled in treadle.get(self._claims.copies.remote()).items() if self._sent else ():
            ours, theirs = self._sent[original], pickle.loads(pickled)
            if _is_bit_generator(ours):  # It must keep its own `SeedSequence`.
                ours.state = theirs.state
            else:
                ours.__setstate__(theirs.__reduce__()[2])

    def _reduce(self, generator: Any) -> tuple[Any, ...]:
        if self._claims is None:  # If a task were to create the actor, it would end with that task's handle.
            self._claims = _claims_of(self._graph)
        self._sent[id(generator)] = generator
        return _marked(generator, _Origin(self._graph, id(generator)))


def _is_bit_generator(generator: Any) -> bool:
    return hasattr(generator, "random_raw")


def _marked(generator: Any, origin: _Origin) -> tuple[Any, ...]:
    if hasattr(generator, "bit_generator"):
        return type(generator), (generator.bit_generator,)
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
        elif _is_bit_generator(generator):
            generator = _noting_bit_kind(generator.__class__)(0)
        _arrived.append((origin, generator))
    return generator


def _noting(seed: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(seed)
    def seed_and_note(generator: Any, /, *arguments: Any, **options: Any) -> None:
        is_unused = (first := _unseeded.get(id(generator))) and first == pickle.dumps(generator)
        seed(generator, *arguments, **options)
        if is_unused:
            _assigned.add(id(generator))
        if is_unused and ("seed" in seed.__name__ or first != pickle.dumps(generator)):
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
def checking_draws(stage: int, era: str = "") -> Iterator[None]:
    """`stage` is the same for each attempt at one task."""
    generator_watcher.set(None)
    before = [(origin, copy, pickle.dumps(copy)) for origin, copy in _arrived]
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
        if (after := pickle.dumps(copy)) == state:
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
    task = treadle.get_runtime_context().get_task_id()

    def reduce(generator: Any) -> tuple[Any, ...] | None:
        if task is None or treadle.get_runtime_context().get_task_id() != task:
            return None
        origin, _ = known.setdefault(id(generator), (_Origin(task, len(known), era), generator))
        return _marked(generator, origin)

    generator_watcher.set(reduce)  # The result is pickled after the task's function has returned.


def _claim(origin: _Origin, stage: int | None, is_unseeded: bool, state: bytes) -> bool:
    if origin.era is None:
        return bool(treadle.get(_claims_of(origin.maker).claim.remote(origin, stage, is_unseeded, state)))
    context = treadle.get_runtime_context()
    # A persisted result outlasts its graph, and another graph has the same stages.
    name, task = f"{context.get_job_id()}{origin.era}", None if stage is None else context.get_task_id()
    with contextlib.suppress(ActorDiedError):  # It ends with the worker that has created it.
        return bool(treadle.get(_lasting_claims_of(name).claim.remote(origin, task, is_unseeded)))
    _lasting_claims.pop(name, None)
    return bool(treadle.get(_lasting_claims_of(name).claim.remote(origin, task, is_unseeded)))


class _Claims:
    def __init__(self) -> None:
        self._first: dict[_Origin, int | str] = {}
        self._seeded: set[_Origin] = set()
        self._copies: dict[int, bytes] = {}

    def claim(self, origin: _Origin, stage: int | str | None, is_unseeded: bool, copy: bytes | None = None) -> bool:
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


def _lasting_claims_of(name: str) -> Any:
    if name not in _lasting_claims:
        _lasting_claims[name] = _claims_of(name)
    return _lasting_claims[name]
