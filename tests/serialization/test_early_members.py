"""An instance inside its own class is built with that class's methods, in a process that has never seen the class."""

import gc
import subprocess
import sys
import types

import pytest

from support import OPEN_BUGS_MAY_PASS
from treadle._serialization.pickling import pickle_parts


def _registry(count, member):
    classes = "".join(
        f"""
@dataclass(frozen=True)
class Kind{number}(Registered):
    code: int
    def peers(self): return len(KINDS)
    def is_known(self): return self in KNOWN{number}
    {member}
"""
        for number in range(count)
    )
    constants = "".join(f"KNOWN{number} = {{Kind{number}(1)}}\n" for number in range(count))
    base = "class Registered:\n    def __init_subclass__(cls): KINDS.append(cls)"
    return f"KINDS, END = [], 'rs'\n{base}{classes}{constants}check = lambda: all(it(1).is_known() for it in KINDS)"


SCRIPTS = {
    "table in the class": """
@dataclass(frozen=True)
class Key:
    code: str
Key.TABLE = {Key("a"): 1, Key("b"): 2}
check = lambda: Key.TABLE[Key("b")] == 2
""",
    "hash with a helper, in a base": """
class Base:
    def __init__(self, code): self.code = code
    def is_known(self): return self in KNOWN
    def __hash__(self): return hash(self.key)
    def __eq__(self, other): return self.key == other.key
    @property
    def key(self): return self.code.lower()
class Key(Base): pass
KNOWN = frozenset({Key("a"), Base("b")})
check = lambda: Key("A").is_known() and Base("B").is_known()
""",
    "enum": """
class Key(Enum):
    A = 1
    def __init__(self, number): self.twice = 2 * number
    def __hash__(self): return self.twice
    def label(self): return LABELS[self]
LABELS = {Key.A: "a"}
check = lambda: Key.A.label() == "a"
""",
    "sentinel": """
class Point(NamedTuple):
    x: int
    def is_origin(self): return self is ORIGIN
ORIGIN = Point(0)
check = lambda: ORIGIN.is_origin() and ORIGIN.x == 0
""",
    "helper that leads to the class": """
def folded(it, *, suffix="!"): return (it.code if isinstance(it, Key) else it).lower() + suffix + END
class Key:
    def __init__(self, code): self.code = code
    def __hash__(self): return hash(folded(self))
    def __eq__(self, other): return folded(self) == folded(other)
    def is_known(self): return self in KNOWN
END = "."
KNOWN = {Key("A")}
check = lambda first=folded: first.__globals__["Key"]("a").is_known()
""",
    "other class that leads to the class": """
class Rules:
    @staticmethod
    def fold(it): return (it.code if isinstance(it, Key) else it).lower()
    @staticmethod
    def key(code): return Key(code)
class Key:
    def __init__(self, code): self.code = code
    def __hash__(self): return hash(Rules.fold(self))
    def __eq__(self, other): return Rules.fold(self) == Rules.fold(other)
    def is_known(self): return self in KNOWN
KNOWN = {Key("A")}
check = lambda: Rules.key("a").is_known()
""",
    "closure that leads to the class": """
def main():
    class Key:
        def __init__(self, code): self.code = code
        def __hash__(self): return hash((Key.__name__, self.code))
        def __eq__(self, other): return self.code == other.code
        def is_known(self): return self in known
    known = {Key("a")}
    return lambda: Key("a").is_known()
check = main()
""",
    "hash that reads the table of classes": """
class Key:
    def __init__(self, code): self.code = code
    def __hash__(self): return hash((SETTINGS["salt"], self.code))
    def __eq__(self, other): return self.code == other.code
    def is_known(self): return self in KNOWN
SETTINGS = {"salt": 1, "kind": Key}
KNOWN = {Key("a")}
check = lambda: SETTINGS["kind"]("a").is_known()
""",
    "hook that reads the table of functions": """
class Step:
    def __init__(self, name): self.name, self.function = name, FUNCTIONS.get(name)
    def __setstate__(self, state): self.__init__(state["name"]); self.is_restored = True
    def default(self): return DEFAULT
FUNCTIONS = {"step": (lambda: Step("step"),), "abs": abs}
DEFAULT = Step("abs")
check = lambda: (it := FUNCTIONS["step"][0]().default()).function is abs and it.is_restored and len(FUNCTIONS) == 2
""",
    **{
        f"hook that reads the {name} of classes": f"""
from collections import OrderedDict, defaultdict, deque
from functools import partial
from types import SimpleNamespace
class Row(list): pass
class Table(dict): pass
class Step:
    def __init__(self): self.count = len({read})
    def __setstate__(self, state): self.__init__(); self.count += 1
    def default(self): return DEFAULT
KINDS = {kinds}
DEFAULT = Step()
check = lambda: next(iter({read}))().default().count - 1 == len({read}) == 1
"""
        for name, kinds, read in [
            ("list", "[Step]", "KINDS"),
            ("set", "{Step}", "KINDS"),
            ("defaultdict", "defaultdict(list, all=[Step])", "KINDS['all']"),
            ("OrderedDict", "OrderedDict(step=Step)", "KINDS.values()"),
            ("deque", "deque([Step], 3)", "KINDS"),
            ("subclass of list", "Row([Step])", "KINDS"),
            ("subclass of dict", "Table(step=Step)", "KINDS.values()"),
            ("partial", "partial(list, [Step])", "KINDS()"),
            ("holder", "SimpleNamespace(all=(Step,))", "KINDS.all"),
        ]
    },
    "hash that reads a table of a class that names its own": """
class Unit:
    def __hash__(self): return len(SETTINGS)
    def __eq__(self, other): return True
    def is_metric(self): return self in METRIC
@dataclass(frozen=True)
class Scale:
    factor: int
    def is_usual(self): return self in USUAL
    def unit(self): return Unit()
SETTINGS = {"scale": Scale}
METRIC, USUAL = {Unit()}, {Scale(1)}
check = lambda: Unit().is_metric() and SETTINGS["scale"](1).is_usual() and len(SETTINGS) == 1
""",
    "classes that use only each other's constants": """
class Unit:
    def __hash__(self): return len(Scale.__name__)
    def __eq__(self, other): return True
    def is_usual(self, scale): return scale in USUAL
    def is_metric(self): return self in METRIC
class Scale:
    def __hash__(self): return len(Unit.__name__)
    def __eq__(self, other): return True
    def has(self, unit): return unit in METRIC
METRIC, USUAL = {Unit()}, {Scale()}
check = lambda: Unit().is_usual(Scale()) and Scale().has(Unit()) and len(USUAL) == len(METRIC) == 1
""",
    "hash of a finished subclass that reads a closure": """
def main():
    class Base:
        def is_known(self): return self in known
    class Key(Base):
        def __hash__(self): return len(kinds)
        def __eq__(self, other): return True
    Base.__hash__ = lambda self: 0
    kinds = (Base,)
    known, new = {Key()}, Key
    return lambda: (kinds, new)[1]().is_known()
check = main()
""",
    "exception whose constructor has other arguments": """
class Refusal(Exception):
    def __init__(self, code, text): super().__init__(text); self.code = code
    def __setstate__(self, state): vars(self).update(state)
    def usual(self): return USUAL
USUAL = Refusal(3, "no")
check = lambda: (it := Refusal(0, "").usual()).code == 3 and it.args == ("no",)
""",
    "hash that reads a long list of classes": """
class Key:
    def __hash__(self): return len(KINDS)
    def __eq__(self, other): return True
    def is_known(self): return self in KNOWN
KINDS = [*range(1500), Key, *range(1500)]
KNOWN = {Key()}
check = lambda: KINDS[1500]().is_known() and KINDS[:1500] == KINDS[1501:]
""",
    "getattr": """
@dataclass
class Config:
    values: dict
    def __getattr__(self, name): return self.values[name] if name in self.values else getattr(0, name)
    def rates(self): return [it.rate for it in DEFAULTS]
DEFAULTS = [Config({"rate": 1}), Config({"rate": 2})]
check = lambda: Config({}).rates() == [1, 2]
""",
    "new with arguments": """
class Unit:
    def __new__(cls, name):
        (unit := super().__new__(cls)).name = name
        return unit
    def names(self): return [it.name for it in UNITS]
UNITS = [Unit("m"), Unit("s")]
check = lambda: Unit("g").names() == ["m", "s"]
""",
    **{
        f"graph of keys {name}": f"""
class City:
    {slots}
    def __init__(self, name): self.roads, self.name = {{}}, name
    def __hash__(self): return hash(self.name)
    def __eq__(self, other): return self.name == other.name
    def to(self, other): return CITIES[self.name].roads[other]
    def order(self): return list(getattr(CITIES[self.name], "__dict__", ["roads", "name"]))
CITIES = {{name: City(name) for name in "ab"}}
CITIES["a"].roads[CITIES["b"]] = CITIES["b"].roads[CITIES["a"]] = 3
check = lambda: City("a").to(City("b")) == City("b").to(City("a")) == 3 and City("a").order() == ["roads", "name"]
"""
        for name, slots in {"with dicts": "", "with slots": "__slots__ = 'roads', 'name'"}.items()
    },
    "singleton": """
class Only:
    instance = None
    def __new__(cls):
        cls.instance = cls.instance or super().__new__(cls)
        return cls.instance
Only().rate = 2
check = lambda: Only().rate == 2
""",
    "abstract base whose method uses a subclass's constant": """
from abc import ABC, abstractmethod
class Shape(ABC):
    def __hash__(self): return 1
    @abstractmethod
    def unit(self): return UNITS, Square
class Dot(Shape):
    def unit(self): return UNITS
UNITS = [Dot()]
class Square(Shape):
    def unit(self): return UNITS
check = lambda: Shape and len(Square().unit()) == 1
""",
    "table around an instance that is no key": """
class Key:
    def __hash__(self): return len(TABLE)
TABLE = {"key": Key()}
check = lambda: hash(TABLE["key"]) == 1
""",
    "registry of many classes": _registry(70, ""),
    "registry that an inherited hash reads": """
class Hashed:
    def __hash__(self): return self.peers()
    def __eq__(self, other): return type(self) is type(other)
class Key(Hashed):
    def peers(self): return len(KINDS)
    def is_known(self): return self in KNOWN
KINDS, KNOWN = [Key], set()
KNOWN.add(Key())
check = lambda: KINDS[0]().is_known()
""",
    "registry that a hash reads by a computed name": _registry(
        2, "def __hash__(self): return getattr(self, 'pee' + END)()"
    ),
}
OPEN = {
    "graph that hashes by a date": """
from datetime import date
class Day:
    def __init__(self, number): self.date, self.near = date(2000, 1, number), set()
    def __hash__(self): return hash(self.date)
    def __eq__(self, other): return self.date == other.date
    def is_near(self): return self in FIRST.near
FIRST, second = Day(1), Day(2)
FIRST.near.add(second), second.near.add(FIRST)
check = lambda: Day(2).is_near()
""",
}
if sys.version_info < (3, 12):  # Later versions let the pickler go deeper.
    OPEN["large registry that each hash reads"] = _registry(70, "def __hash__(self): return self.peers()")
