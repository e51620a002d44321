"""The actors of a `Pool`, and the queue of chunks that wait for them.

A chunk is a list of items for one function. Each chunk goes to the actor that has the least to do, so a slow chunk
holds up at most one other. Every chunk's callback is called exactly once, even if its actor dies. A chunk never runs
twice. The pool's public rules, such as what may be submitted when, are left to `pool`.

A finalizer or a signal handler may call the pool in the middle of any step here. It may submit work or end the pool.
It may not wait for the pool, because the step that it has interrupted cannot go on until it returns.
"""

from __future__ import annotations

import contextlib
import multiprocessing.pool
import multiprocessing.util
import os
import threading
import time
import traceback
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple

import treadle
from treadle import _native
from treadle._modules import pinning
from treadle._objects.callbacks import when_ready
from treadle._objects.resumable import is_transient
from treadle._runtime_env.drift import Drift
from treadle._session import lifecycle
from treadle._worker.wind_down import finish_pools, join_threads, run_for_limited_time
from treadle.exceptions import (
    ActorDiedError,
    RayActorError,
    RayError,
    RaySystemError,
    SerializationError,
    TaskInterruptedError,
    UnsupportedError,
)
from treadle.util.multiprocessing._fingerprints import Path
from treadle.util.multiprocessing._globals import Globals
from treadle.util.multiprocessing._parcels import Message
from treadle.util.multiprocessing._snapshot import Outgoing

# An actor is sent its next chunk while it works on one, so that it does not idle for a round trip in between.
_CHUNKS_PER_ACTOR = 2
# Results that are out of reach are asked for this often. Whoever waits for them looks for the error twice as often.
_ASK_AGAIN_SECONDS = 0.5
CHECK_SECONDS = _ASK_AGAIN_SECONDS / 2


class PoolTaskError(Exception):
    """Stands in a list of results for a call that failed. `underlying` is that call's exception."""

    def __init__(self, underlying: BaseException) -> None:
        super().__init__(underlying)
        self.underlying = underlying


@dataclass(eq=False)
class Chunk:
    function: Outgoing | treadle.ObjectRef[Any]
    items: Outgoing | treadle.ObjectRef[Any]  # A ref has the items as they were, if they may have changed since.
    size: int
    unpack: bool  # Whether each item is a list of arguments, as in `starmap`.
    on_done: Callable[[list[Any]], object]
    reader: object  # What waits for the results.

    def failed(self, error: BaseException) -> list[PoolTaskError]:
        return [PoolTaskError(error)] * self.size


def _as_outcome(error: Exception) -> Exception:
    """A call is not run again, so its error must not tell the caller to ask again."""
    if not is_transient(error):
        return error
    return TaskInterruptedError("Pool", "".join(traceback.format_exception(error)), error, os.getpid())


class Start(NamedTuple):
    """How a process has found the program's own modules."""

    differing: list[Path]
    missing: set[str]
    refusal: Exception | None


class PoolActor:
    def __init__(self, drift: Drift, catalog: Any) -> None:
        pinning.stop_following()
        drift.apply()
        self._globals = Globals(catalog)
        # The refusal is kept, because an error of a constructor would reach the caller only as the actor's death.
        self._refusal: Exception | None = None
        try:
            if self._globals.modules.lacks_any(catalog.used):
                raise UnsupportedError(
                    "The script holds an object of a module that this process lacks, or has otherwise."
                )
            self._globals.initialize()
            self._globals.modules.watch_imports()
        except (UnsupportedError, SerializationError) as error:
            self._refusal = error

    def start(self) -> Start:
        return Start(self._globals.modules.differing, self._globals.modules.missing, self._refusal)

    def run(self, sent_function: Message, sent_items: Message, unpack: bool, _probe: object) -> object:
        if self._refusal:
            raise self._refusal
        function, items = self._globals.open(sent_function, sent_items)
        results = []
        for item in items:
            try:
                results.append(function(*item) if unpack else function(item))
            except Exception as error:
                why = self._globals.explained(error)
                # This wrapper is unpickled as the error itself, with the text of the remote traceback as its cause.
                traced = multiprocessing.pool.ExceptionWithTraceback(_as_outcome(why), error.__traceback__)  # type: ignore[attr-defined]
                results.append(PoolTaskError(traced))
        return self._globals.outgoing(results)

    def finish(self) -> None:
        """Does what a standard pool's process does as it exits. This is a call, so that `join` can wait for it."""
        util: Any = multiprocessing.util
        if all(child.daemon for child in multiprocessing.active_children()):
            util._exit_function()
        else:
            # An executor must stop its processes before the handlers close its queues. Another child may never end.
            if _has_late_handler():
                finish_pools()
            else:
                run_for_limited_time(finish_pools)
            util._run_finalizers(0)
            util._exiting = True  # Nothing must wait for the children again.
            if _has_late_handler():
                _end_children()  # The handler may publish what the children write.
            else:
                run_for_limited_time(_end_children)
            util._run_finalizers()  # A handler may use what belongs to this thread, such as a SQLite connection.
        join_threads()


