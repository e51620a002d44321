"""`stream`, which gives a task more inputs than fit in its memory: see journal/streamed-inputs.md."""

from __future__ import annotations

from collections.abc import AsyncIterator, Iterable, Iterator
from typing import Any, TypeVar, cast

from treadle._native import InputStream, ObjectRef, Streamed
from treadle._serialization.imports import import_module

T = TypeVar("T")


def stream(object_refs: Iterable[ObjectRef[T]]) -> Iterator[T]:
    """Makes an argument of `.remote()` that the task receives as an iterator over the refs' values, in order.

    As with refs that are whole arguments, the task starts once all are saved, and runs near them. But they are fetched
    about 8 MiB at a time, just ahead of the loop, so together they may be far larger than a machine. The iterator can
    be read once, by `for` or `async for`, until the task ends. It raises what `get` would if a value is out of reach
    or cannot be unpickled. A read that raises skips nothing, so the next one tries the same value again. Its
    thousandth failure in a row is a `RuntimeError`.
    """
    return cast(Iterator[T], Streamed(object_refs))  # That is what the function's parameter is declared as.


# A thread cannot be cancelled, so its fetch may outlast the read that began it. The stream's next read takes it over.
_fetches: dict[InputStream, Any] = {}


class _AsyncValues:
    """An async generator would not do: after an error or a timeout it would say that the stream had ended."""

    def __init__(self, values: InputStream) -> None:
        self._values = values

    def __aiter__(self) -> _AsyncValues:
        return self

    async def __anext__(self) -> Any:
        values = self._values
        while values in _fetches or values.would_block():
            asyncio = import_module("asyncio")
            if values not in _fetches:
                _fetches[values] = asyncio.create_task(asyncio.to_thread(values.wait))
                _fetches[values].add_done_callback(self._forget)
            await asyncio.wait([fetch := _fetches[values]])
            fetch.result()
        try:
            return next(values)
        except StopIteration:
            raise StopAsyncIteration from None

    def _forget(self, fetch: Any) -> None:
        del _fetches[self._values]
        if not fetch.cancelled():
            fetch.exception()  # asyncio would log an error that nobody awaits. The next read tries again.


def iterate_asynchronously(values: InputStream) -> AsyncIterator[Any]:
    return _AsyncValues(values)
