"""Lists the cluster's nodes and jobs, and this job's tasks, actors and workers, by asking every node."""

from treadle.util.state import exception as exception
from treadle.util.state.api import (
    get_actor,
    get_node,
    get_task,
    list_actors,
    list_jobs,
    list_nodes,
    list_tasks,
    list_workers,
)

__all__ = ["get_actor", "get_node", "get_task", "list_actors", "list_jobs", "list_nodes", "list_tasks", "list_workers"]
