"""Converts between Data's datasets and Dask's frames. Data expects a graph to hold bare refs, as on Ray's scheduler."""

from __future__ import annotations

import functools
from types import SimpleNamespace
from typing import Any


def _patch_dataset(module: Any) -> None:
    to_dask = module.Dataset.to_dask

    @functools.wraps(to_dask)
    def to_dask_by_nodes(dataset: Any, *arguments: Any, **options: Any) -> Any:
        from treadle._dask.nodes import as_delayed

        blocks = [as_delayed(ref) for bundle in dataset.iter_internal_ref_bundles() for ref in bundle.block_refs]
        bundles = [SimpleNamespace(block_refs=blocks)]
        return to_dask(
            SimpleNamespace(schema=dataset.schema, iter_internal_ref_bundles=bundles.copy), *arguments, **options
        )

    module.Dataset.to_dask = to_dask_by_nodes


def _patch_readers(module: Any) -> None:
    @functools.wraps(module.from_dask)
    def from_dask(df: Any) -> Any:
        import dask
        from ray.util.dask import ray_dask_get

        parts = dask.persist(*df.to_delayed(), scheduler=ray_dask_get)
        return module.from_pandas_refs([part.dask[part.key].object_ref for part in parts])

    module.from_dask = from_dask


PATCHES = {"ray.data.dataset": _patch_dataset, "ray.data.read_api": _patch_readers}
