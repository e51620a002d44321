"""Says what is at work in a worker besides its tasks: what Python would wait for at its exit, or leave behind.

The kernel lists the processes. Only Python's own tables excuse one, or a thread, so whatever is unknown counts.
An actor's threads are meant to end with it, and never count.
"""

from __future__ import annotations

import contextlib
import os
import sys
import threading
import time
import weakref
from collections.abc import Iterator
from types import FrameType
from typing import Any

from treadle._process_names import name_processes, start_of_process
from treadle._session import current
from treadle._worker import descendants

THREAD_POOLS = "concurrent.futures.thread"
PROCESS_POOLS = ("concurrent.futures.process", "joblib.externals.loky.process_executor", "loky.process_executor")
ACTORS_THREAD = "treadle-actor"
_LONGEST_WAIT_FOR_GIL_SECONDS = 0.5
_MOST_NAMED = 5
# A thread has this attribute if a task that was cut short has left it. A subclass need not be hashable.
_IS_EXCUSED = "_treadle_is_excused"

_excused_futures: weakref.WeakSet[Any] = weakref.WeakSet()
# A process is known by its pid and its start.
_excused_processes: set[tuple[int, float]] = set()
_counted_processes: set[int] = set()
# An executor was busy while no call was running, and has been ever since.
_has_left_futures = False


def left_work(has_descendants: bool, is_alone: bool, excuses: bool, may_wait: bool) -> tuple[str | None, bool, bool]:
    """Implements `Hooks.left_work`."""
    global _has_left_futures
    main = threading.main_thread()
    has_threads = any(it is not main and it.name != ACTORS_THREAD for it in threading.enumerate())
    # A coroutine that a call has left can begin work, as a thread can.
    has_loop = current.actor is not None and current.actor.is_async
    if not (has_threads or has_descendants):
        _has_left_futures = False
        return None, False, has_loop
    if may_wait:
        _let_threads_move()
    is_beside_calls = not is_alone and current.actor is not None
    threads = working_threads() if current.actor is None else []
    futures = list(_unfinished_futures(unawaited_only=is_beside_calls and not _has_left_futures))
    roots = descendants.of_this_worker() if has_descendants else {}
    processes = _working_processes(roots, is_beside_calls)
    if excuses:
        for thread in threads:
            vars(thread)[_IS_EXCUSED] = True
        _excused_futures.update(future for future, _ in futures if future is not None)
        if roots:
            _excuse_processes()
        threads, futures, processes = [], [], []
    _has_left_futures = bool(futures) and (_has_left_futures or is_alone)
    names = [f"the thread {thread.name!a}" for thread in threads] + [name for _, name in futures]
    names = names[:_MOST_NAMED] + ([name_processes(processes) or "a process"] if processes else [])
    return ", ".join(names) or None, bool(roots), has_threads or has_loop or bool(roots)


def log_files() -> list[tuple[int, int]]:
    """Implements `Hooks.log_files`."""
    files = []
    for reference in _listed("logging", "_handlerList"):
        with contextlib.suppress(Exception):  # It has no stream, or that is no open file.
            status = os.fstat(reference().stream.fileno())
            files.append((status.st_dev, status.st_ino))
    return files


def working_threads() -> list[threading.Thread]:
    """Lists the threads that Python waits for at its exit, but for those of executors, which outlive their work."""
    others = [it for it in threading.enumerate() if not (it.daemon or it is threading.main_thread())]
    of_pools = set(map(id, _listed(THREAD_POOLS, "_threads_queues") + _process_pools())) if others else set()
    return [it for it in others if id(it) not in of_pools and _IS_EXCUSED not in vars(it)]


def is_all_work_excused() -> bool:
    """Whether the executors are busy, but only for tasks that were cut short."""
    is_busy = any(not future.done() for future in _excused_futures)
    return is_busy and next(_unfinished_futures(unawaited_only=False), None) is None


def has_working_processes() -> bool:
    return bool(_working_processes(descendants.of_this_worker(), is_beside_calls=False))


def _let_threads_move() -> None:
    """A cancelled timer needs only the GIL to end, and a pool's thread to take its next item, which may be its end."""

    def is_any_about_to() -> bool:
        timers = working_threads() if current.actor is None else ()
        return any(isinstance(it, threading.Timer) and it.finished.is_set() for it in timers) or any(
            frame is None and not queue.empty() for frame, queue in _pool_threads()
        )

    deadline = time.monotonic() + _LONGEST_WAIT_FOR_GIL_SECONDS
    while is_any_about_to() and time.monotonic() < deadline:
        time.sleep(0.0001)


