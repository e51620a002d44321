"""Generated programs print the same with Treadle's `Pool` as with the standard one, or get a typed error."""

import random
import subprocess
import sys

import pytest

pytestmark = pytest.mark.treadle_only("in Ray each function has globals of its own")

PREAMBLE = """
import multiprocessing, sys
if sys.argv[1] == "fork":
    Pool = multiprocessing.get_context("fork").Pool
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


def generated(seed, home):
    """Returns a script and a module. Each place is set at random before `Pool()`, in the initializer, and after."""
    chance, library = random.Random(f"{seed} {home}"), [IMPORTS]
    script = [PREAMBLE, IMPORTS, "import library" if home == "module" else ""]
    times = {"before": [], "initializer": [], "after": []}
    # No process can make a script's connection again, so that raises.
    places = {name: it for name, it in PLACES.items() if home != "script" or "connection" not in name}
    for number, (name, (definition, read, change)) in enumerate(places.items()):
        definition, read, change = (it.replace("$", f"V{number}") for it in (definition, read, change))
        own = f"{definition}\ndef get{number}(): return {read}\ndef set{number}(new):\n global V{number}\n {change}"
        (script if home == "script" else library).append(own.replace("@", ""))
        if home != "script":
            start = "import library; " if home == "local import" else ""
            is_by_script = chance.random() < 0.5 or name == "wrapped"
            change = change.replace("@", "library.") if is_by_script else f"library.set{number}(new)"
            script.append(f"def get{number}(): {start}return library.get{number}()")
            script.append(f"def set{number}(new): {start}{change}")
        for time, likelihood in (("before", 0.8), ("initializer", 0.4), ("after", 0.5)):
            if chance.random() < likelihood:
                times[time].append(f"set{number}({chance.randrange(2, 99)})")
    script += [*times["before"], f"def start(): {'; '.join(times['initializer'])}", "pool = Pool(1, start)"]
    script += [*times["after"], *(f"print({name!r}, pool.apply(get{at}))" for at, name in enumerate(places))]
    return "\n".join([*script, "pool.terminate()"]), "\n".join(library)


def lines_of(folder, pool, script, library=""):
    (folder := folder / "python-packages").mkdir(exist_ok=True)
    (folder / "library.py").write_text(library)
    (folder / "script.py").write_text(script)
    command = [sys.executable, "-B", "script.py", pool]
    return subprocess.run(command, cwd=folder, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("home", ["script", "module", "local import"])
def test_a_process_has_the_state_that_a_fork_would(shared_cluster, tmp_path, home, seed):
    expected = lines_of(tmp_path, "fork", *generated(seed, home))
    assert len(expected) >= len(PLACES) - 2
    assert lines_of(tmp_path, shared_cluster.address, *generated(seed, home)) == expected


PROGRAMS = {
    "the class of what cannot be sent": """
import collections.abc, sqlite3, types
DB, LINES = sqlite3.connect(""), (it for it in "ab")
def kinds():
    asked = sqlite3.Connection, types.GeneratorType, dict
    return [isinstance(it, kind) for it in (DB, LINES) for kind in asked]
with Pool(1) as pool: print(pool.apply(kinds))
""",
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


def test_a_module_keeps_what_it_has_from_its_folder_and_from_the_runtime_env(shared_cluster, tmp_path):
    library = """
import os, pathlib
HERE, MODE, RATE = os.path.dirname(__file__), os.environ.get("MODE"), 1
FILES, IS_FAST = {"own": pathlib.Path(__file__)}, MODE == "fast"
def read(drivers): return HERE == str(FILES["own"].parent) == os.path.dirname(__file__) != drivers, IS_FAST, RATE
"""
    script = """
import shutil, sys, treadle, library
from treadle.util.multiprocessing import Pool
shutil.copytree(".", "../copy")
del sys.path[0]
treadle.init(sys.argv[1], runtime_env={"working_dir": "../copy", "env_vars": {"MODE": "fast"}})
library.RATE = 2
with Pool(1) as pool: print(pool.apply(library.read, [library.HERE]))
"""
    assert lines_of(tmp_path, shared_cluster.address, script, library) == ["(True, True, 2)"]


def test_a_modules_variable_that_cannot_be_sent_raises_where_it_is_used(shared_cluster, tmp_path):
    library = """
import functools, sqlite3
DB = None
def rate(): return 2 if DB else 1
def fee(): return 1
def configure():
    global DB, fee
    DB, fee = sqlite3.connect(""), functools.wraps(fee)(lambda: 2)
"""
    script = """
import library, pytest
library.configure()
with Pool(1) as pool:
    for name, function in ("DB", library.rate), ("fee", lambda: library.fee()):
        with pytest.raises(treadle.exceptions.SerializationError, match=f"library.{name} "): pool.apply(function)
print("refused")
"""
    assert lines_of(tmp_path, shared_cluster.address, PREAMBLE + script, library) == ["refused"]


def test_a_module_sets_up_a_library_again_although_the_driver_has_done_so(shared_cluster, tmp_path):
    library = """
import csv
READY, LOADED, RATES = False, False, []
def delimiter():
    global READY
    if not READY: csv.register_dialect("excel", delimiter=";"); READY = True
    return csv.get_dialect("excel").delimiter
def rates():
    global LOADED
    if not LOADED: RATES.extend(csv.reader(["2"])); LOADED = True
    return RATES
"""
    script = """
from library import delimiter, rates
delimiter(), rates()
with Pool(1) as pool: print(pool.apply(delimiter), pool.apply(rates))
"""
    assert lines_of(tmp_path, shared_cluster.address, PREAMBLE + script, library) == ["; [['2']]"]


def test_a_set_up_runs_again_only_if_its_work_has_not_come_along(shared_cluster, tmp_path):
    library = """
import decimal, functools, logging
@functools.cache
def widen(): decimal.getcontext().prec += 2
@functools.cache
def name(): logging.addLevelName(25, "NOTICE")
READY = False
def name_another():
    global READY
    if not READY: logging.addLevelName(26, "HINT"); READY = True
def read():
    widen(), name(), name_another()
    return decimal.getcontext().prec, *map(logging.getLevelName, (25, 26))
"""
    script = "import library\nlibrary.read()\nwith Pool(1) as pool: print(*pool.apply(library.read))"
    assert lines_of(tmp_path, shared_cluster.address, PREAMBLE + script, library) == ["30 NOTICE HINT"]


SHARED = """
import ctypes, mmap, numpy as np, pytest, library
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
        for function in (write, library.write):
            with pytest.raises(ValueError, match="read-only"): pool.apply(function)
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
    library = "import mmap, numpy\nARRAY = numpy.frombuffer(mmap.mmap(-1, 8))\ndef write(): ARRAY[0] = 1"
    assert lines_of(tmp_path, shared_cluster.address, PREAMBLE + SHARED, library) == ["refused"]
