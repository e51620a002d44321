"""What a script does to a library is in a `Pool` as under `fork` or `spawn`, or an error says how to get it there."""

import subprocess
import sys
import textwrap

import pytest

pytestmark = pytest.mark.treadle_only("in Ray a pool's process has none of the script's set-ups")

HEAD = """
import csv, decimal, functools, json, logging, multiprocessing, os, sys, threading, types
import pytest, treadle
from treadle.exceptions import SerializationError, UnsupportedError
from treadle.util.multiprocessing import Pool
"""


@pytest.fixture
def output_of(shared_cluster, tmp_path):
    def run(script, *arguments, library=""):
        (tmp_path / "library.py").write_text(library)
        (tmp_path / "script.py").write_text(HEAD + script.replace("ADDRESS", repr(shared_cluster.address)))
        command = [sys.executable, "-B", "script.py", *arguments]
        return subprocess.run(command, cwd=tmp_path, check=True, stdout=subprocess.PIPE, text=True).stdout

    return run


GUARDED = """
if __name__ == "__main__":
    for method in ("fork", "spawn"):
        with multiprocessing.get_context(method).Pool(1) as pool: assert pool.apply(read) == read()
    treadle.init(ADDRESS)
    with Pool(1, maxtasksperchild=1) as pool: assert [pool.apply(read), pool.apply(read)] == [read()] * 2
"""
SETTINGS = {
    "in C": "OLD = csv.field_size_limit(7)\ndef read(): return csv.field_size_limit()",
    "an alias": "c = decimal.getcontext()\nc.prec = 3\ndel c\ndef read(): return decimal.Decimal(1) / 3",
    "another name": "from numpy import seterr as s, geterr\nwas = s(all='raise')\ndef read(): return geterr()",
    "an attribute": "json.JSONEncoder.default = id\ndef read(): return json.dumps({1}).isdigit()",
    "a table": "import mimetypes as m\nm.add_type('a/b', '.ab')\ndef read(): return m.guess_type('x.ab')",
    "pandas": "import pandas\npandas.options.display.max_rows = 3\ndef read(): return repr(pandas.Series(range(9)))",
    "an import": "import numpy.ma, sqlite3.dump\ndef read(): return 'sqlite3.dump' in sys.modules",
    "a class body": "class A: logging.addLevelName(25, 'A')\ndef read(): return logging.getLevelName(25)",
    "a module's function": "import library\nlibrary.configure()\ndef read(): return sys.getrecursionlimit()",
    "a module's variable": "import library\nlibrary.RATE = 2\ndef read(): return library.RATE",
    "a module's table": """
import library
RATE = 2
@library.register
def scaled(): return RATE
@library.register
class Plugin:
    def rate(self): return RATE
def read(): return library.KNOWN[0](), scaled(), library.KNOWN[1]().rate(), library.KNOWN == [scaled, Plugin], Plugin
""",
    "a logger": "log = logging.getLogger(__name__)\nlog.setLevel(5)\ndef read(): return log.level",
    "warnings": "import warnings\nwarnings.simplefilter('error')\ndef read(): return warnings.filters[0][0]",
    "getattr": "getattr(csv, 'field_size_limit')(9)\ndef read(): return csv.field_size_limit()",
    "in a list": "M = [csv]\nM[0].RATE = 3\ndef read(): return csv.RATE",
    "a dict": "from logging import _levelToName as T\nT[7] = 'x'\ndef read(): return logging.getLevelName(7)",
    "a builtin": "import builtins\nbuiltins.RATE = 4\ndef read(): return RATE",
    "a seed": "import numpy.random as r\nr.seed(1)\nA = r.rand(3)\ndef read(): return r.get_state()[2]",
    "from a table": """
OPTIONS = {}
def load(): OPTIONS.update(json.loads('{"digits": 3}'))
load()
decimal.getcontext().prec = OPTIONS.get("digits", 9)
def read(): return decimal.getcontext().prec
""",
    "a model's parameters": """
from sklearn.ensemble import RandomForestClassifier
MODEL = RandomForestClassifier(2, n_jobs=2).set_params(random_state=0).fit([[0], [1]], [1, 1])
def read(): return MODEL.random_state
""",
    "a kept lambda": """
import codecs
MARK = "?!"
codecs.register_error("mark", lambda error: (MARK, error.end))
def read(): return "\\xe9".encode("ascii", "mark")
""",
    "a kept class": """
PREFIX = ">"
class Quoting(logging.Formatter):
    def format(self, record): return PREFIX + super(Quoting, self).format(record)
logging.basicConfig()
logging.root.handlers[0].setFormatter(Quoting())
def read(): return logging.root.handlers[0].format(logging.makeLogRecord({"msg": "a"}))
""",
    "a recorded set-up": """
DONE = []
def read():
    if not DONE: DONE.append(logging.addLevelName(25, "NOTICE"))
    return logging.getLevelName(25)
read()
""",
    "ordinary definitions": """
import abc, argparse, atexit, dataclasses, enum, signal, typing
ARGUMENTS, ROWS = argparse.ArgumentParser().parse_args([]), [[1], [2]]
FIRST = ROWS[0]
class Colour(enum.Enum): RED = 1
class Shape(abc.ABC): pass
@dataclasses.dataclass
class Point(Shape): x: int
@functools.singledispatch
def kind(value: typing.Optional[Point]): return isinstance(value, Shape)
@treadle.remote
def double(point: Point): return Point(2)
@treadle.remote
class Counter: pass
POINTS = [Point(1)]
atexit.register(print, end="")
signal.signal(signal.SIGUSR1, lambda *_: None)
logging.basicConfig(level=5, filename=os.path.abspath("log"))
def read(): return kind(POINTS[0]), Colour.RED, Point(3), ROWS[0] is FIRST, Counter is None, logging.root.level
""",
}


