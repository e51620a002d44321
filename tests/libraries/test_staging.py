"""Staged files are committed once, on a file system and on S3, and Zarr's chunks are staged like any other file."""

import contextlib
import hashlib
import os
import uuid

import dask
import dask.array as da
import dask.dataframe as dd
import fsspec
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from fsspec.implementations.local import LocalFileSystem

import treadle
from support import eventually
from support.fleets import connected_fleet
from support.minio import minio
from support.mock_s3 import ENVIRONMENT, mock_s3
from treadle._output import marking, permits
from treadle._output.attempt import Attempt
from treadle._output.folder import Folder
from treadle._output.staging import Batch, Staging
from treadle.exceptions import UnfinishedWriteError, UnsupportedError
from treadle.util.dask import enable_dask_on_treadle

pytestmark = pytest.mark.treadle_only("tests Treadle's own staging of output")
on_each_server = pytest.mark.parametrize("s3", ["general", "directory", "minio"], indirect=True)


@pytest.fixture(scope="module")
def s3(request, tmp_path_factory):
    kind, folder = getattr(request, "param", "general"), tmp_path_factory.mktemp("s3")
    server = minio(folder) if kind == "minio" else mock_s3(folder / "log", has_directory_buckets=kind == "directory")
    with pytest.MonkeyPatch.context() as patch, server as options:
        for name, value in ENVIRONMENT.items():
            patch.setenv(name, value)
        fs = fsspec.filesystem("s3", **options)
        fs.mkdir("lake")
        yield fs


@pytest.fixture(autouse=True)
def enabled(s3):
    with treadle.init(num_cpus=2), enable_dask_on_treadle():
        yield


@pytest.fixture(params=["file", "s3"])
def output(request, s3, tmp_path):
    return (s3, f"lake/{uuid.uuid4()}[1]") if request.param == "s3" else (fsspec.filesystem("file"), str(tmp_path))


@pytest.fixture
def stored_by_driver(monkeypatch):
    indexes, store = [], zarr.Array.__setitem__
    monkeypatch.setattr(zarr.Array, "__setitem__", lambda *call: indexes.append(call[1]) or store(*call))
    return indexes


def staged(folder, name, content):
    with Attempt() as attempt, attempt.open(folder, f"{folder.path}/{name}") as file:
        file.write(content)
    return Batch(attempt.staged, treadle.put(attempt.contents))


@on_each_server
def test_only_the_winner_is_committed_and_a_repeated_commit_changes_nothing(output, monkeypatch):
    fs, path = output
    granted, grant = {}, permits.grant
    monkeypatch.setattr(permits, "grant", lambda new: granted.update(new) or grant(new))
    contents = {"empty": b"", "day=1/large": os.urandom(17 << 20)}
    with Staging() as staging:
        folder = staging.folder(fs, path)
        winners = [staged(folder, *file) for file in contents.items()]
        loser = staged(folder, "empty", b"lost")
        assert not fs.find(path)
        staging.commit(winners)
        staging.commit(winners)
    assert {name.removeprefix(f"{path}/"): fs.cat_file(name) for name in fs.find(path)} == contents

    fs.pipe_file(f"{path}/empty", b"newer")
    for late in (winners[0], loser):
        with pytest.raises(OSError) if folder.uploads else contextlib.nullcontext():
            assert not late.files[0].commit(treadle.get(late.contents), granted)
    with pytest.raises(UnsupportedError) if folder.uploads else contextlib.nullcontext():
        staged(folder, "late", b"lost")
    fs.invalidate_cache()
    assert len(fs.find(path)) == 2 and fs.cat_file(f"{path}/empty") == b"newer"


class Unmounted(LocalFileSystem):
    """A file system that one node may not use."""

    def exists(self, path):
        if treadle.get_runtime_context().get_node_id() == self.storage_options["on"]:
            raise RuntimeError("no credentials")
        return super().exists(path)


@treadle.remote(num_cpus=1)
class Occupant:
    pass


def test_a_folder_is_shared_only_if_every_machine_sees_it_even_one_with_no_free_cpu(tmp_path, monkeypatch):
    treadle.shutdown()
    with connected_fleet(3, cpus=1), Staging() as staging:
        eventually(lambda: treadle.cluster_resources()["CPU"] == 3)
        nodes = [node | {"NodeManagerHostname": node["NodeID"]} for node in treadle.nodes()]
        monkeypatch.setattr("treadle._output.errands.nodes", lambda: nodes)
        occupant = Occupant.remote()
        treadle.get(occupant.__ray_ready__.remote())
        assert not any(staging._is_seen_by_nodes(Folder(Unmounted(on=it["NodeID"]), str(tmp_path))) for it in nodes)
        assert not os.listdir(tmp_path)
        assert staging._is_seen_by_nodes(Folder(Unmounted(on=None), str(tmp_path)))


