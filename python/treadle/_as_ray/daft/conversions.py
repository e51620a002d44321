"""Converts between Daft's frames and Dask's, and leaves their partitions on the cluster.

Daft expects a Dask graph to hold bare refs, as Ray's scheduler has it. Treadle's holds `Persisted` nodes.
"""

from __future__ import annotations

from functools import partial
from types import SimpleNamespace
from typing import Any


def _adapt_runner(module: Any) -> None:
    to_dask = module.RayPartitionSet.to_dask_dataframe

    def to_dask_by_nodes(partitions: Any, *args: Any, **kwargs: Any) -> Any:
        from treadle._dask.nodes import as_delayed

        results = {
            number: SimpleNamespace(partition=partial(as_delayed, result.partition()))
            for number, result in partitions.items()
        }
        return to_dask(SimpleNamespace(_results=results), *args, **kwargs)

    module.RayPartitionSet.to_dask_dataframe = to_dask_by_nodes
    module._to_pandas_ref = lambda persisted: persisted.object_ref


PATCHES = {"daft.runners.ray_runner": _adapt_runner}