@pytest.mark.parametrize("case", SETTINGS)
def test_a_guarded_scripts_top_level_sets_up_each_process(output_of, case):
    library = """
import sys
RATE, KNOWN = 1, []
def configure(): sys.setrecursionlimit(1234)
def register(plugin): KNOWN.append(plugin); return plugin
"""
    output_of(SETTINGS[case] + GUARDED, library=library)


def test_a_script_with_no_guard_is_not_run_again(output_of):
    script = """
def configure(): csv.field_size_limit(7)
configure()
treadle.init(ADDRESS)
print(Pool(1).apply(csv.field_size_limit), Pool(1, configure).apply(csv.field_size_limit))
"""
    assert output_of(script) == "131072 7\n"


def test_the_top_level_repeats_no_effect(output_of, tmp_path):
    script = f"""
import pyarrow.parquet, shutil, subprocess
treadle.init(ADDRESS)
OUT = {str(tmp_path / "out")!r}
shutil.rmtree(OUT, ignore_errors=True)
os.makedirs(OUT)
print("begun")
with open(OUT + "/starts", "a") as file: file.write("a")
subprocess.run(f"printf b >> {{OUT}}/starts", shell=True)
@treadle.remote
def note(): open(OUT + "/starts", "a").write("c")
treadle.get(note.remote())
pyarrow.parquet.write_table(pyarrow.table({{"a": [1]}}), f"{{OUT}}/table")
os.chdir("out")
os.environ["MODE"] = "first"
logging.basicConfig(filename=OUT + "/log", filemode="w")
decimal.getcontext().prec = 3
def work(name):
    assert (os.environ["MODE"], os.getcwd()) == ("second", OUT)
    open(f"{{OUT}}/{{name}}", "w").close()
    return decimal.getcontext().prec
if __name__ == "__main__":
    os.remove("table")
    os.environ["MODE"] = "second"
    logging.error("kept")
    with Pool(1, maxtasksperchild=1) as pool: print(pool.map(work, "xyz", 1))
    print(*sorted(os.listdir(OUT)), open("starts").read(), open("log").read().strip())
"""
    assert output_of(script) == "begun\n[3, 3, 3]\nlog starts x y z abc ERROR:root:kept\n"


NATIVE_WRITES = {
    "a new file": "pyarrow.parquet.write_table(pyarrow.table({'a': [id([])]}), 'kept')",
    "a hidden error": "ctypes.CDLL(None).system(b'echo a >> kept')",
    "an open file": "ctypes.CDLL(None).write(library.FILE.fileno(), b'a', 1)",
    "a buffer": "library.FILE.write(b'a')",
    "a mapping": "library.MAP[0] += 1",
}


