"""NumPy, Arrow, Polars and pandas values are read where they lie, and cannot be changed."""

import os

import numpy as np
import pandas as pd
import polars as pl
import psutil
import pyarrow as pa
import pytest

import treadle
from support import MIB
from support.tasks import echo, on

pytestmark = pytest.mark.usefixtures("job")

LENGTH = 8 * MIB  # This counts 8-byte numbers.


def is_shared(address):
    """Whether this address is in a mapping of shared memory, rather than on this process's heap."""
    for mapping in psutil.Process().memory_maps(grouped=False):
        start, end = (int(bound, 16) for bound in mapping.addr.split("-"))
        if start <= address < end:
            return mapping.path.startswith(("/memfd:", "/dev/shm/", "/tmp/"))
    raise AssertionError("not mapped")


def inspect(array):
    return is_shared(array.ctypes.data), array.flags.writeable, int(array[-1])


def test_a_large_array_is_mapped_read_only_by_every_reader():
    for ref in (treadle.put(np.arange(LENGTH)), on("b", treadle.remote(lambda: np.arange(LENGTH))).remote()):
        in_tasks = treadle.get([on(node, treadle.remote(inspect)).remote(ref) for node in "abc"])
        assert [inspect(treadle.get(ref)), *in_tasks] == [(True, False, LENGTH - 1)] * 4


def test_arrays_inside_other_values_are_mapped_and_aligned():
    value = treadle.get(treadle.put({"odd": np.ones(MIB + 1, dtype=np.uint8), "nested": [np.arange(LENGTH)]}))
    assert inspect(value["nested"][0]) == (True, False, LENGTH - 1)
    assert value["nested"][0].flags.aligned


def test_a_large_array_passed_by_value_is_mapped_too():
    assert treadle.get(on("c", treadle.remote(inspect)).remote(np.arange(LENGTH))) == (True, False, LENGTH - 1)


@pytest.mark.parametrize("length", [10, LENGTH])
def test_an_array_cannot_be_written_to(length):
    original = np.zeros(length)
    ref = treadle.put(original)
    original[0] = 1
    with pytest.raises(ValueError, match="read-only"):
        treadle.get(ref)[0] = 2
    assert treadle.get(ref)[0] == 0


def test_arrays_keep_their_shape_order_and_type():
    grid = np.arange(1_000_000, dtype=np.float32).reshape(1000, 1000)
    arrays = [grid, grid.T, grid[::2, ::3], grid[:0], np.array(3), np.array(["a", None]), np.ones(3, "i1,f8")]
    for array, copy in zip(arrays, treadle.get([echo.remote(array) for array in arrays]), strict=True):
        np.testing.assert_array_equal(copy, array, strict=True)


def test_an_arrow_table_is_mapped_read_only():
    make = on("b", treadle.remote(lambda: pa.table({"number": np.arange(LENGTH)})))
    table = treadle.get(make.remote())
    data = table["number"].chunk(0).buffers()[1]
    assert is_shared(data.address)
    assert not data.is_mutable
    assert table.equals(pa.table({"number": np.arange(LENGTH)}))


@pytest.mark.treadle_only("Ray copies a Polars frame")
@pytest.mark.parametrize("make", [pa.table, pl.DataFrame, pd.DataFrame], ids=["arrow", "polars", "pandas"])
def test_a_large_table_is_mapped_whether_alone_or_inside_another_value(make):
    table = make({"number": np.arange(LENGTH)})[3:]
    for copy in (treadle.get(treadle.put(table)), treadle.get(treadle.put([table]))[0]):
        assert inspect(copy["number"].to_numpy()) == (True, False, LENGTH - 1)


def test_a_view_outlives_its_ref_while_the_store_is_reused():
    view = treadle.get(treadle.put(np.arange(LENGTH)))[1:]
    for _ in range(12):
        treadle.get(treadle.put(np.zeros(LENGTH)))
    np.testing.assert_array_equal(view, np.arange(1, LENGTH))


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
@pytest.mark.parametrize("wrap", [lambda array: array, lambda array: {"inside": array}], ids=["bare", "pickled"])
def test_a_forked_child_keeps_its_array_while_the_parent_reads_others(wrap):
    def fetch(number):
        value = treadle.get(treadle.put(wrap(np.full(50_000, number))))
        return value["inside"] if isinstance(value, dict) else value

    array, (go_ahead, say_go) = fetch(1), os.pipe()
    if (child := os.fork()) == 0:
        os.read(go_ahead, 1)
        os._exit(0 if (array == 1).all() else 1)
    del array
    assert [fetch(number)[0] for number in range(2, 9)] == list(range(2, 9))
    os.write(say_go, b"!")
    assert os.waitpid(child, 0)[1] == 0
