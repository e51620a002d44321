"""Finds the tasks of an event loop that wait for an asyncio lock or semaphore. Neither of those says who holds it."""

from __future__ import annotations

import asyncio
import gc
from types import AsyncGeneratorType, CoroutineType
from typing import Any

_ACQUIRERS = (asyncio.Lock.acquire.__code__, asyncio.Semaphore.acquire.__code__)


def waiting_acquisitions() -> list[CoroutineType[Any, Any, Any]]:
    """Returns the calls of `acquire` that are waiting on the running loop. Each loses its `cr_frame` when it ends."""
    return [found for task in asyncio.all_tasks() if (found := _acquisition_under(task.get_coro()))]


def _acquisition_under(awaited: object) -> CoroutineType[Any, Any, Any] | None:
    while awaited is not None:
        if isinstance(awaited, CoroutineType):
            if awaited.cr_code in _ACQUIRERS:
                return awaited
            awaited = awaited.cr_await
        else:
            # A step of an async generator has no attribute that leads to its generator.
            inner = (it.ag_await for it in gc.get_referents(awaited) if isinstance(it, AsyncGeneratorType))
            awaited = next(inner, None) if type(awaited).__name__.startswith("async_generator_") else None
    return None
