"""What the name `ray` means inside a module of Ray's wheel. A program's own `ray` keeps Treadle's `wait`."""

from __future__ import annotations

import sys
import time
from typing import Any

import treadle
from treadle.exceptions import ObjectLostError


def wait(
    ray_waitables: list[Any], *, num_returns: int = 1, timeout: float | None = None, fetch_local: bool = True
) -> tuple[list[Any], list[Any]]:
    """Counts what is lost as ready, since the libraries expect errors only from reading. The read raises the loss."""
    deadline = None if timeout is None else time.monotonic() + timeout
    ready: set[Any] = set()
    rest = ray_waitables
    while True:
        try:
            saved, others = treadle.wait(rest, num_returns=num_returns - len(ready), timeout=timeout)
        except ObjectLostError as error:
            lost = {ref_of(each) for each in error.object_refs}
            ready.update(each for each in rest if ref_of(each) in lost)
        else:
            if not ready:
                return saved, others
            ready.update(saved)
            break
        if len(ready) >= num_returns:
            break
        rest = [each for each in rest if each not in ready]
        timeout = None if deadline is None else max(0, deadline - time.monotonic())
    chosen = dict.fromkeys([each for each in ray_waitables if each in ready][:num_returns])
    return list(chosen), [each for each in ray_waitables if each not in chosen]


def ref_of(waitable: Any) -> Any:
    return waitable._ref_to_wait_on() if isinstance(waitable, treadle.ObjectRefGenerator) else waitable


def __getattr__(name: str) -> Any:
    return getattr(sys.modules["ray"], name)
