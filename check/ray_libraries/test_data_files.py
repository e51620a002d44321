"""The files that Ray Data writes are where its program expects them, and are seen by nobody else."""

import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import psutil
import pytest
import ray.data
from pyarrow.fs import FileSelector, S3FileSystem
from ray.data.datasource import BlockBasedFileDatasink

from support import eventually
from support.minio import minio
from support.mock_s3 import ENVIRONMENT
from support.outputs import end_write_at, files_under
from support.signals import Log
from treadle import _native
from treadle.cluster_utils import Cluster
from treadle.exceptions import UnfinishedWriteError, UnsupportedError

pytestmark = pytest.mark.short


@pytest.mark.usefixtures("job")
def test_a_write_is_whole_although_its_folder_is_removed_meanwhile(tmp_path: Path, log: Log) -> None:
    def look_and_remove(batch: Any) -> Any:
        log.add(len(files_under(tmp_path / "lake")))
        shutil.rmtree(tmp_path / "lake", ignore_errors=True)
        return batch

    rows = ray.data.range(400, override_num_blocks=4).map_batches(look_and_remove, compute=ray.data.TaskPoolStrategy(1))
    rows.write_parquet(str(tmp_path / "lake/output"), concurrency=1)
    assert sorted(pd.read_parquet(tmp_path / "lake/output")["id"]) == list(range(400))
    assert set(log.lines()) == {"0"} and "Write" in rows.stats()


