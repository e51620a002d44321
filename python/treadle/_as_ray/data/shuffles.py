"""Removes two serial costs from Data's shuffles, which `groupby`, `join` and `sort` use."""

from __future__ import annotations

import inspect
import threading
from types import SimpleNamespace
from typing import Any

import treadle

# Data merges up to 1 GiB of a node's blocks into one map, because each piece is dear on Ray. That leaves the node's
# other CPUs idle. A map is not divided below this size, or into more pieces than the driver handles in about a second.
_LEAST_MAP_BYTES = 16 << 20
_MOST_PIECES = 16_384
# The arguments that all of one shuffle's reducers share.
_SHARED_ARGUMENTS = ("reduce_fn", "map_transformer", "data_context")


def _patch_maps(module: Any) -> None:
    submit = module.ShuffleMapOp._submit_shuffle_map_task

    def submit_divided(
        shuffle: Any, blocks: Any, bundles: list[Any], estimated_bytes: int = 0, target_node_id: str | None = None
    ) -> None:
        """Divides the last batch of each node, which the reducers all wait for, among that node's CPUs."""
        cpus = {node["NodeID"]: int(node["Resources"].get("CPU", 0)) for node in treadle.nodes() if node["Alive"]}
        count = min(
            cpus.get(target_node_id or "", 1) if shuffle._inputs_complete else 1,
            len(bundles),
            estimated_bytes // _LEAST_MAP_BYTES,
            _MOST_PIECES // (shuffle._num_partitions * max(1, len(cpus))),
        )
        if count < 2:
            submit(shuffle, blocks, bundles, estimated_bytes, target_node_id)
            return
        for number in range(count):
            share = bundles[number * len(bundles) // count : (number + 1) * len(bundles) // count]
            its_blocks = [block for bundle in share for block in bundle.block_refs]
            submit(shuffle, its_blocks, share, sum(bundle.size_bytes() for bundle in share), target_node_id)

    module.ShuffleMapOp._submit_shuffle_map_task = submit_divided


class _ReduceTask(threading.local):
    """Puts the shared arguments once, as Data does for its maps. They go with the thread of the dataset's execution."""

    def __init__(self, task: Any) -> None:
        self._task = task
        self._parameters = list(inspect.signature(task._definition.target).parameters)
        # Each value is kept beside its ref, so that no other takes its id.
        self._put: dict[int, tuple[object, treadle.ObjectRef[Any]]] = {}

    def options(self, **options: Any) -> Any:
        task = self._task.options(**options)
        return SimpleNamespace(remote=lambda *args: task.remote(*map(self._as_argument, self._parameters, args)))

    def _as_argument(self, parameter: str, value: object) -> object:
        if parameter not in _SHARED_ARGUMENTS or value is None:
            return value
        if id(value) not in self._put:
            self._put[id(value)] = value, treadle.put(value)
        return self._put[id(value)][1]


def _patch_reducers(module: Any) -> None:
    module._shuffle_reduce_task = _ReduceTask(module._shuffle_reduce_task)


_OPERATORS = "ray.data._internal.execution.operators.shuffle_operators"
PATCHES = {f"{_OPERATORS}.shuffle_map_operator": _patch_maps, f"{_OPERATORS}.shuffle_reduce_operator": _patch_reducers}
