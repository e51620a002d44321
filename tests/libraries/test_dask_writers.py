"""What Dask's writers have written is right when they return, and stays right whatever wakes later."""

import functools
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pyarrow.parquet as pq
import pytest
import xarray as xr
import zarr
from dask._task_spec import Task, TaskRef, convert_legacy_graph
from dask.dataframe.io.parquet import create_metadata_file
from fsspec.implementations.local import LocalFileSystem
from fsspec.implementations.memory import MemoryFileSystem

import treadle
from support import eventually
from support.fleets import connected_fleet
from support.needs import cannot_run
from support.outputs import files_under, markers_in
from treadle._output import permits, placing
from treadle._output.attempt import Attempt
from treadle._output.folder import Folder
from treadle.exceptions import UnsupportedError
from treadle.util.dask import enable_dask_on_treadle, get

pytestmark = pytest.mark.treadle_only("tests Treadle's own scheduler for Dask")

ROWS = 1000
META = pd.DataFrame({"number": [0], "day": [0]}).iloc[:0]


def rows(start, count=ROWS):
    return pd.DataFrame({"number": np.arange(start, start + count), "day": np.arange(count) % 3})


def frame_of(make, partitions=1):
    return dd.from_map(make, range(partitions), meta=META, enforce_metadata=False)


def bag_of(make):
    return db.from_sequence([0]).map_partitions(lambda _: make(0).number.astype(str).tolist())


def array_of(make):
    return da.from_delayed(dask.delayed(lambda: make(0).number.to_numpy())(), (ROWS,), int)


WRITERS = {
    "csv": (
        lambda make, folder: frame_of(make).to_csv(f"{folder}/*.csv", index=False),
        lambda folder: dd.read_csv(f"{folder}/*").number,
    ),
    "parquet": (
        lambda make, folder: frame_of(make).to_parquet(folder, partition_on="day", write_metadata_file=True),
        lambda folder: dd.read_parquet(folder).number,
    ),
    "json": (
        lambda make, folder: frame_of(make).to_json(f"{folder}/*.json"),
        lambda folder: db.read_text(f"{folder}/*").map(json.loads).pluck("number"),
    ),
    "orc": (lambda make, folder: frame_of(make).to_orc(folder), lambda folder: dd.read_orc(folder).number),
    "text": (
        lambda make, folder: bag_of(make).to_textfiles(f"{folder}/*.gz"),
        lambda folder: db.read_text(f"{folder}/*").map(int),
    ),
    "npy": (lambda make, folder: da.to_npy_stack(folder, array_of(make)), da.from_npy_stack),
    "zarr": (lambda make, folder: array_of(make).to_zarr(folder), da.from_zarr),
}


def files_in(folder):
    return {path: path.read_bytes() if path.is_file() else None for path in Path(folder).rglob("*")}


def node_of(fleet, pid):
    return next(node for node in fleet.answering() if pid in [worker.pid for worker in node.workers()])


@pytest.fixture
def fleet():
    with connected_fleet(1, cpus=0) as fleet, enable_dask_on_treadle():
        fleet.start(2, cpus=1)
        yield fleet


@pytest.fixture
def enabled():
    with treadle.init(num_cpus=3), enable_dask_on_treadle():
        yield


@pytest.mark.parametrize("kind", WRITERS)
def test_an_attempt_that_wakes_after_the_job_has_ended_changes_nothing(kind, fleet, gate, log, tmp_path):
    write, read = WRITERS[kind]
    folder = str(tmp_path / "output")

    def make(_):
        if log.add("started") > 1:
            return rows(0)
        gate.hold()
        log.add("woken")
        return rows(5000)

    with ThreadPoolExecutor(1) as thread:
        writing = thread.submit(write, make, folder)
        paused = node_of(fleet, gate.wait_for()[0])
        paused.freeze(workers=False)
        writing.result()
    written = files_in(folder)
    treadle.shutdown()
    gate.open()
    eventually(lambda: "woken" in log.lines())
    time.sleep(2)  # Nothing tells when an attempt has failed to do harm.
    paused.thaw()
    assert files_in(folder) == written
    assert not [path for path in written if path.name.startswith(".")]
    with dask.config.set(scheduler="sync"):
        assert sorted(read(folder).compute()) == list(range(ROWS))