def _pool_threads() -> Iterator[tuple[FrameType | None, Any]]:
    """Yields the queue of each living thread of a `ThreadPoolExecutor`, with the frame in which it runs an item."""
    module: Any = sys.modules.get(THREAD_POOLS)
    if threads := [it for it in _listed(THREAD_POOLS, "_threads_queues") if it.is_alive()]:
        frames, run = sys._current_frames(), module._WorkItem.run.__code__
        del frames[threading.get_ident()]  # This frame would be in a cycle, with all that the task's frames hold.
        for thread in threads:
            if frame := frames.get(thread.ident):
                while frame is not None and frame.f_code is not run:
                    frame = frame.f_back
                yield frame, module._threads_queues[thread]


def _unfinished_futures(unawaited_only: bool) -> Iterator[tuple[Any, str]]:
    """Yields the executors' work, with its names. What is still queued in a thread pool has `None` for its future."""
    items = [item for pool in _process_pools() for item in list(pool.pending_work_items.values())]
    # A thread's item stays in its frame for a moment after its result has been taken.
    for frame, queue in _pool_threads():
        item: Any = frame and frame.f_locals.get("self")
        if item is not None and not item.future.done():
            items.append(item)
        elif not (unawaited_only or queue.empty()):
            yield None, "the work in an executor"
    for item in items:
        future = item.future
        is_awaited = future._done_callbacks or future._waiters or future._condition._waiters
        if not (future.done() or future in _excused_futures or (unawaited_only and is_awaited)):
            work = getattr(item, "fn", None)
            yield future, f"the work in an executor ({getattr(work, '__qualname__', type(work).__name__)!a})"


def _working_processes(roots: dict[int, int | None], is_beside_calls: bool) -> list[int]:
    """Takes each child with the thread that has started it. Beside other calls, their threads' new ones are theirs."""
    global _counted_processes
    if is_beside_calls and roots:
        serving = (it for it in threading.enumerate() if it.name == ACTORS_THREAD or it is threading.main_thread())
        of_others = {it.native_id for it in serving} - {threading.get_native_id()}
        roots = {pid: thread for pid, thread in roots.items() if thread not in of_others or pid in _counted_processes}
    working, unjudged, kept = [], list(roots), _processes_that_python_ends() if roots else set()
    while unjudged:
        pid = unjudged.pop()
        if pid in kept or descendants.is_helper(pid):
            unjudged += filter(descendants.is_running, descendants.children_of(pid))
        elif not (_excused_processes and _identity(pid) in _excused_processes):
            working.append(pid)
    _counted_processes = set(working)
    return sorted(working)


def _excuse_processes() -> None:
    """A shell that is just being killed leaves its children as orphans, at a moment that may fall within a listing."""
    for _ in range(2):
        unseen = _working_processes(descendants.of_this_worker(), is_beside_calls=False)
        while unseen:
            _excused_processes.add(_identity(pid := unseen.pop()))
            unseen += descendants.children_of(pid)


def _processes_that_python_ends() -> set[int]:
    """These are the daemons of `multiprocessing`, its managers, and the processes of executors."""
    finalizers = list(getattr(sys.modules.get("multiprocessing.util"), "_finalizer_registry", {}).values())
    managed = {id(argument) for finalizer in finalizers for argument in finalizer._args or ()}
    children = [it for it in _listed("multiprocessing.process", "_children") if it.daemon or id(it) in managed]
    children += [child for pool in _process_pools() for child in list(pool.processes.values())]
    return {popen.pid for child in children if (popen := child._popen)}


def _identity(pid: int) -> tuple[int, float]:
    try:
        return pid, start_of_process(pid)
    except OSError:
        return pid, 0


def _process_pools() -> list[Any]:
    """Returns the threads that manage them."""
    return [thread for module in PROCESS_POOLS for thread in _listed(module, "_threads_wakeups")]


def _listed(module: str, name: str) -> list[Any]:
    """Copies a module's collection, if the module is in use. Another thread may be changing that."""
    while True:
        with contextlib.suppress(RuntimeError):
            return list(getattr(sys.modules.get(module), name, ()))