@pytest.mark.parametrize("case", NATIVE_WRITES)
def test_an_extensions_effect_is_never_repeated(output_of, case):
    script = f"""
import ctypes, library, pyarrow.parquet
def begin(): {NATIVE_WRITES[case]}; csv.field_size_limit(7)
begin()
if __name__ == "__main__":
    treadle.init(ADDRESS)
    library.FILE.flush()
    before = open("kept", "rb").read()
    with pytest.raises(UnsupportedError, match="line 9 .* would repeat an effect"): Pool(2)
    Pool(2, fresh_imports=["csv", "ctypes", "io", "library", "mmap", "pyarrow"]).terminate()
    assert open("kept", "rb").read() == before != b""
"""
    library = """
import mmap
FILE = open("kept", "ab")
if not FILE.tell(): FILE.write(b"a"), FILE.flush()
with open("kept", "r+b") as file: MAP = mmap.mmap(file.fileno(), 1)
"""
    output_of(script, library=library)


def test_a_trial_leaves_a_files_position_alone(output_of, tmp_path):
    (tmp_path / "digits").write_text("345")
    script = """
import library
csv.field_size_limit(int(library.FILE.read(1)))
if __name__ == "__main__":
    treadle.init(ADDRESS)
    print(Pool(1, fresh_imports=["library"]).apply(csv.field_size_limit))
"""
    assert output_of(script, library="FILE = open('digits', 'rb', 0)") == "3\n"


def test_a_log_that_is_named_after_the_time_stays_one_file(output_of):
    script = """
import glob, time
def begin(): logging.basicConfig(filename=f"{time.time()}.log", format="%(message)s"); logging.error("begun")
begin()
if __name__ == "__main__":
    treadle.init(ADDRESS)
    with Pool(2) as pool: pool.apply(logging.error, ["called"])
    print([open(it).read().split() for it in glob.glob("*.log")])
"""
    assert output_of(script) == "[['begun', 'called']]\n"


def test_a_modules_logger_has_the_drivers_level_and_a_frame_may_be_read(output_of):
    script = """
import library
treadle.init(ADDRESS)
logging.basicConfig(level=7)
library.LOG.setLevel(5)
library.LOG.addHandler(logging.StreamHandler())
expected = library.read()
with Pool(1) as pool: assert pool.apply(library.read) == expected
"""
    library = """
import ipaddress, logging, pandas
NET = ipaddress.ip_network("10.0.0.0/8")
LOG, ROOT, FRAME = logging.getLogger("a"), logging.getLogger(), pandas.DataFrame({"a": [1], "b": ["x"]}, ["k"])
DAYS = pandas.Series([1, 2], pandas.date_range("2020", periods=2))
def read():
    found = NET.broadcast_address, DAYS["2020-01-01"], DAYS.resample("D").sum().sum(), LOG.isEnabledFor(5)
    return *found, ROOT.level, FRAME.loc["k", "a"], FRAME.b.str.len().sum(), repr(FRAME)
"""
    output_of(script, library=library)


REFUSED = {
    "an effect beside a setting": (
        "def configure(): decimal.getcontext().prec = 3\ndef read(): return decimal.getcontext().prec\n"
        "def begin(): open('started', 'w').close(); configure()",
        "begin()",
    ),
    "a class that a library keeps": (
        "import sqlite3\nclass Point: pass\ndef configure(): sqlite3.register_adapter(Point, lambda _: 3)\n"
        "def read(): return sqlite3.adapt(Point(), sqlite3.PrepareProtocol, 0)",
        "configure()",
    ),
    "a list that a library keeps": (
        "SEEN = []\ndef configure(): logging.getLogger('a').addFilter(SEEN.append)\n"
        "def read(): logging.getLogger('a').error(''); return len(SEEN) + 2",
        "configure()",
    ),
}


@pytest.mark.parametrize("case", REFUSED)
def test_a_top_level_that_cannot_be_run_again_is_refused_until_it_is_moved(output_of, case):
    definitions, statement = REFUSED[case]
    begin = f"{definitions}\n{{}}\nif __name__ == '__main__':\n    treadle.init(ADDRESS)\n"
    refused = "    with pytest.raises((UnsupportedError, SerializationError), match='under the main guard'):"
    output_of(f"{begin.format(statement)}{refused} Pool(1).apply(read)")
    output_of(f"{begin.format(statement)}    Pool(1, fresh_imports=['decimal', 'logging', 'sqlite3']).apply(read)")
    assert output_of(f"{begin.format('')}    {statement}\n    print(Pool(1, configure).apply(read))") == "3\n"