@pytest.mark.parametrize("s3", ["general", "directory"], indirect=True)
def test_the_uploads_of_losers_are_aborted_and_those_of_other_files_are_not(s3):
    with Staging() as other:
        [kept] = staged(other.folder(s3, "lake/both"), "other", b"rows").files
        others = s3.list_multipart_uploads("lake")
        with Staging() as staging:
            staged(folder := staging.folder(s3, "lake/both"), "part", b"lost")
            s3.call_s3("create_multipart_upload", Bucket="lake", Key="both/part")  # Its attempt died before the reply.
        with pytest.raises(UnsupportedError):
            staged(folder, "part", b"late")
        assert s3.list_multipart_uploads("lake") == others and kept.id in [upload["UploadId"] for upload in others]
    assert not s3.list_multipart_uploads("lake") and not s3.find("lake/both")


@on_each_server
def test_an_earlier_write_cannot_commit_after_a_later_one(s3):
    with Staging() as ended, Staging() as later:
        old = staged(ended.folder(s3, "lake/twice"), "part", b"old")
        later.commit([staged(later.folder(s3, "lake/twice"), "part", b"new")])
        with pytest.raises(OSError):
            ended.commit([old])
    assert s3.cat_file("lake/twice/part") == b"new"


@on_each_server
def test_a_commit_aborts_the_uploads_of_its_losers(s3):
    with Staging() as staging:
        folder = staging.folder(s3, "lake/retried")
        staged(folder, "part", b"lost")
        staging.commit([staged(folder, "part", b"won")])
    assert s3.cat_file("lake/retried/part") == b"won" and not s3.list_multipart_uploads("lake")


def test_the_open_uploads_of_an_older_releases_commit_count_as_a_marker(s3):
    for name in "open", hashlib.blake2b(b"lake/older/left", digest_size=8).hexdigest():
        s3.call_s3("create_multipart_upload", Bucket="lake", Key=f"older/.treadle-{'0' * 32}/{name}")
    s3.pipe({"lake/older/left": b"rows", "lake/older/earlier": b"rows"})
    with Staging() as staging:
        appending = staging.marking(staging.folder(s3, "lake/older"))
        with pytest.raises(UnfinishedWriteError) as refused:
            appending.will_add()
        s3.rm(refused.value.files)
        appending.will_add()
    assert s3.find("lake/older") == ["lake/older/earlier"] and not s3.list_multipart_uploads("lake")


@on_each_server
def test_an_unfinished_write_to_s3_stops_appends_and_adds_nothing_after_an_overwrite(s3):
    rows, options = dd.from_pandas(pd.DataFrame({"v": range(9)}), 3), {"storage_options": s3.storage_options}
    rows.to_parquet("s3://lake/marked", **options)
    with (
        pytest.raises(UnfinishedWriteError, match="stopped"),
        Staging() as silent,
        pytest.MonkeyPatch.context() as patch,
    ):
        patch.setattr(marking, "_PULSE_S", 1000)
        patch.setattr(marking, "_SILENCE_S", 0.1)
        silent.marking(folder := silent.folder(s3, "lake/marked")).will_add()
        silent.commit([staged(folder, "_early", b"rows")])
        silent.declare([late := staged(folder, "late", b"rows")])
        with pytest.raises(UnfinishedWriteError) as refused:
            rows.to_parquet("s3://lake/marked", append=True, ignore_divisions=True, **options)
        assert refused.value.files == ["lake/marked/_early"]
        rows.to_parquet("s3://lake/marked", overwrite=True, **options)
        with pytest.raises(OSError):
            late.files[0].commit((), {})
    s3.invalidate_cache()
    assert s3.find("lake/marked") == [f"lake/marked/part.{it}.parquet" for it in range(3)]