def test_a_disk_shuffle_on_two_nodes_opens_no_port_and_no_file_to_others(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def look_around(batch: Any) -> Any:
        names = [it for it in ray.util.list_named_actors(all_namespaces=True) if "shuffle" in it["namespace"]]
        assert names and not list(tmp_path.glob("ray_shuffle*"))
        for name in names:
            sockets = ray.get(ray.get_actor(**name).__ray_call__.remote(lambda _: psutil.Process().net_connections()))
            assert "LISTEN" not in [it.status for it in sockets]
        return batch

    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    nodes = [cluster.add_node(num_cpus=1, resources={name: 1}) for name in "ab"]
    with ray.init(cluster.address):
        make = ray.remote(lambda: pd.DataFrame({"id": np.random.default_rng().permutation(3 << 20)}))
        rows = ray.data.from_pandas_refs([make.options(resources={name: 1}, copies=1).remote() for name in "ab"])
        rows.context.use_disk_based_hash_shuffle, rows.context.shuffle_compression = True, "none"
        shuffled = rows.repartition(1, keys=["id"]).map_batches(look_around, batch_size=None)
        ids = np.concatenate([batch["id"] for batch in shuffled.iter_batches(batch_size=None)])
        assert np.array_equal(np.bincount(ids), np.full(3 << 20, len(nodes)))


@pytest.mark.usefixtures("job")
def test_staged_and_unstaged_files_obey_the_callers_umask(tmp_path: Path) -> None:
    own = os.umask(0o077)
    try:
        for scheme in ("", "local://"):
            ray.data.range(1).write_csv(f"{scheme}{tmp_path}")
    finally:
        os.umask(own)
    assert [file.stat().st_mode & 0o777 for file in tmp_path.glob("*.csv")] == [0o600] * 2


@pytest.mark.usefixtures("job")
def test_a_local_path_is_refused_if_the_node_is_elsewhere(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "rates.csv").write_text("rate\n1\n")
    assert ray.data.read_csv(f"local://{tmp_path}").take_all() == [{"rate": 1}]
    identity = _native.identity() | {"is_beside_node": False}
    monkeypatch.setattr(_native, "identity", lambda: identity)
    for use in (ray.data.read_csv, ray.data.read_parquet, ray.data.range(1).write_parquet):
        with pytest.raises(UnsupportedError, match="local://"):
            use(f"local://{tmp_path}")


@pytest.mark.usefixtures("job")
def test_an_unfinished_write_stops_every_mode_but_overwrite(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    rows, output = ray.data.range(8, override_num_blocks=4), str(tmp_path / "output")
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        end_write_at("committed", "raise", patch.setattr)
        rows.write_csv(output)
    assert ray.data.read_csv(str(tmp_path)).count() == 2
    for path, mode in (output, "append"), (output, "ignore"), (f"local://{output}", "append"):
        with pytest.raises(UnfinishedWriteError):
            rows.write_csv(path, mode=mode)
    rows.write_csv(output, mode="overwrite")
    assert ray.data.read_csv(output).count() == 8 and len(os.listdir(output)) == 4


@pytest.fixture
def lake(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[dict[str, Any]]:
    """Gives the settings of pyarrow's S3 for a server with the bucket `lake`, and a job."""
    for name, value in ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    with minio(tmp_path) as server, ray.init(num_cpus=2):
        settings = {"access_key": server["key"], "secret_key": server["secret"], "region": "us-east-1"}
        settings["endpoint_override"] = server["endpoint_url"]
        S3FileSystem(allow_bucket_creation=True, **settings).create_dir("lake")
        yield settings


def failing_after_a_file(rows: Any, folder: Path, pattern: str) -> Any:
    def fail(row: Any) -> Any:
        if row["id"] == 3 and not (folder / "mended").exists():
            eventually(lambda: list(folder.glob(pattern)))
            raise ZeroDivisionError
        return row

    return rows.map(fail)


def test_a_write_to_s3_is_staged(lake: dict[str, Any], tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    rows, fs = ray.data.range(8, override_num_blocks=4), S3FileSystem(**lake)
    with pytest.raises(ray.exceptions.UserCodeException):
        rows.map(lambda row: {"id": 1 // (7 - int(row["id"]))}).write_csv("lake/rows", filesystem=fs, concurrency=1)
    assert not list(tmp_path.glob("data/lake/rows/*"))
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        end_write_at("committed", "raise", patch.setattr)
        rows.write_csv("lake/rows", filesystem=fs)
    with pytest.raises(UnfinishedWriteError, match=r"lake/rows/\w+.csv"):
        rows.write_csv("lake/rows", filesystem=fs)
    for mode in "overwrite", "append":
        rows.write_csv("lake/rows", filesystem=fs, mode=mode)
    assert ray.data.read_csv("lake/rows", filesystem=fs).count() == 16
    assert not list(tmp_path.glob("data/lake/rows/_started*"))

    address = f"s3://{lake['access_key']}:{lake['secret_key']}@lake/parts?region=us-east-1&scheme=http"
    address += f"&endpoint_override={lake['endpoint_override'].removeprefix('http://')}"
    rows.map(lambda row: row | {"half": row["id"] % 2}).write_parquet(address, partition_cols=["half"])
    assert sorted(pd.read_parquet("lake/parts", filesystem=fs)["id"]) == list(range(8))
    rows.write_json("lake/packed", filesystem=fs, arrow_open_stream_args={"compression": "gzip"})
    assert all(
        fs.open_input_file(it.path).read(2) == b"\x1f\x8b" for it in fs.get_file_info(FileSelector("lake/packed"))
    )


def test_a_failed_write_that_is_not_staged_stops_every_rerun(lake: dict[str, Any], tmp_path: Path) -> None:
    rows = ray.data.range(4, override_num_blocks=4)
    fs = S3FileSystem(default_metadata={"Content-Type": "text/csv"}, **lake)
    with pytest.raises(ray.exceptions.UserCodeException):
        failing_after_a_file(rows, tmp_path, "data/lake/rows/*.csv").write_csv("lake/rows", filesystem=fs)
    with pytest.raises(UnfinishedWriteError, match=r"lake/rows/\w+.csv") as refusal:
        rows.write_csv("lake/rows", filesystem=fs)
    for path in refusal.value.files:
        fs.delete_file(path)
    for mode in "append", "overwrite":
        with pytest.raises(UnfinishedWriteError, match="late request"):
            rows.write_csv("lake/rows", filesystem=fs, mode=mode)
    fs.delete_file(*refusal.value.markers)
    for mode in "overwrite", "append":
        rows.write_csv("lake/rows", filesystem=fs, mode=mode)
    assert ray.data.read_csv("lake/rows", filesystem=fs).count() == 8


@pytest.mark.parametrize("place", ["folder", "bucket"])
@pytest.mark.parametrize("failure", ["task", "commit"])
def test_a_checkpoint_keeps_what_was_committed(
    place: str, failure: str, lake: dict[str, Any], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    from ray.data.checkpoint import CheckpointConfig
    from ray.data.checkpoint.checkpoint_writer import BatchBasedCheckpointWriter as Writer

    fs, output = (S3FileSystem(**lake), "lake/rows") if place == "bucket" else (None, str(tmp_path / "rows"))
    config = CheckpointConfig(id_column="id", checkpoint_path=str(tmp_path / "notes"))
    monkeypatch.setattr(ray.data.DataContext.get_current(), "checkpoint_config", config)

    def write() -> None:
        rows = ray.data.range(4, override_num_blocks=4)
        failing_after_a_file(rows, tmp_path, "notes/*[0-9].parquet").write_parquet(output, filesystem=fs)

    with monkeypatch.context() as patch, pytest.raises((ray.exceptions.UserCodeException, ZeroDivisionError)):
        if failure == "commit":
            patch.setattr(Writer, "commit_checkpoint", lambda *_: 1 / 0)
        write()
    before = {*pd.read_parquet(output, filesystem=fs)["id"]}
    (tmp_path / "mended").touch()
    with monkeypatch.context() as patch, pytest.raises(UnfinishedWriteError, match="its checkpoint"):
        patch.setattr(ray.data.DataContext.get_current(), "checkpoint_config", None)
        write()
    write()
    assert before and sorted(pd.read_parquet(output, filesystem=fs)["id"]) == [0, 1, 2, 3]
    assert not list(tmp_path.glob("**/rows/_started*")) and not (tmp_path / "notes").exists()


@pytest.mark.usefixtures("job")
@pytest.mark.parametrize("rerun", ["overwrite", "overwrite beside a kept one", "without notes", "after a late attempt"])
def test_a_rerun_under_a_checkpoint_has_each_row_once(
    rerun: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    from ray.data.checkpoint import CheckpointConfig

    output, notes, is_kept = tmp_path / "rows", tmp_path / "notes", rerun == "overwrite beside a kept one"
    config = CheckpointConfig(id_column="id", checkpoint_path=str(notes), delete_checkpoint_on_success=not is_kept)
    monkeypatch.setattr(ray.data.DataContext.get_current(), "checkpoint_config", config)

    def write(mode: str = "overwrite" if "overwrite" in rerun else "append") -> None:
        rows = ray.data.range(4, override_num_blocks=4)
        failing_after_a_file(rows, tmp_path, "notes/*[0-9].parquet").write_parquet(str(output), mode=mode)

    with pytest.raises(ray.exceptions.UserCodeException):
        write()
    (tmp_path / "mended").touch()
    if rerun == "after a late attempt":
        for note in list(notes.glob("*[0-9].parquet")):
            shutil.copy(note, note.with_suffix(".pending.parquet"))
    if rerun == "without notes":
        shutil.rmtree(notes)
    if is_kept or rerun == "without notes":
        with pytest.raises(UnfinishedWriteError) as refusal:
            write()
        for path in [] if is_kept else refusal.value.files:
            os.remove(path)
    write("append") if is_kept else write()
    assert sorted(pd.read_parquet(output)["id"]) == [0, 1, 2, 3]


@pytest.mark.parametrize("first", ["fails", "succeeds"])
def test_an_overwrite_removes_no_row_that_a_kept_checkpoint_would_skip(
    first: str, lake: dict[str, Any], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    from ray.data.checkpoint import CheckpointConfig

    fs = S3FileSystem(default_metadata={"Content-Type": "text/csv"}, **lake)  # This cannot be staged.
    config = CheckpointConfig("id", checkpoint_path=str(tmp_path / "notes"), delete_checkpoint_on_success=False)
    monkeypatch.setattr(ray.data.DataContext.get_current(), "checkpoint_config", config)

    def write(mode: str) -> None:
        rows = failing_after_a_file(ray.data.range(4, override_num_blocks=4), tmp_path, "notes/*[0-9].parquet")
        rows.write_csv("lake/rows", filesystem=fs, mode=mode)

    if first == "fails":
        with pytest.raises(ray.exceptions.UserCodeException):
            write("overwrite")
        with pytest.raises(UnfinishedWriteError, match="delete only the marker") as refusal:
            write("overwrite")
        fs.delete_file(*refusal.value.markers)
    (tmp_path / "mended").touch()
    if first == "succeeds":
        write("overwrite")
    with pytest.raises(UnfinishedWriteError, match="empty the checkpoint"):
        write("overwrite")
    write("append")
    assert sorted(row["id"] for row in ray.data.read_csv("lake/rows", filesystem=fs).take_all()) == [0, 1, 2, 3]


@pytest.mark.usefixtures("job")
def test_a_programs_own_sink_finds_no_marker_when_its_write_is_complete(tmp_path: Path) -> None:
    class Sink(BlockBasedFileDatasink):  # type: ignore[misc]
        def write_block_to_file(self, _block: Any, file: Any) -> None:
            file.write(b"rows")

        def on_write_complete(self, _result: Any) -> None:
            self.found = os.listdir(self.path)

    ray.data.range(2, override_num_blocks=2).write_datasink(sink := Sink(str(tmp_path), file_format="txt"))
    assert [Path(name).suffix for name in sink.found] == [".txt"] * 2
