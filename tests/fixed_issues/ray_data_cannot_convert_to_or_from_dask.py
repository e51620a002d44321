# venv: .venv-ray
# needs: dask
"""A dataset of Ray Data's becomes a frame of Dask's, which is changed and becomes a dataset again."""

import sys

import treadle

treadle.install_as_ray()
import ray.data

with treadle.init(num_cpus=2, object_store_memory=128 << 20):
    try:
        rows = ray.data.from_dask(ray.data.range(10, override_num_blocks=2).to_dask() * 2)
        outcome = sorted(row["id"] for row in rows.take_all())
    except ValueError as error:
        outcome = error
is_wrong = outcome != list(range(0, 20, 2))
print(f"{'BUG' if is_wrong else 'ok'}: the conversions gave {outcome}")
sys.exit(int(is_wrong))
