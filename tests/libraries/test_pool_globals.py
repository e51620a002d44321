"""What a `Pool`'s functions see of their script. Where the standard pool can run a program, the two print the same."""

import subprocess
import sys

import pytest

pytestmark = pytest.mark.treadle_only("in Ray each function has globals of its own")

PREAMBLE = """
import collections, dataclasses, enum, functools, multiprocessing, os, sys, threading
if sys.argv[1] == "fork":
    Pool = multiprocessing.get_context("fork").Pool
else:
    import treadle
    from treadle.util.multiprocessing import Pool
    treadle.init(sys.argv[1])
"""

STANDARD = {
    "initializers": """
class Model:
    def __init__(self): self.weight, self.parts = 1, {KEY: []}
    def load(self): self.weight = 2; self.parts[KEY].append(1)
    __call__ = load
class Tables:
    rates = {}
    def __init__(self): Tables.rates["EUR"] = 2
    @classmethod
    def load(cls): cls.rates["USD"] = 3
KEY = object()
MODEL, SETTINGS, RATES = Model(), {}, Tables.rates
PART, BOX = MODEL.parts[KEY], collections.deque([SETTINGS])
def load(model): model.load()
def closure(settings):
    return lambda: settings.update(closed=1)
def read(_): return MODEL.weight, SETTINGS, RATES, PART, BOX, KEY in MODEL.parts
for start in [(MODEL.load,), (MODEL,), (load, [MODEL]), (functools.partial(load, MODEL),), (Tables,), (Tables.load,),
              (SETTINGS.update, [{"factor": 2}]), (closure(SETTINGS),), (lambda: globals().update(PART=5),)]:
    with Pool(1, *start) as pool:
        print(pool.map(read, range(2), 1))
""",
    "state of functions": """
MISSING, TEXT, PAIR, TOTAL = object(), "no" * int(os.getpid() > 0) + " value", tuple([1, []]), 0
@dataclasses.dataclass
class Row:
    cells: list = dataclasses.field(default_factory=list)
    made = 0
    def __post_init__(self): Row.made += 1
def counted(function):
    calls = []
    @functools.wraps(function)
    def wrapper(*arguments):
        calls.append(1)
        return len(calls), function(*arguments)
    return wrapper
@functools.lru_cache(maxsize=None)
def fib(n): return n if n < 2 else fib(n - 1) + fib(n - 2)
@counted
def count(row, seen=[], marker=MISSING, text=TEXT, *, pair=PAIR):
    global TOTAL
    seen.append(row); fib(20); TOTAL += 1
    count.calls = getattr(count, "calls", 0) + 1
    return len(seen), marker is MISSING, text is TEXT, pair is PAIR, TOTAL, count.calls, Row(), fib.cache_info()[0]
def made(): return Row.made
for most in (None, 2):
    with Pool(1, maxtasksperchild=most) as pool:
        print(pool.map(count, [Row([1])] * 3, 1), list(pool.imap(count, [0])), pool.apply(fib, [9]))
with Pool(1) as pool:
    print(pool.apply(made), pool.apply(count, [0])[1][6] == Row(), pool.apply(made))
""",
    "later changes": """
RATE, TABLE = 1, {"a": 1}
class Settings: fee = 1
def helper(): return 1
def read(given=None): return RATE, TABLE, Settings.fee, helper(), given, given is TABLE
def early(): return LATE
first = Pool(1)
RATE, TABLE["a"], Settings.fee, LATE = 2, 2, 2, 2
def helper(): return 2
with first, Pool(1) as second:
    RATE = 3
    print([pool.apply(read, [TABLE]) for pool in (first, second, first)], second.apply(early))
    print(first.map(functools.partial(read), [Settings]))
    try: first.apply(early)
    except NameError as error: print(error)
""",
    "globals that cannot be pickled": """
import sqlite3
import numpy as np
LOCK, DB, LINES, BUFFER = threading.Lock(), sqlite3.connect(":memory:"), (it for it in "ab"), np.zeros(3)
class Fussy:
    def __reduce__(self): return int, ("no number",)
class Guarded:
    lock = threading.RLock()
    def twice(self, n):
        with self.lock: return 2 * n
class Failure(Exception): pass
class Colour(enum.Enum): RED = 1
Point = collections.namedtuple("Point", "x")
FUSSY = Fussy()
def unrelated(): return next(LINES), FUSSY, pool
def connect():
    global DB
    DB = Guarded.db = sqlite3.connect(":memory:")
    BUFFER[:] = 7
def query(n):
    if n is None: raise Failure(next(iter([1]) if DB else (LINES, FUSSY)))
    with LOCK: return DB.execute("select ?", [n]).fetchone(), BUFFER.sum().item(), Guarded(), Colour.RED, Point(n)
for _ in range(2):
    with Pool(1, connect) as pool:
        row, total, guarded, colour, point = pool.apply(query, [1])
        print(row, total, pool.map(guarded.twice, [2]), type(guarded) is Guarded, colour is Colour.RED, point)
        try: pool.apply(query, [None])
        except Failure as error: print(repr(error))
""",
    "imported objects": """
import pickle, library
from library import CACHE, LIMITS, MISSING, NESTED, load, look_up
class Row: pass
@functools.singledispatch
def kind(value): return "other"
kind.register(int, lambda value: "number")
INNER, SAVED = NESTED["inner"], pickle.dumps(Row())
def fill(): LIMITS["most"] = 2; CACHE.append(2); library.NESTED["inner"].append(len(NESTED))
def read():
    aliases = CACHE is library.CACHE, look_up() is MISSING, INNER, library.LIMITS, LIMITS
    return CACHE, aliases, type(pickle.loads(SAVED)).__name__, kind(1), kind("")
for start in (load, fill):
    with Pool(1, start) as pool:
        print(pool.apply(read))
""",
    "globals that are found at run time": """
import sqlite3
RATE_EUR, TABLE, FEE, DB = 2, {"a": []}, 3, sqlite3.connect(":memory:")
def handle_a(): TABLE["a"].append(1); return TABLE
def look(name): return globals().get("RATE_" + name, 1), globals()["handle_" + "a"]()
def formula(text): return [eval(it) for it in [text]]
def rates(): return sorted(name for name in globals() if name.startswith("RATE_"))
for _ in range(2):
    for function, arguments in (look, ["EUR"]), (formula, ["FEE * len(handle_a())"]), (rates, []):
        with Pool(1) as pool:
            FEE = 4
            print(pool.apply(function, arguments))
""",
    "the script as a module, subclasses and a thread's locals": """
this, LOCAL, MODEL, FEE = sys.modules[__name__], threading.local(), None, 3
class Step: pass
class Clean(Step): pass
class Deep(Clean): pass
class Count(Step): pass
def load(): this.MODEL, this.FRESH, LOCAL.name = 7, 8, LOCAL.name + "!"
def loaded(): return MODEL, FRESH, this.FRESH, LOCAL.name
def fee(): return getattr(sys.modules[__name__], "FEE", 0), os.path.basename(sys.argv[0]), len(sys.argv)
def steps(): return [(it.__name__, len(it.__subclasses__())) for it in Step.__subclasses__()]
LOCAL.name = "driver"
for start, function in (load, loaded), (None, fee), (None, steps):
    with Pool(1, start) as pool:
        print(pool.apply(function))
""",
    "what the script and the initializer assign to a module": """
import library, library as alias
SHARED, FEE = [], 4
def patched(): return FEE
def configure(): library.LIMITS, library.CACHE = {"most": 2, "shared": SHARED}, (it for it in "ab")
def read(): return library.MODEL, library.LIMITS, library.LIMITS["shared"] is SHARED, library.look_up()
def load(): configure(); library.CACHE, library.look_up, alias.RATE = [], patched, 3; library.load()
alias.RATE += 2
library.look_up = patched
configure()
library.CACHE = [1]
with Pool(1, load) as pool:
    library.RATE = 5
    print(pool.apply(read))
""",
    "registries": """
import abc
REGISTRY = collections.defaultdict(list)
class Shape(abc.ABC):
    def __init_subclass__(cls): REGISTRY[cls.__name__] = cls
    @abc.abstractmethod
    def area(self): ...
class Square(Shape):
    def __init__(self): super().__init__(); self.side = SIDE
    def __hash__(self): return SIDE
    def __eq__(self, other): return True
    def area(self): return self.side ** 2
SIDE = 3
SHAPES, HANDLERS = {Square()}, {"area": lambda shape: shape.area() + SIDE}
def measure(name):
    return [HANDLERS["area"](it) for it in (*SHAPES, REGISTRY[name]())], REGISTRY[name] is Square, Square() in SHAPES
with Pool(2) as pool:
    print(pool.map(measure, ["Square"] * 3, 1))
""",
}

