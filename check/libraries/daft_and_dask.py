"""Converts a frame from Dask to Daft and back, and changes it in each."""

import pandas

import treadle

treadle.install_as_ray()

import daft  # noqa: E402
import dask.dataframe  # noqa: E402

daft.set_runner_ray()
rows = pandas.DataFrame({"id": range(1000)})
in_daft = daft.from_dask_dataframe(dask.dataframe.from_pandas(rows, npartitions=4) + 1)
in_dask = in_daft.with_column("twice", daft.col("id") * 2).to_dask_dataframe()
assert sorted((in_dask["id"] + in_dask["twice"]).compute()) == list(range(3, 3003, 3))
