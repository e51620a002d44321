"""Hosts an actor that has `async def` methods. This module is imported on first use, since asyncio is slow to load."""

from __future__ import annotations

import asyncio
import concurrent.futures
import inspect
import threading
from collections.abc import AsyncIterable, Callable
from functools import partial
from typing import TYPE_CHECKING, Any

from treadle._serialization.definitions.class_updates import end_call
from treadle._session import current
from treadle._worker.actor_host import ActorHost, crash_worker
from treadle._worker.generators import wait_for_room
from treadle._worker.left_work import ACTORS_THREAD

if TYPE_CHECKING:
    from treadle._native import Task

# The rest of a worker's winding down must not wait for ever for a coroutine that will not end.
_CANCEL_WITHIN_SECONDS = 3


class AsyncHost(ActorHost):
    """Runs each method, async or not, on its concurrency group's event loop. The constructor runs on the first loop."""

    has_threads = True

    def __init__(self, cls: Callable[..., object], groups: int) -> None:
        super().__init__(cls)
        self._loops = [asyncio.new_event_loop() for _ in range(groups)]
        self._calls: dict[str, asyncio.Task[None]] = {}
        for loop in self._loops:
            threading.Thread(target=_run_loop, args=[loop], name=ACTORS_THREAD, daemon=True).start()

    def construct(self, /, *args: Any, **kwargs: Any) -> None:
        asynchronous = inspect.iscoroutinefunction(self._class.__init__)
        self._on_loop(partial(self._construct_awaiting if asynchronous else super().construct, *args, **kwargs))

    async def _construct_awaiting(self, /, *args: Any, **kwargs: Any) -> None:
        instance = self._class.__new__(self._class, *args, **kwargs)
        await instance.__init__(*args, **kwargs)
        self._set_instance(instance)

    def dispatch(self, task: Task) -> None:
        self._loops[task.concurrency_group].call_soon_threadsafe(self._start, task)

    def cancel(self, task_id: str) -> None:
        # The call may not have reached its loop yet, so every loop is asked.
        for loop in self._loops:
            loop.call_soon_threadsafe(self._interrupt, task_id)

    def close(self) -> None:
        """Also ends the actor's own asyncio tasks, as `asyncio.run` would, so that their `finally` blocks run."""
        try:
            super().close()
        finally:
            endings = [asyncio.run_coroutine_threadsafe(_end_other_tasks(), loop) for loop in self._loops]
            concurrent.futures.wait(endings, _CANCEL_WITHIN_SECONDS)

    def _clean_up(self, method: Callable[[], object]) -> None:
        self._on_loop(method)

    def _on_loop(self, function: Callable[[], object]) -> None:
        """Runs `function` on the first event loop, awaits a coroutine that it returns, and raises its error here."""

        async def attempt() -> BaseException | None:
            try:
                if inspect.iscoroutine(result := function()):
                    await result
            except BaseException as error:  # A `SystemExit` that escaped would stop the loop.
                return error
            return None

        if (error := asyncio.run_coroutine_threadsafe(attempt(), self._loops[0]).result()) is not None:
            raise error

    def _start(self, task: Task) -> None:
        call = self._calls[task.id] = asyncio.create_task(self._serve(task))
        call.add_done_callback(partial(self._forget, task))

    def _forget(self, task: Task, call: asyncio.Task[None]) -> None:
        end_call(task)
        if self._calls.get(task.id) is call:  # If not, a retry of the task has taken its place.
            del self._calls[task.id]
        if call.cancelled():  # The call was cancelled before it began, so `_serve` never ran to end the task.
            try:
                task.fail(asyncio.CancelledError())
            except BaseException:
                crash_worker()

    def _interrupt(self, task_id: str) -> None:
        if (call := self._calls.get(task_id)) and call.get_loop() is asyncio.get_running_loop():
            call.cancel()

    async def _serve(self, task: Task) -> None:
        current.task_of_coroutine.set(task)
        try:
            try:
                result = await self._call(task)
            except BaseException as error:
                task.fail(error)
            else:
                task.finish(result)
        except BaseException:
            crash_worker()

    async def _call(self, task: Task) -> object:
        if task.cancelled:
            raise asyncio.CancelledError
        if current.actor_is_exiting:  # The call was already waiting for the loop when the actor asked to end.
            raise current.ActorExit
        method = self._method(task)
        args, kwargs = task.arguments()
        result = method(*args, **kwargs)
        if inspect.iscoroutine(result):
            result = await result
        if not task.streams:
            if inspect.isasyncgen(result):
                raise TypeError(
                    f"{task.name} is an async generator, so it can only stream. Give it num_returns='streaming', "
                    "or have it return a tuple."
                )
            return result
        if isinstance(result, AsyncIterable):
            async for item in result:
                task.yield_item(item)
                # The generator may never await, so the loop is given a turn to run other calls and to deliver a
                # cancellation.
                await asyncio.sleep(0)
                await wait_for_room(task.keep_pace_with_node)
        else:
            for item in result:  # Like any plain method, a plain generator runs with no other call in between.
                task.yield_item(item)
                task.keep_pace_with_node(block=True)
        return None


async def _end_other_tasks() -> None:
    others = asyncio.all_tasks() - {asyncio.current_task()}
    for task in others:
        task.cancel()
    await asyncio.gather(*others, return_exceptions=True)
    await asyncio.get_running_loop().shutdown_asyncgens()


def _run_loop(loop: asyncio.AbstractEventLoop) -> None:
    asyncio.set_event_loop(loop)
    try:
        while True:  # The actor's own code may stop the loop, and later calls still need it.
            loop.run_forever()
    except BaseException:
        crash_worker()
