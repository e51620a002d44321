"""Holds an actor's instance in its worker, and decides on which thread each of its calls runs."""

from __future__ import annotations

import inspect
import os
import queue
import threading
import traceback
import types
from collections.abc import Callable, Sequence
from functools import partial
from typing import TYPE_CHECKING, Any

from treadle import _native
from treadle._serialization.definitions.class_updates import end_call
from treadle._session import current, job_ending
from treadle._submission.actor_interface import BUILT_IN, is_method
from treadle._submission.templates import CallDetails, details_of
from treadle._worker import generators
from treadle._worker.left_work import ACTORS_THREAD
from treadle.exceptions import ActorDiedError

if TYPE_CHECKING:
    from treadle._native import Task


class ActorHost:
    """Hosts an actor whose calls run one at a time, on the main thread. Other hosts derive from it."""

    has_threads = False

    def __init__(self, cls: Callable[..., object]) -> None:
        self._class = _private_subclass(cls)
        self._instance: object = None
        self._methods: dict[str, Callable[..., Any]] = {}
        self._has_run_hook = False

    def construct(self, /, *args: Any, **kwargs: Any) -> None:
        self._set_instance(self._class(*args, **kwargs))

    def _set_instance(self, instance: object) -> None:
        """Keeps the instance, and binds its methods now, so that no attribute of the instance can later hide one."""
        view = super(self._class, instance) if isinstance(instance, self._class) else instance
        self._instance = instance
        self._methods = {name: partial(function, instance) for name, function in BUILT_IN.items()}
        members = inspect.getmembers(self._class, is_method)
        self._methods |= {name: getattr(view, name) for name, _ in members if hasattr(view, name)}

    def dispatch(self, task: Task) -> Callable[..., object] | None:
        """Returns what the main thread should call for this task, or `None` if another thread has it."""
        return self._method(task)

    def cancel(self, task_id: str) -> None:
        """Does nothing, because only a coroutine can be interrupted. Other methods poll `is_canceled()`."""

    def run_hook(self) -> None:
        """Calls the actor's `__ray_shutdown__`, if it has one that has not run. The actor may go on to serve calls."""
        if self._has_run_hook:
            return
        self._has_run_hook = True
        self._methods = {name: partial(_call_late, name, method) for name, method in self._methods.items()}
        try:
            if clean_up := getattr(self._instance, "__ray_shutdown__", None):
                self._clean_up(clean_up)
        except current.ActorExit:
            pass
        except BaseException as error:
            _native.report_failed_ending(f"raised an exception in __ray_shutdown__:\n{job_ending.format_error(error)}")

    def close(self) -> None:
        """Lets go of the actor, after its hook has run. The worker calls this when the actor ends normally."""
        self.run_hook()
        _native.keep_family()
        self._instance, self._methods = None, {}

    def _clean_up(self, method: Callable[[], object]) -> None:
        method()

    def _method(self, task: Task) -> Callable[..., Any]:
        details: CallDetails = details_of(task)
        if details.method not in self._methods:
            raise AttributeError(f"The class {self._class.__name__} on this node has no method '{details.method}'.")
        return generators.adapted(self._methods[details.method], details)


def _call_late(name: str, method: Callable[..., object], /, *args: Any, **kwargs: Any) -> object:
    """Serves a sibling's last call although the actor's own hook has run, since refusing it would surely lose it."""
    if not _native.serves_last_call():
        raise ActorDiedError("The actor is ending with the actor that created it, and has run its __ray_shutdown__.")
    if name not in ("__ray_ready__", "__ray_terminate__"):
        _native.report_failed_ending(
            f"was called, in {name}(), after its __ray_shutdown__ had run. Hooks run in the order of handles, and "
            "otherwise youngest first, so create this actor before its caller."
        )
    return method(*args, **kwargs)


def _private_subclass(cls: Any) -> type[Any]:
    """Returns a subclass that no pickle refers to.

    Unpickling an argument that carries a class resets the attributes of that class. State that the actor keeps on this
    subclass is safe from that.
    """
    names = {"__module__": cls.__module__, "__qualname__": cls.__qualname__, "__doc__": cls.__doc__}
    return types.new_class(cls.__name__, (cls,), exec_body=lambda body: body.update(names))


class ThreadedHost(ActorHost):
    """Runs the calls of each concurrency group on that group's own threads."""

    has_threads = True

    def __init__(self, cls: Callable[..., object], concurrency: Sequence[int]) -> None:
        super().__init__(cls)
        self._groups = [_ThreadPool(size) for size in concurrency]

    def dispatch(self, task: Task) -> None:
        self._groups[task.concurrency_group].submit(task, self._method(task))


class _ThreadPool:
    """Runs calls on up to `size` threads, which are started as they are needed."""

    def __init__(self, size: int) -> None:
        self._calls: queue.SimpleQueue[tuple[Task, Callable[..., object]]] = queue.SimpleQueue()
        self._unstarted = size
        self._idle = threading.Semaphore(0)

    def submit(self, task: Task, method: Callable[..., object]) -> None:
        """Raises if a thread is needed and cannot be started. The call then fails, so it must not be queued."""
        if self._unstarted and not self._idle.acquire(blocking=False):
            threading.Thread(target=self._run_calls, name=ACTORS_THREAD, daemon=True).start()
            self._unstarted -= 1
        self._calls.put((task, method))

    def _run_calls(self) -> None:
        try:
            while True:
                task, method = self._calls.get()
                task.run(method)
                end_call(task)
                del task, method
                if self._unstarted:
                    self._idle.release()
        except BaseException:
            crash_worker()


def crash_worker() -> None:
    """Ends the worker after an error that kept a call from being finished. The caller would otherwise wait for ever."""
    traceback.print_exc()
    os._exit(1)