IS_OPEN = pytest.mark.xfail(reason="A hook runs before what it reads has been filled", strict=not OPEN_BUGS_MAY_PASS)
READER = "import sys; from treadle._serialization.imports import loads; assert loads(sys.stdin.buffer.read())()"


@pytest.mark.parametrize("is_result", [False, True])
@pytest.mark.parametrize("name", [*SCRIPTS, *(pytest.param(it, marks=IS_OPEN) for it in OPEN)])
def test_an_instance_inside_its_class_is_built_with_its_methods(name, is_result):
    script = {"__name__": "__main__"}
    exec("from dataclasses import dataclass; from enum import Enum; from typing import NamedTuple", script)
    exec((SCRIPTS | OPEN)[name], script)
    [pickled] = pickle_parts(script["check"], None, name if is_result else None)
    reader = subprocess.run([sys.executable, "-c", READER], input=pickled, capture_output=True, check=False)
    assert reader.returncode == 0, reader.stderr.decode()


REFUSED = {
    "hash that uses its own constants": """
class Key:
    def __hash__(self): return 1 if self else len(KEYS)
    def __eq__(self, other): return True
KEYS = set(); KEYS.add(Key())
check = lambda: Key() in KEYS
""",
    "hook that catches every error": """
class Key:
    def __setstate__(self, state):
        try: self.rate = getattr(self, "ra" + "te_of")()
        except Exception: self.rate = 0
    def rate_of(self): return 2 if ONE else 3
ONE = Key(); ONE.rate = 2
check = lambda: Key and ONE.rate == 2
""",
    "hook that reads another unfinished class": """
class Base: rate = 1
class Rates(Base): rate = 2
class Key:
    def __setstate__(self, state): self.rate = state["rates"].rate
key = Key(); key.rates = Rates; Rates.key = key
check = lambda: Rates.key.rate == 2
""",
    "hook that assigns to a property": """
class Key:
    def __setstate__(self, state): setattr(self, state["name"], 2)
    rate = property(None, lambda self, rate: vars(self).update(twice=2 * rate) and ONE)
ONE = Key(); ONE.name = "ra" + "te"
check = lambda: Key and ONE.twice == 4
""",
    "hook that reads the table around its instance": """
class Key:
    def __setstate__(self, state): self.count = self.size()
    def size(self): return len(TABLE)
TABLE = {"key": Key()}; TABLE["key"].count = 1
check = lambda: TABLE["key"].count == 1
""",
}


