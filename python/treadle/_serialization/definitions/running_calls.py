"""Knows which modules and classes each running call of an async or threaded actor was submitted with."""

from __future__ import annotations

import sys
import threading
import time
import weakref
from collections.abc import Callable
from typing import Any, NamedTuple

from treadle import _native
from treadle.exceptions import UnsupportedError

# An earlier call may be waiting for a later one, so the later one cannot wait for ever.
_WAIT_SECONDS = 10
# A call's thread may still be tidying up when its caller has the result.
_WAIT_AGAIN_SECONDS = 0.5
_POLL_SECONDS = 0.001


class View(NamedTuple):
    manifest: Any
    table: dict[str, dict[str, Any]]


views: dict[_native.Task, View] = {}
"""The calls that other threads have been given and have not ended, oldest first."""
# The calls that have been waited for in vain.
_overdue: weakref.WeakSet[_native.Task] = weakref.WeakSet()


def own_view() -> View | None:
    task = _native.current_task() if views else None
    return None if task is None else views.get(task)


def others() -> list[_native.Task]:
    own = _native.current_task() if views else None
    return [task for task in views.copy() if task is not own]


def is_on_a_loop() -> bool:
    running_loop = getattr(sys.modules.get("asyncio"), "_get_running_loop", None)
    return running_loop is not None and running_loop() is not None


def wait(change: str, matters: Callable[[View], bool] = lambda _: True) -> None:
    """Waits until no other call is running that must not see a change. An event loop cannot wait for its own calls."""
    began, own = time.monotonic(), None if threading.current_thread() is threading.main_thread() else own_view()
    while running := [task for task, view in views.copy().items() if view is not own and matters(view)]:
        is_overdue = is_on_a_loop() or any(it in _overdue for it in running)
        if time.monotonic() - began > (_WAIT_AGAIN_SECONDS if is_overdue else _WAIT_SECONDS):
            _overdue.update(running)
            raise UnsupportedError(
                f"This call and the actor's running call of {running[0].name} were submitted on either side of "
                f"{change}, and cannot both have their version. Call again when that has ended, or use a new actor."
            )
        time.sleep(_POLL_SECONDS)