def _has_late_handler() -> bool:
    """Whether the program has a handler that must run after the children have ended. The library's own do not count."""
    util: Any = multiprocessing.util
    return any(
        (priority or 0) < 0 and not str(getattr(handler._callback, "__module__", "")).startswith("multiprocessing.")
        for (priority, _), handler in util._finalizer_registry.copy().items()
    )


def _end_children() -> None:
    children = multiprocessing.active_children()
    for child in children:
        if child.daemon:
            child.terminate()
    for child in children:
        child.join()


# As in Ray, these actors hold no CPU, so a function that runs in a pool can itself use tasks or another pool.
POOL_ACTOR = treadle.remote(num_cpus=0, scheduling_strategy="SPREAD")(PoolActor)


@dataclass(eq=False)
class _Process:
    actor: Any
    has_answered: bool = False
    chunks_sent: int = 0
    unfinished: list[Chunk] = field(default_factory=list)
    # An empty call that was made when the process last stopped being idle. It is an input of the chunks that follow, so
    # if it fails they are sure not to have run.
    probe: treadle.ObjectRef[Any] | None = None


class _ThreadState(threading.local):
    is_in_step = False  # The thread has a chunk in hand, on which no other thread can work.
    is_awaited = False  # The thread is running a callback or reading an input, for which `join` would wait.


