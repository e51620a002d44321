"""Ray's two loops around `wait`. `treadle.as_completed` is cheaper for long lists, and gives refs one at a time."""

from __future__ import annotations

import functools
from collections.abc import Generator, Iterable, Iterator, Sequence
from typing import Any

from treadle._native import ObjectRef
from treadle._objects.operations import get, wait
from treadle._objects.resumable import Resumable, until_final

__all__ = ["as_completed", "map_unordered"]


def as_completed(
    refs: Sequence[ObjectRef[Any]], *, chunk_size: int = 10, yield_obj_refs: bool = False, **kwargs: Any
) -> Iterator[Any]:
    """Yields the values of `refs`, or the refs themselves, as soon as each `chunk_size` of them are ready.

    Any other keywords go to `wait`.
    """
    return Resumable(_in_chunks(refs, None, chunk_size, yield_obj_refs, kwargs))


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
    refs = (fn.remote(item) for item in items)
    return Resumable(_in_chunks(refs, backpressure_size, chunk_size, yield_obj_refs, kwargs))


def _in_chunks(refs: Iterable[ObjectRef[Any]], most_pending: int | None, *options: Any) -> Generator[Any, None, None]:
    pending: list[ObjectRef[Any]] = []
    take = functools.partial(_take_ready, pending, *options)
    for ref in refs:
        pending.append(ref)
        while most_pending is not None and len(pending) >= most_pending:
            yield from (yield from until_final(take))
    while pending:
        yield from (yield from until_final(take))


def _take_ready(pending: list[ObjectRef[Any]], most: int, as_refs: bool, wait_options: dict[str, Any]) -> list[Any]:
    """Removes up to `most` ready refs from `pending`, and returns those refs or their values."""
    if most < 1:
        raise ValueError(f"chunk_size must be at least 1, not {most}.")
    ready, others = wait(pending, num_returns=min(most, len(pending)), **wait_options)
    taken = ready if as_refs else get(ready)
    pending[:] = others
    return taken
