"""What Modin and Daft have written is right, and stays right, although a node is paused or killed as they write."""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.minio import minio
from support.mock_s3 import ENVIRONMENT, mock_s3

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


@pytest.fixture(params=["file", "s3"])
def endpoint(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[list[str]]:
    """The last arguments of a script: none for a file system, or the address of a mock of S3."""
    if request.param == "file":
        yield []
    else:
        with mock_s3(tmp_path / "s3.log") as options:
            yield [options["endpoint_url"]]


def output_of(script: str, *arguments: str | Path) -> bytes:
    command = [sys.executable, str(Path(__file__).with_name(script)), *map(str, arguments)]
    return subprocess.check_output(command, env=os.environ | ENVIRONMENT | {"DO_NOT_TRACK": "1"})


def test_daft_gives_the_files_that_it_gives_on_ray(endpoint: list[str], tmp_path: Path) -> None:
    printed = output_of("daft_writes.py", "treadle", "s3://lake" if endpoint else tmp_path, *endpoint)
    assert json.loads(printed) == json.loads(Path(__file__).with_name("daft_writes.json").read_text())


def test_a_late_attempt_of_daft_leaves_nothing(endpoint: list[str], tmp_path: Path) -> None:
    output_of("late_attempt.py", tmp_path, *endpoint)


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


OVERWRITES = """
import os, sys, pandas, treadle
treadle.install_as_ray()
treadle.init(address="local", num_cpus=2)
import daft
daft.set_runner_ray()
os.chdir(sys.argv[1])
os.makedirs("real/scripts")
os.symlink("real/scripts", "link")
for output, neighbour in [("link/../rows", "rows"), (r"a\\b", "ab")]:
    for folder in (output, neighbour):
        daft.range(10).write_parquet(folder)
    daft.range(3).write_parquet(output, write_mode="overwrite")
    assert [len(pandas.read_parquet(folder)) for folder in (output, neighbour)] == [3, 10]
"""


def test_daft_overwrites_only_the_folder_that_it_was_given(tmp_path: Path) -> None:
    subprocess.run([sys.executable, "-c", OVERWRITES, tmp_path], check=True, env=os.environ | {"DO_NOT_TRACK": "1"})


MODIN_WRITES = """
import os, sys, pandas, pyarrow.fs, treadle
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
wide = pandas.DataFrame({f"c{n}": range(300) for n in range(100)}).assign(day=[0, 1, 2] * 100)
frame = modin.pandas.DataFrame(wide).abs().rename(columns={"c0": "first"})
wide = wide.rename(columns={"c0": "first"})
for mode in ("w", "a", "ab"):
    frame.to_csv(f"{folder}/all.csv", mode=mode)
assert open(f"{folder}/all.csv").read() == 3 * wide.to_csv()
frame.to_parquet(f"{folder}/days", partition_cols=["day"])
assert sorted(pandas.read_parquet(f"{folder}/days")["first"]) == list(range(300))
for _ in range(2):
    frame.to_parquet(f"{folder}/days", partition_cols=["day"], existing_data_behavior="delete_matching")
    frame.modin.to_json_glob(f"{folder}/log*", orient="records", lines=True, mode="a")
assert len(pandas.read_parquet(f"{folder}/days")) == 300
assert sum(len(open(f"{folder}/log{n}").readlines()) for n in range(3)) == 600
frame.to_parquet(f"{folder}/described", metadata_collector=(footers := []))
assert len(footers) == 3
frame.to_parquet(f"{folder}/arrow", filesystem=pyarrow.fs.LocalFileSystem())
assert [len(os.listdir(f"{folder}/{name}")) for name in ("described", "arrow")] == [3] * 2
frame.modin.to_pickle_glob(f"{folder}/packed*.gz")
assert pandas.concat(pandas.read_pickle(f"{folder}/packed{n}.gz") for n in range(3)).equals(wide)
"""


def test_modin_writes_empty_partitions_and_series(tmp_path: Path) -> None:
    subprocess.run([sys.executable, "-c", MODIN_WRITES, tmp_path], check=True)


MODIN_TO_S3 = """
import sys, pandas, s3fs, treadle
treadle.install_as_ray()
treadle.init(address="local", num_cpus=2)
import modin.pandas
fs = s3fs.S3FileSystem(**(options := {"client_kwargs": {"endpoint_url": sys.argv[1]}}))
fs.mkdir("lake")
modin.pandas.DataFrame({"v": range(300)}).to_parquet("s3://lake/rows", storage_options=options)
assert [file["ETag"][-3:] for file in fs.find("lake", detail=True).values()] == ['-1"'] * 2
assert pandas.read_parquet("s3://lake/rows", storage_options=options).v.tolist() == list(range(300))
"""


def test_modin_commits_on_s3_by_completing_uploads(tmp_path: Path) -> None:
    with mock_s3(tmp_path / "s3.log") as options:
        command = [sys.executable, "-c", MODIN_TO_S3, options["endpoint_url"]]
        subprocess.run(command, check=True, env=os.environ | ENVIRONMENT)


CAPITALS = """
import sys, s3fs, treadle
treadle.install_as_ray()
treadle.init(address="local", num_cpus=2)
import daft
daft.set_runner_ray()
s3fs.S3FileSystem(endpoint_url=sys.argv[1]).mkdir("lake")
config = daft.io.IOConfig(daft.io.S3Config(endpoint_url=sys.argv[1], key_id="dummy", access_key="dummy"))
for rows in (10, 3):
    daft.range(rows).write_parquet("S3://lake/rows", write_mode="overwrite", io_config=config)
assert daft.read_parquet("s3://lake/rows/**", io_config=config).count_rows() == 3
"""


def test_daft_overwrites_a_bucket_whose_scheme_is_in_capitals(tmp_path: Path) -> None:
    with mock_s3(tmp_path / "s3.log") as options:
        command = [sys.executable, "-c", CAPITALS, options["endpoint_url"]]
        subprocess.run(command, check=True, env=os.environ | ENVIRONMENT | {"DO_NOT_TRACK": "1"})


UNFINISHED_ON_S3 = """
import sys, pytest, s3fs, treadle
from support.outputs import end_write_at
treadle.install_as_ray()
treadle.init(address="local", num_cpus=2)
import daft
daft.set_runner_ray()
endpoint, key = sys.argv[1:]
(fs := s3fs.S3FileSystem(endpoint_url=endpoint, key=key, secret=key, use_listings_cache=False)).mkdir("lake")
place = {"endpoint_url": endpoint, "region_name": "us-east-1"}
staged = daft.io.IOConfig(daft.io.S3Config(key_id=key, access_key=key, **place))
direct = daft.io.IOConfig(daft.io.S3Config(credentials_provider=lambda: daft.io.S3Credentials(key, key), **place))
rows = daft.range(10, partitions=2)
for config in staged, direct:
    with pytest.MonkeyPatch.context() as patch, pytest.raises(InterruptedError):
        end_write_at("committed", "raise", patch.setattr)
        rows.write_parquet("s3://lake/rows", io_config=staged)
    assert daft.read_parquet("s3://lake/rows/**", io_config=staged).count_rows() in (5, 25)
    with pytest.raises(treadle.exceptions.UnfinishedWriteError, match="lake/rows/.*parquet"):
        rows.write_parquet("s3://lake/rows", io_config=config)
    for mode in "overwrite", "append":
        rows.write_parquet("s3://lake/rows", io_config=config, write_mode=mode)
    assert daft.read_parquet("s3://lake/rows/**", io_config=staged).count_rows() == 20
    assert not fs.glob("lake/rows/_*") and not fs.list_multipart_uploads("lake")
"""


def test_an_unfinished_write_of_dafts_to_minio_stops_appends(tmp_path: Path) -> None:
    with minio(tmp_path) as options:
        command = [sys.executable, "-c", UNFINISHED_ON_S3, options["endpoint_url"], options["key"]]
        subprocess.run(command, check=True, env=os.environ | ENVIRONMENT | {"DO_NOT_TRACK": "1"})


UNFINISHED_BY_MODIN = """
import os, sys, pandas, pytest, treadle
from support.outputs import end_write_at
treadle.install_as_ray()
treadle.init(address="local", num_cpus=3)
import modin.pandas
from treadle._as_ray.modin.writers import _Texts
os.chdir(sys.argv[1])
frame, write_next = modin.pandas.DataFrame({"v": range(300), "day": [0, 1] * 150}), _Texts.write_next

def write_one(*arguments, **options):
    patch.setattr(_Texts, "write_next", lambda *_, **__: 1 / 0)
    write_next(*arguments, **options)

for write in lambda: frame.to_parquet("days", partition_cols=["day"]), lambda: frame.to_csv("all.csv", mode="a"):
    with pytest.MonkeyPatch.context() as patch, pytest.raises((InterruptedError, ZeroDivisionError)):
        end_write_at("committed", "raise", patch.setattr)
        patch.setattr(_Texts, "write_next", write_one)
        write()
    with pytest.raises(treadle.exceptions.UnfinishedWriteError) as refused:
        write()
    for path in refused.value.files:
        os.remove(path)
    write()
assert len(pandas.read_parquet("days")) == len(pandas.read_csv("all.csv")) == 300 and len(os.listdir()) == 2
"""


def test_an_unfinished_write_of_modins_stops_appends(tmp_path: Path) -> None:
    subprocess.run([sys.executable, "-c", UNFINISHED_BY_MODIN, tmp_path], check=True)
