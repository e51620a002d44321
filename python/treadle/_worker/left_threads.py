"""Lists the threads, and the work in executors, that a worker's finished functions have left.

What those start in turn is left too. The node is told of that before its starter can end.
An actor's threads are meant to end with it, so its calls leave only what they have given to executors.
"""

from __future__ import annotations

import contextlib
import functools
import gc
import importlib
import os
import sys
import threading
import traceback
import weakref
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import ModuleType
from typing import TYPE_CHECKING, Any

from treadle import _native
from treadle._session import current
from treadle.exceptions import RayError

if TYPE_CHECKING:
    from concurrent.futures import Future

_FUTURES = "concurrent.futures._base"
_THREAD_POOLS = "concurrent.futures.thread"
_PROCESS_POOLS = ("concurrent.futures.process", "joblib.externals.loky.process_executor", "loky.process_executor")
_LONGEST_WAIT_FOR_TIMER_SECONDS = 0.5
# This attribute of a thread says whether its task has finished, or was cut short. A subclass need not be hashable.
_IS_LEFT = "_treadle_is_left"
# A future has this attribute if it was cancelled, even too late. A timeout does that to what a coroutine awaits.
_IS_UNWANTED = "_treadle_is_unwanted"

_worker = 0
# This task stays the current one for a moment after its threads have been judged.
_judged_task: str | None = None
_awaited_timers: weakref.WeakSet[threading.Timer] = weakref.WeakSet()
# The unfinished work that executors were given since the last task ended.
_new_futures: set[Future[Any]] = set()
_judged_futures: weakref.WeakSet[Future[Any]] = weakref.WeakSet()
_left_futures: set[Future[Any]] = set()
# The modules whose executors report the work that they are given.
_followed: set[str] = set()
# Only its unfinished futures keep an entry, since a coroutine can give work in the name of a call that is long over.
_work_of_calls: weakref.WeakValueDictionary[str, _WorkOfCall] = weakref.WeakValueDictionary()


class _WorkOfCall:
    def __init__(self) -> None:
        # The thread or the asyncio task that gave each piece.
        self.givers: dict[Future[Any], Any] = {}

    def forget(self, future: Future[Any]) -> None:
        self.givers.pop(future, None)


def left_threads(has_finished: bool | None) -> list[tuple[int, str]]:
    """Implements `Hooks.left_threads`."""
    if has_finished is not None:
        _judge_new_work(has_finished)
    left = (it for it in threading.enumerate() if vars(it).get(_IS_LEFT) and _holds_work(it))
    named = [(it.native_id, f"the thread {it.name!a}") for it in left if it.native_id]
    if any(not future.done() for future in list(_left_futures)):
        named.append((os.getpid(), "the work in an executor"))
    return named


def left_by_call(call: str, has_finished: bool) -> list[tuple[int, str]]:
    """Implements `Hooks.left_by_call`."""
    if (work := _work_of_calls.pop(call, None)) and has_finished:
        for future, giver in work.givers.copy().items():
            if not (future.done() or hasattr(future, _IS_UNWANTED) or _outlives_call(giver)):
                _leave(future)
    return left_threads(None) if _left_futures else []


def follow_work_of_calls() -> None:
    """Call this before an actor is constructed. It imports nothing, as most actors use no executor."""
    global _worker
    _worker = os.getpid()
    for name in (_ExecutorFinder.NAMES - _followed) & sys.modules.keys():
        _follow_for_calls(sys.modules[name])
    sys.meta_path.insert(0, _ExecutorFinder())


class _ExecutorFinder:
    NAMES = frozenset([_FUTURES, _THREAD_POOLS, *_PROCESS_POOLS])

    def find_spec(self, name: str, path: Sequence[str] | None = None, target: object = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path) if name in self.NAMES else None
        if spec is None or type(spec.loader) is not SourceFileLoader:
            return None
        spec.loader = _ExecutorLoader(name, spec.loader.path)
        return spec


