"""The limits of the extension's fast encodings, where one hands over to another, and how refs are encoded."""

import copy
import gc
import pickle
import sys

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import treadle
from support import KIB, MIB

pytestmark = [pytest.mark.usefixtures("job"), pytest.mark.treadle_only("they follow our own encoding")]

SCALARS = st.none() | st.booleans() | st.integers() | st.floats() | st.binary() | st.text(st.characters())
VALUES = st.recursive(SCALARS, lambda inner: st.lists(inner) | st.tuples(inner) | st.dictionaries(st.text(), inner))


@treadle.remote
def echo(*args, **kwargs):
    return args, kwargs


def test_any_mix_of_values_and_refs_arrives_in_its_place():
    @settings(deadline=None, database=None, derandomize=True)
    @given(st.lists(VALUES), st.dictionaries(st.text(), VALUES), st.randoms())
    def check(args, kwargs, random):
        def passed(value):
            return treadle.put(value) if random.random() < 0.5 else value

        ref = echo.remote(*map(passed, args), **{name: passed(value) for name, value in kwargs.items()})
        assert repr(treadle.get(ref)) == repr((tuple(args), kwargs))

    check()


@pytest.mark.parametrize("value", [2**63 - 1, 2**63, -(2**63), -(2**63) - 1, -0.0, "\ud800", b"", "", [], [[]] * 300])
def test_a_value_at_the_edge_of_a_fast_path_is_unchanged(value):
    assert repr(treadle.get(treadle.put(value))) == repr(value)


ARRAYS = [
    *(np.arange(6).astype(kind).reshape(2, 3) for kind in [*"?bBhHiIlLqQefdgDO", ">i4", "M8[s]", "S1", "U1"]),
    np.zeros(2, np.dtype(float, metadata={"unit": "m"})),
    np.zeros(2, [("only", float)]),
    np.array(7),
    np.zeros((3, 0, 2)),
    np.arange(24).reshape(2, 3, 4).T,
    np.arange(9)[::2],
    np.frombuffer(bytes(17), np.int64, offset=1),
    np.ma.masked_array([1, 2], [True, False]),
]


@pytest.mark.parametrize("array", ARRAYS, ids=lambda array: f"{array.dtype.str}{array.shape}")
def test_an_array_keeps_its_class_type_and_shape(array):
    copied = treadle.get(treadle.put(array))
    assert (type(copied), copied.dtype, copied.dtype.metadata) == (type(array), array.dtype, array.dtype.metadata)
    assert (copied.shape, copied.tolist()) == (array.shape, array.tolist())
    assert copied.flags.aligned


def test_a_large_value_does_not_overwrite_one_that_was_freed_and_is_still_in_view():
    kept = {}
    for mark in range(12):
        view = treadle.get(treadle.put(np.full(20 * MIB - mark, mark, np.uint8)))
        assert view.min() == view.max() == mark
        if mark % 3 == 0:
            kept[mark] = view
    assert all(view.min() == view.max() == mark for mark, view in kept.items())


def test_a_container_may_hold_itself():
    value = []
    value.append(value)
    copied = treadle.get(treadle.put(value))
    assert copied[0] is copied


@pytest.mark.parametrize("size", [100 * KIB, 4 * MIB, 13 * MIB])
def test_buffers_may_straddle_the_blocks_that_are_summed(size):
    random = np.random.default_rng(size)
    arrays = [random.integers(256, size=length, dtype=np.uint8) for length in (size - 7, 0, 1, size + 9)]
    (copied,), _ = treadle.get(echo.remote(arrays))
    assert all(np.array_equal(*pair) for pair in zip(arrays, copied, strict=True))


def test_a_list_of_refs_keeps_its_order_and_its_repeats():
    refs = treadle.remote(num_returns=5)(lambda: range(5)).remote()
    order = [0, 1, 2, 2, 4, 3, 0]
    copied = treadle.get(treadle.put([refs[index] for index in order]))
    del refs
    assert treadle.get(copied) == order


def test_a_get_longer_than_a_chunk_keeps_its_order():
    rows = [treadle.remote(num_returns=3000)(lambda: range(3000)).remote() for _ in range(3)]
    assert treadle.get([ref for row in rows for ref in row]) == [*range(3000)] * 3


def test_a_value_may_put_another_while_it_is_being_pickled():
    class Outer:
        def __init__(self):
            self.before = treadle.put("before")

        def __reduce__(self):
            return list, ((self.before, treadle.put({"inner": treadle.put("inner")})),)

    before, during = treadle.get(treadle.put(Outer()))
    assert treadle.get([before, treadle.get(during)["inner"]]) == ["before", "inner"]


def test_a_ref_pickled_by_other_means_stays_usable():
    pickled = pickle.dumps(treadle.put("pinned"))
    gc.collect()
    assert treadle.get(treadle.remote(lambda: treadle.get(pickle.loads(pickled))).remote()) == "pinned"


def test_a_ref_is_small_and_hidden_from_the_collector():
    ref = treadle.put(1)
    assert sys.getsizeof(ref) == 32
    assert not gc.is_tracked(ref)
    assert copy.deepcopy([ref])[0] is ref
