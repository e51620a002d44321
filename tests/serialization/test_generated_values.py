"""Generated classes and their instances arrive as the sender has them, in fresh workers and in used ones."""

import collections
import datetime
import decimal
import enum
import fractions
import functools
import importlib
import itertools
import textwrap
import threading
import xml.etree.ElementTree as ET

import cloudpickle
import numpy as np
import pandas as pd
import polars as pl
import pytest

import treadle
from treadle._serialization import pickling
from treadle.exceptions import SerializationError

pytestmark = [pytest.mark.usefixtures("job"), pytest.mark.treadle_only("Ray sends only what cloudpickle does")]


@treadle.remote
class Reader:
    def look(self, look, value):
        return look(value)


def assert_arrives(value, look):
    reader, expected = Reader.remote(), look(value)
    returned = treadle.remote(lambda it: it).remote(value)
    for sent in (value, value, returned):
        assert treadle.get(reader.look.remote(look, sent)) == expected
    assert treadle.get(Reader.remote().look.remote(look, returned)) == expected
    assert look(treadle.get(returned)) == look(value) == expected


def script(source, **names):
    exec(textwrap.dedent(source), namespace := {"__name__": "__main__", "__package__": None, **names})
    return namespace


CONTAINERS = [dict, collections.OrderedDict, collections.defaultdict, collections.Counter, list, collections.deque, set]


def container(base, hook, has_slots, has_own_state):
    """Each hook changes what passes through it, so the items show whether they have passed through it again."""
    is_mapping = issubclass(base, dict)
    store = base.__setitem__ if is_mapping else lambda self, _, it: (set.add if base is set else base.append)(self, it)
    members = {
        "__setitem__": lambda self, key, it: store(self, key, it * self.scale),
        "extend": lambda self, items: [store(self, it, it * self.scale) for it in items],
        "__init__": lambda self, scale=1: store(self, 99, 99),
        "__iter__": lambda self: iter(()),
        "items": lambda self: [],
        "__setattr__": lambda self, name, it: object.__setattr__(self, name, it * 2),
    }
    members = {hook: members[hook], "rate": functools.cached_property(lambda self: 1), "scale": 3}
    if has_own_state:
        members["__getstate__"] = lambda self: object.__getstate__(self)
        members["__setstate__"] = lambda self, state: vars(self).update(state)
    parent = type("Slotted", (base,), {"__slots__": ("tag",)}) if has_slots else base
    value = type(f"{base.__name__} {hook} {has_slots} {has_own_state}", (parent,), members)()
    value.scale, value.rate, value.tag = 5, 7, 9
    base.clear(value)
    for number in range(1, 4):
        store(value, number, number)
    return value


def test_a_container_keeps_its_items_and_attributes_whatever_its_methods_do():
    hooks = ["__setitem__", "extend", "__init__", "__iter__", "items", "__setattr__"]
    cases = [*itertools.product(CONTAINERS, hooks, [False, True], [False])]
    cases += itertools.product([dict, list, set, collections.OrderedDict], hooks, [False], [True])

    def look(value):
        base = next(it for it in (dict, list, set, collections.deque) if isinstance(value, it))
        items = list(dict.items(value) if base is dict else base.__iter__(value))
        return type(value).__name__, items, value.scale, value.rate, value.tag

    assert_arrives([container(*case) for case in cases], lambda values: list(map(look, values)))


PAYLOADS = {
    int: lambda number: (number * 2,),
    float: lambda number: (number / 4,),
    str: lambda number: (f"<{number}>",),
    bytes: lambda number: (repr(number).encode(),),
    tuple: lambda number: ((number, 1),),
    frozenset: lambda number: ([str(number)],),
    decimal.Decimal: lambda number: (f"{number}0",),
    fractions.Fraction: lambda number: (number, 7),
    datetime.date: lambda number: (2020, 1, number),
    datetime.timedelta: lambda number: (number + 1,),
}