@pytest.mark.parametrize("is_result", [False, True])
@pytest.mark.parametrize("name", REFUSED)
def test_a_hook_that_misses_a_member_is_refused_until_its_class_is_in_a_module(name, is_result, tmp_path, monkeypatch):
    def read(function):
        [pickled] = pickle_parts(function, None, name if is_result else None)
        command = [sys.executable, "-c", READER]
        return subprocess.run(command, input=pickled, capture_output=True, check=False, cwd=tmp_path).stderr.decode()

    exec(REFUSED[name], script := {"__name__": "__main__"})
    error = read(script["check"])
    assert "SerializationError" in error and "in a module" in error
    (tmp_path / "keys.py").write_text(REFUSED[name])
    module = types.ModuleType("keys")
    monkeypatch.setitem(sys.modules, "keys", module)
    exec(REFUSED[name], vars(module))
    exec("check = lambda: keys.Key", script := {"__name__": "__main__", "keys": module})
    assert read(script["check"]) == ""


def test_a_table_that_many_methods_use_is_looked_through_once(monkeypatch):
    script = {"__name__": "__main__", "ROWS": [[0]]}
    methods = "".join(f"    def column_{number}(self): return ROWS\n" for number in range(5))
    exec(f"class Key:\n{methods}    __hash__ = None\n    def first(self): return FIRST\nFIRST = Key()", script)
    seen, get_referents = [], gc.get_referents
    monkeypatch.setattr(gc, "get_referents", lambda *values: seen.extend(values) or get_referents(*values))
    pickle_parts(script["Key"], None, None)
    assert sum(it is script["ROWS"] for it in seen) == 1
