"""Generated programs print the same with Treadle's `Pool` as with a fork, or get a typed error."""

import random
import subprocess
import sys

import pytest

pytestmark = pytest.mark.treadle_only("in Ray each function has globals of its own")

PREAMBLE = """
import multiprocessing, sys
if sys.argv[1] in ("fork", "spawn"):
    Pool = multiprocessing.get_context(sys.argv[1]).Pool
else:
    import treadle
    from treadle.util.multiprocessing import Pool
    treadle.init(sys.argv[1])
"""
IMPORTS = "import collections, enum, functools, sqlite3, types\nimport numpy as np\n"

# Each place has its definition, an expression that reads it, and a statement that sets it to `new`.
# `@` stands for the module's name and a dot, if one is needed, and `$` for a name that is unique to the case.
PLACES = {
    "global": ("$ = 1", "@$", "@$ = new"),
    "new global": ("", "globals().get('$')", "@$ = new"),
    "item": ("$ = {'a': [1]}", "@$", "@$['a'].append(new)"),
    "alias": ("$ = []; $_ = {'a': $}", "@$_", "@$.append(new)"),
    "class": ("class $: rate = 1", "@$().rate", "@$.rate = new"),
    "nested class": ("class $:\n class Inner: rates = []", "@$.Inner.rates", "@$.Inner.rates += [new]"),
    "deleted": ("class $: rate = 1", "hasattr(@$, 'rate')", "hasattr(@$, 'rate') and delattr(@$, 'rate')"),
    "instance": ("class $_: pass\n$ = $_()", "vars(@$)", "setattr(@$, 'rate', new)"),
    "member": ("class $(enum.Enum): ONE = 1", "getattr(@$.ONE, 'rate', 0)", "@$.ONE.rate = new"),
    "default": ("def $(seen=[]): return seen", "@$()", "@$().append(new)"),
    "method's default": (
        "class $:\n def f(_, seen=[]): return seen\n f = classmethod(f)",
        "@$.f()",
        "@$.f().append(new)",
    ),
    "function's attribute": ("def $(): pass", "vars(@$)", "@$.rate = new"),
    "function": ("def $(): return 1", "@$()", "@$ = lambda: new"),
    "wrapped": ("def $(): return 1", "@$()", "old = @$; @$ = functools.wraps(old)(lambda: old() + new)"),
    "method": ("class $:\n def f(self): return 1", "@$().f()", "@$.f = lambda self: new"),
    "closure": (
        "def $(rate):\n def put(new):\n  nonlocal rate\n  rate = new\n return put, lambda: rate\n$, $_ = $(1)",
        "@$_()",
        "@$(new)",
    ),
    "table with a special name": ("class $: __kinds__ = {}", "@$.__kinds__", "@$.__kinds__['a'] = new"),
    "class that `types` made": ("$ = types.new_class('$')", "getattr(@$, 'rate', 1)", "@$.rate = new"),
    "sentinel": ("$_ = object(); $ = [$_]", "(@$[0] is @$_, @$[1:])", "@$.append(new)"),
    "beside a connection": ("$ = types.SimpleNamespace(db=sqlite3.connect(''), rate=1)", "@$.rate", "@$.rate = new"),
    "connection on demand": (
        "$ = None\ndef $_():\n global $\n $ = $ or sqlite3.connect('')\n return $",
        "@$_().execute('select 1').fetchone()",
        "@$_()",
    ),
    "view": ("$ = np.ones(6).reshape(2, 3); $_ = $[:, ::-2]", "@$_.tolist()", "@$[1] = new"),
    "view before its base": ("$_ = None; $ = np.ones(1 << 18); $_ = $[:2]", "@$_.tolist()", "@$[1] = new"),
    "large array": ("$ = np.ones(1 << 18); $_ = $[:2]", "@$_.tolist()", "@$[1] = new"),
    **{
        f"cache({options})({call})": (
            f"$_ = [1]\n$ = functools.lru_cache({options})(lambda *_, **__: $_[0])"
            if call == "1"
            else f"$_ = [1]\ndef $(*_, **__): return $_[0]\n$ = functools.lru_cache({options})($)",
            f"@$({call})",
            f"@$.cache_clear(); @$_[0] = new; @$({call}); @$_[0] = 0",
        )
        for options in ("None", "2", "2, True")
        for call in ("", "1", "(1, 2), 2.0, a=3")
    },
}


