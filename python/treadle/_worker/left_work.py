"""Lists the processes and threads that a worker's finished tasks have left running. Nothing does their work again."""

from __future__ import annotations

import contextlib
import os
import sys
import threading
import weakref
from typing import Any

from treadle._process_names import name_processes, start_of_process
from treadle._worker import descendants

_EXECUTORS = ("concurrent.futures.process", "joblib.externals.loky.process_executor", "loky.process_executor")
_LONGEST_WAIT_FOR_TIMER_SECONDS = 0.5

# The pid and the start of each process that was there at the last look, with whether a finished task has left it.
_seen: dict[tuple[int, float], bool] = {}
_seen_threads: dict[int, bool] = {}
_judged_family: dict[int, list[int]] = {}
_left: list[tuple[int, str]] = []
_awaited_timers: weakref.WeakSet[threading.Timer] = weakref.WeakSet()


def left_processes(has_finished: bool) -> list[tuple[int, str]]:
    """Gives their ids and names. Those that are new belong to the task that has just finished, or was cut short."""
    global _judged_family, _left
    # Judging a pool takes about a millisecond for each of its processes, which is too much for every call.
    if (family := descendants.family_of_this_worker()) != _judged_family:
        _left, _judged_family = _judge_processes(has_finished), family
    return _left


def _judge_processes(has_finished: bool) -> list[tuple[int, str]]:
    global _seen
    seen, waited_for = {}, _children_that_python_waits_for()
    for pid in descendants.of_this_worker():
        with contextlib.suppress(OSError):
            process = pid, start_of_process(pid)
            seen[process] = _seen.get(process, has_finished)
    _seen = seen
    pids = [pid for (pid, _), counts in seen.items() if counts]
    if pids and descendants.may_have_a_pool(os.getpid()):
        pids = [pid for pid in pids if pid in waited_for or not descendants.is_in_a_pool(pid)]
    return [(pid, name_processes([pid])) for pid in pids]


def left_threads(has_finished: bool) -> list[tuple[int, str]]:
    """The same for the threads that are neither daemons nor an executor's, which outlives the tasks that use it."""
    global _seen_threads
    threads = [it for it in threading.enumerate() if not it.daemon and it is not threading.main_thread()]
    threads = [it for it in threads if not (has_finished and _ends_as_cancelled_timer(it))]
    of_executors = [*_listed("concurrent.futures.thread", "_threads_queues"), *_executors()] if threads else []
    names = {it.native_id: it.name for it in threads if it.native_id and it not in of_executors}
    seen = _seen_threads = {thread: _seen_threads.get(thread, has_finished) for thread in names}
    return [(thread, f"the thread {names[thread]!a}") for thread, counts in seen.items() if counts]


def _ends_as_cancelled_timer(thread: threading.Thread) -> bool:
    """A cancelled timer needs only the GIL to end. One that was cancelled too late is waited for only once."""
    if not isinstance(thread, threading.Timer) or not thread.finished.is_set() or thread in _awaited_timers:
        return False
    _awaited_timers.add(thread)
    with contextlib.suppress(RuntimeError):  # Another thread is still starting it.
        thread.join(_LONGEST_WAIT_FOR_TIMER_SECONDS)
    return not thread.is_alive()


def _children_that_python_waits_for() -> set[int]:
    """These are no pool's, even if they share a queue. A pool's are daemons, or have something that ends them."""
    children = [child for child in _listed("multiprocessing.process", "_children") if not child.daemon]
    finalizers = list(getattr(sys.modules.get("multiprocessing.util"), "_finalizer_registry", {}).values())
    managed = {id(argument) for finalizer in finalizers for argument in finalizer._args or ()}
    managed |= {id(child) for executor in _executors() for child in list(executor.processes.values())}
    started = (child._popen for child in children if id(child) not in managed)
    return {process.pid for process in started if process}


def _executors() -> list[Any]:
    return [thread for module in _EXECUTORS for thread in _listed(module, "_threads_wakeups")]


def _listed(module: str, name: str) -> list[Any]:
    """Copies a module's collection, if the module is in use. Another thread may be changing that."""
    while True:
        with contextlib.suppress(RuntimeError):
            return list(getattr(sys.modules.get(module), name, ()))
