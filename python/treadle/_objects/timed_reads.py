"""Reads for a library's calls that have a timeout, but that must not give up on a result only because it is slow.

Without patience such a read ends with the error of a fault that lasts. These end with it in a patient job too.
"""

from __future__ import annotations

import math
import time
from typing import Any

from treadle import _native
from treadle._native import ObjectRef
from treadle._objects.operations import get
from treadle._serialization.values import errors
from treadle.exceptions import GetTimeoutError

# A job with no patience has had its error by then, so for it these are plain reads.
_PROMISED_SECONDS = 30.0


def get_by(refs: Any, deadline: float) -> Any:
    """Gets a ref or a list. Once `time.monotonic()` is past `deadline`, an error that is not final is not sat out."""
    timeout = _first_timeout(deadline)
    while True:
        try:
            return get(refs, timeout=timeout)
        except GetTimeoutError as error:
            if timeout is None or type(error) is not GetTimeoutError:
                raise
        for ref in refs if isinstance(refs, list) else [refs]:
            _raise_if_held_up(ref)
        timeout *= 2  # A fetch that has timed out begins again.


async def await_by(ref: ObjectRef[Any], deadline: float) -> Any:
    import asyncio

    if (timeout := _first_timeout(deadline)) is None:
        return await ref
    answer = asyncio.ensure_future(ref)
    try:
        while not (await asyncio.wait([answer], timeout=timeout))[0]:
            _raise_if_held_up(ref)
        return answer.result()
    finally:
        answer.cancel()


def _first_timeout(deadline: float) -> float | None:
    return None if deadline == math.inf else max(deadline - time.monotonic(), _PROMISED_SECONDS)


def _raise_if_held_up(ref: ObjectRef[Any]) -> None:
    if (failure := _native.failure_of(ref)) is not None and failure.interruption is not None:
        raise errors.failure_error(failure)
