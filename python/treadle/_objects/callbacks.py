"""Runs an action when a ref is ready: what `ref.future()` and `await ref` stand on.

One thread reads a feed, and runs no user code. Actions run on a runner thread, and more runners are started whenever
all are stuck, so an action that blocks, even on another future, holds up the rest only for a moment.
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

# Is given `None` once the ref is ready, or else the reason why it never will be.
Action = Callable[[Exception | None], object]

_BATCH = 1024
_STUCK_SECONDS = 0.02
_IDLE_SECONDS = 2.0
_MOST_RUNNERS = 4096


class _Runners:
    """A pool of threads that grows only while its queue stands still, and shrinks when idle."""

    def __init__(self) -> None:
        self._queue: queue.SimpleQueue[Callable[[], object]] = queue.SimpleQueue()
        self._threads: set[threading.Thread] = set()
        self._last_progress = 0.0

    def add(self, work: Callable[[], object]) -> None:
        if self._queue.empty():
            self._last_progress = time.monotonic()
        self._queue.put(work)

    def tend(self) -> bool:
        """Starts the threads that are needed. True if work is queued: call again within `_STUCK_SECONDS`."""
        queued, running = self._queue.qsize(), len(self._threads)
        if not running or time.monotonic() - self._last_progress > _STUCK_SECONDS:
            for _ in range(min(queued, max(running, 1), _MOST_RUNNERS - running)):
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
                del work  # It holds a ref and a value.
        except queue.Empty:
            pass
        finally:
            self._threads.remove(threading.current_thread())


class _Dispatcher:
    """Serves one session."""

    def __init__(self) -> None:
        self._feed = _native.Feed()
        self._tokens = itertools.count()
        self._waiting: dict[int, tuple[ObjectRef[Any], Action]] = {}
        self._runners = _Runners()
        threading.Thread(target=self._dispatch, name="treadle-futures", daemon=True).start()

    def follow(self, ref: ObjectRef[Any], action: Action) -> None:
        token = next(self._tokens)
        self._waiting[token] = (ref, action)
        try:
            self._feed.follow(ref, token)
        except Exception:
            self._waiting.pop(token, None)
            raise

    def _dispatch(self) -> None:
        try:
            while True:
                for token in self._feed.take(_BATCH, _STUCK_SECONDS if self._runners.tend() else None):
                    self._runners.add(partial(self._waiting.pop(token)[1], None))
        except Exception as session_ended:
            while self._waiting:
                _, (_, action) = self._waiting.popitem()
                self._runners.add(partial(action, session_ended))
        while self._runners.tend():
            time.sleep(_STUCK_SECONDS)

    def _end_session(self) -> None:
        _by_process.pop(os.getpid(), None)


# Keyed by pid, because a forked child has none of its parent's threads.
_by_process: dict[int, _Dispatcher] = {}
_starting = threading.RLock()


def when_ready(ref: ObjectRef[Any], action: Action) -> None:
    dispatcher = _by_process.get(os.getpid()) or _start()
    dispatcher.follow(ref, action)


def _start() -> _Dispatcher:
    with _starting:
        if os.getpid() not in _by_process:
            dispatcher = _by_process[os.getpid()] = _Dispatcher()
            lifecycle.reset_at_shutdown(dispatcher)
        return _by_process[os.getpid()]
