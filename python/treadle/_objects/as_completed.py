"""Iterates over refs in the order in which they become ready."""

from __future__ import annotations

import itertools
import time
from collections import deque
from collections.abc import Iterable
from typing import Generic, TypeVar

from treadle import _native
from treadle._native import ObjectRef
from treadle.exceptions import GetTimeoutError

T = TypeVar("T")

_BATCH = 1024


class AsCompleted(Generic[T]):
    """An iterator over refs as they become ready, which ends when it has returned every ref that was added.

    Any thread may add refs, but only one thread may iterate.
    """

    def __init__(self, timeout: float | None = None) -> None:
        if timeout is not None and timeout < 0:
            raise ValueError(f"The timeout must not be negative, not {timeout}.")
        self._deadline = None if timeout is None else time.monotonic() + timeout
        self._completions = _native.CompletionQueue()
        self._tokens = itertools.count()
        self._refs: dict[int, ObjectRef[T]] = {}
        self._ready: deque[int] = deque()

    def add(self, ref: ObjectRef[T]) -> None:
        if not isinstance(ref, ObjectRef):
            raise TypeError(f"as_completed() takes ObjectRefs, not {type(ref).__name__}.")
        token = next(self._tokens)
        self._refs[token] = ref
        try:
            self._completions.watch(ref, token, needs_value=False)
        except Exception:
            del self._refs[token]
            raise

    def update(self, refs: Iterable[ObjectRef[T]]) -> None:
        for ref in refs:
            self.add(ref)

    def __len__(self) -> int:
        """Returns how many refs have been added and not yet returned."""
        return len(self._refs)

    def __iter__(self) -> AsCompleted[T]:
        return self

    def __next__(self) -> ObjectRef[T]:
        if not self._refs:
            raise StopIteration
        if not self._ready:
            timeout = None if self._deadline is None else max(0.0, self._deadline - time.monotonic())
            self._ready.extend(self._completions.take(_BATCH, timeout))
        if not self._ready:
            raise GetTimeoutError(f"as_completed() timed out with {len(self)} refs still pending.")
        return self._refs.pop(self._ready.popleft())


def as_completed(refs: Iterable[ObjectRef[T]] = (), *, timeout: float | None = None) -> AsCompleted[T]:
    """Iterates over refs as they become ready. The cost for each ref does not grow with their number.

    More refs can be added during the iteration, with `add` and `update`. A ref that has failed or is lost is returned
    too, and raises in `get`. `timeout` counts from this call.
    """
    completed: AsCompleted[T] = AsCompleted(timeout)
    completed.update(refs)
    return completed
