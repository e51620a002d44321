"""A deterministic task gives the same bytes in a worker with other addresses and another history."""

import collections
import copy
import dataclasses
import datetime
import enum
import functools
import importlib
import itertools
import logging
import os
import pathlib
import random
import re
import sys
import typing

import numpy as np
import pytest

import treadle
from support import KIB, ON_RAY, eventually
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from drills.waiters import PROMISE_S
from faultkit import Fleet
from support.fleets import connected_fleet
from treadle._serialization.pickling import Copied

NUMBERS = range(200)


class Tags(set):
    pass


class Town:
    def __init__(self, number):
        self.name, self.neighbours = f"town {number}", set()


class Point:
    def __init__(self, number):
        self.position = np.full(3, number)


class Token:
    pass


class Account:
    """Has a hash that is the same everywhere, and state that is not."""

    def __init__(self, number):
        self.number, self.log, self.opened = number, logging.getLogger("accounts"), os.urandom(8)

    def __hash__(self):
        return self.number

    def __getstate__(self):
        del self.opened  # A second call would fail.
        return vars(self)


class Parent:
    def __init__(self, children):
        self.children = tuple(children)

    def __reduce__(self):
        return Parent, ([*self.children],)


def spaced_tokens(count):
    # The gaps stand for what earlier tasks have left in the worker's memory.
    spaced = [(Token(), [Token() for _ in range(os.urandom(1)[0])]) for _ in range(count)]
    return [token for token, _ in spaced]


def linked_tokens(links):
    links = [*links]
    made = spaced_tokens(1 + max(map(max, links)))
    for one, other in links:
        vars(made[one]).setdefault("neighbours", set()).add(made[other])
        vars(made[other]).setdefault("neighbours", set()).add(made[one])
    return set(made)


def rings(lengths):
    starts = itertools.accumulate(lengths, initial=0)
    return [(at + n, at + (n + 1) % length) for at, length in zip(starts, lengths, strict=False) for n in range(length)]


def irregular_ring():
    """Each of the 40 members has three neighbours, but hardly any two are interchangeable."""
    chords = enumerate(random.Random(1).sample(range(20, 40), 20))
    return [*rings([40]), *chords]


def tokens():
    made = spaced_tokens(len(NUMBERS))
    return set(made), set(itertools.pairwise(made)), made


def towns():
    made = [Town(number) for number in range(20)]
    for town in made:
        town.neighbours |= set(made)
    return made[0]


def litter():
    """Leaves what earlier tasks might have left in the worker's freed memory."""
    sizes = [*range(8, 1024, 8), *(8 * KIB, 64 * KIB)]
    return len([np.frombuffer(os.urandom(size), np.uint8).copy() for size in sizes for _ in range(9)])


def quantiles():
    import pandas as pd

    groups = pd.Series([1, None, None, 0, None, 1, 1], dtype="Int64").groupby([0, 0, 1, 2, 2, 3, 3])
    litter()
    return groups.quantile(0.5)


def padded_records():
    litter()
    records = np.empty(50, np.dtype([("flag", "i1"), ("value", "f8")], align=True))
    records["flag"], records["value"] = 1, 2
    return records, records[::2], records[0]


def long_doubles():
    litter()
    thirds = np.arange(50, dtype=np.longdouble) / 3
    return thirds.cumsum(), np.longdouble(1) / 3, np.array([1.5, 2], np.clongdouble), np.full(4, 1.5, np.longdouble)


def classes_made_by_the_task():
    @dataclasses.dataclass
    class Box(typing.Generic[typing.TypeVar("T")]):
        item: int

    return Box(1), collections.namedtuple("Point", "x y")(1, 2), enum.Enum("Colour", "RED GREEN").RED


def classes_that_were_sent():
    @treadle.remote(num_cpus=0)
    class Counter:
        def count(self):
            return 1

    made = classes_made_by_the_task()
    assert treadle.get(treadle.remote(lambda each: each).remote(made)) == made
    assert treadle.get(Counter.remote().count.remote()) == 1
    return made, Counter


def remote_definitions():
    @treadle.remote
    def factorial(number):
        return number * treadle.get(factorial.remote(number - 1)) if number else 1

    @treadle.remote
    class Counter:
        def count(self):
            return 1

    assert treadle.get(factorial.remote(1)) == 1
    return factorial, factorial.options(num_cpus=0), Counter


def script_class():
    class Record:
        pass

    @dataclasses.dataclass(frozen=True)
    class Row(Record):
        name: str
        parent: object = None

        def spectrum(self):
            return np.fft.fft([1])

    return Row


