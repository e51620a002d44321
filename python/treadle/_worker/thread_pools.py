"""Makes what a thread pool's work submits a child of the task that gave the pool that work.

A pool that a module keeps serves one task after another, and not only the task that started its threads.
In an actor whose calls may be retried, each thread also knows the call that it works for. In a plain actor, so does
what a call has scheduled on an event loop.
"""

from __future__ import annotations

import functools
import importlib
import sys
import threading
import weakref
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

from treadle import _native

_UNFOLLOWED = {
    ("concurrent.futures.thread", "ThreadPoolExecutor"): ("submit",),
    ("multiprocessing.pool", "ThreadPool"): ("apply_async", "_map_async", "imap", "imap_unordered"),
}
# The attribute of a thread that has a weak reference to its call. A subclass of `Thread` need not be hashable.
_CALL = "_treadle_call"
_follows_threads = False
# asyncio copies the context for whatever is scheduled on an event loop, even from another thread.
_call_of_context: ContextVar[weakref.ref[_native.Task] | None] = ContextVar("treadle_call", default=None)


def follow_threads() -> None:
    """Implements `Hooks.follow_threads`."""
    global _follows_threads
    if not _follows_threads:
        _follows_threads = True
        start = threading.Thread.start

        @functools.wraps(start)
        def start_for_call(thread: threading.Thread) -> None:
            vars(thread).setdefault(_CALL, _own_call())
            start(thread)

        threading.Thread.start = start_for_call  # type: ignore[method-assign,assignment]
    if "concurrent.futures.thread" not in sys.modules:
        importlib.import_module("concurrent.futures.thread")  # asyncio would import it in the middle of a call.
    follow_thread_pools()
    _call_of_context.set(_own_call())


def call_of_thread() -> _native.Task | None:
    """Implements `Hooks.call_of_thread`."""
    call = _call_of_context.get()
    # Only the main thread's call runs alone. Beside others, it may have started a coroutine that reads for them all.
    if not call or call() is None or call() is not _native.current_task():
        call = _notes_of_thread().get(_CALL)
    return call() if call else None


def _notes_of_thread() -> dict[str, Any]:
    return vars(threading.current_thread()) if _follows_threads else {}


def _own_call() -> weakref.ref[_native.Task] | None:
    call = _native.own_task() if _follows_threads else None
    return None if call is None else weakref.ref(call)


def follow_thread_pools() -> None:
    """Implements `Hooks.follow_thread_pools`."""
    for module, name in list(_UNFOLLOWED):
        if pool := getattr(sys.modules.get(module), name, None):
            for method in _UNFOLLOWED.pop((module, name), ()):
                setattr(pool, method, _followed(getattr(pool, method)))


def _followed(give_work: Callable[..., object]) -> Callable[..., object]:
    @functools.wraps(give_work)
    def give(pool: object, /, *args: Any, **kwargs: Any) -> object:
        # A pool of interpreters is a kind of thread pool, but it pickles its work.
        if args and type(pool).__module__ != "concurrent.futures.interpreter":
            args = (functools.partial(_work_for, _native.Submitter(), _own_call(), args[0]), *args[1:])
        return give_work(pool, *args, **kwargs)

    return give


def _work_for(
    submitter: _native.Submitter, call: object, work: Callable[..., object], /, *args: Any, **kwargs: Any
) -> object:
    notes = _notes_of_thread()
    before, notes[_CALL] = notes.get(_CALL), call
    try:
        with submitter:
            return work(*args, **kwargs)
    finally:
        notes[_CALL] = before
