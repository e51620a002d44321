"""The dicts in which the extension answers. They are types only, so import them under `TYPE_CHECKING`."""

from typing import Literal, NotRequired, TypedDict

class Identity(TypedDict):
    owner_id: str
    job_id: str | None  # None only in a worker that has not had a task yet.
    node_id: str
    address: str  # The node's.
    is_worker: bool

class NodeListing(TypedDict):
    node_id: str
    host: str
    port: int
    http_port: int
    address: str
    pid: int
    resources: dict[str, float]
    store_bytes: int
    memory_limit_bytes: int
    python: tuple[int, int] | None
    status: Literal["alive", "degraded", "draining", "silent", "dead"]

class NodeReport(NodeListing):
    available: dict[str, float]
    workers: int
    tasks_queued: int
    tasks_running: int
    jobs: list[str]
    stored_parts: int
    memory_bytes: int
    spilled_bytes: int
    subscriptions: int
    counters: dict[str, int]

class Clue(TypedDict):
    """What one party says of one task. The next clue is about the same task only after "handed_on"."""

    witness: Literal["owner", "node", "worker"]
    node_id: str  # The witness's.
    cause: Literal[
        "handed_on",
        "input",  # Of the next task.
        "actor",  # The next task is its constructor.
        "earlier_call",  # The next task, unless the witness is a node.
        "blocked",  # On the next task.
        "ready",
        "infeasible",
        "busy",
        "fetching",
        "worker_starting",
        "running",
        "in_transit",
        "silent",  # The witness did not answer.
        "cycle",  # This task is earlier in the chain too.
    ]
    name: NotRequired[str | None]
    seconds: NotRequired[float | None]
    demand: NotRequired[dict[str, float] | None]
