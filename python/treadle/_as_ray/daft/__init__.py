"""Daft's adapter. Its writers are not safe to run twice, and its retries are not safe when a worker is silent."""

from treadle._as_ray.adapter import Adapter
from treadle._as_ray.daft import conversions, key_filters, readers, retries, shuffles, workers, writers

ADAPTER = Adapter(
    patches=[
        conversions.PATCHES,
        key_filters.PATCHES,
        readers.PATCHES,
        retries.PATCHES,
        shuffles.PATCHES,
        workers.PATCHES,
        writers.PATCHES,
    ]
)
