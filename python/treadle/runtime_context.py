"""Tells running code which job, node, task and actor it belongs to."""

from __future__ import annotations

import os
from typing import TYPE_CHECKING, Any

from treadle import _native
from treadle._ids import ActorID, JobID, NodeID, PlacementGroupID, TaskID
from treadle._runtime_env import marked_paths, task_environment
from treadle._runtime_env.job_setup import JobSetup
from treadle._session import current, lifecycle
from treadle._submission.actor_handle import ActorHandle
from treadle._submission.templates import details_of
from treadle.runtime_env import RuntimeEnv

if TYPE_CHECKING:
    from treadle._native_types import Identity


class RuntimeContext:
    """Describes the task, actor or driver that calls its methods, at the time of each call. Ids are hex strings."""

    def get_job_id(self) -> str:
        job_id = _identity()["job_id"]
        assert job_id is not None, "a worker learns its job before it runs any of the job's code"
        return job_id

    def get_node_id(self) -> str:
        return _identity()["node_id"]

    def get_node_labels(self) -> dict[str, str]:
        node_id = self.get_node_id()
        return next(node["labels"] for node in _native.membership() if node["node_id"] == node_id)

    def get_worker_id(self) -> str:
        return _identity()["owner_id"]

    def get_task_id(self) -> str | None:
        task = _native.current_task()
        return task.id if task else None

    def get_task_name(self) -> str | None:
        task = _native.current_task()
        return task.name if task else None

    def get_task_function_name(self) -> str | None:
        """Returns the module and the name of the running function or method, whatever the task itself is named."""
        task = _native.current_task()
        if task is None:
            return None
        if current.actor is not None:
            return f"{current.actor.class_name}.{details_of(task).method if task.kind == 'method' else '__init__'}"
        function = task.function()
        return f"{function.__module__}.{getattr(function, '__name__', type(function).__name__)}"

    def get_actor_id(self) -> str | None:
        return current.actor.id if current.actor else None

    def get_actor_name(self) -> str | None:
        """Returns the current actor's name, which is empty if it has none. Returns `None` outside an actor."""
        return (current.actor.name or "") if current.actor else None

    def get_placement_group_id(self) -> str | None:
        group = _native.current_group()
        return group[0] if group else None

    @property
    def current_placement_group_id(self) -> PlacementGroupID:
        group_id = self.get_placement_group_id()
        return PlacementGroupID.from_hex(group_id) if group_id else PlacementGroupID.nil()

    @property
    def should_capture_child_tasks_in_placement_group(self) -> bool:
        group = _native.current_group()
        return group is not None and group[1]

    def get_session_name(self) -> str:
        """Returns a name for the cluster, which is the same in every process and every job that uses its key."""
        return f"session_{_identity()['cluster_id']}"

    def get_temp_dir(self) -> str:
        """Returns the folder in which this machine's nodes keep their files, unless they were given `--dir`."""
        return os.environ.get("TREADLE_HOME") or f"/tmp/treadle-{os.getuid()}"

    def get_runtime_env_string(self) -> str:
        return self.runtime_env.serialize()

    def get_assigned_resources(self) -> dict[str, float]:
        """Returns the resources that the current actor holds, or else those of the current task."""
        holder = current.actor or _native.current_task()
        return dict(holder.resources) if holder else {}

    def get_accelerator_ids(self) -> dict[str, list[str]]:
        return {"GPU": [str(gpu) for gpu in current.gpu_ids]}

    def get_resource_ids(self) -> dict[str, list[str]]:
        """Is Ray's older name for `get_accelerator_ids`."""
        return self.get_accelerator_ids()

    def is_canceled(self) -> bool:
        """Whether the running task was cancelled. A method that is not async has no other way to know."""
        if not _identity()["is_worker"]:
            raise RuntimeError("This method is only available when the process is a worker. A driver runs no task.")
        if current.actor is not None and current.actor.is_async:
            raise RuntimeError("This method is not supported in an async actor. Catch asyncio.CancelledError instead.")
        task = _native.current_task()
        return task is not None and task.cancelled

    def get(self) -> dict[str, Any]:
        """Returns the namespace, and those of `job_id`, `node_id`, `task_id` and `actor_id` that are not `None`."""
        fields = {name: getattr(self, name) for name in ("job_id", "node_id", "namespace", "task_id", "actor_id")}
        return {name: value for name, value in fields.items() if value is not None}

    @property
    def job_id(self) -> JobID:
        return JobID.from_hex(self.get_job_id())

    @property
    def node_id(self) -> NodeID:
        return NodeID.from_hex(self.get_node_id())

    @property
    def task_id(self) -> TaskID | None:
        return TaskID.from_hex(task_id) if (task_id := self.get_task_id()) else None

    @property
    def actor_id(self) -> ActorID | None:
        return ActorID.from_hex(actor_id) if (actor_id := self.get_actor_id()) else None

    @property
    def gcs_address(self) -> str:
        """An address that `init` accepts for this cluster. It is the address of this process's node."""
        return _identity()["address"]

    @property
    def namespace(self) -> str:
        return JobSetup.of_this_job().namespace

    @property
    def runtime_env(self) -> RuntimeEnv:
        if (setup := task_environment.setup_of_this_process()).code_packages:
            marked_paths.make_plain_in_yaml()
        return RuntimeEnv(**setup.runtime_env())

    @property
    def was_current_actor_reconstructed(self) -> bool:
        return _this_actor().restarted

    @property
    def current_actor(self) -> ActorHandle[Any]:
        """A handle to the current actor. As in Ray, this handle does not keep the actor alive."""
        actor = _this_actor()
        return ActorHandle(actor.constructor.actor(), actor.interface)


def _identity() -> Identity:
    if not _native.is_connected():
        raise RuntimeError("This is not available, because Treadle has not been initialized. Call init() first.")
    return _native.identity()


def _this_actor() -> current.Actor:
    if current.actor is None:
        raise RuntimeError("This method is only available in an actor.")
    return current.actor


def get_runtime_context() -> RuntimeContext:
    lifecycle.ensure_connected()
    return RuntimeContext()


def get_gpu_ids() -> list[int | str]:
    """Returns the GPUs that this task or actor holds, as they appear in its `CUDA_VISIBLE_DEVICES`."""
    return list(current.gpu_ids)
