"""Enums, mixins and ordered sets arrive as they were sent, whatever their bases and the order of those."""

import collections
import datetime
import decimal
import enum
import fractions
import importlib
import itertools
import pickle

import cloudpickle
import pytest

import treadle

pytestmark = [pytest.mark.usefixtures("job"), pytest.mark.treadle_only("Ray sends only what cloudpickle does")]

ARGUMENTS = {
    int: (5,),
    float: (0.5,),
    complex: (1, 2),
    str: ("five",),
    bytes: (b"five",),
    tuple: ((1, 2),),
    frozenset: ([1, 2],),
    set: ([1, 2],),
    list: ([1, 2],),
    dict: ({1: 2},),
    collections.OrderedDict: ({1: 2},),
    collections.Counter: ({1: 2},),
    collections.deque: ([1, 2],),
    decimal.Decimal: ("0.20",),
    fractions.Fraction: (1, 7),
    datetime.date: (2020, 1, 2),
    datetime.time: (1, 2),
    datetime.datetime: (2020, 1, 2, 3),
    datetime.timedelta: (2,),
}
ENUM_BASES = [it for it in ARGUMENTS if type(it) is type]
ENUM_BODIES = {
    "plain": "",
    "with a method": "def label(self): return self.name",
    "with an attribute": "def __init__(self, *_): self.label = 1",
    "with another value": """def __new__(kind, *given):
        member = BASE.__new__(kind, *given)
        member._value_ = 7
        return member""",
}


def assert_arrive(values, look):
    def look_at_all(values):
        return {name: look(it) for name, it in values.items()}

    expected, returned = look_at_all(values), treadle.remote(lambda it: it).remote(values)
    for sent in (treadle.put(values), returned):
        assert treadle.get(treadle.remote(look_at_all).remote(sent)) == expected
        assert look_at_all(treadle.get(sent)) == expected


def source_of_enums(body):
    lines = ["import builtins, collections, datetime, decimal, enum"]
    for base in ENUM_BASES:
        name = f"{base.__module__}.{base.__name__}"
        lines += [f"class Of_{base.__name__}({name}, enum.Enum):", f"    {body.replace('BASE', name)}"]
        lines += [f"    ONE = {ARGUMENTS[base]}"]
    return "\n".join(lines)


def members_in(namespace):
    return {name: it.ONE for name, it in namespace.items() if isinstance(it, enum.EnumType)}


@pytest.mark.parametrize("body", ENUM_BODIES)
def test_a_member_of_a_modules_enum_arrives_as_itself(body, tmp_path, monkeypatch):
    name = f"enums_{body.replace(' ', '_')}"
    (tmp_path / f"{name}.py").write_text(source_of_enums(ENUM_BODIES[body]))
    monkeypatch.syspath_prepend(tmp_path)
    members = members_in(vars(importlib.import_module(name)))
    assert len(members) == len(ENUM_BASES)
    assert [name for name, it in members.items() if treadle.get(treadle.put(it)) is not it] == []


@pytest.mark.parametrize("body", ENUM_BODIES)
@pytest.mark.parametrize("base", ENUM_BASES)
def test_a_member_of_a_scripts_enum_arrives_as_itself(base, body):
    exec(source_of_enums(ENUM_BODIES[body]), namespace := {"__name__": "__main__", "__package__": None})
    member = members_in(namespace)[f"Of_{base.__name__}"]
    assert_arrive({body: member}, lambda it: (it is type(it).ONE, it.name, repr(it.value), base.__repr__(it)))


def priced(base, hook, is_mixin_first):
    arguments = ARGUMENTS[base]

    def new(kind, currency):
        value = base.__new__(kind, *arguments)
        value.currency = currency
        return value

    def fill(self, _currency):
        if base.__init__ is not object.__init__:
            base.__init__(self, *arguments)

    hooks = {
        "__reduce__": lambda self: (type(self), (self.currency,)),
        "__reduce_ex__": lambda self, _: (type(self), (self.currency,)),
        "__getnewargs__": lambda self: (self.currency,),
        "__getnewargs_ex__": lambda self: ((), {"currency": self.currency}),
    }
    mixin = type("Priced", (), {hook: hooks[hook], "currency": "USD"})
    return type("Amount", (mixin, base) if is_mixin_first else (base, mixin), {"__new__": new, "__init__": fill})("JPY")


@pytest.mark.parametrize("base", ARGUMENTS)
def test_a_mixins_pickling_is_obeyed_wherever_pickle_obeys_it(base):
    def look(value):
        return value.currency, base.__repr__(value)

    def is_kept_by_pickle(value):
        try:
            return look(pickle.loads(cloudpickle.dumps(value))) == look(value)
        except TypeError:
            return False

    hooks = ["__reduce__", "__reduce_ex__", "__getnewargs__", "__getnewargs_ex__"]
    values = {case: priced(base, *case) for case in itertools.product(hooks, [False, True])}
    kept = {case: it for case, it in values.items() if is_kept_by_pickle(it)}
    assert kept
    assert_arrive(kept, look)


@pytest.mark.parametrize("base", ARGUMENTS)
def test_a_mixin_that_passes_pickling_on_changes_nothing(base):
    class Guarded:
        currency = "USD"

        def __reduce_ex__(self, protocol):
            return super().__reduce_ex__(protocol)

    class Cents(int, Guarded):
        def __new__(cls, whole):
            return super().__new__(cls, whole * 100)

    amount = type("Amount", (base, Guarded), {})(*ARGUMENTS[base])
    amount.currency = "EUR"
    assert_arrive({"amount": amount, "cents": Cents(3)}, lambda it: (it.currency, repr(it)))


def ordered(base, constructor, has_state, members):
    def new(kind, members=()):
        value = base.__new__(kind, members)
        value.order = list(members)
        return value

    def fill(self, members=()):
        self.order = list(members)
        if base is set:
            set.__init__(self, members)

    methods = {constructor: new if constructor == "__new__" else fill, "__iter__": lambda self: iter(self.order)}
    return type("Ordered", (base,), methods if has_state else methods | {"__getstate__": lambda _: None})(members)


def test_an_ordered_set_keeps_its_order():
    orders = [*itertools.permutations([8, 1, 2]), ("b", None, (1,), "a")]
    cases = itertools.product([set, frozenset], ["__new__", "__init__"], [False, True], orders)
    assert_arrive({case: ordered(*case) for case in cases}, lambda it: (list(it), len(it)))
