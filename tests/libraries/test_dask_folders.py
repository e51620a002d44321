"""A folder means the same to a task of Dask's as to its driver, or the task raises."""

import os
import shutil

import dask.array as da
import partd
import pytest
import xarray as xr
import zarr

import treadle
from support import OPEN_BUGS_MAY_PASS
from treadle.exceptions import UnsupportedError
from treadle.util.dask import enable_dask_on_treadle, get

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


@pytest.mark.parametrize(
    "writer",
    [
        "dask",
        pytest.param(
            "zarr",
            marks=pytest.mark.xfail(strict=not OPEN_BUGS_MAY_PASS, reason="nothing tells an old copy from a good one"),
        ),
    ],
)
def test_an_old_copy_at_a_zarr_arrays_path_is_not_read(job, tmp_path, writer):
    def mount(name):
        (tmp_path / "disk").unlink(missing_ok=True)
        (tmp_path / "disk").symlink_to(name)

    zarr.create_array(tmp_path / "drivers/array", shape=8, chunks=(4,), dtype=int)[:] = 1
    for file in shutil.copytree(tmp_path / "drivers", tmp_path / "old").rglob("*"):
        os.utime(file, (1e9, 1e9))
    mount("drivers")
    array = zarr.open_array(tmp_path / "disk/array")
    if writer == "dask":
        da.full(8, 7, chunks=4).store(array, scheduler=get)
    else:
        array[:] = 7
    sent, total = treadle.put(array), treadle.remote(lambda it: it[:].sum())
    array[:] = 7
    shutil.copytree(tmp_path / "drivers", tmp_path / "new")
    for good in ("drivers", "new"):
        mount(good)
        assert treadle.get(total.remote(sent)) == 56
    mount("old")
    assert treadle.get(total.remote(array)) == 8  # The driver now has the old copy too.
    with pytest.raises(UnsupportedError, match="does not see the Zarr array"):
        treadle.get(total.remote(sent))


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
