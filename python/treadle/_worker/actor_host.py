"""Keeps an actor's instance in its worker, and decides on which thread each call runs."""

from __future__ import annotations

import inspect
import os
import queue
import threading
import traceback
import types
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, Any

from treadle._submission.actor_interface import BUILT_IN, is_method
from treadle._submission.templates import details_of

if TYPE_CHECKING:
    from treadle._native import Task


class ActorHost:
    """Runs one call at a time, on the main thread."""

    def __init__(self, cls: Callable[..., object]) -> None:
        self._class = _private_subclass(cls)
        self._instance: object = None
        self._methods: dict[str, Callable[..., Any]] = {}
        self._names: dict[bytes, str] = {}

    def construct(self, /, *args: Any, **kwargs: Any) -> None:
        self._adopt(self._class(*args, **kwargs))

    def _adopt(self, instance: object) -> None:
        """Binds the class's methods once, so that no attribute of the instance can hide one from its callers."""
        view = super(self._class, instance) if isinstance(instance, self._class) else instance
        self._instance = instance
        self._methods = {name: partial(function, instance) for name, function in BUILT_IN.items()}
        members = inspect.getmembers(self._class, is_method)
        self._methods |= {name: getattr(view, name) for name, _ in members if hasattr(view, name)}

    def dispatch(self, task: Task) -> Callable[..., object] | None:
        """What the main thread should call for this task, or `None` if the task was handed to another thread."""
        return self._method(task)

    def cancel(self, task_id: str) -> None:
        """Only a coroutine can be interrupted."""

    def close(self) -> None:
        """The actor is ending in good order."""
        instance, self._instance, self._methods = self._instance, None, {}
        if clean_up := getattr(instance, "__ray_shutdown__", None):
            self._clean_up(clean_up)

    def _clean_up(self, method: Callable[[], object]) -> None:
        method()

    def _method(self, task: Task) -> Callable[..., Any]:
        name = self._names.get(task.function_id) or self._names.setdefault(task.function_id, details_of(task).method)
        if name not in self._methods:
            raise AttributeError(f"The class {self._class.__name__} on this node has no method '{name}'.")
        return self._methods[name]


def _private_subclass(cls: Any) -> type[Any]:
    """Unpickling an argument that carries a class resets that class's attributes. This one's are out of its reach."""
    names = {"__module__": cls.__module__, "__qualname__": cls.__qualname__, "__doc__": cls.__doc__}
    return types.new_class(cls.__name__, (cls,), exec_body=lambda body: body.update(names))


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