class HeldWhenPrinted:
    """A cell that holds up the first attempt to write it, when most of its partition is in the file."""

    def __init__(self, gate):
        self.gate = gate

    def __str__(self):
        if not self.gate.arrivals():
            self.gate.hold()
        return "0"


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_single_file_has_each_row_once(fault, fleet, gate, tmp_path):
    path, count = tmp_path / "sales.csv", 120_000

    def make(number):
        frame = rows(number * count, count).astype({"day": object})
        if number == 1:
            frame.iloc[-1, 1] = HeldWhenPrinted(gate)
        return frame

    with ThreadPoolExecutor(1) as thread, dask.config.set({"dataframe.convert-string": False}):
        writing = thread.submit(frame_of(make, 3).to_csv, str(path), single_file=True, index=False)
        victim = node_of(fleet, gate.wait_for()[0])
        if fault == "kill":
            fleet.kill(victim)
        else:
            victim.freeze()
            time.sleep(6)
            gate.open()
            victim.thaw()
        writing.result()
    time.sleep(2)
    assert pd.read_csv(path).number.tolist() == list(range(3 * count))


@pytest.mark.parametrize("options", [{}, {"encoding": "utf-16"}, {"compression": "gzip"}], ids=str)
def test_appending_keeps_the_files_encoding_and_earlier_rows(options, enabled, tmp_path):
    frame, path = frame_of(lambda number: rows(number * ROWS), 3), str(tmp_path / "sales")
    frame.to_csv(path, single_file=True, index=False, **options)
    frame.to_csv(path, single_file=True, index=False, mode="a", header=False, **options)
    with pytest.raises(FileExistsError):
        frame.to_csv(path, single_file=True, mode="x")
    assert pd.read_csv(path, **options).number.tolist() == 2 * list(range(3 * ROWS))
    assert os.listdir(tmp_path) == ["sales"]


@pytest.mark.parametrize("fuse", [False, True])
def test_what_follows_a_writer_finds_its_file(fuse, enabled, tmp_path):
    [written] = frame_of(rows).to_csv(f"{tmp_path}/*.csv", compute=False)
    graph = convert_legacy_graph(dict(written.dask))
    graph["read"] = Task("read", lambda path: len(pd.read_csv(path)), TaskRef(written.key))
    if fuse:
        graph["read"] = Task.fuse(graph.pop(written.key), graph["read"])
    assert get(graph, "read") == ROWS


class SeenOnlyByWorkers(LocalFileSystem):
    """A file system on which the driver can create nothing, as if it were mounted only on the nodes."""

    def makedirs(self, path, exist_ok=False):
        if ".treadle-" in path and treadle.get_runtime_context().get_task_id() is None:
            raise PermissionError(path)
        super().makedirs(path, exist_ok)


def test_nodes_write_to_a_folder_that_the_driver_does_not_see(enabled, tmp_path):
    frame_of(rows, 2).to_parquet(tmp_path, filesystem=SeenOnlyByWorkers())
    assert sorted(os.listdir(tmp_path)) == ["part.0.parquet", "part.1.parquet"]


def test_a_metadata_file_that_is_made_later_is_staged_too(enabled, tmp_path):
    frame_of(rows, 5).to_parquet(tmp_path)
    (metadata := tmp_path / "_metadata").touch()
    paths = sorted(map(str, tmp_path.glob("*.parquet")))
    with metadata.open("rb") as old:
        create_metadata_file(paths, split_every=2)
        assert old.read() == b""
    assert pq.read_metadata(metadata).num_rows == 5 * ROWS