def makers(row_class):
    """Each function is given whether this is the first run, by which it varies only the worker's history."""

    def rows(is_first):
        if is_first:
            copy.copy(row_class("copied"))
            importlib.import_module("numpy.fft")
        return {row_class(f"row {number}") for number in NUMBERS}

    def equal_strings(count, is_first):
        words = [f"word {number % 2}" for number in range(count)]
        return [*map(sys.intern, words)] if is_first else words

    def equal_dtypes(is_first):
        dates = np.arange(3).astype("M8[s]")
        return dates, dates.view(dates.dtype if is_first else "M8[s]")

    def frame_with_dates(is_first):
        import pandas as pd

        series = pd.Series(np.arange(3).astype("M8[s]"))
        series.index = series.array if is_first else np.arange(3).astype("M8[s]")
        return series

    def paths(is_first):
        made = {pathlib.Path(f"/data/{number}") for number in NUMBERS}
        assert not is_first or all(path.parts and path <= path for path in made)
        return made

    return {
        "members with state that is not pickled": lambda _: {Account(number) for number in NUMBERS},
        "members with caches": paths,
        "a ring of instances that are alike": lambda _: linked_tokens((n, (n + 1) % 20) for n in range(20)),
        "rings of different lengths": lambda _: linked_tokens(rings(range(3, 20))),
        "a graph that looks the same everywhere": lambda _: linked_tokens(irregular_ring()),
        "a tree of instances that are alike": lambda _: linked_tokens((n, n // 2) for n in range(1, 100)),
        "closures": lambda _: set(map(lambda number: lambda: number, NUMBERS)),
        "tuples with None": lambda _: {(f"word {number}", None) for number in NUMBERS},
        "a nested frozen set": lambda _: [{"key": frozenset({None, ..., int, len, float("nan"), *NUMBERS})}],
        "dates with None": lambda _: {(datetime.date.fromordinal(number + 1), None) for number in NUMBERS},
        "a subclass of set": lambda _: Tags((number, None) for number in NUMBERS),
        "a graph of instances": lambda _: towns(),
        "instances that differ in an array": lambda _: {Point(number) for number in NUMBERS},
        "an executor's result": lambda _: Copied({(number, None) for number in NUMBERS}),
        "instances that are alike": lambda _: tokens(),
        "a script's class": rows,
        "classes made by the task": lambda _: classes_made_by_the_task(),
        "classes that the task has sent": lambda _: classes_that_were_sent(),
        "remote functions and classes": lambda _: remote_definitions(),
        "a few equal strings": lambda is_first: equal_strings(4, is_first),
        "many equal strings": lambda is_first: equal_strings(1000, is_first),
        "equal dtypes": equal_dtypes,
        "a frame with equal dtypes": frame_with_dates,
        "values under a mask": lambda _: quantiles(),
        "padding": lambda _: padded_records(),
        "long doubles": lambda _: long_doubles(),
    }


def test_a_lost_result_is_computed_again_whatever_the_workers_addresses_and_history():
    with connected_fleet(1) as fleet:
        [node] = fleet.start()
        eventually(lambda: len(treadle.nodes()) == 2)
        first_node = node.node_id

        @treadle.remote(scheduling_strategy=NodeAffinitySchedulingStrategy(first_node, soft=True), copies=1)
        def make(maker):
            return maker(treadle.get_runtime_context().get_node_id() == first_node), bytes(300 * KIB)

        refs = {name: make.remote(maker) for name, maker in makers(script_class()).items()}
        treadle.wait([*refs.values()], num_returns=len(refs), fetch_local=False)
        assert node.metrics()["stored_parts"] == len(refs)
        fleet.kill(node)
        errors = {name: ref.future().exception(2 * PROMISE_S) for name, ref in refs.items()}
        assert [name for name, error in errors.items() if error] == []


@functools.cache
def class_of_this_process():
    return dataclasses.make_dataclass("Cached", ["number"])


def instance_of_a_new_class():
    @dataclasses.dataclass
    class Box(typing.Generic[typing.TypeVar("T")]):
        item: int
        account = Parent([])

    return Box(1)


@pytest.mark.parametrize("returns", [1, 2, "streaming", "dynamic"])
def test_a_class_that_another_task_has_named_is_the_same_class_after_a_rerun(returns):
    def make():
        theirs = treadle.get([treadle.remote(num_cpus=0)(instance_of_a_new_class).remote() for _ in range(2)])
        for _ in range(2):
            yield *theirs, class_of_this_process()(1), bytes(300 * KIB)

    with connected_fleet(1) as fleet:
        [node] = fleet.start(cpus=1)
        eventually(lambda: len(treadle.nodes()) == 2)
        there = functools.partial(
            treadle.remote, scheduling_strategy=NodeAffinitySchedulingStrategy(node.node_id, True)
        )
        treadle.get([there(num_cpus=0.1)(lambda: class_of_this_process()(0)).remote() for _ in range(20)])
        made = there(copies=1, num_returns=returns)((lambda: next(make())) if returns == 1 else make).remote()
        refs = [made] if returns == 1 else [*(treadle.get(made) if returns == "dynamic" else made)]
        before = treadle.get(there(max_retries=0)(lambda value: value[:3]).remote(refs[-1]))
        fleet.kill(node)
        after = treadle.get(refs[-1], timeout=2 * PROMISE_S)[:3]
        assert after == before and type(after[0]) is not type(after[1])


SCRIPT = """
import dataclasses, enum
RATES, ABSENT = {"tea": 2}, object()

def rate(name):
    return RATES[name]

class Unit(enum.Enum):
    GRAM = 1
    def cost(self):
        return rate("tea")

@dataclasses.dataclass
class Row:
    name: str
    note: object = None
    def cost(self):
        return rate(self.name)
    def blank(self):
        self.note = ABSENT
        return self
    def is_blank(self):
        return self.note is ABSENT

@dataclasses.dataclass
class Box(Row):
    def double(self):
        return 2 * RATES[self.name]

def make(_=None):
    return [(Row("tea"), Box("tea"), Unit.GRAM, rate, bytes(300_000))] * 2
"""


@pytest.mark.parametrize("history", ["an argument", "another function"])
def test_a_result_with_a_scripts_classes_is_computed_again_although_an_earlier_task_brought_one_again(history):
    exec(SCRIPT, script := {"__name__": "__main__"})
    row, unit = script["Row"], script["Unit"]
    with connected_fleet(1) as fleet:
        [node] = fleet.start(cpus=1)
        eventually(lambda: len(treadle.nodes()) == 2)
        there = treadle.remote(scheduling_strategy=NodeAffinitySchedulingStrategy(node.node_id, soft=True), copies=1)
        make, blank = there(script["make"]), there(lambda: (row("tea").blank(), script["Box"]))
        treadle.get([make.remote(), blank.remote()])
        if history == "an argument":
            treadle.get(make.remote([row("sent"), unit.GRAM]))
        else:
            treadle.get(there(lambda: row("tea").cost()).remote())
        assert treadle.get(treadle.remote(lambda it: it[0].is_blank()).remote(blank.remote()))
        refs = [make.remote(), *make.options(num_returns=2).remote()]
        treadle.wait(refs, num_returns=3, fetch_local=False)
        fleet.kill(node)
        both, *each = treadle.get(refs, timeout=2 * PROMISE_S)
        assert [box.double() for _, box, *_ in (*both, *each)] == [4] * 4


SENTINELS = """
class Marker: pass
ABSENT, MARKER, SHARED = object(), Marker(), [{"a": (1, [])}]

class Row:
    def __init__(self):
        self.notes = ABSENT, MARKER, SHARED, SHARED[0]

class Box:
    def knows(self, notes):
        return all(a is b for a, b in zip(notes, (ABSENT, MARKER, SHARED, SHARED[0])))

def make(shape, _=None):
    shapes = [(Row(), Box()), (Box(), Row()), (Row().notes, Row(), Box()), [(Row(), ABSENT, Box()) for _ in range(9)]]
    return [(shapes[shape], Row(), Box(), bytes(300_000))] * 2
"""


def test_a_result_that_holds_what_its_class_refers_to_is_computed_again():
    exec(SENTINELS, script := {"__name__": "__main__"})
    with connected_fleet(1) as fleet:
        [node] = fleet.start(cpus=1)
        eventually(lambda: len(treadle.nodes()) == 2)
        there = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
        make = treadle.remote(scheduling_strategy=there, copies=1, num_returns=2)(script["make"])
        treadle.get(make.remote(0, script["Row"]()))
        refs = [ref for shape in range(4) for ref in make.remote(shape)]
        treadle.wait(refs, num_returns=len(refs), fetch_local=False)
        fleet.kill(node)
        treadle.get(refs, timeout=2 * PROMISE_S)
        assert all(treadle.get([treadle.remote(lambda it: it[2].knows(it[1].notes)).remote(ref) for ref in refs]))


def test_a_class_keeps_what_tasks_assign_to_it_although_two_functions_take_turns_in_its_worker():
    class Model:
        uses, log = 0, []

    def use():
        Model.uses += 1
        Model.log.append("used")
        assert len(Model.log) == Model.uses
        return Model.uses

    first, second = treadle.remote(lambda: use()), treadle.remote(lambda: +use())
    with treadle.init(address="local", num_cpus=1):
        uses = [treadle.get(function.remote()) for function in (first, second) * 3]
    assert uses[1:] == [1, 2, 3, 4, 5]


def test_classes_that_tasks_send_stay_apart_if_they_are_alike_or_come_from_different_attempts():
    @treadle.remote
    class Shelf:
        def __init__(self):
            self.items = []

        def add(self, item):
            self.items.append(item)
            return len(self.items)

        def contents(self):
            return [item.label() for item in self.items], len(set(map(type, self.items)))

    def labelled(text):
        return type("Labelled", (), {"label": lambda _: text})()

    @treadle.remote(retry_exceptions=True)
    def stock(shelf):
        held = len(treadle.get(shelf.contents.remote())[0])
        for _ in range(2):
            treadle.get(shelf.add.remote(labelled(f"after {held}")))
        assert held

    with connected_fleet(1):
        treadle.get(stock.remote(shelf := Shelf.remote()))
        assert treadle.get(shelf.contents.remote()) == (["after 0", "after 0", "after 2", "after 2"], 4)


SHIPPED = """
import collections, dataclasses

def make():
    @dataclasses.dataclass
    class Row:
        number: int

        def doubled(self):
            return [2 * number for number in (self.number,)]

    return collections.defaultdict(lambda: 5), Row(1), bytes(300_000)
"""


def test_a_result_with_shipped_code_inside_is_computed_again_in_another_nodes_folder(tmp_path):
    (tmp_path / "shipped").mkdir()
    modules = {"lone": "lone.py", "shipped": "shipped/__init__.py", "shipped.inner": "shipped/inner.py"}
    for file in modules.values():
        (tmp_path / file).write_text(SHIPPED)
    with Fleet() as fleet, treadle.init(fleet.start()[0].address, runtime_env={"working_dir": str(tmp_path)}):
        [node] = fleet.start()
        eventually(lambda: len(treadle.nodes()) == 2)

        @treadle.remote(scheduling_strategy=NodeAffinitySchedulingStrategy(node.node_id, soft=True), copies=1)
        def make(module):
            return importlib.import_module(module).make()

        refs = [make.remote(module) for module in modules]
        treadle.wait(refs, num_returns=len(refs), fetch_local=False)
        assert node.metrics()["stored_parts"] == len(refs)
        fleet.kill(node)
        for file, (counts, row, _) in zip(modules.values(), treadle.get(refs, timeout=2 * PROMISE_S), strict=True):
            assert (counts["new"], row.doubled(), row.doubled.__code__.co_filename) == (5, [2], file)


@pytest.mark.usefixtures("job")
def test_the_remote_functions_and_classes_of_a_result_can_be_called():
    factorial, variant, counter = treadle.get(treadle.remote(remote_definitions).remote())
    assert treadle.get([factorial.remote(3), variant.remote(4), counter.remote().count.remote()]) == [6, 24, 1]


@pytest.mark.usefixtures("job")
def test_each_remote_function_of_a_result_is_loaded_once_in_a_worker_however_often_it_is_read():
    def make_counter():
        calls = []
        return treadle.remote(lambda: calls.append(None) or (os.getpid(), len(calls)))

    ref = treadle.remote(lambda: [make_counter(), make_counter()]).remote()
    for index in range(2):
        answers = [treadle.get(treadle.get(ref)[index].remote()) for _ in range(30)]
        assert sorted(pid for pid, calls in answers if calls == 1) == sorted({pid for pid, _ in answers})


@pytest.mark.usefixtures("job")
def test_the_sets_of_a_result_keep_their_members_their_sharing_and_their_cycles():
    @treadle.remote
    def make():
        town, shared, tags = Town(0), {(1, None), 2.5, "three"}, Tags({1, None})
        town.neighbours, tags.note = frozenset({town, 7}), "kept"
        return town.neighbours, shared, shared, tags, towns(), set(), frozenset()

    frozen, shared, again, tags, town, *empty = treadle.get(make.remote())
    [member] = frozen - {7}
    assert type(frozen) is frozenset and member.neighbours is frozen
    assert shared == {(1, None), 2.5, "three"} and again is shared
    assert type(tags) is Tags and tags == {1, None} and tags.note == "kept"
    assert len(town.neighbours) == 20 and all(other.neighbours == town.neighbours for other in town.neighbours)
    assert [*map(type, empty)] == [set, frozenset]


@pytest.mark.usefixtures("job")
def test_a_cycle_through_the_arguments_of_a_reducer_comes_back_whole():
    def make():
        child = Token()
        child.parent = Parent([child, 7])
        return {child.parent, None}

    [parent] = treadle.get(treadle.remote(make).remote()) - {None}
    child, number = parent.children
    assert child.parent is parent and number == 7


@pytest.mark.usefixtures("job")
def test_a_result_may_be_nested_as_deeply_as_pickle_allows():
    def make():
        made = [Token() for _ in range(sys.getrecursionlimit() // 5)]
        for token, following in itertools.pairwise(made):
            token.following = {following}
        return made[0], len(made)

    token, count = treadle.get(treadle.remote(make).remote())
    for _ in range(count - 1):
        [token] = token.following
    assert not vars(token)


@pytest.mark.usefixtures("job")
def test_a_reducer_runs_once_although_its_result_is_nested_deeply():
    class Outbox:
        def __init__(self):
            self.letters = iter("weft")

        def __reduce__(self):
            return list, (list(self.letters),)

    class Queue(list):
        def __iter__(self):
            while self:
                yield self.pop(0)

    def make():
        made = [Token() for _ in range(sys.getrecursionlimit() // 5)]
        for token, following in itertools.pairwise(made):
            token.following = {following}
        return Outbox(), Queue("warp"), made[0]

    assert treadle.get(treadle.remote(make).remote())[:2] == ([*"weft"], [*"warp"])


@pytest.mark.usefixtures("job")
def test_a_set_may_have_members_that_refuse_comparison():
    def make():
        import pandas as pd

        return {pd.NA, pd.NaT, pd.Timestamp(1), np.float64(2), np.dtype(int), os, (pd.NA, "a")}

    assert treadle.get(treadle.remote(make).remote()) == make()


@pytest.mark.usefixtures("job")
def test_classes_that_tasks_make_under_one_name_stay_apart():
    def point(fields):
        return collections.namedtuple("Point", fields)(1)

    make = treadle.remote(num_returns=2)(lambda *fields: ([point(fields[0]), point(fields[1])], point(fields[2])))
    (a, b), c, (d, e), f = treadle.get([*make.remote(*"abc"), *make.remote(*"def")])
    assert [each._fields for each in (a, b, c, d, e, f)] == [(letter,) for letter in "abcdef"]


def test_dtypes_that_differ_only_in_their_fields_or_metadata_stay_apart(job):
    dtypes = [np.dtype("u2"), np.dtype(("u2", "u1,u1")), np.dtype("u2", metadata={"unit": "m"})]
    returned = treadle.get(treadle.remote(lambda: dtypes).remote())
    assert [(each.names, each.metadata) for each in returned] == [(each.names, each.metadata) for each in dtypes]


@pytest.mark.usefixtures("job")
def test_values_with_padding_come_back_equal():
    def make():
        dtype = np.dtype([("flag", "i1"), ("pair", np.clongdouble, 2), ("inner", "i1,f8")], align=True)
        records = np.array([[(number, [number / 3, 1j], (2, 3.5)) for number in range(3)]] * 2, dtype)
        views = [records.T, records[:, ::2], records[0, 1], records[:0], records[["pair"]], records.view(np.recarray)]
        return [records, *views, records["pair"], np.longdouble(1) / 3, np.array(1, np.longdouble)]

    for returned, original in zip(treadle.get(treadle.remote(make).remote()), make(), strict=True):
        assert type(returned) is type(original) and returned.dtype == original.dtype
        assert np.array_equal(returned, original)


@pytest.mark.skipif(not os.path.exists("/sys/kernel/mm/transparent_hugepage"), reason="The kernel has no huge pages.")
@pytest.mark.usefixtures("job")
def test_a_large_array_asks_for_huge_pages_although_numpy_would_not_when_it_zeroes():
    def flags_of_a_new_array():
        # Older releases behave like this whenever they allocate zeroed memory.
        previous = np._core.multiarray._set_madvise_hugepage(False)
        array = np.empty(64 << 20, np.uint8)
        np._core.multiarray._set_madvise_hugepage(previous)
        mappings = pathlib.Path("/proc/self/smaps").read_text()
        for start, end, flags in re.findall(r"^(\w+)-(\w+) .*?^VmFlags:(.*?)$", mappings, re.MULTILINE | re.DOTALL):
            if int(start, 16) <= array.ctypes.data + array.size // 2 < int(end, 16):
                return flags.split()
        return []

    assert "hg" in treadle.get(treadle.remote(flags_of_a_new_array).remote())
