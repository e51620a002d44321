"""Joins sales with customers, when one customer has made half of all the sales.

Both tables are partitioned by customer, and one reducer joins each partition. The reducer with the hot customer would
get half of all the rows. So that partition's sales are dealt out among several reducers, and each is given all of its
customers. That is right for an inner or a left join. This example needs `pip install numpy pyarrow`.
"""

import numpy as np
import pyarrow as pa

import treadle
from treadle import tables

FILES, SALES_A_FILE, CUSTOMERS, HOT_CUSTOMER, PARTITIONS = 16, 50_000, 5000, 7, 8
TOWNS = np.array(["Leeds", "Lyon", "Lund"])


def read_sales(file: int) -> pa.Table:
    random = np.random.default_rng(file)
    customers = np.where(random.random(SALES_A_FILE) < 0.5, HOT_CUSTOMER, random.integers(CUSTOMERS, size=SALES_A_FILE))
    return pa.table({"customer": customers, "cents": random.integers(10_000, size=SALES_A_FILE)})


def read_customers() -> pa.Table:
    return pa.table({"customer": np.arange(CUSTOMERS), "town": TOWNS[np.arange(CUSTOMERS) % len(TOWNS)]})


def total_by_town(rows: pa.Table) -> pa.Table:
    return rows.group_by("town").aggregate([("cents", "sum")]).rename_columns({"cents_sum": "cents"}).sort_by("town")


@treadle.remote
def split_sales(file: int) -> tables.Partitioned[pa.Table]:
    return tables.by_key(read_sales(file), "customer", PARTITIONS)


@treadle.remote
def split_customers() -> tables.Partitioned[pa.Table]:
    return tables.by_key(read_customers(), "customer", PARTITIONS)


@treadle.remote
def join(sales: pa.Table, customers: pa.Table) -> tuple[int, pa.Table]:
    return len(sales), total_by_town(sales.join(customers, "customer"))


def reducers_for_each_partition(sample: pa.Table) -> list[int]:
    """Gives a partition one reducer for each average partition's worth of the sample's rows."""
    rows = np.bincount(tables.partition_of(sample, "customer", PARTITIONS), minlength=PARTITIONS)
    return [min(max(round(count / rows.mean()), 1), FILES) for count in rows]


def main() -> None:
    with treadle.init():
        sales, customers = tables.Shuffle[pa.Table](PARTITIONS), tables.Shuffle[pa.Table](PARTITIONS)
        for file in range(FILES):
            sales.map(split_sales, file)
        customers.map(split_customers)
        joins = [
            join.remote(tables.merged(sales[partition][turn::reducers]), tables.merged(customers[partition]))
            for partition, reducers in enumerate(reducers_for_each_partition(read_sales(0)))
            for turn in range(reducers)
        ]
        sizes, totals = zip(*treadle.get(joins), strict=True)
    all_sales = pa.concat_tables(map(read_sales, range(FILES)))
    assert total_by_town(pa.concat_tables(totals)) == total_by_town(all_sales.join(read_customers(), "customer"))
    print(f"Joined {len(all_sales):,} sales in {len(sizes)} reducers, and one process agrees.")
    print(f"The busiest reducer had {max(sizes) / len(all_sales):.0%} of the sales.")


if __name__ == "__main__":
    main()