def test_an_immutable_value_is_not_converted_a_second_time():
    def converted(base, payload):
        return type("Converted", (base,), {"__new__": lambda kind, it, *_: base.__new__(kind, *payload(it))})(3)

    payloads = PAYLOADS | {collections.namedtuple("Pair", "a b"): lambda number: (number * 2, 1)}
    assert_arrives(
        [converted(*it) for it in payloads.items()], lambda its: [(type(it).__name__, str(it)) for it in its]
    )


def test_a_class_that_keeps_one_instance_for_each_value_still_does():
    class Symbol(str):
        def __new__(cls, text):
            return known.setdefault(text, super().__new__(cls, text))

    known = {}
    assert treadle.get(treadle.put(Symbol("a"))) is Symbol("a")


def test_a_subclass_of_any_librarys_class_keeps_the_attributes_that_the_program_adds():
    bases = {pd.DataFrame: {"a": [1]}, pd.Series: [1], pl.DataFrame: {"a": [1]}, ET.Element: "tag"}
    values = [type("Priced", (base,), {"currency": "dollars"})(it) for base, it in bases.items()]
    for value in values:
        value.currency = "cents"
    assert_arrives(values, lambda values: [(it.currency, len(it)) for it in values])


def test_an_enum_keeps_what_its_constructor_has_set_up():
    source = """
        def new(kind, *given):
            code, other = given[0] if base is tuple else given
            member = base.__new__(kind, *payload(other))
            member._value_, member.other = code * 10, other
            kind._value2member_map_[-code] = member
            return member
        class Parent(*mixed_in, enum.Enum):
            if is_inherited:
                __new__ = new
            rate = functools.cached_property(lambda self: 1)
        class Coded(Parent):
            if not is_inherited:
                __new__ = new
            ONE = ALIAS = 1, 5
            TWO = 2, 6
        Coded.TWO.rate = 7
    """
    names = {"enum": enum, "functools": functools}
    kinds = [
        script(source, base=base, payload=payload, is_inherited=it, mixed_in={base} - {object}, **names)["Coded"]
        for base, payload in (PAYLOADS | {object: lambda _: ()}).items()
        for it in (False, True)
        if base is not fractions.Fraction
    ]

    def look(kind):
        base, two = kind._member_type_, kind(20)
        return list(kind.__members__), kind(-1).value, two.other, two.rate, base is object or base.__repr__(two)

    assert_arrives(kinds, lambda kinds: list(map(look, kinds)))


REGISTRIES = {
    "FOUND.append(kind)": "[it.__name__ for it in FOUND]",
    "Base.found.append(kind.cents)": "Base.found",
    "BY_PRICE.setdefault(kind.cents, []).append(kind.__name__)": "BY_PRICE",
    "Base.count += 1": "Base.count",
    "global COUNT; COUNT += 1": "COUNT",
    "BOOK.names += (kind.__name__,)": "BOOK.names",
    "if not kind.cents: kind.is_free = True": "hasattr(Postage, 'is_free')",
}
HOOKS = [
    "class Root:\n def __init_subclass__(kind): note(kind)",
    "class Meta(type):\n def __init__(kind, *_): note(kind)\nclass Root(metaclass=Meta): pass",
]


@pytest.mark.parametrize("hook", HOOKS, ids=["subclass", "metaclass"])
def test_a_class_registers_itself_once(hook):
    source = textwrap.dedent("""
        class Book: names = ()
        FOUND, BY_PRICE, COUNT, BOOK = [], dict(), 0, Book()
        def note(kind):
            if kind.__name__ not in ("Root", "Base"):
                {}
        {}
        class Base(Root): cents, count, found = 0, 0, []
        class Postage(Base): cents = 300
        class Packing(Base): cents = 50
        def look(): return repr({}), Postage.cents, Packing.cents
    """)
    looks = [script(source.format(note, hook, look))["look"] for note, look in REGISTRIES.items()]
    assert_arrives(looks, lambda looks: [look() for look in looks])


