"""`ActorPool`, which gives each piece of work to whichever of several actors is idle."""

from __future__ import annotations

import itertools
import math
import time
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import Any, NamedTuple, TypeVar

from treadle._native import ObjectRef
from treadle._objects.operations import wait
from treadle._objects.resumable import Resumable, is_transient, until_final
from treadle._objects.timed_reads import get_by
from treadle._submission.actor_handle import ActorHandle
from treadle.exceptions import ActorDiedError, ObjectLostError

__all__ = ["ActorPool"]

V = TypeVar("V")


class _Call(NamedTuple):
    actor: ActorHandle[Any]
    refs: Any  # One ref, or a list of refs if the method has several returns.

    def is_on(self, actor_id: str | None) -> bool:
        """A call may also fail with the death of another actor, whose result it needed."""
        return isinstance(self.actor, ActorHandle) and self.actor._actor_id.hex() == actor_id


class ActorPool:
    """Runs one call at a time on each of `actors`, and queues the rest in this process.

    An actor counts as busy until its result has been taken. The pool is for use from one thread.

    An actor that has died leaves the pool. While no actor is left, each queued item's result is an `ActorDiedError`.
    """

    def __init__(self, actors: Iterable[ActorHandle[Any]]) -> None:
        self._idle = list(actors)
        self._queued: deque[tuple[Callable[[Any, Any], Any], Any]] = deque()
        # The calls whose results have not been taken, oldest first. The key is the call's first ref.
        self._started: dict[ObjectRef[Any], _Call] = {}
        self._last_death: ActorDiedError | None = None

    def map(self, fn: Callable[[Any, V], Any], values: Iterable[V]) -> Iterator[Any]:
        """Submits `fn(actor, value)` for each value, and returns an iterator over the results, in order.

        The results of earlier submissions that have not been taken are discarded.
        """
        return self._map(fn, values, self.get_next)

    def map_unordered(self, fn: Callable[[Any, V], Any], values: Iterable[V]) -> Iterator[Any]:
        """Does the same as `map`, but gives each result as soon as it is ready."""
        return self._map(fn, values, self.get_next_unordered)

    def _map(self, fn: Callable[[Any, V], Any], values: Iterable[V], take: Callable[[], Any]) -> Iterator[Any]:
        while self._started:
            self._finish(next(iter(self._started)))
        if self._last_death is not None:
            self._queued.clear()
        for value in values:
            self.submit(fn, value)
        return Resumable(self._results(take))

    def _results(self, take: Callable[[], Any]) -> Generator[Any, None, None]:
        while self.has_next():
            yield (yield from until_final(take))

    def submit(self, fn: Callable[[Any, V], Any], value: V) -> None:
        """Calls `fn(actor, value)` as soon as an actor is idle. `fn` must call the actor, and return the ref."""
        self._queued.append((fn, value))
        self._start_queued()

    def has_next(self) -> bool:
        """Whether any call has started, or has no actor left to run it, whose result has not been taken."""
        return bool(self._started or (self._queued and self._last_death))

    def get_next(self, timeout: float | None = None, ignore_if_timedout: bool = False) -> Any:
        """Returns the result of the oldest call.

        Raises `StopIteration` if there is no call, and `TimeoutError` after `timeout` seconds. With
        `ignore_if_timedout`, a timeout also discards the call's result.
        """
        return self._take(list(itertools.islice(self._started, 1)), timeout, ignore_if_timedout)

    def get_next_unordered(self, timeout: float | None = None, ignore_if_timedout: bool = False) -> Any:
        """Does the same as `get_next`, but returns the first result to be ready."""
        return self._take(list(self._started), timeout, ignore_if_timedout)

    def has_free(self) -> bool:
        """Whether an actor is idle, so that the next submission would start at once."""
        return bool(self._idle)

    def pop_idle(self) -> ActorHandle[Any] | None:
        """Removes an idle actor from the pool and returns it. Returns `None` if every actor is busy."""
        return self._idle.pop() if self._idle else None

    def push(self, actor: ActorHandle[Any]) -> None:
        """Adds an actor to the pool. Raises `ValueError` if the pool has it already."""
        if actor in self._idle or any(call.actor == actor for call in self._started.values()):
            raise ValueError(f"{actor} already belongs to this pool.")
        self._idle.append(actor)
        self._start_queued()

    def _take(self, candidates: list[ObjectRef[Any]], timeout: float | None, discard_on_timeout: bool) -> Any:
        if not candidates and self._queued and (death := self._last_death):
            self._queued.popleft()
            raise ActorDiedError(f"The pool has no actor left to run this item, so push one. {death}", death.actor_id)
        if not candidates:
            raise StopIteration("No more results to get.")
        began = time.monotonic()
        try:
            ready, _ = wait(candidates, timeout=timeout)
        except ObjectLostError as error:
            if error.is_final:
                self._finish(error.object_refs[0])
            raise
        if ready:
            return self._read(ready[0], math.inf if timeout is None else began + timeout)
        if discard_on_timeout:
            self._finish(candidates[0])
            raise TimeoutError(f"Timed out waiting for result. The result {candidates[0]} has been discarded.")
        raise TimeoutError("Timed out waiting for result.")

    def _read(self, first_ref: ObjectRef[Any], deadline: float) -> Any:
        """Takes the call's result. After an interrupt or an error that is not final, it is still there to take."""
        try:
            result = get_by(self._started[first_ref].refs, deadline)
        except Exception as error:
            if isinstance(error, ActorDiedError) and self._started[first_ref].is_on(error.actor_id):
                del self._started[first_ref]
                # The error's own traceback would keep the pool's actors alive.
                self._last_death = ActorDiedError(str(error), error.actor_id)
            elif not is_transient(error):
                self._finish(first_ref)
            raise
        self._finish(first_ref)
        return result

    def _finish(self, first_ref: ObjectRef[Any]) -> None:
        """Makes the call's actor available again."""
        call = self._started.pop(first_ref)
        self._idle.append(call.actor)
        self._start_queued()

    def _start_queued(self) -> None:
        while self._idle and self._queued:
            fn, value = self._queued.popleft()
            refs = fn(self._idle[-1], value)
            self._started[refs[0] if isinstance(refs, list) else refs] = _Call(self._idle.pop(), refs)
