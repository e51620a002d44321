"""Tells running code which job, node, task and actor it belongs to."""

from __future__ import annotations

from typing import Any

from treadle import _native
from treadle._runtime_env.job_setup import JobSetup
from treadle._session import current, lifecycle
from treadle._submission.actor_handle import ActorHandle


class RuntimeContext:
    """Describes the task, actor or driver that calls its methods, at the time of each call. Ids are hex strings."""

    def get_job_id(self) -> str:
        job_id = _native.identity()["job_id"]
        assert job_id is not None, "a worker learns its job before it runs any of the job's code"
        return job_id

    def get_node_id(self) -> str:
        return _native.identity()["node_id"]

    def get_worker_id(self) -> str:
        return _native.identity()["owner_id"]

    def get_task_id(self) -> str | None:
        task = _native.current_task()
        return task.id if task else None

    def get_task_name(self) -> str | None:
        task = _native.current_task()
        return task.name if task else None

    def get_actor_id(self) -> str | None:
        return current.actor.id if current.actor else None

    def get_actor_name(self) -> str | None:
        return current.actor.name if current.actor else None

    def get_assigned_resources(self) -> dict[str, float]:
        """Returns the resources that the current actor holds, or else those of the current task."""
        holder = current.actor or _native.current_task()
        return dict(holder.resources) if holder else {}

    def get_accelerator_ids(self) -> dict[str, list[str]]:
        return {"GPU": [str(gpu) for gpu in current.gpu_ids]}

    def is_canceled(self) -> bool:
        """Whether the running task was cancelled. A method that is not async has no other way to know."""
        task = _native.current_task()
        return task is not None and task.cancelled

    @property
    def namespace(self) -> str:
        return JobSetup.of_this_job().namespace

    @property
    def runtime_env(self) -> dict[str, Any]:
        return JobSetup.of_this_job().runtime_env()

    @property
    def was_current_actor_reconstructed(self) -> bool:
        return _this_actor().restarted

    @property
    def current_actor(self) -> ActorHandle[Any]:
        """A handle to the current actor. An actor that keeps its own handle does not end until it is killed."""
        actor, task = _this_actor(), _native.current_task()
        if task is None:
            raise RuntimeError("An actor can get its own handle only during its constructor or one of its methods.")
        return ActorHandle(task.actor(), actor.interface)


def _this_actor() -> current.Actor:
    if current.actor is None:
        raise RuntimeError("This is only available in an actor.")
    return current.actor


def get_runtime_context() -> RuntimeContext:
    lifecycle.ensure_connected()
    return RuntimeContext()


def get_gpu_ids() -> list[int | str]:
    """Returns the GPUs that this task or actor holds, as they appear in its `CUDA_VISIBLE_DEVICES`."""
    return list(current.gpu_ids)
