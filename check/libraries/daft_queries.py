"""Runs a query in Daft on Treadle, and compares the answer with pandas. The argument is a folder of tables."""

import sys
from pathlib import Path

import treadle

treadle.install_as_ray()

import daft  # noqa: E402
import pandas  # noqa: E402

folder = Path(sys.argv[1])
daft.set_runner_ray()
daft.set_execution_config(broadcast_join_size_bytes_threshold=0, scan_tasks_min_size_bytes=1)  # So that it shuffles.


@daft.cls(max_concurrency=2)
class Doubler:
    """Daft keeps the instances of such a class in a pool of actors."""

    def __call__(self, cents: int) -> int:
        return 2 * cents


orders, customers = daft.read_parquet(str(folder / "orders")), daft.read_csv(str(folder / "customers.csv"))
joined = orders.where(daft.col("cents") > 100).join(customers, on="customer")
joined = joined.with_column("doubled", Doubler()(daft.col("cents")))
totals = joined.groupby("region", "customer").agg(daft.col("doubled").sum(), daft.col("order").count())
totals = totals.sort(["doubled", "customer"]).collect()
totals.write_parquet(str(folder / "answer"))

rows = pandas.read_parquet(folder / "orders").query("cents > 100").merge(pandas.read_csv(folder / "customers.csv"))
grouped = rows.assign(doubled=2 * rows["cents"]).groupby(["region", "customer"], as_index=False)
expected = grouped.agg({"doubled": "sum", "order": "count"}).sort_values(["doubled", "customer"]).to_dict("list")
assert totals.to_pydict() == expected
# Daft gives a limit to whichever partitions ask first, on Ray too, so these may be any seven rows.
limited = totals.limit(7).to_pylist()
assert len(limited) == 7 and all(row in totals.to_pylist() for row in limited)
assert pandas.read_parquet(folder / "answer").sort_values(["doubled", "customer"]).to_dict("list") == expected
print(len(treadle.timeline() or []))
