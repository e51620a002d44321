"""Reads two tables from Parquet files, joins them with Dask, and writes the result as Parquet files.

Both tables are shuffled by customer, from node to node, and no row passes through this process. On a real cluster the
files would be on storage that every node can read and write. Needs `pip install 'dask[dataframe]'`.
"""

import tempfile
from pathlib import Path
from typing import Any

import dask.dataframe as dd
import numpy as np
import pandas as pd

import treadle
from treadle.util.dask import enable_dask_on_treadle

FILES, SALES_A_FILE, CUSTOMERS_A_FILE = 8, 50_000, 2000


def make_sales(file: int) -> Any:
    random, sales = np.random.default_rng(file), np.arange(SALES_A_FILE) + file * SALES_A_FILE
    customers = random.integers(FILES * CUSTOMERS_A_FILE, size=SALES_A_FILE)
    return pd.DataFrame({"sale": sales, "customer": customers, "cents": random.integers(10_000, size=SALES_A_FILE)})


def make_customers(file: int) -> Any:
    customers = np.arange(CUSTOMERS_A_FILE) + file * CUSTOMERS_A_FILE
    return pd.DataFrame({"customer": customers, "town": np.array(["Leeds", "Lyon", "Łódź"])[customers % 3]})


def large_sales_with_towns(library: Any, folder: Path) -> Any:
    """Joins the large sales with their customers. `library` is Dask or pandas, which both run this same code."""
    sales, customers = library.read_parquet(folder / "sales"), library.read_parquet(folder / "customers")
    return sales[sales.cents >= 5000].merge(customers, on="customer")


def main() -> None:
    with treadle.init(), enable_dask_on_treadle(), tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        dd.from_map(make_sales, range(FILES)).to_parquet(folder / "sales", write_index=False)
        dd.from_map(make_customers, range(FILES)).to_parquet(folder / "customers", write_index=False)

        large_sales_with_towns(dd, folder).to_parquet(folder / "joined", write_index=False)

        written, expected = pd.read_parquet(folder / "joined"), large_sales_with_towns(pd, folder)
    written, expected = (table.sort_values("sale", ignore_index=True) for table in (written, expected))
    pd.testing.assert_frame_equal(written, expected, check_dtype=False)
    print(f"Wrote {len(written):,} sales with their customers' towns, and pandas agrees.")


if __name__ == "__main__":
    main()
