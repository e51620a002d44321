"""Totals sales by customer over many Parquet files, with a shuffle of Arrow tables.

One task for each file totals that file and splits the result by customer. One task for each part then adds up that part
of every file. The tables go straight from node to node, and are read in place. On a real cluster, the files would be on
storage that every node can read. This example needs `pip install numpy pyarrow`.
"""

import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import treadle

FILES, ROWS_A_FILE, CUSTOMERS, PARTS = 16, 100_000, 5000, 8


def total_by_customer(sales: pa.Table) -> pa.Table:
    totals = sales.group_by("customer").aggregate([("cents", "sum")])
    return pa.table({"customer": totals["customer"], "cents": totals["cents_sum"]})


@treadle.remote
def make_file(path: Path, seed: int) -> Path:
    random = np.random.default_rng(seed)
    customers, cents = random.integers(CUSTOMERS, size=ROWS_A_FILE), random.integers(10_000, size=ROWS_A_FILE)
    pq.write_table(pa.table({"customer": customers, "cents": cents}), path)
    return path


@treadle.remote(num_returns=PARTS)
def split(path: Path) -> list[pa.Table]:
    totals = total_by_customer(pq.read_table(path))
    parts = totals["customer"].to_numpy() % PARTS
    return [totals.filter(parts == part) for part in range(PARTS)]


@treadle.remote
def combine(*tables: pa.Table) -> pa.Table:
    return total_by_customer(pa.concat_tables(tables))


def main() -> None:
    with treadle.init(), tempfile.TemporaryDirectory() as folder:
        files = [make_file.remote(Path(folder, f"{number}.parquet"), number) for number in range(FILES)]
        pieces = [split.remote(file) for file in files]
        parts = [combine.remote(*same_part) for same_part in zip(*pieces, strict=True)]
        treadle.progress(parts, "grouping")
        totals = pa.concat_tables(treadle.get(parts))
        assert totals.sort_by("customer") == total_by_customer(pq.read_table(folder)).sort_by("customer")
    print(f"Totalled {FILES * ROWS_A_FILE:,} sales for {len(totals):,} customers, and one process agrees. The best:")
    for row in totals.sort_by([("cents", "descending")]).slice(0, 3).to_pylist():
        print(f"  customer {row['customer']}: {row['cents'] / 100:,.2f}")


if __name__ == "__main__":
    main()
