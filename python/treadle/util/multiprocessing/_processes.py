"""The actors of a `Pool`, and the queue of chunks that wait for them.

A chunk is a list of items for one function. Each chunk goes to the actor that has the least to do, so a slow chunk
holds up at most one other. Every chunk's callback is called exactly once, even if its actor dies. A chunk never runs
twice. The pool's public rules, such as what may be submitted when, are left to `pool`.
"""

from __future__ import annotations

import contextlib
import multiprocessing.pool
import threading
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import treadle
from treadle._objects.callbacks import when_ready
from treadle.exceptions import ActorDiedError, RayActorError, RayError
from treadle.util.multiprocessing._globals import keep_globals_between_calls

# An actor is sent its next chunk while it works on one, so that it does not idle for a round trip in between.
_CHUNKS_PER_ACTOR = 2


class PoolTaskError(Exception):
    """Stands in a list of results for a call that failed. `underlying` is that call's exception."""

    def __init__(self, underlying: BaseException) -> None:
        super().__init__(underlying)
        self.underlying = underlying


class Chunk(NamedTuple):
    function: Any  # A function, or a ref to one.
    items: list[Any]
    unpack: bool  # Whether each item is a list of arguments, as in `starmap`.
    on_done: Callable[[list[Any]], object]

    def failed(self, error: Exception) -> list[PoolTaskError]:
        return [PoolTaskError(error)] * len(self.items)


class PoolActor:
    def __init__(self, start: list[treadle.ObjectRef[Any]]) -> None:
        """`start` holds a ref to the initializer and its arguments, which must not be unpickled before this runs."""
        keep_globals_between_calls()
        initializer, initargs = treadle.get(start[0])
        if initializer is not None:
            initializer(*initargs)

    def run(self, function: Callable[..., object], items: list[Any], unpack: bool) -> list[object]:
        results = []
        for item in items:
            try:
                results.append(function(*item) if unpack else function(item))
            except Exception as error:
                # This wrapper is unpickled as the error itself, with the text of the remote traceback as its cause.
                traced = multiprocessing.pool.ExceptionWithTraceback(error, error.__traceback__)  # type: ignore[attr-defined]
                results.append(PoolTaskError(traced))
        return results


# As in Ray, these actors hold no CPU, so a function that runs in a pool can itself use tasks or another pool.
POOL_ACTOR = treadle.remote(num_cpus=0, scheduling_strategy="SPREAD")(PoolActor)


@dataclass(eq=False)
class _Process:
    actor: Any
    chunks_sent: int = 0
    chunks_unfinished: int = 0


class Processes:
    """Keeps up to `size` actors. An actor that has died, or has had `most_chunks` chunks, is replaced when needed."""

    def __init__(self, size: int, most_chunks: int | None, start_actor: Callable[[], Any]) -> None:
        self.size = size
        self._most_chunks = most_chunks
        self._start_actor = start_actor
        self._changed = threading.Condition()
        self._processes = [_Process(start_actor()) for _ in range(size)]
        self._queued: deque[Chunk] = deque()
        # The number of chunks that have been submitted, and whose callbacks have not yet returned.
        self._unfinished = 0
        self._stop_when_idle = False
        self._killed = False
        treadle.get([process.actor.__ray_ready__.remote() for process in self._processes])

    def submit(self, chunk: Chunk) -> None:
        with self._changed:
            self._queued.append(chunk)
            self._unfinished += 1
        self._send_queued()

    def stop_when_idle(self) -> None:
        """Lets the actors end once no chunk is unfinished. A chunk that is submitted later starts an actor again."""
        with self._changed:
            self._stop_when_idle = True
            if not self._unfinished:
                self._processes.clear()

    def kill(self) -> None:
        """Kills the actors, and fails every chunk that is unfinished or is submitted later."""
        with self._changed:
            self._killed = True
            processes, self._processes = self._processes, []
        for process in processes:
            with contextlib.suppress(RayError):  # The job has ended, and the actor with it.
                treadle.kill(process.actor)
        self._send_queued()

    def wait_until_idle(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._unfinished)

    def wait_for_room(self) -> None:
        """Returns once no chunk is waiting for an actor."""
        with self._changed:
            self._changed.wait_for(lambda: not self._queued)

    def _send_queued(self) -> None:
        unsendable = []
        with self._changed:
            while self._queued:
                try:
                    if (process := self._process_with_room()) is None:
                        break
                    self._send(self._queued[0], process)
                except Exception as error:
                    unsendable.append((self._queued[0], error))
                self._queued.popleft()
            self._changed.notify_all()
        for chunk, reason in unsendable:
            self._finish(chunk, chunk.failed(reason))

    def _process_with_room(self) -> _Process | None:
        if self._killed:
            raise ActorDiedError("The pool was terminated before this call started.")
        if len(self._processes) < self.size:
            self._processes.append(_Process(self._start_actor()))
        usable = [process for process in self._processes if process.chunks_sent != self._most_chunks]
        process = min(usable, key=lambda each: (each.chunks_unfinished, each.chunks_sent), default=None)
        return process if process and process.chunks_unfinished < _CHUNKS_PER_ACTOR else None

    def _send(self, chunk: Chunk, process: _Process) -> None:
        ref = process.actor.run.remote(chunk.function, chunk.items, chunk.unpack)
        when_ready(ref, partial(self._on_ready, chunk, process, ref))
        process.chunks_sent += 1
        process.chunks_unfinished += 1

    def _on_ready(self, chunk: Chunk, process: _Process, ref: treadle.ObjectRef[list[Any]], _error: object) -> None:
        has_died = False
        try:
            results = treadle.get(ref)
        except Exception as error:
            results, has_died = chunk.failed(error), isinstance(error, RayActorError)
        with self._changed:
            process.chunks_unfinished -= 1
            is_used_up = process.chunks_sent == self._most_chunks and not process.chunks_unfinished
            if (has_died or is_used_up) and process in self._processes:
                self._processes.remove(process)  # The actor ends when its handle is dropped.
        self._send_queued()
        self._finish(chunk, results)

    def _finish(self, chunk: Chunk, results: list[Any]) -> None:
        try:
            chunk.on_done(results)
        finally:
            with self._changed:
                self._unfinished -= 1
                if not self._unfinished:
                    self._changed.notify_all()
                    if self._stop_when_idle:
                        self._processes.clear()