def test_a_writer_that_fails_leaves_only_whole_files_and_their_marker(enabled, tmp_path):
    with pytest.raises(ZeroDivisionError):
        frame_of(lambda number: rows(1 // number), 4).to_parquet(tmp_path)
    files = files_under(tmp_path)
    assert all(name.endswith(".parquet") for name in files) and len(markers_in(tmp_path)) == bool(files)
    assert not list(tmp_path.glob(".*"))


class OneBlockOnDisk:
    """An array that, like one chunk of a Zarr array, is read, changed and replaced as a whole."""

    def __init__(self, path):
        self.path = path

    def __setitem__(self, index, values):
        block = np.load(self.path)
        block[index] = values
        time.sleep(0.02)
        np.save(replacement := f"{self.path}.{os.getpid()}.{threading.get_ident()}.npy", block)
        os.replace(replacement, self.path)


def test_stores_do_not_overlap(enabled, tmp_path):
    np.save(path := tmp_path / "block.npy", np.zeros(600))
    da.store(da.ones(600, chunks=10), OneBlockOnDisk(path), lock=True)
    assert (np.load(path) == 1).all()


@pytest.mark.parametrize("lock", [True, False])
def test_store_fills_the_users_own_target_from_chunks_that_the_cluster_computed(lock, enabled, tmp_path):
    targets = [
        np.zeros(4),
        np.zeros(1 << 18),
        np.memmap(tmp_path / "file", dtype=float, shape=4, mode="w+"),
        np.zeros(4, dtype="M8[s]"),
        np.zeros(4, dtype=object),
        np.zeros((4, 4))[:, 1],
        np.ma.zeros(4),
    ]
    for target in targets:
        values = np.arange(1, len(target) + 1).astype(target.dtype)
        da.store(da.from_array(values, chunks=len(target) // 2), target, lock=lock)
        assert np.array_equal(target, values)

    pids = np.zeros(4, int)
    source = da.zeros(4, chunks=1, dtype=int).map_blocks(lambda chunk: chunk + os.getpid()) + 0
    stored = da.store(source, pids, lock=lock, return_stored=True)
    assert stored.compute().tolist() == pids.tolist() and not {0, os.getpid()} & set(pids)


def test_store_that_returns_its_target_gives_it_with_every_chunk_stored(enabled):
    target = np.zeros(4, int)
    stored = da.store(da.arange(1, 5, chunks=1), target, compute=False, return_stored=True, load_stored=False)
    assert stored.compute().tolist() == [1, 2, 3, 4] * 4 and target.tolist() == [1, 2, 3, 4]


def test_store_fills_a_delayed_zarr_array_whose_calls_all_run_on_nodes(enabled, tmp_path):
    def create(pid):
        return zarr.create_group(tmp_path, attributes={"pids": [pid, os.getpid()]})

    array = dask.delayed(create)(dask.delayed(os.getpid)()).create_array("x", shape=4, chunks=(3,), dtype=int)
    assert da.store(da.arange(1, 5, chunks=2), array, return_stored=True).compute().tolist() == [1, 2, 3, 4]
    group = zarr.open_group(tmp_path)
    assert group["x"][:].tolist() == [1, 2, 3, 4] and os.getpid() not in group.attrs["pids"]


DELAYED_TARGETS = {
    "array": lambda _: np.zeros(4),
    "view": lambda _: np.zeros((2, 4))[1],
    "mapped file": lambda path: np.load(path, mmap_mode="r+"),
    "own class": OneBlockOnDisk,
    "Zarr in a dict": lambda _: zarr.zeros(4),
    "Zarr in memory": lambda path: zarr.create_array(f"memory:/{path}", shape=4, dtype=float, overwrite=True),
    "xarray": lambda _: xr.DataArray(np.zeros(4)),
}


@pytest.mark.parametrize("kind", DELAYED_TARGETS)
def test_any_other_delayed_target_is_refused_before_a_write_and_is_filled_if_it_is_passed(kind, enabled, tmp_path):
    np.save(path := tmp_path / "block.npy", np.zeros(4))
    make, ones = DELAYED_TARGETS[kind], da.ones(4, chunks=2)
    pair = dask.delayed(lambda: (np.ones(4), make(path)))()
    for source, target in (ones, dask.delayed(make)(path)), (da.from_delayed(pair[0], (4,), float), pair[1]):
        with pytest.raises(UnsupportedError, match="only a copy"):
            da.store(source, target)
    assert not np.load(path).any()
    for wrap in (lambda it: it), functools.partial(dask.delayed, traverse=False):
        np.save(path, np.zeros(4))
        target = make(path)
        da.store(ones, target if kind == "xarray" else wrap(target))
        assert np.all(np.load(path) if kind == "own class" else target[:])


def test_output_that_could_not_be_read_back_is_refused(enabled, tmp_path):
    with pytest.raises(UnsupportedError, match="memory://"):
        frame_of(rows).to_csv("memory://sales/*.csv")
    with pytest.raises(UnsupportedError, match="zip"):
        frame_of(rows, 2).to_csv(str(tmp_path / "sales.zip"), single_file=True, compression="zip")


def test_a_users_own_call_of_numpy_save_gets_its_extension(enabled, tmp_path):
    dask.delayed(np.save)(str(tmp_path / "20240101"), [1]).compute()
    assert os.listdir(tmp_path) == ["20240101.npy"]


def test_a_file_with_two_names_is_written_through(enabled, tmp_path):
    (tmp_path / "first").touch()
    os.link(tmp_path / "first", tmp_path / "second")
    frame_of(rows).to_csv(str(tmp_path / "first"), single_file=True)
    assert len(pd.read_csv(tmp_path / "second")) == ROWS


def test_a_commit_in_an_object_store_takes_names_literally(tmp_path):
    fs, target = MemoryFileSystem(), f"{tmp_path}/sales[1]/part"
    folder = Folder(fs, os.path.dirname(target))
    with Attempt() as attempt, attempt.open(folder, target) as file:
        file.write(b"rows")
    attempt.staged[0].commit_once(attempt.contents)
    assert fs.find(str(tmp_path)) == [target] and fs.cat_file(target) == b"rows"


def test_the_driver_commits_if_the_nodes_are_another_user(enabled, tmp_path, monkeypatch):
    if os.geteuid() != 0:
        cannot_run("giving a folder to another user needs root")
    grant, place, placed_here = permits.grant, placing.place, []

    def grant_first_as_another_user(granted):
        grant(granted)
        if markers_in(tmp_path):
            monkeypatch.setattr(permits, "grant", grant)
            os.chown(granted[str(tmp_path)], 12345, -1)

    monkeypatch.setattr(permits, "grant", grant_first_as_another_user)
    monkeypatch.setattr(placing, "place", lambda *call: placed_here.append(call[1]) or place(*call))
    frame_of(rows).to_parquet(tmp_path)
    assert os.listdir(tmp_path) == ["part.0.parquet"] and placed_here[1:] == [f"{tmp_path}/part.0.parquet"]


def test_options_that_would_not_be_obeyed_are_refused(enabled):
    options = {"resources": {"a": 1}}
    with pytest.raises(UnsupportedError, match="ray_remote_args"):
        dask.delayed(abs)(1).compute(ray_remote_args=options)
    for annotation in ({"ray_remote_args": options}, options):
        with dask.annotate(**annotation):
            collections = [dask.delayed(abs)(1), da.ones(4, chunks=2) + 1, db.range(4, npartitions=2).map(abs)]
        for collection in collections:
            for optimize in (False, True):
                for method in (collection.compute, collection.persist):
                    with pytest.raises(UnsupportedError, match=next(iter(annotation))):
                        method(optimize_graph=optimize)
    with dask.annotate(priority=1):
        assert dask.delayed(abs)(-1).compute(num_workers=2) == 1


def test_options_that_libraries_pass_on_are_ignored_as_by_dasks_own_schedulers(enabled):
    target = np.zeros(4)
    da.store(da.ones(4, chunks=2), target, flush=True)
    assert target.all()


@pytest.mark.parametrize("compute", [True, False])
def test_xarray_saves_a_file_whole(enabled, tmp_path, compute):
    dataset = xr.Dataset({"t": ("x", np.arange(10.0))}).chunk(x=5)
    writing = dataset.to_netcdf(tmp_path / "out.nc", engine="scipy", compute=compute)
    dask.compute(writing)
    saved = xr.load_dataset((tmp_path / "out.nc").read_bytes(), engine="scipy")
    assert saved.t.values.tolist() == list(range(10))
