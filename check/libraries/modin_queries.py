"""Runs a query in Modin on Treadle, and compares the answer with pandas. The argument is a folder of tables."""

import sys
from pathlib import Path
from typing import Any

import treadle

treadle.install_as_ray()

import modin.config  # noqa: E402
import modin.pandas  # noqa: E402
import pandas  # noqa: E402

folder = Path(sys.argv[1])


def query(pd: Any) -> Any:
    orders, customers = pd.read_parquet(folder / "orders"), pd.read_csv(folder / "customers.csv")
    joined = orders[orders["cents"] > 100].merge(customers, on="customer")
    joined["doubled"] = joined["cents"].apply(lambda cents: 2 * cents)
    totals = joined.groupby(["region", "customer"]).agg({"order": "count", "doubled": "sum"})
    return totals.reset_index().sort_values(["doubled", "customer"]).reset_index(drop=True)


query(modin.pandas).to_parquet(str(folder / "answer"))
assert modin.config.Engine.get() == "Ray" and modin.config.NPartitions.get() > 1
pandas.testing.assert_frame_equal(pandas.read_parquet(folder / "answer").reset_index(drop=True), query(pandas))
print(len(treadle.timeline() or []))
