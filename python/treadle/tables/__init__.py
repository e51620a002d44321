"""Shuffles tables of pyarrow, Polars and pandas, with no Python object for each piece. It needs NumPy.

A map returns `by_key(...)`, `by_row(...)` or `by_bounds(...)`. A reducer is passed `merged(...)` or `batches(...)`. A
`Shuffle` submits the maps, and keeps their pieces without making a ref for each.
"""

from treadle.tables._cutting import Partitioned, by_bounds, by_key, by_row, partition_of
from treadle.tables._shuffle import Partition, Shuffle, batches, merged

__all__ = ["Partition", "Partitioned", "Shuffle", "batches", "by_bounds", "by_key", "by_row", "merged", "partition_of"]