@on_each_server
def test_dask_commits_on_s3_by_completing_uploads(s3):
    rows, options = pd.DataFrame({"v": range(90), "day": [0, 1, 2] * 30}), {"storage_options": s3.storage_options}
    dd.from_pandas(rows, 3).to_parquet("s3://lake/sales", partition_on="day", write_metadata_file=True, **options)
    files = s3.find("lake/sales", detail=True)
    assert len(files) == 11 and all(file["ETag"].endswith('-1"') for file in files.values())
    assert sorted(dd.read_parquet("s3://lake/sales", **options).v.compute()) == list(range(90))
    dd.from_pandas(rows, 3).to_csv("s3://lake/text/all.gz", single_file=True, compression="gzip", **options)
    assert pd.read_csv("s3://lake/text/all.gz", index_col=0, **options).equals(rows)
    assert s3.find("lake/text") == ["lake/text/all.gz"] and not s3.list_multipart_uploads("lake")


@on_each_server
def test_workers_write_zarr(output, stored_by_driver):
    fs, path = output
    place = {"store": fs.unstrip_protocol(path), "storage_options": fs.storage_options or {"auto_mkdir": True}}
    values = np.arange(70.0).reshape(10, 7)
    for name, layout in {"old": {"zarr_format": 2, "order": "F"}, "sharded": {"shards": (4, 4)}}.items():
        array = zarr.create_array(**place, name=name, shape=(10, 7), dtype=float, chunks=(2, 4), **layout)
        da.store(da.from_array(values, chunks=(8, 4)), array)
        assert np.array_equal(array[:], values)
        # These chunks have only the fill value, so their old files must go.
        region = (slice(4, 8), slice(None))
        loaded = da.store(da.zeros((4, 7), chunks=4), array, regions=region, compute=False, return_stored=True)
        assert np.array_equal(loaded.compute(), np.zeros((4, 7)))
        assert np.array_equal(array[:], values * (np.arange(10) // 4 != 1)[:, None])
    assert not stored_by_driver and not [name for name in fs.find(path) if ".treadle" in name]


def test_the_work_before_a_zarr_write_stays_in_its_task(tmp_path):
    zeros = da.zeros(8, chunks=1, dtype=int)
    task_id = treadle.get_runtime_context().get_task_id
    left, right = (
        zeros.map_blocks(lambda x, _: x + int(task_id(), 16) % (2**61 - 1), side, meta=zeros) for side in "lr"
    )
    (left - right + 1).to_zarr(tmp_path)
    assert (zarr.open_array(tmp_path)[:] == 1).all()


def test_only_blocks_that_share_a_zarr_chunk_are_stored_by_the_driver(tmp_path, stored_by_driver):
    array = zarr.create_array(tmp_path, shape=40, dtype=int, chunks=(10,))
    da.store(da.arange(1, 41, chunks=((10, 3, 7, 20),)), array)
    assert array[:].tolist() == list(range(1, 41))
    assert sorted(index.start for (index,) in stored_by_driver) == [10, 13]


def test_the_parent_of_a_link_is_that_of_its_target(tmp_path):
    (tmp_path / "real/scripts").mkdir(parents=True)
    (tmp_path / "link").symlink_to(tmp_path / "real/scripts")
    array = da.arange(8, chunks=4)
    array.to_zarr(f"{tmp_path}/link/../chunks")
    da.to_npy_stack(f"{tmp_path}/link/../stack", array)
    assert zarr.open_array(tmp_path / "real/chunks")[:].tolist() == list(range(8))
    assert np.load(tmp_path / "real/stack/1.npy").tolist() == [4, 5, 6, 7]
    assert sorted(os.listdir(tmp_path)) == ["link", "real"]


def test_a_zarr_array_that_the_nodes_do_not_see_is_filled_by_the_driver(tmp_path):
    descriptor = os.dup2(opened := os.open(tmp_path, os.O_RDONLY), 999, inheritable=False)
    try:
        for store in ({}, f"/proc/self/fd/{descriptor}"):
            array = zarr.create_array(store, shape=4, dtype=int, chunks=(2,))
            da.store(da.ones(4, chunks=2), array)
            assert array[:].all()
    finally:
        os.close(opened)
        os.close(descriptor)


@pytest.mark.parametrize("compute", [True, False])
def test_xarray_writes_and_appends_to_zarr(compute, tmp_path, stored_by_driver):
    dataset = xr.Dataset({"t": ("x", np.arange(10.0)), "total": ((), da.ones(3).sum())}).chunk(x=4)
    dask.compute(dataset.isel(x=slice(8)).to_zarr(tmp_path, consolidated=False, compute=compute))
    dask.compute(dataset.isel(x=slice(8, None)).to_zarr(tmp_path, consolidated=False, compute=compute, append_dim="x"))
    assert xr.open_zarr(tmp_path, consolidated=False).equals(dataset) and not stored_by_driver
