"""`Pool`, and the results that its methods return. The parameters have the names that they have in Ray."""

from __future__ import annotations

import contextlib
import itertools
import math
import os
import queue
import threading
import time
import traceback
import weakref
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sized
from functools import partial
from multiprocessing import TimeoutError
from typing import Any, NoReturn, Self

import treadle
from treadle._runtime_env.drift import Drift
from treadle._threads import DaemonThread
from treadle.exceptions import ClusterUnreachableError, SerializationError
from treadle.util.multiprocessing._modules import DriversModules
from treadle.util.multiprocessing._processes import (
    CHECK_SECONDS,
    POOL_ACTOR,
    Chunk,
    PoolTaskError,
    Processes,
    cannot_wait,
)
from treadle.util.multiprocessing._snapshot import Outgoing, Snapshot

__all__ = ["AsyncResult", "IMapIterator", "Pool", "PoolTaskError", "TimeoutError"]

Function = Callable[..., Any]
Callback = Callable[[Any], object]

_DEFAULT_CHUNKS_PER_PROCESS = 4


class AsyncResult:
    """The result of `apply_async`, `map_async` or `starmap_async`. It is ready once every call has ended."""

    def __init__(self, processes: Processes, chunks: int, is_single: bool, *callbacks: Callback | None):
        self._processes = weakref.ref(processes)
        self._chunks: list[list[Any]] = [[]] * chunks
        self._chunks_done = itertools.count(1)
        self._is_single = is_single
        self._callbacks = callbacks
        self._is_ready = False
        # This is held until the result is ready. An event could not be set by a handler that had interrupted its wait.
        self._latch = threading.Lock()
        self._latch.acquire()
        self._value: Any = None
        self._error: BaseException | None = None
        if not chunks:
            self._complete()

    def wait(self, timeout: float | None = None) -> None:
        """Returns when the result is ready, or after `timeout` seconds."""
        self._wait(timeout, checks_reach=False)

    def _wait(self, timeout: float | None, *, checks_reach: bool) -> None:
        if self._is_ready:
            return
        processes = self._processes()
        if timeout is None and processes and not processes.can_wait():
            raise cannot_wait()
        # Each waiter takes the latch in turn. One that is interrupted as it does so delays the others only briefly.
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        while not self._is_ready and (left := deadline - time.monotonic()) > 0:
            if self._latch.acquire(timeout=min(left, CHECK_SECONDS)):
                self._latch.release()
            elif checks_reach and processes:
                processes.check_reach(self)

    def get(self, timeout: float | None = None) -> Any:
        """Returns the result, or raises the first call's exception. Raises `TimeoutError` after `timeout` seconds.

        After an `ObjectLostError` that is not final, the calls go on, so ask again.
        """
        self._wait(timeout, checks_reach=True)
        if not self._is_ready:
            raise TimeoutError
        if self._error is not None:
            raise self._error
        return self._value

    def ready(self) -> bool:
        return self._is_ready

    def successful(self) -> bool:
        """Whether no call failed. Raises `ValueError` if the result is not ready."""
        if not self.ready():
            raise ValueError(f"{self!r} not ready")
        return self._error is None

    def _set_chunk(self, index: int, results: list[Any]) -> None:
        self._chunks[index], total = results, len(self._chunks)
        if next(self._chunks_done) == total:
            self._complete()

    def _complete(self) -> None:
        results, self._chunks = list(itertools.chain.from_iterable(self._chunks)), []
        if PoolTaskError in map(type, results):
            self._error = next(each.underlying for each in results if type(each) is PoolTaskError)
        self._value = results[0] if self._is_single else results
        on_success, on_error = self._callbacks
        callback, argument = (on_success, self._value) if self._error is None else (on_error, self._error)
        try:
            if callback is not None:
                callback(argument)
        except Exception:
            traceback.print_exc()
        self._is_ready = True
        self._latch.release()