class Processes:
    """Keeps up to `size` actors. An actor that has died, or has had `most_chunks` chunks, is replaced when needed."""

    def __init__(self, size: int, most_chunks: int | None, start_actor: Callable[[], Any]) -> None:
        self.size = size
        self._most_chunks = most_chunks
        self._start_actor = start_actor
        self._changed = threading.Condition()
        self._processes = [_Process(start_actor(), has_answered=True) for _ in range(size)]
        self._queued: deque[Chunk] = deque()
        # The chunks whose callbacks have not yet returned, each with a lock that whoever calls the callback takes.
        self._unfinished: dict[Chunk, threading.Lock] = {}
        self._out_of_reach: dict[Chunk, BaseException] = {}
        # The calls in which retired processes run their exit handlers. Each has its process if `kill` must end that.
        self._finishing: dict[treadle.ObjectRef[None], _Process | None] = {}
        self._is_sending = self._is_send_due = False
        self._this_thread = _ThreadState()
        self._stop_when_idle = False
        self._killed = False
        self.starts: list[Start] = treadle.get([process.actor.start.remote() for process in self._processes])

    def submit(self, chunk: Chunk) -> None:
        with self._changed:
            self._unfinished[chunk] = threading.Lock()
            self._queued.append(chunk)
        self._send_queued()

    def stop_when_idle(self) -> None:
        """Lets the actors end once no chunk is unfinished. A chunk that is submitted later starts an actor again."""
        with self._changed:
            self._stop_when_idle = True
            if not self._unfinished:
                self._retire(*self._processes)

    def kill(self) -> None:
        """Kills the actors, and fails every chunk that is unfinished or is submitted later."""
        with self._changed:
            self._killed = True
            processes, self._processes = self._processes, []
        for process in (*processes, *filter(None, self._finishing.copy().values())):
            with contextlib.suppress(RayError):  # The job has ended, and the actor with it.
                treadle.kill(process.actor)
        self._send_queued()

    def check_reach(self, reader: object) -> None:
        """Raises the error, which is not final, if results that `reader` waits for are out of reach just now."""
        for chunk, error in self._out_of_reach.copy().items():
            if chunk.reader is reader:
                raise error.with_traceback(None)

    def can_wait(self) -> bool:
        """Whether chunks can finish while this thread waits."""
        return not self._this_thread.is_in_step and not self._changed._is_owned()  # type: ignore[attr-defined]

    def can_wait_until_idle(self) -> bool:
        return self.can_wait() and not self._this_thread.is_awaited

    @contextlib.contextmanager
    def marking_thread(self, *, is_in_step: bool) -> Iterator[None]:
        """Marks this thread as one for which the pool's work is waiting."""
        state = self._this_thread
        before = state.is_in_step, state.is_awaited
        try:
            state.is_in_step, state.is_awaited = state.is_in_step or is_in_step, True
            yield
        finally:
            state.is_in_step, state.is_awaited = before

    def wait_until_idle(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._unfinished)

    def wait_until_finished(self) -> None:
        """Waits until the retired processes have run their exit handlers. Raises if one is out of reach just now."""
        for ref in self._finishing.copy():
            self._wait_for_finish(ref)

    def wait_for_room(self) -> None:
        """Returns once no chunk is waiting for an actor."""
        with self._changed:
            self._changed.wait_for(lambda: not self._queued)

    def _send_queued(self) -> None:
        unsendable: list[tuple[Chunk, BaseException]] = []
        try:
            with self._changed:
                # A call that has interrupted the sending leaves its own sending to the interrupted call.
                self._is_send_due = True
                while self._is_send_due and not self._is_sending:
                    try:
                        self._is_sending, self._is_send_due = True, False
                        self._send_while_there_is_room(unsendable)
                    finally:
                        self._is_sending = False
                self._changed.notify_all()
        finally:
            for chunk, reason in unsendable:
                self._finish(chunk, chunk.failed(reason))

    def _send_while_there_is_room(self, unsendable: list[tuple[Chunk, BaseException]]) -> None:
        while self._queued:
            chunk = self._queued[0]
            try:
                if (process := self._process_with_room()) is None:
                    return
                self._send(chunk, process)
            except BaseException as error:
                unsendable.append((chunk, error))
                self._queued.popleft()
                if not isinstance(error, Exception):
                    raise
            else:
                self._queued.popleft()

    def _process_with_room(self) -> _Process | None:
        if self._killed:
            raise ActorDiedError("The pool was terminated before this call started.")
        if len(self._processes) < self.size:
            self._processes.append(_Process(self._start_actor()))
        usable = [process for process in self._processes if process.chunks_sent != self._most_chunks]
        process = min(usable, key=lambda each: (len(each.unfinished), each.chunks_sent), default=None)
        return process if process and len(process.unfinished) < _CHUNKS_PER_ACTOR else None

    def _send(self, chunk: Chunk, process: _Process) -> None:
        if process.has_answered and not process.unfinished:
            process.probe = process.actor.__ray_ready__.remote()
        ref = process.actor.run.remote(chunk.function, chunk.items, chunk.unpack, process.probe)
        when_ready(ref, partial(self._on_ready, chunk, process, process.probe, ref))
        process.chunks_sent += 1
        process.unfinished.append(chunk)

    def _on_ready(
        self, chunk: Chunk, process: _Process, probe: Any, ref: treadle.ObjectRef[list[Any]], _error: object
    ) -> None:
        with self.marking_thread(is_in_step=True):
            results, error = _read(chunk, ref)
            has_not_run = isinstance(error, ActorDiedError) and probe and _native.failure_of(probe)
            with self._changed:
                if has_not_run:
                    self._queued.extendleft(reversed(process.unfinished))
                    process.unfinished.clear()
                else:
                    process.unfinished.remove(chunk)
                process.has_answered = True
                is_spent = process.chunks_sent == self._most_chunks and not process.unfinished
                if is_spent or isinstance(error, RayActorError):
                    self._retire(process)
            self._send_queued()
            if has_not_run:
                return
            while error and is_transient(error) and not self._killed:
                self._out_of_reach[chunk] = error
                time.sleep(_ASK_AGAIN_SECONDS)
                del self._out_of_reach[chunk]
                results, error = _read(chunk, ref)
        self._finish(chunk, results)

    def _finish(self, chunk: Chunk, results: list[Any]) -> None:
        # A chunk whose sending was interrupted has failed, and may yet be answered.
        if (claim := self._unfinished.get(chunk)) is None or not claim.acquire(blocking=False):
            return
        try:
            with self.marking_thread(is_in_step=False):
                chunk.on_done(results)
        finally:
            with self._changed:
                del self._unfinished[chunk]
                if not self._unfinished:
                    self._changed.notify_all()
                    if self._stop_when_idle:
                        self._retire(*self._processes)

    def _retire(self, *processes: _Process) -> None:
        """An actor ends when its handle is dropped and its calls are done."""
        for process in processes:
            # The process may have been removed already, or the job may have ended.
            with contextlib.suppress(ValueError, RayError):
                self._processes.remove(process)
                ref = process.actor.finish.remote()
                # A standard process that has been replaced has already run its handlers, so those are left to finish.
                self._finishing[ref] = process if self._stop_when_idle and not self._unfinished else None
                when_ready(ref, partial(self._on_finished, ref, lifecycle.await_at_shutdown(ref)))

    def _on_finished(self, ref: treadle.ObjectRef[None], stop_awaiting: Callable[[], None], _error: object) -> None:
        stop_awaiting()
        with contextlib.suppress(RayError):
            self._wait_for_finish(ref)

    def _wait_for_finish(self, ref: treadle.ObjectRef[None]) -> None:
        try:
            treadle.get(ref)
        except RayError as error:
            if is_transient(error):
                raise
        self._finishing.pop(ref, None)


def _read(chunk: Chunk, ref: treadle.ObjectRef[list[Any]]) -> tuple[list[Any], BaseException | None]:
    try:
        return treadle.get(ref), None
    except BaseException as error:  # Unpickling runs the results' own code, which may raise anything.
        return chunk.failed(error), error


def cannot_wait() -> RaySystemError:
    return RaySystemError(
        "This call would wait for ever, because it was made from a finalizer, a signal handler, a callback or an input "
        "for which the pool is itself waiting. The pool's work goes on, so wait for it later."
    )
