"""Stands in for `ray._private.state`."""

from __future__ import annotations

from typing import Any

import treadle
from treadle import _native


def actors(actor_id: str | None = None) -> dict[str, Any]:
    """Says where actors are. A process knows that only of those which it has created."""
    nodes = dict(_native.nodes_of_own_actors())
    if actor_id is not None:
        return {"Address": {"NodeID": nodes.get(actor_id)}}
    return {actor: {"Address": {"NodeID": node}} for actor, node in nodes.items()}


def total_resources_per_node() -> dict[str, dict[str, float]]:
    return {node["NodeID"]: node["Resources"] for node in treadle.nodes() if node["Resources"]}


def available_resources_per_node() -> dict[str, dict[str, float]]:
    return {report["node_id"]: report["available"] for report in _native.reports()}


class _State:
    def get_draining_nodes(self) -> dict[str, int]:
        """Each value is a deadline, where zero means that none is known."""
        return {node["NodeID"]: 0 for node in treadle.nodes() if node["State"] == "draining"}

    def get_cluster_config(self) -> None:
        """Ray gives the same answer for a cluster that its own autoscaler does not manage."""

    get_max_resources_from_cluster_config = get_cluster_config


state = _State()
