"""Makes what a thread pool's work submits a child of the task that gave the pool that work.

A pool that a module keeps serves one task after another, and not only the task that started its threads.
"""

from __future__ import annotations

import functools
import sys
from collections.abc import Callable
from typing import Any

from treadle import _native

_UNFOLLOWED = {
    ("concurrent.futures.thread", "ThreadPoolExecutor"): ("submit",),
    ("multiprocessing.pool", "ThreadPool"): ("apply_async", "_map_async", "imap", "imap_unordered"),
}


def follow_thread_pools() -> None:
    """Implements `Hooks.follow_thread_pools`."""
    for module, name in list(_UNFOLLOWED):
        if pool := getattr(sys.modules.get(module), name, None):
            for method in _UNFOLLOWED.pop((module, name)):
                setattr(pool, method, _followed(getattr(pool, method)))


def _followed(give_work: Callable[..., object]) -> Callable[..., object]:
    @functools.wraps(give_work)
    def give(pool: object, /, *args: Any, **kwargs: Any) -> object:
        # A pool of interpreters is a kind of thread pool, but it pickles its work.
        if args and type(pool).__module__ != "concurrent.futures.interpreter":
            args = (functools.partial(_work_for, _native.Submitter(), args[0]), *args[1:])
        return give_work(pool, *args, **kwargs)

    return give


def _work_for(submitter: _native.Submitter, work: Callable[..., object], /, *args: Any, **kwargs: Any) -> object:
    with submitter:
        return work(*args, **kwargs)
