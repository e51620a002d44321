"""The listing calls. Each takes Ray's `filters`, `limit` and `raise_on_missing_output`.

A filter is `(field, "=" or "!=", value)`. Ray's `address`, `timeout` and `detail` are accepted: a call asks this
process's own cluster, gives each node three seconds, and returns every field.
"""

from __future__ import annotations

import dataclasses
import itertools
from collections.abc import Callable, Iterator, Sequence
from typing import TYPE_CHECKING, Generic, TypeVar

import treadle
from treadle import _native
from treadle._observability.timeline import finished_runs
from treadle._session import lifecycle
from treadle.actor import get_own_actor, own_names
from treadle.util.state.common import ActorState, JobState, NodeState, StateSchema, TaskState, WorkerState
from treadle.util.state.exception import RayStateApiException

if TYPE_CHECKING:
    from treadle._native_types import Listed

State = TypeVar("State", bound=StateSchema)
# Takes a sentence that says what a listing lacks.
_OnMissing = Callable[[str], None]


class _Listing(Generic[State]):
    def __init__(self, schema: type[State], collect: Callable[[_OnMissing], Iterator[State]]) -> None:
        self._fields = [field.name for field in dataclasses.fields(schema)]
        self._collect, self.__doc__ = collect, collect.__doc__

    def __call__(
        self,
        address: str | None = None,
        filters: Sequence[tuple[str, str, object]] | None = None,
        limit: int = 100,
        timeout: float = 30,
        detail: bool = False,
        raise_on_missing_output: bool = True,
        _explain: bool = False,
    ) -> list[State]:
        for field, operator, _ in filters or ():
            if field not in self._fields or operator not in ("=", "!="):
                raise ValueError(f"A filter is (field, '=' or '!=', value), with one of the fields {self._fields}.")
        if address is not None and not _native.is_connected():
            treadle.init(address)
        lifecycle.ensure_connected()

        def on_missing(what: str) -> None:
            if raise_on_missing_output:
                raise RayStateApiException(f"{what} Pass raise_on_missing_output=False to list the rest.")

        def is_wanted(state: State) -> bool:
            return all(
                (str(state[field]).lower() == str(value).lower()) == (operator == "=")
                for field, operator, value in filters or ()
            )

        return list(itertools.islice(filter(is_wanted, self._collect(on_missing)), limit))

    def getter(self, field: str) -> Callable[..., State | None]:
        def get(id: str, address: str | None = None, timeout: float = 30, _explain: bool = False) -> State | None:
            """Returns the entry with this id, or `None` if no node that answers has it."""
            return next(iter(self(address, [(field, "=", id)], limit=1, raise_on_missing_output=False)), None)

        return get


def _nodes(_on_missing: _OnMissing) -> Iterator[NodeState]:
    """Lists every node that this process's node has heard of."""
    for node in treadle.nodes():
        host, resources = node["NodeManagerAddress"], node["Resources"]
        yield NodeState(node["NodeID"], host, host, "ALIVE" if resources else "DEAD", resources, node["Labels"])


def _jobs(on_missing: _OnMissing) -> Iterator[JobState]:
    """Lists the jobs that are running. `treadle jobs` has those that have ended too."""
    reports = _native.reports()
    for node_id in set(_running_nodes()) - {report["node_id"] for report in reports}:
        on_missing(f"The node {node_id} does not answer.")
    return map(JobState, sorted({_job_id()}.union(*(report["jobs"] for report in reports))))


def _actors(on_missing: _OnMissing) -> Iterator[ActorState]:
    """Lists this job's actors that have a process."""
    names: dict[str, tuple[str, str | None]] = {}
    for namespace, name in own_names():
        try:
            names[get_own_actor(name, namespace)._actor_id.hex()] = name, namespace
        except ValueError:  # The actor has just ended.
            continue
    for node_id, actor in _listed(on_missing, of_actors=True):
        yield ActorState(
            actor["id"],
            actor["name"].removesuffix(".__init__"),
            "ALIVE" if actor["is_running"] else "PENDING_CREATION",
            _job_id(),
            node_id,
            *names.get(actor["id"], ("", None)),
        )


def _workers(on_missing: _OnMissing) -> Iterator[WorkerState]:
    """Lists this job's workers that have a task or an actor."""
    busy = itertools.chain(_listed(on_missing, of_actors=True), _listed(on_missing, of_actors=False))
    nodes = {worker_id: node_id for node_id, entry in busy if (worker_id := entry["worker_id"])}
    return itertools.starmap(WorkerState, nodes.items())


def _tasks(on_missing: _OnMissing) -> Iterator[TaskState]:
    """Lists this job's attempts that are on a node, and then the finished ones that the nodes remember.

    A task that its owner has yet to send to a node is not listed.
    """
    job_id = _job_id()
    for node_id, task in _listed(on_missing, of_actors=False):
        yield TaskState(
            task["name"],
            "RUNNING" if task["is_running"] else "PENDING_NODE_ASSIGNMENT",
            job_id,
            node_id,
            task["id"],
            task["attempt"],
            "ACTOR_CREATION_TASK" if task["is_constructor"] else "ACTOR_TASK" if task["actor_id"] else "NORMAL_TASK",
            task["actor_id"],
            task["worker_id"],
        )
    for node_id in _running_nodes():
        by_worker, remark = finished_runs(node_id)
        for run in itertools.chain.from_iterable(by_worker.values()):
            state = TaskState(run.name, "FAILED" if run.failed else "FINISHED", job_id, node_id)
            state.start_time_ms, state.end_time_ms = run.start // 1000, (run.start + run.took) // 1000
            yield state
        if remark:
            on_missing(f"Some tasks are missing from the node {node_id}{remark}.")


def _listed(on_missing: _OnMissing, *, of_actors: bool) -> Iterator[tuple[str, Listed]]:
    for node_id in _running_nodes():
        entries, is_complete = _native.listing(node_id, of_actors) or ([], False)
        yield from ((node_id, entry) for entry in entries)
        if not is_complete:
            on_missing(f"The node {node_id} {'has too many to list' if entries else 'does not answer'}.")


def _running_nodes() -> list[str]:
    return [node["node_id"] for node in _native.membership() if node["is_running"]]


def _job_id() -> str:
    return treadle.get_runtime_context().get_job_id()


list_nodes = _Listing(NodeState, _nodes)
list_jobs = _Listing(JobState, _jobs)
list_actors = _Listing(ActorState, _actors)
list_workers = _Listing(WorkerState, _workers)
list_tasks = _Listing(TaskState, _tasks)
get_node = list_nodes.getter("node_id")
get_actor = list_actors.getter("actor_id")
get_task = list_tasks.getter("task_id")