LAMBDAS = {
    "changes": """
import pandas as pd
RATE, TABLE = 1, {"a": 1}
class Settings: fee = 1
def read(_=None): return RATE, TABLE["a"], Settings.fee
with Pool(2, maxtasksperchild=3) as pool:
    for turn in (2, 3, 1):
        RATE = TABLE["a"] = Settings.fee = turn
        sales = pd.DataFrame({"cents": [turn]}, index=pd.date_range("2020-01-01", periods=1))
        assert pool.map(lambda day: (sales.loc[day, "cents"], *read()), ["2020-01-01"] * 3, 1) == [(turn,) * 4] * 3
        assert pool.map(read, range(3), 1) == [(1, 1, 1)] * 3
        assert pool.map(lambda call: call(), [lambda: RATE]) == [turn]
        assert pool.map(lambda name: globals().get(name), ["turn"]) == [turn]
        assert pool.apply(lambda call: call(), [read]) == (turn,) * 3
""",
    "what the initializer loaded": """
import pandas as pd
class Settings: fee = None
MODEL, CACHE, WEIGHTS, SCALE = None, {}, [1], 1
look_up = CACHE.get
sales = pd.DataFrame({"cents": [1]}, index=pd.date_range("2020-01-01", periods=1))
def load(name, weights):
    global MODEL, WEIGHTS
    MODEL, CACHE[name], Settings.fee, WEIGHTS = name, SCALE, name, weights
    sales.loc["2020-01-01"]
with Pool(1, load, ("worker", WEIGHTS)) as pool:
    read = lambda: (MODEL, CACHE, Settings.fee, WEIGHTS, SCALE, sales.iloc[0, 0])
    assert pool.apply(lambda: look_up("worker")) == 1
    SCALE = sales.iloc[0, 0] = 2
    load("driver", [2])
    assert (found := pool.apply(read)) == ("worker", {"worker": 1}, "worker", [1], 2, 2), found
    CACHE = {}
    assert pool.apply(read)[1] == {"worker": 1}
    CACHE = {"another": 1}
    assert pool.apply(read)[1] == CACHE
""",
    "a notebook": """
def work(_): return 1
with Pool(1) as pool:
    for cell in (2, 3):
        MISSING, SEEN, CALLS = object(), [], cell
        @dataclasses.dataclass
        class Row:
            value: int = cell
        def note():
            global CALLS
            CALLS += 1; SEEN.append(cell)
        def work(row, marker=MISSING, own=[]):
            own.append(note())
            return marker is MISSING, len(own), CALLS, len(SEEN), isinstance(row, Row), Row()
        found = pool.map(work, [Row()] * 2, 1) + [pool.apply(work, [Row()])]
        assert found == [(True, n, cell + n, n, True, Row(cell)) for n in (1, 2, 3)], found
        assert pool.apply(lambda: (CALLS, SEEN)) == (cell + 3, [cell] * 3)
""",
    "a dead process, refs and errors": """
import pytest
class Settings: fee = 0
ONE, STORED, LINES, RATE = treadle.put(1), treadle.put(Settings()), (it for it in "ab"), 1
def load(): Settings.fee = 5
def read(): return treadle.get(ONE), treadle.get(STORED).fee, RATE
with Pool(1, load) as pool:
    ONE, RATE = treadle.put(2), 2
    for _ in range(2):
        assert (pool.apply(read), pool.apply(lambda: read())) == ((1, 5, 1), (2, 5, 2))
        with pytest.raises(treadle.exceptions.RayActorError): pool.apply(os._exit, [1])
    with pytest.raises(treadle.exceptions.SerializationError, match="'LINES' could not be sent"):
        pool.apply(lambda: list(LINES))
with pytest.raises(treadle.exceptions.SerializationError): Pool(1, print, [(it for it in "ab")])
""",
    "a module and a task": """
import library
assert (found := library.run(Pool)) == [(7, [1], 2)], found
def load(rate):
    global RATE
    RATE = rate
def convert(cents): return cents * RATE
@treadle.remote(num_cpus=0)
def in_task(start, function):
    with Pool(1, start, [3]) as pool: return pool.map(function, [1, 2])
RATE = 1
assert treadle.get(in_task.remote(load, convert)) == [3, 6]
""",
}

