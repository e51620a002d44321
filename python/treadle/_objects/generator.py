"""`ObjectRefGenerator`, which is what `.remote()` returns for a generator function or method."""

from __future__ import annotations

from typing import Any, Generic, NoReturn, TypeVar

from treadle import _native
from treadle._native import ObjectRef
from treadle.exceptions import ObjectLostError

T_co = TypeVar("T_co", covariant=True)


class ObjectRefGenerator(Generic[T_co]):
    """Gives a ref for each item as the task yields it, to `for` or `async for`. An exception comes as the last ref.

    While a non-final loss holds the task up, `next` raises that error. No item is skipped, so call `next` again.
    """

    def __init__(self, stream: _native.Stream) -> None:
        self._stream = stream
        self._upcoming: ObjectRef[T_co] | None = None

    def __iter__(self) -> ObjectRefGenerator[T_co]:
        return self

    def __next__(self) -> ObjectRef[T_co]:
        self._wait(timeout=None)
        return self._take(StopIteration)

    def __aiter__(self) -> ObjectRefGenerator[T_co]:
        return self

    async def __anext__(self) -> ObjectRef[T_co]:
        from treadle._objects.asyncio_futures import readiness

        while not self._wait(timeout=0):
            await readiness(self._ref_to_wait_on())
        return self._take(StopAsyncIteration)

    def completed(self) -> ObjectRef[None]:
        """Returns a ref that is ready once the task has ended, and that fails if the task did."""
        return self._stream.completed

    def next_ready(self) -> bool:
        """Whether `next` would give a ref at once."""
        return self._wait(timeout=0) and not self._at_end()

    def is_finished(self) -> bool:
        """Whether the task has ended and every item has been taken."""
        return self._wait(timeout=0) and self._at_end()

    def __reduce__(self) -> NoReturn:
        raise TypeError("an ObjectRefGenerator cannot leave its process (pass on the refs that it gives instead)")

    def _ref_to_wait_on(self) -> ObjectRef[T_co]:
        """Returns the ref of the next item, which stands for this generator in `wait`."""
        if self._upcoming is None:
            self._upcoming = self._stream.next_ref()
        return self._upcoming

    def _wait(self, timeout: float | None) -> bool:
        # A lost item is handed out like any other, and raises when it is read.
        try:
            return bool(_native.wait([self._ref_to_wait_on()], 1, timeout)[0])
        except ObjectLostError:
            if self._stream.is_decided(self._ref_to_wait_on()):
                return True
            raise

    def _at_end(self) -> bool:
        failure = _native.failure_of(self._ref_to_wait_on())
        return failure is not None and failure.kind == "end_of_stream"

    def _take(self, end: type[Exception]) -> ObjectRef[Any]:
        if self._at_end():
            raise end
        ref, self._upcoming = self._ref_to_wait_on(), None
        return ref
