"""A Polars column of arrays that have no items must come back as it went in. With `--control` each array has one item."""

import sys

import polars as pl

import treadle
from support.fleets import connected_fleet
from treadle.exceptions import SerializationError

row = [1] if "--control" in sys.argv else []
series = pl.Series([row, row], dtype=pl.Array(pl.Int8, len(row)))
with connected_fleet(1):
    try:
        assert treadle.get(treadle.put(series)).equals(series, check_dtypes=True)
    except SerializationError as error:
        print(f"BUG: {error}")
        sys.exit(1)
print("ok: the column came back")
