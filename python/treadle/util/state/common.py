"""The entries of the listings. They have those of Ray's fields that Treadle knows, as attributes and as keys."""

from __future__ import annotations

import dataclasses
from dataclasses import dataclass
from typing import Any, Literal


@dataclass
class StateSchema:
    def __getitem__(self, field: str) -> Any:
        return vars(self)[field]

    def get(self, field: str, default: Any = None) -> Any:
        return vars(self).get(field, default)

    def asdict(self) -> dict[str, Any]:
        return dataclasses.asdict(self)


@dataclass
class NodeState(StateSchema):
    node_id: str
    node_ip: str
    node_name: str
    state: Literal["ALIVE", "DEAD"]
    resources_total: dict[str, float]
    labels: dict[str, str]
    is_head_node: bool = False


@dataclass
class JobState(StateSchema):
    job_id: str
    status: Literal["RUNNING"] = "RUNNING"


@dataclass
class ActorState(StateSchema):
    actor_id: str
    class_name: str
    state: Literal["PENDING_CREATION", "ALIVE"]
    job_id: str
    node_id: str
    name: str = ""
    ray_namespace: str | None = None  # Only an actor with a name has one.


@dataclass
class WorkerState(StateSchema):
    worker_id: str
    node_id: str
    is_alive: bool = True
    worker_type: Literal["WORKER"] = "WORKER"


@dataclass
class TaskState(StateSchema):
    """One attempt at a task."""

    name: str
    state: Literal["PENDING_NODE_ASSIGNMENT", "RUNNING", "FINISHED", "FAILED"]
    job_id: str
    node_id: str
    # A node forgets these when the attempt ends.
    task_id: str | None = None
    attempt_number: int | None = None
    type: Literal["NORMAL_TASK", "ACTOR_CREATION_TASK", "ACTOR_TASK"] | None = None
    actor_id: str | None = None
    worker_id: str | None = None
    # It learns these only then.
    start_time_ms: int | None = None
    end_time_ms: int | None = None
    # It never knows these, which Ray Data reads.
    creation_time_ms: None = None
    worker_pid: None = None
