"""Keeps an actor's instance in its worker, and decides on which thread each call runs."""

from __future__ import annotations

import os
import queue
import threading
import traceback
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, Any

from treadle._interface import BUILT_IN
from treadle._templates import details_of

if TYPE_CHECKING:
    from treadle._native import Task


class ActorHost:
    """Runs one call at a time, on the main thread."""

    def __init__(self, cls: Callable[..., object]) -> None:
        self._class = cls
        self._instance: object = None
        self._names: dict[bytes, str] = {}

    def construct(self, /, *args: Any, **kwargs: Any) -> None:
        self._instance = self._class(*args, **kwargs)

    def dispatch(self, task: Task) -> Callable[..., object] | None:
        """What the main thread should call for this task, or `None` if the task was handed to another thread."""
        return self._method(task)

    def cancel(self, task_id: str) -> None:
        """Only a coroutine can be interrupted."""

    def close(self) -> None:
        """The actor is ending in good order."""
        instance, self._instance = self._instance, None
        if clean_up := getattr(instance, "__ray_shutdown__", None):
            self._clean_up(clean_up)

    def _clean_up(self, method: Callable[[], object]) -> None:
        method()

    def _method(self, task: Task) -> Callable[..., Any]:
        name = self._names.get(task.function_id) or self._names.setdefault(task.function_id, details_of(task).method)
        if name in BUILT_IN and not hasattr(type(self._instance), name):
            return partial(BUILT_IN[name], self._instance)
        method: Callable[..., Any] = getattr(self._instance, name)
        return method


class ThreadedHost(ActorHost):
    """Runs calls on up to `concurrency` threads, which are started as they are needed."""

    def __init__(self, cls: Callable[..., object], concurrency: int) -> None:
        super().__init__(cls)
        self._calls: queue.SimpleQueue[tuple[Task, Callable[..., object]]] = queue.SimpleQueue()
        self._unstarted = concurrency
        self._idle = threading.Semaphore(0)

    def dispatch(self, task: Task) -> None:
        self._calls.put((task, self._method(task)))
        if self._unstarted and not self._idle.acquire(blocking=False):
            self._unstarted -= 1
            threading.Thread(target=self._run_calls, name="treadle-actor", daemon=True).start()

    def _run_calls(self) -> None:
        try:
            while True:
                task, method = self._calls.get()
                task.run(method)
                del task, method
                if self._unstarted:
                    self._idle.release()
        except BaseException:
            abandon()


def abandon() -> None:
    """A call could not be ended, so its caller would wait for ever. The worker's death tells it."""
    traceback.print_exc()
    os._exit(1)
