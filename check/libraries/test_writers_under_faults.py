"""What Modin and Daft have written is right, and stays right, although a node is paused or killed as they write."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

CASES = [
    "modin csv pause",
    "modin sql pause",
    "modin parquet pause",
    "daft parquet kill",
    "daft csv pause",
    "daft sql pause",
]


@pytest.mark.parametrize("case", CASES)
def test_each_row_is_written_once(case: str, tmp_path: Path) -> None:
    script = Path(__file__).with_name("write_under_faults.py")
    environment = os.environ | {"DO_NOT_TRACK": "1"}
    subprocess.run([sys.executable, script, *case.split(), tmp_path], check=True, env=environment)


SORTED_WRITE = """
import sys, numpy, pandas, treadle
treadle.install_as_ray()
treadle.init(address="local", num_cpus=3)
import daft
daft.set_runner_ray()
frame = daft.from_pydict({"key": numpy.random.permutation(3_000_000)}).into_partitions(6).sort("key")
paths = frame.write_parquet(sys.argv[1]).to_pydict()["path"]
assert paths and all(pandas.read_parquet(path).key.is_monotonic_increasing for path in paths)
"""


def test_daft_writes_a_sorted_frame_in_order(tmp_path: Path) -> None:
    subprocess.run([sys.executable, "-c", SORTED_WRITE, tmp_path], check=True, env=os.environ | {"DO_NOT_TRACK": "1"})


MODIN_WRITES = """
import sys, pandas, treadle
treadle.install_as_ray()
treadle.init(address="local", num_cpus=3)
import modin.pandas
folder, frame = sys.argv[1], modin.pandas.DataFrame({"v": range(300)})
frame.to_parquet(f"{folder}/rows")
frame[frame.v >= 250].to_parquet(f"{folder}/rows")
assert len(pandas.read_parquet(f"{folder}/rows")) == 50
frame.v.modin.to_pickle_glob(f"{folder}/series")
assert len(pandas.read_pickle(f"{folder}/series")) == 300
frame[[]].modin.to_pickle_glob(f"{folder}/index*")
assert len(pandas.read_pickle(f"{folder}/index0")) > 0
"""


def test_modin_writes_empty_partitions_and_series(tmp_path: Path) -> None:
    subprocess.run([sys.executable, "-c", MODIN_WRITES, tmp_path], check=True)