class IMapIterator:
    """The results of `imap` or `imap_unordered`. A call that failed raises its exception in its turn.

    Until the pool is closed, the input is read only as results are asked for, so it may be endless.
    """

    def __init__(self, feed: _Feed, ordered: bool) -> None:
        self._feed = feed
        self._ordered = ordered
        self._opened = 0
        # The results of chunks that have arrived before their turn, by the position of that turn.
        self._early: dict[int, list[Any]] = {}
        self._results: deque[Any] = deque()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Any:
        return self.next()

    def next(self, timeout: float | None = None) -> Any:
        """Returns the next result. Raises `TimeoutError` if there is none within `timeout` seconds."""
        deadline = None if timeout is None else time.monotonic() + timeout
        while not self._results:
            if self._opened == self._feed.total:
                raise StopIteration
            if self._opened in self._early:
                self._results.extend(self._early.pop(self._opened))
                self._opened += 1
            else:
                self._receive_chunk(None if deadline is None else max(0, deadline - time.monotonic()))
        if type(result := self._results.popleft()) is PoolTaskError:
            raise result.underlying
        return result

    def _receive_chunk(self, timeout: float | None) -> None:
        if timeout is None and self._feed.arrivals.empty() and not self._feed.processes.can_wait():
            raise cannot_wait()
        try:
            arrival = self._feed.arrivals.get(timeout=CHECK_SECONDS if timeout is None else min(timeout, CHECK_SECONDS))
        except queue.Empty:
            self._feed.processes.check_reach(self._feed.arrivals)
            if timeout is not None and timeout <= CHECK_SECONDS:
                raise TimeoutError from None
            return
        if arrival is not None:
            index, results = arrival
            self._early[index if self._ordered else self._opened] = results
            self._feed.submit_chunk()


class _Feed:
    """Submits the input of one `imap`, a chunk at a time. The pool keeps it until the input has ended."""

    def __init__(self, processes: Processes, function: Outgoing, chunks: Iterator[list[Any]], unfinished: set[_Feed]):
        # Each chunk's position and results arrive here, and `None` arrives once `total` is known.
        self.arrivals: queue.SimpleQueue[tuple[int, list[Any]] | None] = queue.SimpleQueue()
        self.total: int | None = None
        self.processes, self._function, self._chunks, self._unfinished = processes, function, chunks, unfinished
        self._saved = treadle.put(function)
        self._submitted = 0
        self._lock = threading.Lock()
        self._is_running_ahead = False
        unfinished.add(self)
        for _ in range(processes.size):
            self.submit_chunk()

    def submit_chunk(self) -> None:
        if not self._is_running_ahead:
            self._submit_next()

    def submit_the_rest(self, is_wanted: Callable[[], bool]) -> None:
        self._is_running_ahead = True
        while self.total is None and is_wanted():
            self.processes.wait_for_room()
            self._submit_next()
        self._is_running_ahead = False
        self._submit_next()  # After `terminate`, this failing chunk tells the reader that the rest will not come.

    def _submit_next(self) -> None:
        with self.processes.marking_thread(is_in_step=False), self._lock:
            if self.total is not None:
                return
            index, arrivals = self._submitted, self.arrivals
            try:
                items = next(self._chunks, None)
            except Exception as error:
                self._submitted += 1
                arrivals.put((index, [PoolTaskError(error)]))
                items = None
            if items is None:
                self.total = self._submitted
                self._unfinished.discard(self)
                arrivals.put(None)
                return
            self._submitted += 1
            sent = self._function.items(items)
            chunk = Chunk(self._saved, sent, len(items), False, lambda done: arrivals.put((index, done)), arrivals)
            # The input may change these items to make the next ones.
            if (saved := _saved(chunk, sent)) is None:
                return
            chunk.items = saved
        self.processes.submit(chunk)


