"""Ray's two loops around `wait`. `treadle.as_completed` is cheaper for long lists, and gives refs one at a time."""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from treadle._native import ObjectRef
from treadle._objects.operations import get, wait

__all__ = ["as_completed", "map_unordered"]


def as_completed(
    refs: Sequence[ObjectRef[Any]], *, chunk_size: int = 10, yield_obj_refs: bool = False, **kwargs: Any
) -> Iterator[Any]:
    """Yields the values of `refs`, or the refs themselves, as soon as each `chunk_size` of them are ready.

    Any other keywords go to `wait`.
    """
    pending = list(refs)
    while pending:
        yield from _take_ready(pending, chunk_size, yield_obj_refs, kwargs)


def map_unordered(
    fn: Any,
    items: Iterable[Any],
    *,
    backpressure_size: int | None = 100,
    chunk_size: int = 10,
    yield_obj_refs: bool = False,
    **kwargs: Any,
) -> Iterator[Any]:
    """Submits `fn.remote(item)` for each item, and yields the results as `as_completed` does.

    No more than `backpressure_size` tasks are unfinished at a time. `None` means no limit.
    """
    if backpressure_size is not None and backpressure_size < 1:
        raise ValueError(f"backpressure_size must be positive or None, not {backpressure_size}.")
    pending: list[ObjectRef[Any]] = []
    for item in items:
        pending.append(fn.remote(item))
        while backpressure_size is not None and len(pending) >= backpressure_size:
            yield from _take_ready(pending, chunk_size, yield_obj_refs, kwargs)
    yield from as_completed(pending, chunk_size=chunk_size, yield_obj_refs=yield_obj_refs, **kwargs)


def _take_ready(pending: list[ObjectRef[Any]], most: int, as_refs: bool, wait_options: dict[str, Any]) -> list[Any]:
    """Removes up to `most` ready refs from `pending`, and returns those refs or their values."""
    if most < 1:
        raise ValueError(f"chunk_size must be at least 1, not {most}.")
    ready, pending[:] = wait(pending, num_returns=min(most, len(pending)), **wait_options)
    return ready if as_refs else get(ready)
