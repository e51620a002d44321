"""The cluster's nodes and what they have."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, TypedDict

from treadle import _native

if TYPE_CHECKING:
    from treadle._native_types import NodeListing


class NodeInfo(TypedDict):
    NodeID: str
    Alive: bool
    alive: bool
    NodeManagerAddress: str
    NodeManagerHostname: str
    NodeManagerPort: int
    NodeName: str
    MetricsExportPort: int
    Resources: dict[str, float]
    Labels: dict[str, str]
    # Ray has none of these.
    Address: str
    MetricsUrl: str
    Pid: int
    State: str  # As in `treadle status`.


def nodes() -> list[NodeInfo]:
    """Every node that has been heard of, living or not."""
    return [_describe(node) for node in _native.membership()]


def cluster_resources() -> dict[str, float]:
    """What the living nodes have, in all."""
    return _total(node["Resources"] for node in nodes() if node["Alive"])


def available_resources() -> dict[str, float]:
    """What no task or actor holds at the moment. A resource that is used up is left out."""
    return _total(
        report["available"] | _memory(report, max(0, report["store_bytes"] - report["memory_bytes"]))
        for report in _native.reports()
    )


def get_node_ip_address() -> str:
    """The host by which other nodes reach this process's node. It is a name if the node was told to advertise one."""
    return _native.identity()["address"].rpartition(":")[0].strip("[]")


def _memory(node: NodeListing, store_bytes: int) -> dict[str, float]:
    """As in Ray, "memory" is what the store leaves to the workers. No task can reserve any of it."""
    for_workers = max(0, node["memory_limit_bytes"] - node["store_bytes"])
    return {"memory": float(for_workers), "object_store_memory": float(store_bytes)}


def _describe(node: NodeListing) -> NodeInfo:
    host, alive = node["host"], node["status"] in ("alive", "degraded", "draining")
    return NodeInfo(
        NodeID=node["node_id"],
        Alive=alive,
        alive=alive,
        NodeManagerAddress=host,
        NodeManagerHostname=host,
        NodeManagerPort=node["port"],
        NodeName=host,
        MetricsExportPort=node["http_port"],
        Resources=node["resources"] | _memory(node, node["store_bytes"]) if alive else {},
        Labels={},
        Address=node["address"],
        MetricsUrl=f"http://{f'[{host}]' if ':' in host else host}:{node['http_port']}/metrics",
        Pid=node["pid"],
        State=node["status"],
    )


def _total(each: Iterable[Mapping[str, float]]) -> dict[str, float]:
    total: dict[str, float] = {}
    for amounts in each:
        for name, amount in amounts.items():
            total[name] = round(total.get(name, 0.0) + amount, 4)
    return {name: amount for name, amount in total.items() if amount}
