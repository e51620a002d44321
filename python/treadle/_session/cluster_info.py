"""Lists the cluster's nodes and their resources, in the forms that Ray uses."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, TypedDict

from treadle import _native

if TYPE_CHECKING:
    from treadle._native_types import MemberState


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
    # The remaining fields are Treadle's own.
    Address: str
    MetricsUrl: str
    Pid: int
    State: str  # The node's state, as `treadle status` shows it.


def nodes() -> list[NodeInfo]:
    """Returns every node that this process's node has heard of, whether or not it is alive."""
    return [_describe(node) for node in _native.membership()]


def cluster_resources() -> dict[str, float]:
    """Returns the total resources of the nodes that are alive or catching up."""
    return _total(node["Resources"] for node in nodes())


def available_resources() -> dict[str, float]:
    """Returns the resources that no task or actor holds at the moment. A resource that is used up is left out."""
    return _total(
        report["available"] | {"object_store_memory": max(0, report["store_bytes"] - report["memory_bytes"])}
        for report in _native.reports()
    )


def get_node_ip_address() -> str:
    """Returns the host by which other nodes reach this process's node. It is a name if the node advertises one."""
    return _native.identity()["address"].rpartition(":")[0].strip("[]")


def _describe(node: MemberState) -> NodeInfo:
    host, alive, running = node["host"], node["is_alive"], node["is_running"]
    return NodeInfo(
        NodeID=node["node_id"],
        Alive=alive,
        alive=alive,
        NodeManagerAddress=host,
        NodeManagerHostname=host,
        NodeManagerPort=node["port"],
        NodeName=host,
        MetricsExportPort=node["http_port"],
        Resources=node["resources"] | {"object_store_memory": float(node["store_bytes"])} if running else {},
        Labels=node["labels"],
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
