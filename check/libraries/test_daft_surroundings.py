"""A query of Daft's uses its caller's folder, and shares no file, port or plan with anybody else."""

import os
import subprocess
import sys
from pathlib import Path

START = """
import os, pathlib, psutil, treadle
treadle.install_as_ray()
treadle.init(address="local", num_cpus=4)
import daft
daft.set_runner_ray(noop_if_initialized=True)
"""


def run(program: str, folder: Path, start: str = START) -> None:
    environment = os.environ | {"DO_NOT_TRACK": "1", "PYTHONPATH": str(Path(__file__).parents[2] / "tests")}
    subprocess.run([sys.executable, "-c", start + program], check=True, cwd=folder, env=environment)


RELATIVE = """
top = pathlib.Path.cwd()
for day in 1, 2, 3:
    (top / str(day)).mkdir()
    os.chdir(top / str(day))
    pathlib.Path("sales.csv").write_text(text := f"cents\\n{day}\\n")
    assert daft.read_csv("sales.csv").to_pydict() == {"cents": [day]}
    named = daft.from_pydict({"name": ["sales.csv"]})
    assert named.select(daft.functions.download(named["name"])).to_pydict() == {"name": [text.encode()]}
"""


def test_a_relative_path_is_in_the_callers_current_folder(tmp_path: Path) -> None:
    run(RELATIVE, tmp_path)


READ_BACK = """
daft.from_pydict({"cents": [2]}).write_csv("sales", write_mode="overwrite")
assert [daft.read_csv(path).to_pydict()["cents"] for path in ("sales", "./sales/*.csv", "s*/*.csv")] == [[2]] * 3
assert [daft.read_csv(path).to_pydict()["cents"] for path in ("./**/*.csv", "./{sales,other}/*.csv")] == [[2]] * 2
"""


def test_what_has_been_written_is_not_read_from_the_jobs_old_copy(tmp_path: Path) -> None:
    (tmp_path / "sales").mkdir()
    (tmp_path / "sales/old.csv").write_text("cents\n1\n")
    run(READ_BACK, tmp_path, START.replace("num_cpus=4", "num_cpus=2, runtime_env={'working_dir': '.'}"))


LATE_SINK = """
import pytest
from daft.io.sink import DataSink, WriteResult
from daft.recordbatch import MicroPartition
kept = []

class Sink(DataSink):
    def __init__(self, works):
        self.works = works
    def schema(self):
        return MicroPartition.from_pydict({"rows": [0]}).schema()
    def write(self, parts):
        yield from (WriteResult(part.to_pydict()["id"], 0, len(part)) for part in parts)
    def finalize(self, results):
        assert self.works
        kept.extend(key for it in results for key in it.result)
        return MicroPartition.from_pydict({"rows": [len(kept)]})

daft.range(10, partitions=2).write_parquet("in")
checkpoint = daft.CheckpointConfig(daft.CheckpointStore(f"file://{os.getcwd()}/checkpoint"), on="id")
with pytest.raises(AssertionError):
    daft.read_parquet("in", checkpoint=checkpoint).write_sink(Sink(works=False))
with pytest.raises(treadle.exceptions.UnfinishedWriteError) as refused:
    daft.read_parquet("in", checkpoint=checkpoint).write_sink(Sink(works=True))
os.remove(*refused.value.markers)
for _ in range(2):
    daft.read_parquet("in", checkpoint=checkpoint).write_sink(Sink(works=True))
assert sorted(kept) == list(range(10))
"""


def test_a_checkpoint_waits_until_its_sink_has_been_finalized(tmp_path: Path) -> None:
    run(LATE_SINK, tmp_path)


FLIGHT = """
top = os.getcwd()
daft.set_execution_config(shuffle_algorithm="flight_shuffle", flight_shuffle_dirs=[top])

@daft.func(use_process=False)
def exposed(_key: int) -> int:
    return len(os.listdir(top)) + sum(it.status == "LISTEN" for it in psutil.Process().net_connections())

rows = daft.range(20, partitions=2).repartition(4, "id").with_column("exposed", exposed(daft.col("id"))).to_pydict()
assert sorted(rows["id"]) == list(range(20)) and not any(rows["exposed"])
"""


def test_the_flight_shuffle_opens_no_port_and_writes_no_shared_file(tmp_path: Path) -> None:
    run(FLIGHT, tmp_path)


SEVERAL_CALLERS = """
from support import eventually
top = pathlib.Path.cwd()

@treadle.remote
def query(number):
    @daft.func
    def own(_key: int) -> int:
        return number

    (top / f"ready-{number}").touch()
    eventually(lambda: len(list(top.glob("ready-*"))) == 3)
    daft.set_runner_ray(noop_if_initialized=True)
    return daft.range(4, partitions=2).select(own(daft.col("id"))).to_pydict()["id"]

assert treadle.get([query.remote(number) for number in range(3)]) == [[number] * 4 for number in range(3)]
"""


def test_tasks_that_query_at_once_each_get_their_own_rows(tmp_path: Path) -> None:
    run(SEVERAL_CALLERS, tmp_path)


KEYS_ON_A_LOST_NODE = """
import pathlib, treadle
from concurrent.futures import ThreadPoolExecutor
from faultkit import Fleet
from support.signals import Gate
treadle.install_as_ray()
import daft

gate = Gate(pathlib.Path.cwd() / "gate")
held = daft.func(lambda key: gate.hold() or key, return_dtype=daft.DataType.int64())
with Fleet(cpus=2) as fleet, ThreadPoolExecutor() as threads:
    first, _, victim = fleet.start(3)
    with treadle.init(first.address):
        daft.set_runner_ray()
        daft.range(100).write_parquet("done")
        rows = daft.range(1000, partitions=6).select(held(daft.col("id")))
        query = threads.submit(rows.skip_existing("done", "id", "parquet").to_pydict)
        gate.wait_for()
        fleet.kill(victim)
        gate.open()
        assert sorted(query.result()["id"]) == list(range(100, 1000))
"""


def test_skip_existing_outlives_a_node_that_held_its_keys(tmp_path: Path) -> None:
    run(KEYS_ON_A_LOST_NODE, tmp_path, start="")


PARTITIONED_BY_PATH = """
daft.from_pydict({"path": ["a", "b"], "cents": [1, 2]}).write_parquet("sales", partition_cols=["path"])
assert sorted(os.listdir("sales")) == ["path=a", "path=b"] and daft.read_parquet("sales/**").count_rows() == 2
"""


def test_output_may_be_partitioned_by_a_column_named_path(tmp_path: Path) -> None:
    run(PARTITIONED_BY_PATH, tmp_path)
