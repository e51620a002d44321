"""Every delayed call runs on a node, so the driver has only a copy of a target of `store` that such a call gives.

A copy will do only if what is written to it reaches the same place. That is known only of a Zarr array in a folder or a
bucket.
"""

from __future__ import annotations

from typing import Any

from treadle._dask.zarr_chunks import place_of
from treadle.exceptions import UnsupportedError


def checked(target: Any) -> Any:
    if place_of(target) is None:
        raise UnsupportedError(
            f"The target of store, a {type(target).__name__}, comes from a delayed call, which runs on a node. So only "
            "a copy of it would be filled. Make the target in your own process, and pass it to store itself. Only a "
            "writable Zarr array may be delayed, in a folder that your process sees too or in an object store."
        )
    return target
