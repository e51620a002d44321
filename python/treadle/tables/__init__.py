"""Joins, groups, sorts and shuffles tables. It needs NumPy.

`read_parquet` and `Partitions` do whole operations, and need pyarrow. Beneath them is a shuffle for the tables of
pyarrow, Polars and pandas, with no Python object for each piece. A map returns `by_key(...)`, `by_row(...)` or
`by_bounds(...)`. A reducer is passed `merged(...)` or `batches(...)`. A `Shuffle` submits the maps, and keeps their
pieces without making a ref for each.

| Module | What it is for |
|---|---|
| `_cutting`, `_shuffle`, `_libraries` | A shuffle's maps, its driver's side, and what it needs from each library. |
| `_parts` | Tables that have steps still to be applied, and how much one task is given. |
| `_schemas`, `_locations` | One schema for many tables; paths and Hive folders. |
| `_exchange` | Shuffles parts, and learns the real size of each piece. |
| `_joining`, `_grouping`, `_sorting`, `_reading`, `_writing` | One operation each. |
| `_partitions` | The public methods. |
"""

import importlib
from typing import TYPE_CHECKING

from treadle.tables._cutting import Partitioned, by_bounds, by_key, by_row, partition_of
from treadle.tables._shuffle import Partition, Shuffle, batches, merged

if TYPE_CHECKING:
    from treadle.tables._partitions import GroupBy as GroupBy
    from treadle.tables._partitions import Partitions as Partitions
    from treadle.tables._partitions import read_parquet as read_parquet
else:
    # A shuffle of Polars' frames must work without pyarrow, so these load on first use and `import *` leaves them out.
    def __getattr__(name):
        if name not in ("GroupBy", "Partitions", "read_parquet"):
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(importlib.import_module("treadle.tables._partitions"), name)


__all__ = ["Partition", "Partitioned", "Shuffle", "batches", "by_bounds", "by_key", "by_row", "merged", "partition_of"]
