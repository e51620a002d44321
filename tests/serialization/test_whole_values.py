"""A value arrives with all of its state, including what plain pickling leaves out."""

import abc
import array
import collections
import ctypes
import dataclasses
import datetime
import decimal
import enum
import fractions
import inspect
import ipaddress
import pathlib
import random
import sys
import textwrap
import threading
import types
import typing

import numpy as np
import pytest

import treadle
from treadle._serialization import pickling
from treadle.exceptions import SerializationError

pytestmark = [pytest.mark.usefixtures("job"), pytest.mark.treadle_only("Ray sends only what cloudpickle does")]


def assert_arrives(value, look):
    """A worker looks at the value as an argument, and as a result. The driver would recognise its own classes."""
    looker = treadle.remote(lambda value: repr(look(value)))
    seen = treadle.get([looker.remote(value), looker.remote(treadle.remote(lambda it: it).remote(value))])
    assert seen == [repr(look(value))] * 2


def defined(source):
    """Runs code as a script's, since older versions of Python could not even compile this file with it inside."""
    namespace = {"__name__": "__main__", "abc": abc, "dataclasses": dataclasses}
    exec(textwrap.dedent(source), namespace)
    return types.SimpleNamespace(**namespace)


BASES = {
    collections.defaultdict: (list,),
    collections.Counter: ("aab",),
    datetime.datetime: (2020, 1, 2),
    datetime.timedelta: (1,),
    decimal.Decimal: ("1.50",),
    fractions.Fraction: (1, 2),
    ipaddress.IPv4Address: ("127.0.0.1",),
    pathlib.PosixPath: ("a/b",),
    random.Random: (1,),
    np.float64: (1.5,),
    np.ma.MaskedArray: ([1, 2],),
    np.ndarray: ((0, 2),),
    np.random.RandomState: (1,),
}


def test_an_instance_of_a_subclass_keeps_its_class_and_its_attributes():
    values = [type("Tagged", (base,), {})(*arguments) for base, arguments in BASES.items()]
    for value in values:
        value.tag, value.itself = 7, value

    def look(value):
        contents = value.getstate() if isinstance(value, random.Random) else str(value)
        return type(value).__name__, value.tag, value.itself is value, contents

    assert_arrives(values, lambda values: [look(value) for value in values])


def test_an_attribute_that_cannot_be_pickled_is_made_by_the_constructor_or_is_refused():
    class Guarded(collections.defaultdict):
        def __init__(self, factory):
            super().__init__(factory)
            self.lock = threading.Lock()

    guarded = Guarded(int)
    guarded.tag = 7
    assert_arrives(guarded, lambda it: (it.lock.locked(), it.tag))
    guarded.other_lock = threading.Lock()
    with pytest.raises(SerializationError, match="other_lock"):
        treadle.get(treadle.put(guarded))


def test_arrays_keep_their_masks_and_their_byte_order():
    records = np.ma.array([(1, 2)], "i4,i4", mask=[(1, 0)], hard_mask=True)
    masked = [np.ma.array([1, 2], mask=[1, 0], hard_mask=True, fill_value=5), np.ma.array([1, 2], ">i2"), records]

    def look(value):
        return type(value), value.dtype, value.tolist(), value.hardmask, value.mask is np.ma.nomask, value.fill_value

    assert_arrives([*masked, records[0]], lambda values: [look(value) for value in values])
    assert_arrives([np.arange(8, dtype=">i4")[::2], np.ones(2, ">M8[s]")], repr)
    copy = treadle.get(treadle.put(masked[0]))
    copy[:] = 9
    assert copy.tolist() == [None, 9]


def test_a_memoryview_keeps_its_items_or_is_refused():
    assert_arrives(memoryview(array.array("i", range(6))).cast("B").cast("i", (2, 3)), lambda view: view.tolist())
    assert_arrives(memoryview((ctypes.c_ubyte * 2)(1, 2)), bytes)
    assert treadle.get(treadle.put(memoryview((ctypes.c_int * 2)(1, -2)))).tolist() == [1, -2]
    with pytest.raises(SerializationError, match="memoryview"):
        treadle.put(memoryview(np.ones(2, ">i4")))


def test_a_builtin_exception_keeps_the_attributes_that_are_not_among_its_arguments():
    failed = OSError("failed")
    failed.errno, failed.filename = 3, "file"
    assert_arrives([failed, NameError("no", name="x")], lambda it: (it[0].errno, it[0].filename, it[1].name))


def test_a_class_keeps_its_annotations_its_name_and_its_order():
    class Base:
        shared = 1

    class Row(Base):
        zone: int = 0
        amount: float = 0.0
        shared = 1

    class Options(typing.TypedDict):
        size: int

    def look(kind):
        return kind.__qualname__, typing.get_type_hints(kind), [name for name in vars(kind) if name[0] != "_"]

    assert_arrives([Row, Options], lambda kinds: [look(kind) for kind in kinds])


