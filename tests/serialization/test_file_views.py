"""A write to a copy of a `numpy.memmap` raises, however the copy was sent."""

import datetime
import sys
import types

import numpy as np
import pytest

import treadle
from treadle.util.multiprocessing import Pool

pytestmark = [pytest.mark.treadle_only("Ray drops such writes"), pytest.mark.usefixtures("job")]


def sevens(path, mode="r+"):
    np.full(4, 7).tofile(path)
    return np.memmap(path, int, mode)


def in_a_task(function):
    return treadle.get(treadle.remote(function).remote())


def in_a_pool(function):
    with Pool(1) as pool:
        return pool.apply(function)


def in_dask(function):
    import dask

    from treadle.util.dask import enable_dask_on_treadle

    with enable_dask_on_treadle():
        return dask.delayed(function)().compute()


@pytest.mark.parametrize("run", [in_a_task, in_a_pool, in_dask])
def test_a_write_to_a_view_of_a_file_raises(tmp_path, run):
    table = sevens(tmp_path / "file")
    for view in (table, np.asarray(table), np.asarray(table)[::2]):
        assert run(lambda view=view: int(view[0])) == 7
        with pytest.raises(ValueError, match="read-only"):
            run(lambda view=view: view.fill(1))


def test_a_memmap_that_a_task_has_opened_is_read_only_for_its_reader(tmp_path):
    table = in_a_task(lambda: sevens(tmp_path / "file"))
    assert type(table) is np.memmap and table.tolist() == [7] * 4
    with pytest.raises(ValueError, match="read-only"):
        table.fill(1)


def test_a_private_memmap_stays_writable(tmp_path):
    for table in (sevens(tmp_path / "private", "c"), sevens(tmp_path / "shared").copy()):
        assert in_a_task(lambda table=table: table.__iadd__(1).tolist()) == [8] * 4


def test_a_pools_copy_of_a_memmap_that_cannot_write_to_its_file_is_writable(tmp_path):
    with Pool(1) as pool:
        assert pool.apply(lambda table: table.__iadd__(1).tolist(), [sevens(tmp_path / "file", "r")]) == [8] * 4


def test_a_value_can_be_sent_while_numpy_is_being_imported(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setitem(sys.modules, "numpy", types.ModuleType("numpy"))
        ref = treadle.put(day := datetime.date(2000, 1, 1))
    assert treadle.get(ref) == day


def test_an_array_whose_memory_is_its_own_base_is_sent():
    class Memory(bytearray):
        base = property(lambda self: self)  # So it is for what Cython allocates.

    array = np.frombuffer(Memory(b"abc"), np.uint8)
    assert treadle.get(treadle.put({"array": array}))["array"].tobytes() == b"abc"