def test_a_hook_may_need_what_only_the_class_statement_had():
    source = """
        BY_CODE = {}
        class Base:
            def __init_subclass__(kind, code): BY_CODE[code] = kind.name
        class Child(Base, code=1): name = "child"
        def look(): return Child.name, BY_CODE
    """
    assert_arrives(script(source)["look"], lambda look: look())


def test_two_members_that_were_given_one_value_stay_two():
    class Level(enum.Enum):
        def __init__(self, code, label):
            self._value_, self.label = code, label

        LOW, LEAST = (1, "low"), (1, "least")

    assert_arrives(Level, lambda kind: [(it.name, it.value, it.label) for it in kind])


def test_a_mapping_that_is_its_own_dict_stays_so():
    class Record(dict):
        def __init__(self, **items):
            super().__init__(items)
            self.__dict__ = self

    assert_arrives(Record(rate=2), lambda it: (it.rate, vars(it) is it))


def test_a_hook_still_registers_its_class_in_the_readers_own_modules():
    source = """
        import copyreg
        class Base:
            def __init_subclass__(kind): copyreg.pickle(kind, lambda _: (int, ()))
        class Child(Base): pass
        def look(): return Child in copyreg.dispatch_table
    """
    assert_arrives(script(source)["look"], lambda look: look())


@pytest.mark.parametrize("name", ["pandas_helpers", "polars_tools", "pyarrowish"])
def test_a_modules_name_does_not_change_what_its_values_keep(name, tmp_path, monkeypatch):
    (tmp_path / f"{name}.py").write_text("import numpy\nclass Amounts(numpy.ndarray): unit = 'dollars'")
    monkeypatch.syspath_prepend(tmp_path)
    amounts = np.arange(3).view(importlib.import_module(name).Amounts)
    amounts.unit = "cents"
    assert treadle.get(treadle.put(amounts)).unit == "cents"


def test_two_closures_still_share_their_variable():
    def setting(rate):
        def raised_by(step):
            nonlocal rate
            rate += step
            return raised_by

        return raised_by, lambda: rate

    def look(pair):
        before = pair[1]()
        pair[0](2)(3)
        return pair[1]() - before

    assert_arrives(setting(1), look)


def test_a_table_librarys_exception_keeps_its_message():
    assert_arrives([pd.errors.UndefinedVariableError("b")], lambda it: it[0].args)


def test_a_default_in_the_class_does_not_stand_in_for_an_attribute_that_cannot_be_sent():
    class Prices(collections.defaultdict):
        lock = None

    class Unlocked:
        lock = None

    class Shard(Unlocked, enum.Enum):
        EAST = 1

    prices = Prices(int)
    prices.lock = Shard.EAST.lock = threading.Lock()
    for value in (prices, Shard.EAST):
        with pytest.raises(SerializationError, match="lock"):
            treadle.get(treadle.put(value))


def test_a_stored_instance_does_not_reset_the_class_that_an_executors_call_has():
    class Model:
        rate = 1

    stored, seen = treadle.put(Model()), []
    with treadle.Executor() as executor:
        for Model.rate in (2, 3):
            seen.append(executor.submit(lambda _: Model.rate, stored).result())
            seen.append(executor.submit(lambda: treadle.get(stored).rate * Model.rate).result())
    assert seen == [2, 4, 3, 9]


def test_a_librarys_own_unpickling_does_not_reset_the_drivers_class():
    class Model:
        rate = 1

    pickled = treadle.get(treadle.remote(lambda: cloudpickle.dumps(Model())).remote())
    Model.rate = 2
    assert (cloudpickle.loads(pickled).rate, Model.rate) == (2, 2)


def test_a_vectorizers_bytes_do_not_show_where_its_stop_words_lay():
    text = pytest.importorskip("sklearn.feature_extraction.text")
    first, second = (text.TfidfVectorizer(stop_words=["the"]).fit(["the tea", "more tea"]) for _ in range(2))
    assert pickling.pickle_parts(first, None, "result")[0] == pickling.pickle_parts(second, None, "result")[0]
    assert treadle.get(treadle.remote(lambda: first).remote()).transform(["the tea"]).nnz == 1
