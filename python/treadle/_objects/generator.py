"""The two forms in which a caller gets the items of a generator function or method."""

from __future__ import annotations

from collections import deque
from collections.abc import Iterable
from typing import Any, Generic, NoReturn, TypeVar

from treadle import _native
from treadle._native import ObjectRef
from treadle.exceptions import ObjectLostError, UnsupportedError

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

    def _refuse_generator_method(self, *_arguments: object) -> NoReturn:
        raise UnsupportedError("Nothing can be sent or thrown into a remote generator. To stop it, use cancel().")

    # With these methods, the class counts as a `collections.abc.Generator` and as an `AsyncGenerator`, as Ray's does.
    send = throw = close = asend = athrow = aclose = _refuse_generator_method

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
        self._stream.mark_item_read()
        return ref


class DynamicObjectRefGenerator:
    """The value of a task with `num_returns="dynamic"`. It gives a ref for each item, and keeps none that it gave.

    If the task raised an exception, the last ref raises that exception.
    """

    def __init__(self, refs: Iterable[ObjectRef[Any]]) -> None:
        self._refs = deque(refs)

    def __iter__(self) -> DynamicObjectRefGenerator:
        return self

    def __next__(self) -> ObjectRef[Any]:
        if not self._refs:
            raise StopIteration
        return self._refs.popleft()

    def __len__(self) -> int:
        return len(self._refs)
