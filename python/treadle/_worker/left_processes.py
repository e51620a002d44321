"""Lists the processes that a worker's finished tasks have left running."""

from __future__ import annotations

import contextlib
import functools
import gc
import os
import sys
from collections.abc import Container
from typing import Any

from treadle import _native
from treadle._process_names import name_processes, start_of_process
from treadle._worker import descendants
from treadle._worker.left_threads import listed, process_pools

# The ids and names of those that count.
_Listing = list[tuple[int, str]]
_CAN_GET_WORK = "_treadle_can_get_work"

# The pid and the start of each process that has been judged, with whether a finished task has left it.
_seen: dict[tuple[int, float], bool] = {}
_judged_family: dict[int, list[int]] = {}
_left: _Listing = []
# This is kept only in an async actor, whose calls all have the same thread.
_children_of_calls: dict[str, set[int]] | None = None


def left_processes(has_finished: bool) -> _Listing:
    """Implements `Hooks.left_processes`."""
    global _judged_family, _left
    if has_finished and _children_of_calls:
        _children_of_calls.clear()
    # Judging a pool takes about a millisecond for each of its processes, which is too much for every call.
    if (family := descendants.family_of_this_worker()) != _judged_family:
        _left, _judged_family = _judge_processes(has_finished, only=None), family
    return _left


def left_processes_beside_others(call: str, began: float, may_have_orphans: bool) -> _Listing:
    """Implements `Hooks.left_processes_beside_others`."""
    global _judged_family, _left
    children = descendants.children_of_this_thread() if _children_of_calls is None else _children_of_calls.pop(call, ())
    pids = [*children, *(descendants.orphans_of_this_worker() if may_have_orphans else ())]
    if own := {pid for pid, start in _with_starts(pids) if start >= began and (pid, start) not in _seen}:
        _left, _judged_family = _judge_processes(True, only=own), {}
    return _left


def follow_children_of_async_calls() -> None:
    import subprocess

    global _children_of_calls
    children: dict[str, set[int]] = {}
    _children_of_calls, start = children, subprocess.Popen.__init__

    @functools.wraps(start)
    def start_for_call(child: subprocess.Popen[Any], /, *args: Any, **kwargs: Any) -> None:
        start(child, *args, **kwargs)
        if (call := _native.own_task()) is not None:
            children.setdefault(call.id, set()).add(child.pid)

    subprocess.Popen.__init__ = start_for_call  # type: ignore[method-assign,assignment]


def _with_starts(pids: list[int]) -> list[tuple[int, float]]:
    processes = []
    for pid in pids:
        with contextlib.suppress(OSError):
            processes.append((pid, start_of_process(pid)))
    return processes


def _judge_processes(has_finished: bool, only: Container[int] | None) -> _Listing:
    global _seen
    of_no_pool, processes = _children_of_no_pool(), _with_starts(descendants.of_this_worker())
    _seen = {it: _seen.get(it, has_finished) for it in processes if it in _seen or only is None or it[0] in only}
    pids = [pid for (pid, _), counts in _seen.items() if counts]
    if pids and descendants.may_have_a_pool(os.getpid()):
        pids = [pid for pid in pids if pid in of_no_pool or not descendants.is_in_a_pool(pid)]
    return [(pid, name_processes([pid])) for pid in pids]


def _children_of_no_pool() -> set[int]:
    """They may still share a semaphore. A pool's are daemons that can be given work, or something ends them."""
    children = [it for it in listed("multiprocessing.process", "_children") if not (it.daemon and _can_get_work(it))]
    finalizers = list(getattr(sys.modules.get("multiprocessing.util"), "_finalizer_registry", {}).values())
    managed = {id(argument) for finalizer in finalizers for argument in finalizer._args or ()}
    managed |= {id(child) for pool in process_pools() for child in list(pool.processes.values())}
    started = (child._popen for child in children if id(child) not in managed)
    return {process.pid for process in started if process}


def _can_get_work(child: Any) -> bool:
    """Whether this worker has a queue or a pipe. A child is judged only once, as no later pipe can lead to it."""
    if _CAN_GET_WORK not in vars(child):
        kind = getattr(sys.modules.get("multiprocessing.connection"), "Connection", None)
        # The name only saves a search of the heap.
        vars(child)[_CAN_GET_WORK] = "PoolWorker" in str(child.name) or (
            kind is not None and any(type(it) is kind for it in gc.get_referrers(kind))
        )
    return bool(vars(child)[_CAN_GET_WORK])