# Each has its definitions, and the body of a function that runs `SET_UP` once.
RECORDS = {
    "counter": ("N = 0", "global N\nN += 1\nif N == 1: SET_UP"),
    "inverse flag": ("NEEDED = True", "global NEEDED\nif NEEDED: SET_UP; NEEDED = False"),
    "result": ("HELD = None", "global HELD\nif HELD is None: HELD = [SET_UP]"),
    "new global": ("", "global HELD\ntry: HELD\nexcept NameError: HELD = SET_UP or 1"),
    "item": ("STATE = {'done': False, 'rate': 2}", "if not STATE['done']: SET_UP; STATE['done'] = True"),
    "alias": ("SEEN = set()", "seen = SEEN\nif 1 not in seen: SET_UP; seen.add(1)"),
    "emptied list": ("PENDING = [1]", "while PENDING: PENDING.pop(); SET_UP"),
    "class": ("class State: done = False", "if not State.done: SET_UP; State.done = True"),
    "record": ("STATE = types.SimpleNamespace(done=0)", "if not STATE.done: SET_UP; STATE.done = 1"),
    "own attribute": ("", "if not hasattr(once, 'done'): SET_UP; once.done = True"),
    "setattr": ("", "if not getattr(once, 'done', 0):\n SET_UP\n setattr(once, 'done', 1)"),
    "default": ("def inner(seen=[]):\n if not seen: SET_UP; seen.append(1)", "inner()"),
    "closure": (
        "def make(done=False):\n def inner():\n  nonlocal done\n  if not done: SET_UP; done = True\n return inner\n"
        "inner = make()",
        "inner()",
    ),
    "instance": (
        "class Lazy:\n def __init__(self): self.done = False\n def ensure(self):\n"
        "  if not self.done: SET_UP; self.done = True\nLAZY = Lazy()",
        "LAZY.ensure()",
    ),
    "singleton": (
        "class One:\n held = None\n @classmethod\n def get(cls):\n  cls.held = cls.held or cls()\n"
        " def __init__(self): SET_UP",
        "One.get()",
    ),
    "tested helper": (
        "SEEN = set()\ndef is_first(key):\n was = key in SEEN\n SEEN.add(key)\n return not was",
        "if is_first(1): SET_UP",
    ),
    "helper with an argument": (
        "SEEN = []\ndef is_first(seen):\n seen.append(1)\n return len(seen) == 1",
        "if is_first(SEEN): SET_UP",
    ),
    "calling helper": (
        "SEEN = []\ndef run_once(step):\n if not SEEN: SEEN.append(step())",
        "run_once(lambda: SET_UP)",
    ),
    "writing helper": ("DONE = ''\ndef set_up():\n global DONE\n SET_UP\n DONE = 'yes'", "if not DONE: set_up()"),
    "cache": ("@functools.cache\ndef inner(): SET_UP; return 5", "inner()"),
    "cached property": (
        "class Lazy:\n @functools.cached_property\n def held(self): SET_UP; return 5\nLAZY = Lazy()",
        "LAZY.held",
    ),
    "a module's decorator": ("import library\n@library.once\ndef inner(): SET_UP", "inner()"),
    "a module's class": ("import library\nLAZY = library.Lazy()", "LAZY.ensure()"),
    "local import": (
        "DONE = []",
        "if not DONE:\n from logging import addLevelName as name\n DONE.append(name(25, 'NOTICE'))",
    ),
}
LIBRARY = """
import logging
def once(function):
    results = []
    def wrapper():
        if not results: results.append(function())
    return wrapper
class Lazy:
    done = False
    def ensure(self):
        if not self.done: logging.addLevelName(25, "NOTICE"); self.done = True
"""


@pytest.mark.parametrize("case", RECORDS)
def test_a_set_up_that_the_driver_has_run_is_never_skipped(output_of, case):
    definitions, body = RECORDS[case]
    script = f"""
{definitions}
def once():
{textwrap.indent(body, " ")}
def work(): once(); return logging.getLevelName(25)
def start(): SET_UP
def refused(pool, function):
    with pytest.raises(SerializationError, match="list 'logging' in the pool's fresh_imports"): pool.apply(function)
treadle.init(ADDRESS)
with Pool(1, maxtasksperchild=1) as pool:
    assert pool.apply(work) == work() == "NOTICE"
    try: assert pool.apply(lambda: work()) == "NOTICE"
    except SerializationError as error: assert "Reset" in str(error)
with Pool(1) as pool: refused(pool, work)
with Pool(1, start, fresh_imports=["logging"]) as pool: assert pool.apply(work) == "NOTICE"
"""
    output_of(script.replace("SET_UP", "logging.addLevelName(25, 'NOTICE')"), library=LIBRARY)


