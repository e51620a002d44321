"""A folder means the same to a task of Dask's as to its driver, or the task raises."""

import os
import shutil
import subprocess
import sys

import dask.array as da
import partd
import pytest
import xarray as xr
import zarr

import treadle
from support.needs import need
from treadle._serialization.values.sites import Site
from treadle.exceptions import UnsupportedError
from treadle.util.dask import enable_dask_on_treadle

pytestmark = pytest.mark.treadle_only("tests Treadle's own scheduler for Dask")


@pytest.fixture(params=["folder", "memory"])
def only_the_drivers(request, tmp_path):
    descriptor = os.dup2(opened := os.open(tmp_path, os.O_RDONLY), 999, inheritable=False)
    yield f"/proc/self/fd/{descriptor}" if request.param == "folder" else f"memory:/{tmp_path}"
    os.close(opened)
    os.close(descriptor)


def test_a_zarr_array_that_a_task_does_not_see_is_not_read_as_fill_values(only_the_drivers):
    with treadle.init(num_cpus=2), enable_dask_on_treadle():
        da.ones(8, chunks=4).to_zarr(array := f"{only_the_drivers}/array")
        xr.Dataset({"t": ("x", da.ones(8, chunks=4))}).to_zarr(group := f"{only_the_drivers}/group", consolidated=False)
        for total in (da.from_zarr(array).sum(), xr.open_zarr(group, consolidated=False).t.sum()):
            with pytest.raises(UnsupportedError, match="does not see the Zarr array"):
                total.compute()
        shape, returned = treadle.get(treadle.remote(lambda it: (it.shape, it)).remote(zarr.open_array(array)))
        assert shape == (8,) and returned[:].all()


@pytest.mark.parametrize("scheme", ["", "file://"])
@pytest.mark.parametrize("layout", [{"zarr_format": 2}, {"shards": (8,)}], ids=str)
def test_another_folder_at_a_zarr_arrays_path_is_read_only_where_it_is_equal(job, tmp_path, layout, scheme):
    def mount(name):
        (tmp_path / "disk").unlink(missing_ok=True)
        (tmp_path / "disk").symlink_to(name)

    group = zarr.create_group(tmp_path / "drivers/group", zarr_format=layout.get("zarr_format", 3))
    array = group.create_array("x", shape=8, chunks=(4,), dtype=int, shards=layout.get("shards"))
    for copy, cells in {"empty": 0, "other": 1, "nearly": [7] * 7 + [6], "equal": 7}.items():
        array[:] = cells
        shutil.copytree(tmp_path / "drivers", tmp_path / copy)
    mount("drivers")
    group = zarr.open_group(f"{scheme}{tmp_path}/disk/group")
    sent = [treadle.put(group["x"]), treadle.put(group)]
    total = treadle.remote(lambda it: (it if isinstance(it, zarr.Array) else dict(it.arrays())["x"])[:].sum())
    passed_on = treadle.remote(lambda it: treadle.get(total.remote(it)))
    for good in "drivers", "equal":
        mount(good)
        assert treadle.get([task.remote(it) for task in (total, passed_on) for it in sent]) == [56] * 4
    with pytest.raises((UnsupportedError, ValueError), match=r"does not see|read.only"):
        treadle.get(treadle.remote(lambda it: it.__setitem__(slice(None), 3)).remote(sent[0]))
    for bad in "empty", "other", "nearly", "missing":
        mount(bad)
        for it in sent:
            with pytest.raises(UnsupportedError, match="does not see the Zarr array"):
                treadle.get(passed_on.remote(it))
    mount("other")
    assert treadle.get(treadle.remote(lambda path: zarr.open(path)[:].sum()).remote(tmp_path / "disk/group/x")) == 8


def test_a_folder_is_the_same_through_another_mount_and_not_under_one(tmp_path):
    need(networked=True)
    script = """
import subprocess, sys
from treadle._serialization.values.sites import site_of
first, second = sys.argv[1:]
site = site_of(first)
subprocess.run(["mount", "--bind", first, second], check=True)
subprocess.run(["mount", "-t", "tmpfs", "none", first], check=True)
assert site.is_at(site_of(second)) and not site.is_at(site_of(first))
"""
    for folder in (folders := [tmp_path / "a b", tmp_path / "c d"]):
        folder.mkdir()
    subprocess.run(["unshare", "--mount", sys.executable, "-c", script, *folders], check=True)


def test_a_servers_folder_is_the_same_for_its_clients():
    server, client = Site("boot 8:1", "/srv/x", 5000), Site("nfs4 files:/srv", "/x", 5000, is_remote=True)
    assert server.is_at(client) and client.is_at(client._replace(disk="nfs4 alias:/srv"))
    assert not server.is_at(server._replace(disk="clone 8:1")) and not client.is_at(server._replace(inode=5001))


def test_a_zarr_array_with_a_relative_path_is_not_read_from_the_jobs_old_copy(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (array := zarr.create_array("prices", shape=8, chunks=(4,), dtype=int))[:] = 1
    with treadle.init(num_cpus=2, runtime_env={"working_dir": "."}), enable_dask_on_treadle():
        da.full(8, 7, chunks=4).store(array)
        assert da.from_zarr(array).sum().compute() == 56


def test_a_shuffles_folder_that_a_task_does_not_see_is_not_read_as_empty(job, tmp_path):
    (files := partd.File(str(tmp_path / "shuffle"))).append({"x": b"rows"})
    with treadle.Executor() as executor:
        assert executor.submit(files.get, "x").result() == b"rows"
        shutil.rmtree(files.path)
        with pytest.raises(UnsupportedError, match="another machine"):
            executor.submit(files.get, "x").result()


def test_a_retried_task_does_not_add_its_rows_to_a_shuffle_again(job, tmp_path):
    def append(files, crashes):
        files.append({"x": b"a"})
        files.append({"x": b"b"})
        if crashes and not (tmp_path / "crashed").exists():
            (tmp_path / "crashed").touch()
            os._exit(1)

    files = partd.File(str(tmp_path / "shuffle"))
    with treadle.Executor() as executor:
        for _ in range(2):
            executor.submit(append, files, False).result()
        with pytest.raises(UnsupportedError, match="rows twice"):
            executor.submit(append, files, True).result()
    assert files.get("x") == b"ababab"