def test_a_dataclass_knows_which_of_its_fields_have_defaults():
    @dataclasses.dataclass
    class Row:
        name: str
        tags: list = dataclasses.field(default_factory=list)

    def look(kind):
        fields = dataclasses.fields(kind)
        return [(it.default is dataclasses.MISSING, it.default_factory is dataclasses.MISSING) for it in fields]

    assert_arrives(Row, lambda kind: (look(kind), kind("a").tags))


def test_an_enum_keeps_its_aliases_and_the_attributes_of_its_members():
    class Planet(enum.Enum):
        EARTH = HOME = (6.0, 6.4)

        def __init__(self, mass, radius):
            self.mass, self.radius = mass, radius

    class Right(enum.Flag):
        NONE, READ, WRITE, ALL = range(4)

    assert_arrives(Planet.HOME, lambda planet: (planet.mass, list(type(planet).__members__)))
    assert_arrives(Right, lambda kind: (list(kind.__members__), kind(3).name, kind.NONE is kind(0)))


def test_an_enum_arrives_without_the_attributes_that_cannot_be_pickled():
    class Shard(enum.Enum):
        EAST = 1

        def __init__(self, number):
            self.port, self.lock = 80 + number, threading.Lock()

    assert_arrives(Shard, lambda kind: kind.EAST.port)
    assert_arrives([Shard.EAST], lambda members: members[0].port)


def test_several_results_may_have_a_class_with_a_part_that_is_left_out():
    @treadle.remote(num_returns=2)
    def make():
        class Guarded(collections.Counter):
            def __init__(self, *items):
                super().__init__(*items)
                self.lock = threading.Lock()

        class Row:
            name, counts = "row", Guarded("aab")

        return Row(), Row()

    assert [(row.name, dict(row.counts)) for row in treadle.get(make.remote())] == [("row", {"a": 2, "b": 1})] * 2


def test_a_masked_arrays_bytes_do_not_show_whether_its_fill_value_has_been_read():
    for dtype in ("f8", "i1", "U2", "O", "i4,f8"):
        untouched, printed = (np.ma.array(np.zeros(2, dtype), mask=True) for _ in range(2))
        repr(printed), printed.filled()
        assert pickling.pickle_parts(printed, None, "result")[0] == pickling.pickle_parts(untouched, None, "result")[0]
    assert_arrives(np.ma.array([1], fill_value=7), lambda it: it.fill_value)


@pytest.mark.parametrize("base", [collections.OrderedDict, collections.defaultdict])
def test_a_mappings_items_are_not_assigned_a_second_time(base):
    class Cache(base):
        limit = 2

        def __setitem__(self, key, value):
            super().__setitem__(key, [value])
            if len(self) > self.limit:
                del self[next(iter(self))]

    plain, larger = Cache(), Cache()
    plain[0], larger.limit = plain, 5
    for key in "edcba":
        larger[key] = 1
    assert_arrives([plain, larger], lambda it: (it[0][0][0] is it[0], list(it[1].items()), it[1].limit))


def test_a_value_that_needs_what_the_readers_version_of_a_library_lacks_is_refused(monkeypatch):
    def newer():
        pass

    newer.__module__, newer.__qualname__ = "numpy", "newer"
    monkeypatch.setattr(np, "newer", newer, raising=False)
    with pytest.raises(SerializationError, match=f"numpy.newer, which numpy {np.__version__}"):
        treadle.get(treadle.remote(lambda _: None).remote(newer))


@pytest.mark.skipif(sys.version_info < (3, 12), reason="The syntax is newer.")
def test_type_parameters_and_aliases_arrive():
    script = defined("""
        class Box[T: int, *Ts, **P]:
            item: T
        type Pair[T] = tuple[T, T]
        type Tree = int | list[Tree]
        type Price = Undefined
        def first[T: Undefined](pair: Pair[T], tree: Tree, price: Price) -> T: ...
    """)
    assert_arrives(script.Box, lambda box: (box.__type_params__, box.__annotations__["item"].__bound__))
    assert_arrives([script.Pair, script.Tree], lambda aliases: [(it.__module__, it.__value__) for it in aliases])
    assert_arrives(script.first, lambda first: (first.__type_params__, first.__annotations__))


@pytest.mark.skipif(sys.version_info < (3, 14), reason="Annotations are evaluated at once.")
def test_annotations_may_name_what_is_not_defined():
    import annotationlib

    script = defined("""
        def same(price: Undefined, count: int = 1) -> Undefined | None:
            return price
        @dataclasses.dataclass
        class Order(abc.ABC):
            price: Undefined
            others: list[Order]
            def twice(self, tax: Undefined = 0):
                return 2 * self.price
    """)
    assert treadle.get(treadle.remote(script.same).remote(7)) == 7
    assert treadle.get(treadle.remote(script.Order).remote(4, []).twice.remote()) == 8

    def look(owner):
        with pytest.raises(NameError, match="Undefined"):
            inspect.get_annotations(owner)
        return annotationlib.get_annotations(owner, format=annotationlib.Format.STRING)

    assert_arrives([script.same, script.Order], lambda owners: [look(owner) for owner in owners])
    assert_arrives(treadle.remote(script.same), lambda same: treadle.get(same.remote(7)))
