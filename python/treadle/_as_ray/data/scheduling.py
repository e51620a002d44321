"""Tells Data's scheduling loop at once of new output, and of the blocks that have been freed.

Each step of that loop waits until *all* of its tasks have output, or else for a tenth of a second. The CPU of a task
that ends sooner is idle meanwhile. Here a step ends at the first output that the last step had not seen.
"""

from __future__ import annotations

import threading
import time
from typing import Any

from treadle._as_ray.core import for_libraries
from treadle._as_ray.core.worker import global_worker

# Another thread fetches a block's metadata, and only a later step passes the block on. So the step after any output is
# this short, and each quiet step is twice as long as the last, up to Data's own limit.
_SHORTEST_STEP_SECONDS = 0.004


class _RayOfTheLoop(threading.local):
    """Each dataset's loop has a thread of its own."""

    _step_seconds = _SHORTEST_STEP_SECONDS
    # Output that backpressure has left unread must not end every step. These are ids, so that nothing is kept alive.
    _seen: frozenset[str] = frozenset()

    def wait(self, tasks: list[Any], *, num_returns: int, fetch_local: bool, timeout: float) -> Any:
        ids = {task: for_libraries.ref_of(task).hex() for task in tasks}
        step_seconds = min(self._step_seconds, timeout)
        unseen = [task for task in tasks if ids[task] not in self._seen]
        if not unseen:
            time.sleep(step_seconds)
        has_news = unseen and for_libraries.wait(unseen, timeout=step_seconds)[0]
        self._step_seconds = _SHORTEST_STEP_SECONDS if has_news else 2 * step_seconds
        ready, others = for_libraries.wait(tasks, num_returns=num_returns, timeout=0)
        self._seen = frozenset(ids[task] for task in ready)
        return ready, others

    def __getattr__(self, name: str) -> Any:
        return getattr(for_libraries, name)


def _patch_loop(module: Any) -> None:
    process_completed_tasks = module.process_completed_tasks

    def process_and_report_freed_blocks(*args: Any, **kwargs: Any) -> Any:
        failed_blocks = process_completed_tasks(*args, **kwargs)
        global_worker.core_worker.report_freed_objects()
        return failed_blocks

    module.process_completed_tasks = process_and_report_freed_blocks
    module.ray = _RayOfTheLoop()


PATCHES = {"ray.data._internal.execution.streaming_executor_state": _patch_loop}