class _ExecutorLoader(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        super().exec_module(module)
        _follow_for_calls(module)


def _follow_for_calls(module: ModuleType) -> None:
    if hasattr(module, "_WorkItem"):
        _follow_work_items(module.__name__)
    elif module.__name__ == _FUTURES:
        cancel = module.Future.cancel

        @functools.wraps(cancel)
        def note_and_cancel(future: Future[Any]) -> Any:
            setattr(future, _IS_UNWANTED, True)
            return cancel(future)

        module.Future.cancel = note_and_cancel


def _note_for_call(future: Future[Any]) -> None:
    if (call := _current_task()) is not None:
        work = _work_of_calls.setdefault(call, _WorkOfCall())
        work.givers[future] = _giver()
        future.add_done_callback(work.forget)
        _native.note_work_of_call()


def _giver() -> object:
    with contextlib.suppress(KeyError, AttributeError, RuntimeError):  # No event loop runs on this thread.
        if (task := sys.modules["asyncio"].current_task()) is not None:
            return task
    return threading.current_thread()


def _outlives_call(giver: Any) -> bool:
    """An actor's own thread or coroutine may only be polling, and what it waits for is meant to end with the actor."""
    if isinstance(giver, threading.Thread):
        return giver is not threading.current_thread() and giver.is_alive() and not _is_an_executors(giver)
    return giver is not _giver() and not giver.done()


def _current_task() -> str | None:
    return None if (task := _native.current_task()) is None else task.id


def _judge_new_work(has_finished: bool) -> None:
    global _judged_task
    _judged_task = _current_task()
    if has_finished:
        _follow_threads()
        _follow_executors()
    for thread in threading.enumerate():
        if thread is not threading.main_thread():
            vars(thread).setdefault(_IS_LEFT, has_finished)
        if has_finished:
            _await_if_cancelled_timer(thread)
    futures = list(_new_futures)
    _new_futures.difference_update(futures)
    futures += [item.future for pool in process_pools() for item in list(pool.pending_work_items.values())]
    for future in futures:
        if future not in _judged_futures:
            _judged_futures.add(future)
            if has_finished and not future.done():
                _leave(future)


def _holds_work(thread: threading.Thread) -> bool:
    """A daemon may be killed at any time, and an executor's thread outlives the work that it is given."""
    return not (thread.daemon or _is_an_executors(thread))


def _is_an_executors(thread: threading.Thread) -> bool:
    return (
        type(thread).__module__ in _PROCESS_POOLS
        or getattr(vars(thread).get("_target"), "__module__", None) == _THREAD_POOLS
    )


def _await_if_cancelled_timer(thread: threading.Thread) -> None:
    """A cancelled timer needs only the GIL to end. One that was cancelled too late is waited for only once."""
    if isinstance(thread, threading.Timer) and thread.finished.is_set() and thread not in _awaited_timers:
        _awaited_timers.add(thread)
        with contextlib.suppress(RuntimeError):  # Another thread is still starting it.
            thread.join(0 if thread.daemon else _LONGEST_WAIT_FOR_TIMER_SECONDS)


def _works_for_a_finished_task() -> bool:
    """A thread that holds no work of its own may be serving the task that runs now."""
    thread = threading.current_thread()
    if os.getpid() != _worker:
        return False
    if vars(thread).get(_IS_LEFT) and (
        _holds_work(thread) or (current.actor is None and _current_task() in (None, _judged_task))
    ):
        return True
    return _runs_a_left_future()


def _runs_a_left_future() -> bool:
    """Only its stack says which work a pool's thread is doing."""
    if not _left_futures or _THREAD_POOLS not in _followed:
        return False
    run = sys.modules[_THREAD_POOLS]._WorkItem.run.__code__
    items = (frame.f_locals.get("self") for frame, _ in traceback.walk_stack(sys._getframe(1)) if frame.f_code is run)
    return any(getattr(item, "future", None) in _left_futures for item in items)


@functools.cache
def _follow_threads() -> None:
    global _worker
    _worker, start = os.getpid(), threading.Thread.start

    @functools.wraps(start)
    def start_and_tell(thread: threading.Thread) -> None:
        if is_left := _works_for_a_finished_task():
            vars(thread)[_IS_LEFT] = True
        start(thread)
        if (is_left or vars(thread).get(_IS_LEFT)) and _holds_work(thread):
            _tell_node()

    threading.Thread.start = start_and_tell  # type: ignore[method-assign,assignment]


def _follow_executors() -> None:
    if _THREAD_POOLS not in _followed:
        has_pool = any(thread.is_alive() for thread in listed(_THREAD_POOLS, "_threads_queues"))
        # A left thread may be the first to use a pool.
        if has_pool or any(_holds_work(it) for it in threading.enumerate() if it is not threading.main_thread()):
            kind = _follow_work_items(_THREAD_POOLS)
            # A thread pool has no list of the work that it was given before.
            for item in gc.get_referrers(kind) if has_pool else ():
                if type(item) is kind and hasattr(item, "future"):
                    _note_new(item.future)
    for module in _PROCESS_POOLS:
        if module not in _followed and hasattr(sys.modules.get(module), "_WorkItem"):
            _follow_work_items(module)


def _follow_work_items(module: str) -> Any:
    """Returns their class. Replacing `submit` would miss the calls of one that was bound before."""
    kind = importlib.import_module(module)._WorkItem
    make = kind.__init__

    @functools.wraps(make)
    def make_and_note(item: Any, /, *args: Any, **kwargs: Any) -> None:
        make(item, *args, **kwargs)
        if _works_for_a_finished_task():
            was_idle = not _left_futures
            _leave(item.future)
            if was_idle:
                _tell_node()
        elif current.actor is None:
            _note_new(item.future)
        else:
            _note_for_call(item.future)

    kind.__init__ = make_and_note
    _followed.add(module)
    return kind


def _note_new(future: Future[Any]) -> None:
    _new_futures.add(future)
    future.add_done_callback(_new_futures.discard)


def _leave(future: Future[Any]) -> None:
    _left_futures.add(future)
    future.add_done_callback(_take_back)


def _take_back(future: Future[Any]) -> None:
    _left_futures.discard(future)
    if not _left_futures:
        _tell_node()


def _tell_node() -> None:
    with contextlib.suppress(RayError):  # The worker has left its cluster.
        _native.announce_left_threads()


def process_pools() -> list[Any]:
    """Returns the threads that manage them."""
    return [thread for module in _PROCESS_POOLS for thread in listed(module, "_threads_wakeups")]


def listed(module: str, name: str) -> list[Any]:
    """Copies a module's collection, if the module is in use. Another thread may be changing that."""
    while True:
        with contextlib.suppress(RuntimeError):
            return list(getattr(sys.modules.get(module), name, ()))
