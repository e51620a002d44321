"""Makes Daft replace a worker that is silent, instead of sending it the same task again.

Daft takes `ActorUnavailableError` to mean that the call is over, and submits the task again at once. A call to a silent
actor stays queued, so the copies would pile up and then run together, and Daft's engine would add up their rows. Such
an actor is therefore killed. Daft runs its tasks elsewhere, and starts a new worker when the node is back.

The kill reaches the actor only when the fault ends, and what it has sent by then still arrives. So the actors that
count the rows of a `limit` are first told to refuse it.
"""

from __future__ import annotations

import contextlib
import weakref
from typing import Any

import treadle
from treadle import _native
from treadle._objects.callbacks import when_ready
from treadle.exceptions import ActorDiedError, ActorUnreachableError, RayActorError

_LOOK_EVERY_SECONDS = 1.0
# The counters of the limits that this process's scheduler is running.
_counters: weakref.WeakSet[Any] = weakref.WeakSet()


def _adapt_scheduler(module: Any) -> None:
    submit, get_result = module.RaySwordfishActorHandle.submit_task, module.RaySwordfishTaskHandle._get_result
    start_workers = module.start_ray_workers

    def submit_and_remember(worker: Any, task: Any) -> Any:
        handle = submit(worker, task)
        handle._treadle_actor = worker.actor_handle
        return handle

    async def get_result_or_dismiss(handle: Any) -> Any:
        await dismiss_if_silent(handle._treadle_actor, handle.result_handle.completed())
        return await get_result(handle)

    def start_workers_that_answer(*arguments: Any, **options: Any) -> Any:
        """Daft does not expect `wait` to raise. When it does, the silent node is no longer listed with resources."""
        with contextlib.suppress(ActorUnreachableError):
            return start_workers(*arguments, **options)
        return start_workers(*arguments, **options)

    module.RaySwordfishActorHandle.submit_task = submit_and_remember
    module.RaySwordfishTaskHandle._get_result = get_result_or_dismiss
    module.start_ray_workers = start_workers_that_answer
    # Daft cannot replace its scheduler, which it puts on the head node. The driver's node takes that place.
    module.get_head_node_id = lambda: module.ray.get_runtime_context().get_node_id()


async def dismiss_if_silent(worker: Any, call: _native.ObjectRef[Any]) -> bool:
    """Waits for a call to the worker, or else kills the worker and returns true."""
    if is_silent := await _meets_a_silent_actor(call):
        await _refuse_in_limits(worker)
        treadle.kill(worker)
    return is_silent


async def _meets_a_silent_actor(ref: _native.ObjectRef[Any]) -> bool:
    """Waits for a call. The job's patience does not apply, since a worker can be replaced without waiting for it."""
    import asyncio  # Daft has imported it already, and other libraries need not pay for it.

    # Awaiting the ref would fetch its value, which may be a task's files.
    ready, loop = asyncio.Event(), asyncio.get_running_loop()
    stop = when_ready(ref, lambda _ended: loop.call_soon_threadsafe(ready.set))
    try:
        while True:
            with contextlib.suppress(asyncio.TimeoutError):
                await asyncio.wait_for(ready.wait(), _LOOK_EVERY_SECONDS)
            failure = _native.failure_of(ref)
            if failure is not None and failure.loss in ("actor_silent", "actor_owner_silent"):
                return True
            if ready.is_set():
                return False
    finally:
        stop()


async def _refuse_in_limits(worker: Any) -> None:
    told: set[Any] = set()
    while counter := next((counter for counter in _counters if counter not in told), None):
        told.add(counter)
        with contextlib.suppress(RayActorError):  # Its query has ended, or else the call stays queued.
            await counter.actor.refuse.remote(worker._actor_id.hex())


def _adapt_limit(module: Any) -> None:
    class LimitCounter(module._LimitCounterImpl):  # type: ignore[misc]
        refused: frozenset[str] = frozenset()

        def refuse(self, worker_id: str) -> None:
            self.refused |= {worker_id}

        def call_for(self, worker_id: str, method: str, *arguments: Any) -> Any:
            if worker_id in self.refused:
                raise ActorDiedError("This worker was silent, so its tasks have been given to others.", worker_id)
            return getattr(self, method)(*arguments)

    def calling(method: str) -> Any:
        async def call(counter: Any, *arguments: Any) -> Any:
            worker_id = module.ray.get_runtime_context().get_actor_id()
            return await counter.actor.call_for.remote(worker_id, method, *arguments)

        return call

    def make_and_remember(counter: Any, *arguments: Any) -> None:
        make(counter, *arguments)
        _counters.add(counter)

    make, module.LimitCounterHandle.__init__ = module.LimitCounterHandle.__init__, make_and_remember
    module.LimitCounterHandle.start_task, module.LimitCounterHandle.claim = calling("start_task"), calling("claim")
    module.LimitCounterActor = module.ray.remote(num_cpus=0)(LimitCounter)


PATCHES = {"daft.runners.flotilla": _adapt_scheduler, "daft.execution.ray_distributed_limit": _adapt_limit}
