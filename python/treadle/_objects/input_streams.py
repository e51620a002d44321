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
    be read once, by `for` or `async for`, until the task ends. It raises what `get` would if a value is out of reach.
    """
    return cast(Iterator[T], Streamed(object_refs))  # That is what the function's parameter is declared as.


async def iterate_asynchronously(values: InputStream) -> AsyncIterator[Any]:
    while values.__length_hint__():
        if values.would_block():
            await import_module("asyncio").to_thread(values.wait)
        yield next(values)