LIBRARY = """
MODEL, CACHE, RATE, LIMITS, MISSING, NESTED = None, [], 1, {}, object(), {"inner": []}
def look_up(default=MISSING): return default
def load():
    global MODEL
    MODEL = 7 * RATE
    CACHE.append(1)
def run(kind):
    global RATE
    with kind(1, load) as pool:
        RATE = 2
        return pool.map(lambda _: (MODEL, CACHE, RATE), [0])
"""


def output_of(program, folder, pool):
    (folder / "library.py").write_text(LIBRARY)
    (script := folder / "script.py").write_text(PREAMBLE + program)
    return subprocess.run(
        [sys.executable, script, pool], cwd=folder, check=True, stdout=subprocess.PIPE
    ).stdout.decode()


@pytest.mark.parametrize("program", STANDARD)
def test_a_program_prints_what_it_does_with_the_standard_pool(shared_cluster, tmp_path, program):
    expected = output_of(STANDARD[program], tmp_path, "fork")
    assert expected and output_of(STANDARD[program], tmp_path, shared_cluster.address) == expected


@pytest.mark.parametrize("program", LAMBDAS)
def test_a_later_function_sees_the_drivers_changes_and_what_the_initializer_loaded(shared_cluster, tmp_path, program):
    output_of(LAMBDAS[program], tmp_path, shared_cluster.address)