def test_a_set_up_that_only_the_driver_records_is_not_skipped(output_of):
    output_of("""
READY = False
def set_up(): decimal.getcontext().prec = 3
def work():
    if not READY: set_up()
def start(): work()
if __name__ == "__main__":
    treadle.init(ADDRESS)
    set_up()
    READY = True
    with Pool(1) as pool, pytest.raises(SerializationError, match="Reset READY"): pool.apply(work)
    with pytest.raises(SerializationError, match="Reset READY"): Pool(1, start)
""")


def test_data_that_the_driver_has_loaded_is_copied(output_of):
    script = """
import numpy as np, pandas as pd, zipfile
log, MODEL, SQUARES, VERBOSE, CALLS = logging.getLogger("a"), None, {}, False, 0
def model():
    global MODEL
    if MODEL is None:
        log.info("loading")
        MODEL = pd.DataFrame({"a": json.loads("[1]"), "b": np.ones(1)}).set_index("a")
        MODEL["c"] = os.getpid()
    return MODEL
def square(number):
    if number not in SQUARES: SQUARES[number] = int(np.square(number))
    return SQUARES[number]
@functools.cache
def pid(): return os.getpid()
def work():
    if VERBOSE: zipfile.is_zipfile("absent")
    return model().c.tolist(), square(3), pid(), VERBOSE
def main():
    global VERBOSE
    logging.basicConfig()
    VERBOSE = not VERBOSE
    expected = work()
    treadle.init(ADDRESS)
    with Pool(1) as pool: assert pool.apply(work) == expected
if __name__ == "__main__": main()
"""
    output_of(script)


CHANGES = {
    "a frame's attribute": ("import pandas\nHELD = pandas.DataFrame()", "HELD.rate = 2"),
    "a private attribute": ("import pandas\nHELD = pandas.DataFrame()", "HELD._rate = [2]"),
    "a nested frame": ("import pandas\nHELD = [pandas.Series([1])]", "HELD[0].rate = 2"),
    "a logger's attribute": ("import logging\nHELD = logging.getLogger('a')", "HELD.rate = 2"),
    "a generator's attribute": ("import random\nHELD = random.Random(1)", "HELD.rate = 2"),
    "a cache": ("import pandas\nHELD = pandas.DataFrame()", "HELD.cache_size = 2"),
    "a cached property": ("import ipaddress\nHELD = ipaddress.ip_network('10.0.0.0/8')", "HELD.hostmask = 2"),
    "a private object": (
        "import pandas, types\nHELD = pandas.DataFrame()\nHELD._own = types.SimpleNamespace()",
        "HELD._own.rate = 2",
    ),
    "a logger's filter": ("import logging\nHELD = logging.getLogger('a')", "HELD.addFilter(bool)"),
    "a logger's handler": (
        "import io, logging\nHELD = logging.getLogger('a')",
        "HELD.addHandler(logging.StreamHandler(io.StringIO()))",
    ),
    "a method": ("import pandas\nHELD = pandas.DataFrame()", "HELD.sum = max"),
    "a library's table": ("from mimetypes import encodings_map as HELD", "HELD['.a'] = 'b'"),
    "a planted list": ("import json\njson.HELD = HELD = []", "HELD.append(2)"),
    "a planted instance": ("import json\nclass Own: pass\njson.HELD = HELD = Own()", "HELD.rate = 2"),
    "a planted frame": ("import json, pandas\njson.HELD = HELD = pandas.Series([1])", "HELD[0] = 2"),
    "a library's instance": ("from json import _default_encoder as HELD", "HELD.sort_keys = True"),
    "a function's docstring": ("def HELD(): 'a'", "HELD.__doc__ = 'b'"),
    "a class's docstring": ("class HELD: 'a'", "HELD.__doc__ = 'b'"),
    "a dataclass's docstring": ("import dataclasses\n@dataclasses.dataclass\nclass HELD: a: int", "HELD.__doc__ = 'b'"),
    "a module's docstring": ("'a'", "globals()['__doc__'] = 'b'"),
}


@pytest.mark.parametrize("case", CHANGES)
def test_a_change_that_no_pickle_shows_is_refused(output_of, case):
    definition, change = CHANGES[case]
    script = """
import library
treadle.init(ADDRESS)
Pool(1).terminate()
library.change()
with pytest.raises(UnsupportedError, match=r"library\\.(HELD|__doc__)"): Pool(1)
Pool(1, library.change, fresh_imports=["library"]).terminate()
"""
    output_of(script, library=f"{definition}\ndef change(): {change}")
