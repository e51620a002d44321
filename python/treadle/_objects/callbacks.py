"""Runs a callback when a ref is ready. `ref.future()` and `await ref` are built on this.

One thread reads a completion queue, and runs no user code. The callbacks run on a pool of threads, which grows whenever
all of its threads are stuck. So a callback that blocks, even on another future, delays the others only briefly.
"""

from __future__ import annotations

import itertools
import os
import queue
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from treadle import _native
from treadle._native import ObjectRef
from treadle._session import lifecycle

# A callback is given `None` once its ref is ready, or the error that explains why the ref never will be.
Callback = Callable[[Exception | None], object]

_BATCH = 1024
_STUCK_SECONDS = 0.02
_IDLE_SECONDS = 2.0
_MOST_THREADS = 4096


class _ElasticThreadPool:
    """A pool of threads that grows only while its queue makes no progress, and shrinks when it is idle."""

    def __init__(self) -> None:
        self._queue: queue.SimpleQueue[Callable[[], object]] = queue.SimpleQueue()
        self._threads: set[threading.Thread] = set()
        self._last_progress = 0.0

    def add(self, work: Callable[[], object]) -> None:
        if self._queue.empty():
            self._last_progress = time.monotonic()
        self._queue.put(work)

    def grow_if_stuck(self) -> bool:
        """Starts more threads if the queue is stuck. If this returns true, call it again within `_STUCK_SECONDS`."""
        queued, running = self._queue.qsize(), len(self._threads)
        if not running or time.monotonic() - self._last_progress > _STUCK_SECONDS:
            for _ in range(min(queued, max(running, 1), _MOST_THREADS - running)):
                thread = threading.Thread(target=self._run, name="treadle-futures-runner", daemon=True)
                self._threads.add(thread)
                thread.start()
            self._last_progress = time.monotonic()
        return queued > 0

    def _run(self) -> None:
        try:
            while True:
                work = self._queue.get(timeout=_IDLE_SECONDS)
                self._last_progress = time.monotonic()
                work()
                del work  # An idle thread must not keep the callback's ref and value alive.
        except queue.Empty:
            pass
        finally:
            self._threads.remove(threading.current_thread())


class _Dispatcher:
    """Watches the refs of one session, and hands each callback to the pool when its ref is ready."""

    def __init__(self) -> None:
        self._completions = _native.CompletionQueue()
        self._tokens = itertools.count()
        self._waiting: dict[int, tuple[ObjectRef[Any], Callback]] = {}
        self._pool = _ElasticThreadPool()
        threading.Thread(target=self._dispatch, name="treadle-futures", daemon=True).start()

    def watch(self, ref: ObjectRef[Any], callback: Callback) -> None:
        token = next(self._tokens)
        self._waiting[token] = (ref, callback)
        try:
            self._completions.watch(ref, token)
        except Exception:
            self._waiting.pop(token, None)
            raise

    def _dispatch(self) -> None:
        try:
            while True:
                for token in self._completions.take(_BATCH, _STUCK_SECONDS if self._pool.grow_if_stuck() else None):
                    self._pool.add(partial(self._waiting.pop(token)[1], None))
        except Exception as session_ended:
            while self._waiting:
                _, (_, callback) = self._waiting.popitem()
                self._pool.add(partial(callback, session_ended))
        while self._pool.grow_if_stuck():
            time.sleep(_STUCK_SECONDS)

    def _end_session(self) -> None:
        _by_process.pop(os.getpid(), None)


# The dispatchers are keyed by pid, because a forked child has none of its parent's threads.
_by_process: dict[int, _Dispatcher] = {}
_starting = threading.RLock()


def when_ready(ref: ObjectRef[Any], callback: Callback) -> None:
    dispatcher = _by_process.get(os.getpid()) or _start()
    dispatcher.watch(ref, callback)


def _start() -> _Dispatcher:
    with _starting:
        if os.getpid() not in _by_process:
            dispatcher = _by_process[os.getpid()] = _Dispatcher()
            lifecycle.reset_at_shutdown(dispatcher)
        return _by_process[os.getpid()]
