"""Ray Data's adapter.

| Module | What it is for |
|---|---|
| `retries` | Makes a task's second attempt yield the same bytes as its first. |
| `listing`, `seeds` | Do the same for the listing of files, and for what is random. |
| `scheduling` | Tells Data's scheduling loop of freed blocks and of finished tasks. |
| `shuffles` | Sends the reducers' shared arguments once. |
| `key_types` | Refuses a shuffle whose keys' types would part equal keys. |
| `disk_shuffle` | Keeps that shuffle's files from other users and from the network. |
| `local_paths` | Refuses `local://` for a driver that has no node on its machine. |
| `conversions` | Converts to and from Dask's frames. |
| `strategies` | Replaces the shuffle that is not safe to retry. |
| `writers` | Stages and commits the files that are written to a folder or to S3. |
"""

from treadle._as_ray import core
from treadle._as_ray.adapter import Adapter
from treadle._as_ray.data import (
    conversions,
    disk_shuffle,
    key_types,
    listing,
    local_paths,
    retries,
    scheduling,
    seeds,
    shuffles,
    strategies,
    writers,
)

ADAPTER = Adapter(
    patches=[
        {"ray.data": core.prepare_for_library},
        conversions.PATCHES,
        disk_shuffle.PATCHES,
        key_types.PATCHES,
        listing.PATCHES,
        local_paths.PATCHES,
        retries.PATCHES,
        scheduling.PATCHES,
        seeds.PATCHES,
        shuffles.PATCHES,
        strategies.PATCHES,
        writers.PATCHES,
    ],
    from_wheel=["ray.air", "ray.data", *core.WHEEL_HELPERS],
)
