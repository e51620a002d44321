"""Tables of the kinds that are easy to store wrongly, and a description of a table that does not depend on its layout.

The libraries are imported only where a table is made, so that the other workers stay small.
"""

import sys
from collections.abc import Callable, Sequence
from random import Random
from typing import Any


def draw(seed: str) -> Any:
    rng = Random(seed)
    return rng.choice(_KINDS)(rng, rng.choice([6, 200, 5000]))


def draw_frame(seed: str) -> Any:
    drawn = draw(seed)
    return drawn.to_frame() if _library_of(drawn) == "polars" else drawn


def concat(tables: Sequence[Any]) -> Any:
    library = _library_of(tables[0])
    return getattr(sys.modules[library], "concat_tables" if library == "pyarrow" else "concat")(tables)


def _library_of(table: Any) -> str:
    return type(table).__module__.partition(".")[0]


def describe(table: Any) -> str:
    library = _library_of(table)
    if library == "pyarrow":
        return f"{table.schema} {table.to_pydict()}"
    if library == "polars":
        column = table.to_series() if len(table.shape) == 2 else table
        return f"{table.shape} {column.dtype} {column.to_list()}"
    return f"{table.dtypes.to_dict()} {table.to_dict('split')}"


def _arrow_slice(rng: Random, rows: int) -> Any:
    import pyarrow as pa

    numbers = [rng.choice([None, rng.randrange(1000)]) for _ in range(2 * rows)]
    columns = {
        "number": pa.array(numbers, pa.int64()),
        "word": pa.array(map(str, numbers)).dictionary_encode(),
        "list": pa.array([[number] * (at % 3) for at, number in enumerate(numbers)], pa.list_(pa.int32())),
    }
    return pa.table(columns).slice(rng.randrange(rows), rows)


def _pandas_slice(rng: Random, rows: int) -> Any:
    import pandas as pd

    numbers = [rng.choice([None, rng.randrange(1000)]) for _ in range(2 * rows)]
    columns = {"number": pd.array(numbers, "Int64"), "word": list(map(str, numbers)), "share": rng.random()}
    return pd.DataFrame(columns)[rng.randrange(rows) :: 2]


def _pandas_with_wide_codes(rng: Random, rows: int) -> Any:
    """Renaming 200 categories to six keeps codes that are wider than six categories need."""
    import pandas as pd

    keys = pd.Series(pd.Categorical.from_codes(rng.choices(range(6), k=rows), [f"k{at:03}" for at in range(200)]))
    return pd.DataFrame({"key": keys.cat.set_categories(list("abcdef"), rename=True)})


def _polars_series(rng: Random, rows: int) -> Any:
    import polars as pl

    kind = pl.List(rng.choice([pl.String(), pl.Categorical(), pl.Enum(["a", "b", "c"])]))
    tagged = pl.Series("tags", [rng.sample("abc", 2) for _ in range(rows)], dtype=kind)
    return pl.concat([pl.Series("tags", [[], None, []], dtype=kind), tagged], rechunk=False)


_KINDS: list[Callable[[Random, int], Any]] = [_arrow_slice, _pandas_slice, _pandas_with_wide_codes, _polars_series]
