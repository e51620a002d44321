"""Keeps machines' addresses out of the results of Modin's tasks.

Each of those tasks returns its machine's address beside its partition. A rerun on another machine would therefore give
other bytes, and a lost partition could not be computed again. Whoever asks where a partition is gets the answer from a
task of its own, which is placed near the partition like any other reader.
"""

from __future__ import annotations

from typing import Any

from treadle._session.cluster_info import get_node_ip_address

_PARTITIONING = "modin.core.execution.ray.implementations.pandas_on_ray.partitioning"


def _no_address() -> str:
    return ""


def _adapt_tasks(module: Any) -> None:
    module.get_node_ip_address = _no_address


def _adapt_partition(module: Any) -> None:
    locate = module.ray.remote(_address_near)

    def ip(partition: Any, materialize: bool = True) -> Any:
        ref = locate.remote(*partition.list_of_blocks)
        return module.ray.get(ref) if materialize else ref

    module.PandasOnRayDataframePartition.ip = ip


def _address_near(_block: object) -> str:
    return get_node_ip_address()


PATCHES = {
    "modin.core.execution.ray.common.deferred_execution": _adapt_tasks,
    f"{_PARTITIONING}.virtual_partition": _adapt_tasks,
    f"{_PARTITIONING}.partition": _adapt_partition,
}
