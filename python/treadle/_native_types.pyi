"""The types of the dicts that the extension returns. They exist only for mypy: import them under `TYPE_CHECKING`."""

from typing import Literal, NotRequired, TypedDict

class Identity(TypedDict):
    owner_id: str
    job_id: str | None  # This is None only in a worker that has not had a task yet.
    node_id: str
    address: str  # The address of this process's node.
    is_beside_node: bool  # Whether this process attached to a node on its own machine.
    is_worker: bool
    cluster_id: str  # The fingerprint of the cluster's key.

class MemberState(TypedDict):
    node_id: str
    host: str
    port: int
    http_port: int
    address: str
    pid: int
    resources: dict[str, float]
    labels: dict[str, str]
    store_bytes: int
    python: tuple[int, int] | None
    hash_seed: int
    status: Literal["alive", "catching up", "degraded", "draining", "silent", "dead"]
    is_running: bool
    is_alive: bool

class NodeReport(MemberState):
    available: dict[str, float]
    workers: int
    tasks_queued: int
    tasks_running: int
    jobs: list[str]
    stored_parts: int
    memory_bytes: int
    spilled_bytes: int
    room_bytes: int | None
    subscriptions: int
    counters: dict[str, int]

class Listed(TypedDict):
    id: str
    attempt: int
    name: str
    is_constructor: bool
    actor_id: str | None
    worker_id: str | None
    is_running: bool  # Whether a task has been sent to its worker, or an actor has been constructed.

class ExplanationStep(TypedDict):
    """What one owner, node or worker says about why one task is pending.

    `explain` returns a chain of these. After the cause "handed_on", the next step is about the same task. After any
    other cause, the next step is about the task that this one is waiting for.
    """

    asked: Literal["owner", "node", "worker"]
    node_id: str  # The node of whoever was asked.
    cause: Literal[
        "handed_on",
        "input",  # The task waits for a result of the next step's task.
        "actor",  # The task waits for its actor, whose constructor is the next step's task.
        "earlier_call",  # The call waits its turn. Unless a node says so, the earlier call is the next step's task.
        "blocked",  # The task is running, and is blocked on the next step's task.
        "ready",
        "infeasible",
        "busy",
        "group",  # The task waits for its placement group, which is the next step.
        "group_busy",
        "group_infeasible",
        "kept",  # A process of the job `job_id` keeps some of the resources during a silence.
        "room",  # The task is held back until its result will fit, and `room` says what it waits for.
        "fetching",
        "worker_starting",
        "quarantined",
        "installing",
        "running",
        "in_transit",
        "silent",  # Whoever was asked did not answer.
        "cycle",  # This task appears earlier in the chain too.
        "loop",  # So does this one, but a wait since then has a timeout or other refs to choose from.
    ]
    name: NotRequired[str | None]
    seconds: NotRequired[float | None]
    job_id: NotRequired[str]
    room: NotRequired[str]
    label_selector: NotRequired[str]  # The selector of an infeasible task, as text. Most tasks have an empty one.
    resources: NotRequired[dict[str, float] | None]
