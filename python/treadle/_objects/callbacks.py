"""Runs a callback when a ref is ready. `ref.future()` and `await ref` are built on this.

The callbacks run on a pool of threads, which grows whenever all of its threads are stuck. So a callback that blocks,
even on another future, delays the others only briefly. Results can arrive faster than Python runs callbacks, so the
few thousand that were added last have a pool of their own, and do not wait behind a million older ones.

Two dispatching threads read a completion queue and feed the pool. They call no user code, but Python's collector may
run a finalizer on any thread, and the finalizer may wait for a future. Only one collection runs at a time, so the other
dispatching thread is then free. For the same reason, nothing here holds a lock.
"""

from __future__ import annotations

import itertools
import os
import queue
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

from treadle import _native
from treadle._native import ObjectRef
from treadle._session import lifecycle
from treadle._threads import DaemonThread
from treadle.exceptions import RaySystemError

T = TypeVar("T")

# A callback is given `None` once its ref is ready, or the error that explains why the ref never will be.
Callback = Callable[[Exception | None], object]
# A function that withdraws a callback, and frees what it holds. It does nothing once the callback has started.
Stop = Callable[[], None]

_BATCH = 1024
_RECENT = 4096
_STUCK_SECONDS = 0.02
_IDLE_SECONDS = 2.0
_MOST_THREADS = 4096
# A thread leaves after this many callbacks in a row that did not get stuck, if another thread is running them too.
_FLOWING_CALLBACKS = 64
# How soon a dispatching thread takes over the work that the other one has left half done.
_TAKE_OVER_SECONDS = 1.0
_THREAD_NAME = "treadle-futures"


class _ElasticThreadPool:
    """A pool of threads that grows only while its queue makes no progress, and shrinks when it is idle or flowing.

    A pause of the whole process looks like a lack of progress too. The threads that are started for one must leave
    again, or every other thread would have to win the GIL against them all.
    """

    def __init__(self, handle: Callable[[int], object]) -> None:
        self._handle = handle
        self._queue: queue.SimpleQueue[int] = queue.SimpleQueue()
        self._threads: set[threading.Thread] = set()
        self._last_progress = 0.0
        self._last_flowing: threading.Thread | None = None

    def add(self, token: int) -> None:
        if self._queue.empty():
            self._last_progress = time.monotonic()
        self._queue.put(token)

    def grow_if_stuck(self) -> bool:
        """Starts more threads if the queue is stuck. If this returns true, call it again within `_STUCK_SECONDS`."""
        queued, running = self._queue.qsize(), len(self._threads)
        if not running or time.monotonic() - self._last_progress > _STUCK_SECONDS:
            for _ in range(min(queued, max(running, 1), _MOST_THREADS - running)):
                thread = DaemonThread(self._run, f"{_THREAD_NAME}-runner")
                self._threads.add(thread)
                try:
                    thread.start()
                except (RuntimeError, MemoryError):  # The process can start no more threads just now.
                    self._threads.remove(thread)
                    break
            self._last_progress = time.monotonic()
        return queued > 0

    def _run(self) -> None:
        me = threading.current_thread()
        try:
            self._run_until_flowing()
            self._last_flowing = me
            while self._last_flowing is me:
                self._run_until_flowing()
        except queue.Empty:
            pass
        finally:
            self._threads.remove(me)

    def _run_until_flowing(self) -> None:
        in_a_row = 0
        while in_a_row < _FLOWING_CALLBACKS:
            token = self._queue.get(timeout=_IDLE_SECONDS)
            self._last_progress = began = time.monotonic()
            self._handle(token)
            in_a_row = in_a_row + 1 if time.monotonic() - began < _STUCK_SECONDS else 0


class _Watch:
    """Withdraws a callback when it is called. There may be millions, and a `partial` would be four objects."""

    __slots__ = ("_dispatcher", "_token")

    def __init__(self, dispatcher: _Dispatcher, token: int) -> None:
        self._dispatcher, self._token = dispatcher, token

    def __call__(self) -> None:
        self._dispatcher.stop(self._token)


class _Dispatcher:
    """Watches the refs of one session, and hands each callback to the pool when its ref is ready."""

    def __init__(self) -> None:
        self._completions = _native.CompletionQueue()
        self._tokens = itertools.count()
        # A pair for each token would be one more object for the collector to visit.
        self._waiting: dict[int, Callback] = {}
        self._refs: dict[int, ObjectRef[Any]] = {}
        self._ready: deque[int] = deque()
        self._pool, self._pool_for_recent = _ElasticThreadPool(self._call), _ElasticThreadPool(self._call)
        self._latest_token = 0
        self._ended: RaySystemError | None = None
        self._unstarted = [self._dispatch] * 2

    def watch(self, ref: ObjectRef[Any], callback: Callback) -> Stop:
        self._start_threads()
        self._latest_token = token = next(self._tokens)
        self._refs[token], self._waiting[token] = ref, callback
        try:
            self._completions.watch(ref, token)
        except Exception:
            if self._waiting.pop(token, None):
                del self._refs[token]
            raise
        return _Watch(self, token)

    def stop(self, token: int) -> None:
        if self._waiting.pop(token, None):
            self._completions.unwatch(self._refs.pop(token), token)

    def _start_threads(self) -> None:
        for target in _drain(self._unstarted.pop) if self._unstarted else ():
            try:
                DaemonThread(target, _THREAD_NAME).start()
            except BaseException:
                self._unstarted.append(target)
                raise

    def _dispatch(self) -> None:
        try:
            while True:
                self._dispatch_batch()
        except RaySystemError as session_ended:
            self._ended = session_ended
            for token in list(self._waiting):
                self._pool.add(token)
        while self._grow_if_stuck():
            time.sleep(_STUCK_SECONDS)

    def _dispatch_batch(self) -> None:
        try:
            timeout = _STUCK_SECONDS if self._grow_if_stuck() else _TAKE_OVER_SECONDS
            self._ready.extend(self._completions.take(_BATCH, timeout))
            for token in _drain(self._ready.popleft):
                (self._pool_for_recent if token > self._latest_token - _RECENT else self._pool).add(token)
        except MemoryError:
            time.sleep(_STUCK_SECONDS)

    def _grow_if_stuck(self) -> bool:
        return self._pool.grow_if_stuck() | self._pool_for_recent.grow_if_stuck()

    def _call(self, token: int) -> None:
        if callback := self._waiting.pop(token, None):
            _kept_alive = self._refs.pop(token)
            callback(self._ended)

    def _end_session(self) -> None:
        _by_process.pop(os.getpid(), None)


def _drain(pop: Callable[[], T]) -> Iterator[T]:
    """Yields the items of a list or a deque, from which other threads may be taking items too."""
    while True:
        try:
            item = pop()
        except IndexError:
            return
        yield item


# The dispatchers are keyed by pid, because a forked child has none of its parent's threads.
_by_process: dict[int, _Dispatcher] = {}


def when_ready(ref: ObjectRef[Any], callback: Callback) -> Stop:
    dispatcher = _by_process.get(os.getpid())
    if dispatcher is None:
        dispatcher = _by_process.setdefault(os.getpid(), _Dispatcher())
        lifecycle.reset_at_shutdown(dispatcher)
    return dispatcher.watch(ref, callback)


def is_callback_thread() -> bool:
    return threading.current_thread().name.startswith(_THREAD_NAME)
