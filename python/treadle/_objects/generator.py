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
    If several threads read one generator, each item goes to one of them.
    """

    def __init__(self, stream: _native.Stream) -> None:
        self._stream = stream

    def __iter__(self) -> ObjectRefGenerator[T_co]:
        return self

    def __next__(self) -> ObjectRef[T_co]:
        while True:
            item = self._stream.upcoming()
            if self._wait(item, timeout=None) and self._take(item, StopIteration):
                return item

    def __aiter__(self) -> ObjectRefGenerator[T_co]:
        return self

    async def __anext__(self) -> ObjectRef[T_co]:
        from treadle._objects.asyncio_futures import readiness

        while True:
            item = self._stream.upcoming()
            if not self._wait(item, timeout=0):
                await readiness(item)
            elif self._take(item, StopAsyncIteration):
                return item

    def completed(self) -> ObjectRef[None]:
        """Returns a ref that is ready once the task has ended, and that fails if the task did."""
        return self._stream.completed

    def next_ready(self) -> bool:
        """Whether `next` would give a ref at once."""
        item = self._stream.upcoming()
        return self._wait(item, timeout=0) and not _is_end(item)

    def is_finished(self) -> bool:
        """Whether the task has ended and every item has been taken."""
        item = self._stream.upcoming()
        return self._wait(item, timeout=0) and _is_end(item)

    def _refuse_generator_method(self, *_arguments: object) -> NoReturn:
        raise UnsupportedError("Nothing can be sent or thrown into a remote generator. To stop it, use cancel().")

    # With these methods, the class counts as a `collections.abc.Generator` and as an `AsyncGenerator`, as Ray's does.
    send = throw = close = asend = athrow = aclose = _refuse_generator_method

    def __reduce__(self) -> NoReturn:
        raise TypeError("an ObjectRefGenerator cannot leave its process (pass on the refs that it gives instead)")

    # These three are private in Ray too, but its libraries use them.
    _stream_exhausted = is_finished
    _generator_ref = property(completed)

    def _next_sync(self, timeout_s: float | None = None) -> ObjectRef[T_co]:
        """Does what `next` does, but returns a nil ref if the time runs out."""
        item = self._stream.upcoming()
        is_ready = self._wait(item, None if timeout_s is None or timeout_s < 0 else timeout_s)
        return item if is_ready and self._take(item, StopIteration) else ObjectRef.nil()

    def _ref_to_wait_on(self) -> ObjectRef[T_co]:
        """Returns the ref of the next item, which stands for this generator in `wait`."""
        return self._stream.upcoming()

    def _wait(self, item: ObjectRef[Any], timeout: float | None) -> bool:
        # A lost item is handed out like any other, and raises when it is read.
        try:
            return bool(_native.wait([item], 1, timeout)[0])
        except ObjectLostError:
            if self._stream.is_decided(item):
                return True
            raise

    def _take(self, item: ObjectRef[Any], end: type[Exception]) -> bool:
        if _is_end(item):
            raise end
        return self._stream.take(item)


def _is_end(item: ObjectRef[Any]) -> bool:
    failure = _native.failure_of(item)
    return failure is not None and failure.kind == "end_of_stream"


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