def generated(seed):
    """Returns a script. Each place is set at random before `Pool()`, in the initializer, and after."""
    chance, script = random.Random(f"{seed} script"), [PREAMBLE, IMPORTS]
    times = {"before": [], "initializer": [], "after": []}
    # No process can make a script's connection again, so that raises.
    places = {name: it for name, it in PLACES.items() if "connection" not in name}
    for number, place in enumerate(places.values()):
        script.append(code_of(number, place))
        for time, likelihood in (("before", 0.8), ("initializer", 0.4), ("after", 0.5)):
            if chance.random() < likelihood:
                times[time].append(f"set{number}({chance.randrange(2, 99)})")
    script += [*times["before"], f"def start(): {'; '.join(times['initializer'])}", "pool = Pool(1, start)"]
    script += [*times["after"], *(f"print({name!r}, pool.apply(get{at}))" for at, name in enumerate(places))]
    return "\n".join([*script, "pool.terminate()"])


def code_of(number, place):
    definition, read, change = (it.replace("$", f"V{number}").replace("@", "") for it in place)
    return f"{definition}\ndef get{number}(): return {read}\ndef set{number}(new):\n global V{number}\n {change}"


def lines_of(folder, pool, script, library=""):
    (folder := folder / "python-packages").mkdir(exist_ok=True)
    (folder / "library.py").write_text(library)
    (folder / "script.py").write_text(script)
    command = [sys.executable, "-B", "script.py", pool]
    return subprocess.run(command, cwd=folder, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()


@pytest.mark.parametrize("seed", range(3))
def test_a_process_has_the_script_as_a_fork_would(shared_cluster, tmp_path, seed):
    expected = lines_of(tmp_path, "fork", generated(seed))
    assert len(expected) == len(PLACES) - 2
    assert lines_of(tmp_path, shared_cluster.address, generated(seed)) == expected


# Each case runs in a child of its own, with the module as its import has left it.
CASES = """
import os, library
from treadle.exceptions import UnsupportedError
def start(name, value):
    if value: getattr(library, name)(value)
for number, before, initial in {cases}:
    if os.fork():
        assert os.wait()[1] == 0
        continue
    exec({preamble!r})
    start(f"set{{number}}", before)
    try:
        with Pool(1, start, (f"set{{number}}", initial)) as pool:
            start(f"set{{number}}", 99)
            print(pool.apply(getattr(library, f"get{{number}}")))
    except UnsupportedError as error:
        print("refused" if f"library.V{{number}}" in str(error) else error)
    break
"""


@pytest.mark.parametrize("share", range(6))
def test_a_module_is_as_a_fork_would_have_it_or_is_named_in_an_error(shared_cluster, tmp_path, share):
    """The driver and the initializer each set a place or not, and to the same value or not."""
    for name, place in list(PLACES.items())[share::6]:
        chance = random.Random(name)
        cases = [(0, 0, chance.choice([0, 3])), (0, 2, 0), (0, 2, 2), (0, 2, 3)]
        script, library = CASES.format(cases=cases, preamble=PREAMBLE), IMPORTS + code_of(0, place)
        expected, found = (lines_of(tmp_path, it, script, library) for it in ("fork", shared_cluster.address))
        for (_, before, initial), wanted, line in zip(cases, expected, found, strict=True):
            is_mended = before == initial and name in ("global", "class", "instance", "member")
            may_refuse = (before and not is_mended) or name == "beside a connection"
            assert line == wanted or (may_refuse and line == "refused"), (name, before, initial)


def test_installed_modules_are_as_under_spawn(shared_cluster, tmp_path):
    library = "import decimal\ndecimal.getcontext().prec = 5\nRATE = 1"
    script = """
import decimal, logging, multiprocessing, sys
from library import RATE
def read(): return decimal.getcontext().prec, logging.getLevelName(25), logging.getLevelName(26)
if __name__ == "__main__":
    exec(PREAMBLE)
    logging.addLevelName(25, "NOTICE")
    with Pool(1, logging.addLevelName, (26, "HINT")) as pool: print(pool.apply(read))
""".replace("PREAMBLE", repr(PREAMBLE))
    for pool in ("spawn", shared_cluster.address):
        assert lines_of(tmp_path, pool, script, library) == ["(5, 'Level 25', 'HINT')"]


PROGRAMS = {
    "a large array that each process writes to": """
import numpy as np
TOTALS = np.zeros(1 << 20)
def add(number):
    TOTALS[:] += number
    return TOTALS.sum()
with Pool(1, maxtasksperchild=1) as pool: print(pool.map(add, [1, 2, 3], 1))
""",
    "frames": """
import numpy as np, pandas as pd
LIMIT, FIRST = 1, pd.DataFrame(np.arange(6).reshape(3, 2), columns=["a", "b"])
SECOND = FIRST[:2]
def above(): return len(FIRST.query("a > @LIMIT"))
def change():
    SECOND.iloc[0, 0] = 9
    return FIRST.values.tolist(), SECOND.values.tolist()
with Pool(1) as pool: print(pool.apply(above), pool.apply(change))
""",
    "a manager's proxies": """
def start(given):
    global SEEN
    SEEN = given
def note(number, other): SEEN.append(number); other[number] = 1
with multiprocessing.get_context("fork").Manager() as manager:
    seen, other = manager.list(), manager.dict()
    with Pool(1, start, [seen]) as pool: pool.apply(note, [3, other])
    print(list(seen), dict(other))
""",
}


@pytest.mark.parametrize("program", PROGRAMS)
def test_a_program_gets_what_the_standard_pool_gives(shared_cluster, tmp_path, program):
    expected = lines_of(tmp_path, "fork", script := PREAMBLE + PROGRAMS[program])
    assert expected and lines_of(tmp_path, shared_cluster.address, script) == expected


ORDINARY = """
import abc, argparse, collections, contextvars, dataclasses, datetime, decimal, enum, functools, logging, operator, os
import pathlib, re, struct, threading, typing, weakref, zoneinfo
import numpy as np, pandas as pd, pyarrow as pa, treadle
from os import environ
from random import choice
from sys import argv, path, stderr
from sklearn.linear_model import LinearRegression
log, PATTERN, HERE, LOCK = logging.getLogger(__name__), re.compile("a+"), pathlib.Path(__file__), threading.Lock()
T, Pair, Id = typing.TypeVar("T"), collections.namedtuple("Pair", "a b"), typing.NewType("Id", int)
Rows, Maybe = list[dict[str, int]], typing.Optional[typing.Callable[[int], str]] | None
WORDS, CURRENT, HEADER = {"a", "the", ("an", 1)}, contextvars.ContextVar("current"), struct.Struct("<I")
GRID = np.arange(6.0).reshape(2, 3)
EPOCH, CENT = datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC), decimal.Decimal("0.01")
FRAME, SCHEMA = pd.DataFrame({"a": [1, 2], "b": ["x", "y"], "c": [0.5, None]}), pa.schema({"a": pa.int64()})
SEEDED, MODEL = np.random.default_rng(0), LinearRegression().fit([[0], [1]], [0, 2])
PARSER, BY_A, LOCAL = argparse.ArgumentParser(), operator.itemgetter("a"), threading.local()
class Colour(enum.Flag): RED = 1; BLUE = 2
class Point(typing.NamedTuple): x: int = 0
class Options(typing.TypedDict): rate: int
class Sized(typing.Protocol):
    def size(self) -> int: ...
class Failure(Exception): pass
class Shape(abc.ABC, typing.Generic[T]):
    __slots__, kinds = ("side",), {}
    def __init_subclass__(cls): Shape.kinds[cls.__name__] = cls
    @property
    @abc.abstractmethod
    def area(self): ...
@dataclasses.dataclass(frozen=True, order=True)
class Square(Shape[int]):
    side: int = 2
    tags: list = dataclasses.field(default_factory=list)
    @functools.cached_property
    def area(self): return super().__sizeof__() and self.side ** 2
UNIT, COLOURS = Square(), {Colour.RED, Colour.BLUE}
@functools.singledispatch
def kind(value): return "other"
kind.register(int, lambda value: "number")
@functools.cache
def unused(): pass
@treadle.remote(num_cpus=0)
def double(number): return 2 * number
@treadle.remote
class Counter: pass
def work():
    log.info("%s", PARSER.parse_args([]))
    found = FRAME[FRAME.a > 1].b.tolist(), FRAME.loc[0, "c"].item(), MODEL.predict([[2]]).round().tolist()
    found += (Square(3).area,)
    return *found, kind(1), kind(""), Colour.RED | Colour.BLUE, isinstance(1, Shape), choice([1]), Point(), Pair(1, 2)
"""


def test_an_ordinary_module_is_not_refused_although_the_driver_has_used_it(shared_cluster, tmp_path):
    script = """
import library
if sys.argv[1] != "fork": treadle.get(library.double.remote(1))
library.work()
with Pool(1) as pool: print(pool.apply(library.work))
"""
    expected = lines_of(tmp_path, "fork", PREAMBLE + script, ORDINARY)
    assert expected and lines_of(tmp_path, shared_cluster.address, PREAMBLE + script, ORDINARY) == expected


REFUSALS = """
import pytest, library
from treadle.exceptions import SerializationError, UnsupportedError
def refused(names, *arguments, **options):
    with pytest.raises(UnsupportedError) as raised: Pool(1, *arguments, **options)
    assert f"fresh_imports={names.split()}" in str(raised.value), raised.value
    return Pool(1, *arguments, fresh_imports=names.split())
"""
# Each has a module, and a script that asserts.
CURES = {
    "what cannot be sent": (
        """
import functools, sqlite3
DB = None
def rate(): return 2 if DB else 1
def fee(): return 1
def configure():
    global DB, fee
    DB, fee = sqlite3.connect(""), functools.wraps(fee)(lambda: 2)
def read(): return rate(), fee()
""",
        """
library.configure()
with refused("library.DB library.fee") as pool: assert pool.apply(library.read) == (1, 1)
with pytest.raises(UnsupportedError, match="has read 'fee'"): Pool(1, library.configure)
with Pool(1, library.configure, fresh_imports=["library.fee"]) as pool: assert pool.apply(library.read) == (2, 2)
""",
    ),
    "set-ups that have run": (
        """
import csv, decimal, functools, logging
READY, LOADED, RATES = False, False, []
@functools.cache
def widen(): decimal.getcontext().prec += 2
def read():
    global READY, LOADED
    widen()
    if not READY: logging.addLevelName(26, "HINT"); READY = True
    if not LOADED: RATES.extend(csv.reader(["2"])); LOADED = True
    return decimal.getcontext().prec, logging.getLevelName(26), RATES
""",
        """
library.read()
with refused("library.READY library.LOADED library.RATES library.widen") as pool:
    assert pool.apply(library.read) == (30, "HINT", [["2"]])
""",
    ),
    "what has no name, or hides from its pickle": (
        """
import importlib.util, pathlib
pathlib.Path("settings.py").write_text("RATE = 1\\ndef rate(): return RATE")
SETTINGS = importlib.util.module_from_spec(importlib.util.spec_from_file_location("settings", "settings.py"))
SETTINGS.__spec__.loader.exec_module(SETTINGS)
class Cache(dict):
    def __reduce__(self): return Cache, ()
CACHE = Cache()
def configure(): SETTINGS.RATE = 2
def read(): return SETTINGS.rate(), len(CACHE)
""",
        """
with Pool(1) as pool: assert pool.apply(library.read) == (1, 0)
library.configure()
refused("library.SETTINGS").terminate()
library.CACHE[1] = 1
with refused("library.CACHE", library.configure) as pool: assert pool.apply(library.read) == (2, 0)
""",
    ),
    "objects that the script gives a module": (
        "ARGUMENTS, SETTINGS, MISSING, TEXT = None, {'rate': 1, 'fee': 1}, object(), 'no value'",
        """
import argparse
from library import MISSING, SETTINGS, TEXT
GIVEN = argparse.Namespace(rates=[2])
def configure(given): library.ARGUMENTS, SETTINGS["rate"] = given, 2
def read():
    aliases = library.ARGUMENTS is GIVEN, library.MISSING is MISSING, library.TEXT is TEXT
    return library.ARGUMENTS.rates, list(SETTINGS.items()), aliases
configure(GIVEN)
for fresh in (False, True):
    with Pool(1, configure, [GIVEN], 1, fresh_imports=fresh) as pool:
        assert [pool.apply(read), pool.apply(read)] == [read()] * 2
with pytest.raises(TypeError, match="fresh_imports"): Pool(1, fresh_imports="library")
""",
    ),
    "a connection that the import makes": (
        "import sqlite3\nDB = sqlite3.connect('', check_same_thread=False)",
        """
from library import DB
def read(): return DB is library.DB, DB.execute("select 1").fetchone()
with refused("library.DB") as pool: assert pool.apply(read) == (True, (1,))
""",
    ),
    "shared memory": (
        "import mmap, multiprocessing, numpy\n"
        "ARRAY, COUNT = numpy.frombuffer(mmap.mmap(-1, 8)), multiprocessing.Value('i')\n"
        "RAW, EVENT = multiprocessing.RawValue('i'), multiprocessing.Event()",
        'refused("library.ARRAY library.COUNT library.RAW library.EVENT").terminate()',
    ),
    "modules that import each other midway": (
        "ORDER = []",
        """
open("outer.py", "w").write("import library; library.ORDER.append(1); import inner")
open("inner.py", "w").write("import library; library.ORDER.append(2)")
import importlib
importlib.invalidate_caches()
import outer
def read(): return library.ORDER
with Pool(1) as pool: assert pool.apply(read) == [1, 2]
""",
    ),
    "a file that has been edited": (
        "def rate(): return 1",
        """
open("library.py", "w").write("def rate(): return 20")
with Pool(1) as pool: assert pool.apply(library.rate) == 1
import importlib
importlib.reload(library)
with Pool(1) as pool: assert pool.apply(library.rate) == 20
""",
    ),
    "the class of a global that cannot be sent": (
        "",
        """
import sqlite3
DB = input = sqlite3.connect("")
def by_type(): return type(DB) is sqlite3.Connection
def by_class(): return isinstance(DB, sqlite3.Connection)
def by_name(): return bool(globals().get("DB"))
def builtin(): return bool(input)
def connect(): globals().update(DB=sqlite3.connect("", check_same_thread=False))
for function in by_type, by_class, by_name, builtin:
    with Pool(1) as pool, pytest.raises(SerializationError, match="make it in the initializer"): pool.apply(function)
with Pool(1, connect) as pool: assert pool.apply(by_type)
""",
    ),
    "views that no pickle keeps": (
        "import numpy as np\nWORDS = np.array([1, 2], object)",
        """
import numpy as np
class Own(np.ndarray): pass
def read(): return VIEW.tolist()
def write(): (library.WORDS if BASE is None else BASE)[1] = 3; return read()
def again(): global BASE, VIEW; BASE = BASE.copy(); VIEW = BASE[1:]
for BASE in None, np.array([1, 2], object), np.array([1, 2]).view(Own), np.array([1, 2], ">i4"):
    VIEW = (library.WORDS if BASE is None else BASE)[1:]
    with Pool(1) as pool:
        assert pool.apply(read) == [2]
        with pytest.raises(UnsupportedError, match="share memory"): pool.apply(write)
    if BASE is not None:
        with Pool(1, again) as pool: assert pool.apply(write) == [3]
BASE, VIEW = np.array([[1, 2], [1, 2]], object).T
with Pool(1) as pool: assert pool.apply(write) == [2, 2]
""",
    ),
    "the script's record of a set-up": (
        "",
        """
import functools, json, logging
READY, LOADED, RATES = False, False, []
@functools.cache
def name_once(): logging.addLevelName(25, "NOTICE")
def by_cache(): name_once(); return logging.getLevelName(25)
def by_flag():
    global READY
    if not READY: logging.addLevelName(26, "HINT"); READY = True
    return logging.getLevelName(26)
def rates():
    global LOADED
    if not LOADED: RATES.extend(json.loads("[2]")); LOADED = True
    return RATES
def reset(): global READY; READY = False
by_cache(), by_flag(), rates()
with Pool(1) as pool:
    assert pool.apply(rates) == [2]
    with pytest.raises(SerializationError, match="Reset READY before Pool"): pool.apply(by_flag)
    with pytest.raises(SerializationError, match="Reset the cache of name_once"): pool.apply(by_cache)
name_once.cache_clear()
with Pool(1, reset) as pool: assert (pool.apply(by_cache), pool.apply(by_flag)) == ("NOTICE", "HINT")
""",
    ),
}


@pytest.mark.parametrize("case", CURES)
def test_a_program_is_right_or_gets_an_error_whose_advice_works(shared_cluster, tmp_path, case):
    library, script = CURES[case]
    assert lines_of(tmp_path, shared_cluster.address, f"{PREAMBLE}{REFUSALS}{script}\nprint(1)", library) == ["1"]


UNDER_PYTEST = """
import pytest, treadle
from treadle.exceptions import UnsupportedError
from treadle.util.multiprocessing import Pool
def count():
    import library
    import plugin
    library.SEEN.append(1)
    return len(library.SEEN), library.KINDS[0].__name__
def test_it():
    import plugin
    treadle.init(ADDRESS)
    with Pool(1) as pool: assert pool.apply(count) == (1, "Kind")
    count()
    with Pool(1) as pool, pytest.raises(UnsupportedError, match="library.SEEN"): pool.apply(count)
"""


def test_a_module_that_a_call_imports_is_compared_before_that_call_changes_it(shared_cluster, tmp_path):
    (tmp_path / "library.py").write_text("SEEN, KINDS = [], []")
    (tmp_path / "plugin.py").write_text("import library\nclass Kind: pass\nlibrary.KINDS.append(Kind)")
    (tmp_path / "test_it.py").write_text(UNDER_PYTEST.replace("ADDRESS", repr(shared_cluster.address)))
    subprocess.run([sys.executable, "-B", "-m", "pytest", "-q"], cwd=tmp_path, check=True)


def test_a_module_may_have_another_folder_and_be_let_off_what_it_has_from_the_runtime_env(shared_cluster, tmp_path):
    library = """
import os, pathlib
HERE, MODE, RATE = os.path.dirname(__file__), os.environ.get("MODE"), 1
FILES, IS_FAST = {"own": pathlib.Path(__file__)}, MODE == "fast"
def read(drivers): return HERE == str(FILES["own"].parent) == os.path.dirname(__file__) != drivers, IS_FAST, RATE
"""
    script = f"""
import shutil, sys, treadle, library
from treadle.util.multiprocessing import Pool
shutil.copytree(".", "../copy")
del sys.path[0]
treadle.init(sys.argv[1], runtime_env={{"working_dir": "../copy", "env_vars": {{"MODE": "fast"}}}})
{REFUSALS}
def configure(): library.RATE = 2
configure()
with refused("library.MODE library.IS_FAST", configure) as pool: print(pool.apply(library.read, [library.HERE]))
"""
    assert lines_of(tmp_path, shared_cluster.address, script, library) == ["(True, True, 2)"]


SHARED = """
import ctypes, mmap, numpy as np, pytest
from treadle.exceptions import UnsupportedError
def read(): return int(ARRAY[0])
def write(): ARRAY[0] = 2
def count(): COUNT.value += 1
for ARRAY in (
    np.frombuffer(multiprocessing.Array("d", 4).get_obj()).reshape(2, 2)[0],
    np.ctypeslib.as_array(multiprocessing.RawArray("i", 4)),
    np.ndarray(4, "u1", memoryview(mmap.mmap(-1, 4))),
):
    ARRAY[0] = 1
    with Pool(1) as pool:
        assert pool.apply(read) == 1
        with pytest.raises(ValueError, match="read-only"): pool.apply(write)
        ARRAY[0] = 3
        assert pool.apply(lambda: read()) == 3
        with pytest.raises(UnsupportedError, match="since Pool"): pool.apply(read)
COUNT = ctypes.c_int.from_buffer(mmap.mmap(-1, 4))
COUNT.value = 1
with Pool(1) as pool:
    assert pool.apply(lambda: COUNT.value) == 1
    with pytest.raises(UnsupportedError, match="has written"): pool.apply(count)
print("refused")
"""


def test_a_write_to_shared_memory_that_cannot_be_seen_raises(shared_cluster, tmp_path):
    assert lines_of(tmp_path, shared_cluster.address, PREAMBLE + SHARED) == ["refused"]