class Pool:
    """A pool of `processes` actors, with the methods of `multiprocessing.Pool`. The default is one for each CPU.

    Each actor first calls `initializer(*initargs)`, and is replaced after `maxtasksperchild` chunks of work.
    `ray_remote_args` are the actors' options. `context` is ignored, since the nodes start the processes.
    They start in this process's present folder, unless they have a `working_dir`, and are given the environment
    variables that it has changed since its job began.

    As after a fork, the script has its globals as they are now, and each process keeps its own changes. A lambda, a
    local function or a later definition, and whatever that calls, also sees the script's globals that have changed
    since, except those that the initializer has set. A global that cannot be pickled raises `SerializationError` where
    it is used.

    Modules are imported afresh. If one of the program's own then differs from this process's, `Pool` raises
    `UnsupportedError`, unless the initializer assigns the same value. `fresh_imports` lists the modules and globals
    that may differ, such as `["models", "config.STARTED"]`, or is `True` for all.

    Under a main guard, each process runs again what the script's top level does to libraries. A function that may skip
    a library's set-up because this process has run it raises `SerializationError`, unless `fresh_imports` lists that
    library.

    If this process has no cluster yet, the pool connects to `ray_address`, or to the cluster that `init` would find. If
    there is none, the pool starts a node with `processes` CPUs.
    """

    def __init__(
        self,
        processes: int | None = None,
        initializer: Function | None = None,
        initargs: Iterable[Any] | None = None,
        maxtasksperchild: int | None = None,
        context: object = None,
        ray_address: str | None = None,
        ray_remote_args: Mapping[str, Any] | None = None,
        *,
        fresh_imports: bool | Collection[str] = False,
    ) -> None:
        if processes is not None and processes < 1:
            raise ValueError(f"A pool needs at least one process, not {processes}.")
        _connect(ray_address, processes)
        cpus = int(treadle.cluster_resources().get("CPU", 0))
        size = processes or max(cpus, 1)
        if size > cpus:
            raise ValueError(f"A pool of {size} processes needs as many CPUs, but the cluster has {cpus}.")
        actor_class: Any = POOL_ACTOR.options(**(ray_remote_args or {}))
        own_variables = ((ray_remote_args or {}).get("runtime_env") or {}).get("env_vars") or ()
        drift = Drift.of_this_process(ignored=own_variables)
        initargs, modules = tuple(initargs or ()), DriversModules(fresh_imports)
        while True:
            self._snapshot = Snapshot(initializer, initargs, modules)
            start = partial(_start_process, actor_class, drift, self._snapshot)
            self._processes = Processes(size, maxtasksperchild or None, start)
            if not modules.learn((it.differing, it.missing) for it in self._processes.starts):
                break
            # The script holds an object that the processes' modules have otherwise, so they need a copy after all.
            self._processes.kill()
        if refusal := next((it.refusal for it in self._processes.starts if it.refusal), None):
            self.terminate()
            raise refusal
        self._feeds: set[_Feed] = set()
        self._closer = DaemonThread(self._finish_feeds, "treadle-pool-closer")
        self._callback_lock = threading.RLock()
        self._is_open = True
        self._is_terminated = False

    def __reduce__(self) -> NoReturn:
        raise SerializationError("A pool cannot be pickled or passed to another process.")

    def __enter__(self) -> Self:
        self._check_open()
        return self

    def __exit__(self, *_exception: object) -> None:
        self.terminate()

    def apply(self, func: Function, args: Iterable[Any] | None = None, kwargs: Mapping[str, Any] | None = None) -> Any:
        """Returns `func(*args, **kwargs)`, computed in one of the pool's processes."""
        return self.apply_async(func, args, kwargs).get()

    def apply_async(
        self,
        func: Function,
        args: Iterable[Any] | None = None,
        kwargs: Mapping[str, Any] | None = None,
        callback: Callback | None = None,
        error_callback: Callback | None = None,
    ) -> AsyncResult:
        """Starts `func(*args, **kwargs)`. Later, `callback` gets its result, or `error_callback` its exception."""
        self._check_open()
        result = AsyncResult(self._processes, 1, True, *self._one_at_a_time(callback, error_callback))
        function = Outgoing(self._snapshot, partial(func, **kwargs) if kwargs else func)
        chunk = Chunk(function, function.items([tuple(args or ())]), 1, True, partial(result._set_chunk, 0), result)
        # A lambda is to see the globals as they are now, however long the call waits for a process.
        if (saved := _saved(chunk, function)) is not None:
            chunk.function = saved
            self._processes.submit(chunk)
        return result

    def map(self, func: Function, iterable: Iterable[Any], chunksize: int | None = None) -> list[Any]:
        """Returns `func(item)` for each item, in order. A process is sent `chunksize` items at a time."""
        return list(self.map_async(func, iterable, chunksize).get())

    def map_async(
        self,
        func: Function,
        iterable: Iterable[Any],
        chunksize: int | None = None,
        callback: Callback | None = None,
        error_callback: Callback | None = None,
    ) -> AsyncResult:
        """Starts a `map`. Later, `callback` gets the list of results, or `error_callback` the first exception."""
        return self._map(func, iterable, False, chunksize, callback, error_callback)

    def starmap(self, func: Function, iterable: Iterable[Iterable[Any]], chunksize: int | None = None) -> list[Any]:
        """Returns `func(*item)` for each item, in order."""
        return list(self.starmap_async(func, iterable, chunksize=chunksize).get())

    def starmap_async(
        self,
        func: Function,
        iterable: Iterable[Iterable[Any]],
        callback: Callback | None = None,
        error_callback: Callback | None = None,
        *,
        chunksize: int | None = None,
    ) -> AsyncResult:
        """Starts a `starmap`. The callbacks are those of `map_async`."""
        return self._map(func, iterable, True, chunksize, callback, error_callback)

    def imap(self, func: Function, iterable: Iterable[Any], chunksize: int | None = 1) -> IMapIterator:
        """Returns an iterator over `func(item)` for each item, in order. The items are read only as they are needed."""
        return self._imap(func, iterable, chunksize, ordered=True)

    def imap_unordered(self, func: Function, iterable: Iterable[Any], chunksize: int | None = 1) -> IMapIterator:
        """Does the same as `imap`, but gives the results in the order in which they become ready."""
        return self._imap(func, iterable, chunksize, ordered=False)

    def close(self) -> None:
        """Refuses further work. The processes end when the work that was submitted is done."""
        if self._is_open:
            self._is_open = False
            self._closer.start()

    def terminate(self) -> None:
        """Refuses further work, and kills the processes. Unfinished calls fail with `ActorDiedError`."""
        self._is_open, self._is_terminated = False, True
        self._processes.kill()
        self._snapshot.release()

    def join(self) -> None:
        """Waits until the work that was submitted has ended. Call `close` or `terminate` first.

        After `close`, it also waits for each process's `multiprocessing.util.Finalize` handlers, and up to 20 s each
        for its executors, children and threads. After an `ObjectLostError` that is not final, call it again.
        """
        if self._is_open:
            raise ValueError("Pool is still running")
        if not self._processes.can_wait_until_idle():
            if self._is_terminated:
                return
            raise cannot_wait()
        if not self._is_terminated:
            self._closer.join()
        self._processes.wait_until_idle()
        if not self._is_terminated:
            self._processes.wait_until_finished()
            self._snapshot.release()

    def _finish_feeds(self) -> None:
        for feed in list(self._feeds):
            feed.submit_the_rest(lambda: not self._is_terminated)
        self._processes.stop_when_idle()

    def _one_at_a_time(self, *callbacks: Callback | None) -> list[Callback | None]:
        """The standard pool calls all its callbacks from one thread, so programs do not guard what these change."""

        def call(callback: Callback, value: object) -> None:
            with self._callback_lock:
                callback(value)

        return [None if callback is None else partial(call, callback) for callback in callbacks]

    def _map(
        self, func: Function, iterable: Iterable[Any], unpack: bool, chunksize: int | None, *callbacks: Callback | None
    ) -> AsyncResult:
        self._check_open()
        items = list(iterable)
        chunks = list(_in_chunks(iter(items), self._chunk_size(items, chunksize)))
        saved = treadle.put(function := Outgoing(self._snapshot, func))
        result = AsyncResult(self._processes, len(chunks), False, *self._one_at_a_time(*callbacks))
        for index, chunk in enumerate(chunks):
            sent, on_done = function.items(chunk), partial(result._set_chunk, index)
            self._processes.submit(Chunk(saved, sent, len(chunk), unpack, on_done, result))
        return result

    def _imap(self, func: Function, iterable: Iterable[Any], chunksize: int | None, ordered: bool) -> IMapIterator:
        self._check_open()
        chunks = _in_chunks(iter(iterable), self._chunk_size(iterable, chunksize))
        return IMapIterator(_Feed(self._processes, Outgoing(self._snapshot, func), chunks, self._feeds), ordered)

    def _chunk_size(self, items: Iterable[Any], requested: int | None) -> int:
        if requested is None:
            count = len(items) if isinstance(items, Sized) else 0
            return max(1, math.ceil(count / (self._processes.size * _DEFAULT_CHUNKS_PER_PROCESS)))
        if requested < 1:
            raise ValueError(f"chunksize must be at least 1, not {requested}.")
        return requested

    def _check_open(self) -> None:
        if not self._is_open:
            raise ValueError("Pool not running")


def _start_process(actor_class: Any, drift: Drift, snapshot: Snapshot) -> Any:
    return actor_class.remote(drift, snapshot.catalog)


def _saved(chunk: Chunk, value: Outgoing) -> Outgoing | treadle.ObjectRef[Any] | None:
    """Stores a part of the chunk as it is now, or else fails the chunk and returns `None`."""
    try:
        return treadle.put(value) if treadle.is_initialized() else value  # With no job, `put` would start one.
    except BaseException as error:
        chunk.on_done(chunk.failed(error))
        if isinstance(error, Exception):
            return None
        raise


def _in_chunks(items: Iterator[Any], size: int) -> Iterator[list[Any]]:
    while chunk := list(itertools.islice(items, size)):
        yield chunk


def _connect(address: str | None, cpus: int | None) -> None:
    if treadle.is_initialized():
        return
    address = address or os.environ.get("TREADLE_ADDRESS")
    if not address:
        with contextlib.suppress(ClusterUnreachableError):
            treadle.init("auto")
    elif address != "local":
        treadle.init(address)
    if not treadle.is_initialized():
        treadle.init("local", num_cpus=cpus)
