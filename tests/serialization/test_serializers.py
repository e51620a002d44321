"""Registered serializers, and the picklers that are reused from one value to the next."""

import collections
import copyreg
import datetime
import enum
import fractions
import logging
import random
import sys
import threading
import types
import typing
import warnings
import weakref
from concurrent.futures import ThreadPoolExecutor

import cloudpickle
import numpy as np
import pyarrow as pa
import pytest

import treadle
from treadle.util import deregister_serializer, register_serializer

pytestmark = pytest.mark.usefixtures("job")

Point = collections.namedtuple("Point", "x y")


class Colour(enum.Enum):
    RED = 1


class Guarded:
    """A class that cannot be pickled without a serializer, because it holds a lock."""

    def __init__(self, number):
        self.number, self.lock = number, threading.Lock()


def register_guarded():
    register_serializer(Guarded, serializer=lambda guarded: guarded.number, deserializer=Guarded)


@pytest.fixture
def registered():
    register_guarded()
    yield
    deregister_serializer(Guarded)


@pytest.mark.usefixtures("registered")
def test_a_serializer_applies_to_puts_arguments_and_what_a_function_captured():
    captured = Guarded(1)
    add = treadle.remote(lambda argument, nested: captured.number + argument.number + nested["key"][0].number)
    assert treadle.get(add.remote(Guarded(10), treadle.put({"key": [Guarded(100)]}))) == 111


def test_a_task_registers_a_serializer_for_what_it_returns():
    @treadle.remote(num_returns=2)
    def make():
        register_guarded()
        return Guarded(1), Guarded(2)

    assert [guarded.number for guarded in treadle.get(make.remote())] == [1, 2]


@pytest.mark.usefixtures("registered")
def test_a_serializer_does_not_apply_to_subclasses_or_once_it_is_deregistered():
    with pytest.raises(TypeError, match="lock"):
        treadle.put(type("Subclass", (Guarded,), {})(1))
    deregister_serializer(Guarded)
    with pytest.raises(TypeError, match="lock"):
        treadle.put(Guarded(1))


def test_a_ref_in_what_a_serializer_returns_keeps_its_object():
    register_serializer(Guarded, serializer=lambda guarded: [treadle.put(guarded.number)], deserializer=tuple)
    try:
        outer = treadle.put(Guarded(7))
    finally:
        deregister_serializer(Guarded)
    assert treadle.get(treadle.remote(lambda refs: treadle.get(refs[0])).remote(outer)) == 7


@pytest.mark.treadle_only("Ray has serializers of its own for Arrow, which this would remove")
@pytest.mark.parametrize("value", [np.arange(3), pa.array([1, 2, 3]), pa.table({"column": [1, 2, 3]})], ids=type)
def test_a_serializer_wins_over_the_built_in_encoding_of_an_array_or_a_table(value):
    register_serializer(type(value), serializer=len, deserializer=str)
    try:
        assert treadle.get([treadle.put(value), treadle.put([value])]) == ["3", ["3"]]
    finally:
        deregister_serializer(type(value))
    assert type(treadle.get(treadle.put(value))) is type(value)


@pytest.mark.treadle_only("Ray checks nothing")
def test_a_mistaken_registration_is_refused():
    with pytest.raises(TypeError, match="for a class"):
        register_serializer(Guarded(1), serializer=str, deserializer=str)
    with pytest.raises(TypeError, match="callable"):
        register_serializer(Guarded, serializer=str, deserializer=None)


@pytest.mark.treadle_only("it calls our own pickler")
class TestReusedPicklers:
    @pytest.fixture
    def dumps(self):
        from treadle._serialization.pickling import dumps

        return dumps

    def test_each_pickle_is_what_a_new_pickler_writes_whatever_came_before(self, dumps):
        from treadle._serialization.pickling import _Pickler

        class Local:
            def method(self):
                return Colour

        values = [
            *({1, 2}, datetime.date(2020, 1, 2), fractions.Fraction(1, 3), Point(1, 2), Colour.RED, Colour, Point),
            *(Local, Local(), Local().method, lambda: Point, register_guarded, fractions.Fraction.from_float),
            *(np, logging.getLogger(), {1: 2}.keys(), property(len), type(None), type(len), 1j, int | str),
            *(np.arange(100_000), np.ones((300, 200), order="F"), [bytes(200_000), bytearray(200_000), Colour.RED]),
        ]
        for value in [*values, *reversed(values)]:
            with pytest.raises(TypeError):
                dumps([value, threading.Lock()])
            assert dumps(value) == dumps(value) == _Pickler(out_of_band=False).parts(value)[0]
        for value in values[:7] + values[13:20] + values[21:]:  # Cloudpickle writes code and unions in other ways.
            assert dumps(value) == cloudpickle.dumps(value, 5)

    def test_a_module_that_is_registered_with_cloudpickle_travels_by_value(self, dumps):
        cloudpickle.register_pickle_by_value(fractions)
        try:
            assert b"_make_skeleton_class" in dumps(fractions.Fraction(1, 3))
        finally:
            cloudpickle.unregister_pickle_by_value(fractions)

    def test_a_reducer_that_is_given_to_copyreg_later_is_used(self, dumps, monkeypatch):
        dumps(Colour.RED)
        monkeypatch.setitem(copyreg.dispatch_table, Guarded, lambda guarded: (str, (guarded.number,)))
        assert cloudpickle.loads(dumps(Guarded(4))) == "4"

    def test_nothing_of_a_value_is_kept(self):
        array = np.arange(10)
        watched = weakref.ref(array)
        treadle.get(treadle.put([array]))
        del array
        assert watched() is None

    def test_threads_that_pickle_at_once_do_not_mix_their_values(self, dumps):
        all_inside = threading.Barrier(4)

        class Slow(int):
            def __reduce__(self):
                all_inside.wait()
                return int, (int(self),)

        with ThreadPoolExecutor(4) as pool:
            pickles = list(pool.map(dumps, [[number, Slow(number)] for number in range(8)]))
        assert list(map(cloudpickle.loads, pickles)) == [[number, number] for number in range(8)]


def test_returns_of_a_class_that_travels_by_value_are_each_complete_and_keep_what_they_share_with_it():
    @treadle.remote(num_returns=6)
    def make():
        class Row:
            missing, weights, text = object(), np.arange(3), "long" * 50_000

            def __init__(self, number):
                self.number, self.note, self.array = number, Row.missing, np.full(2, number)

            def describe(self):
                return self.note is self.missing, int(self.weights.sum() + self.array.sum()), len(self.text)

        return [Row(0), Row(1), [Row(2), Row(3)], {"row": Row(4)}, (), {5}]

    refs = make.remote()
    in_new_worker = treadle.remote(max_calls=1)(lambda pick, value: pick(value).describe())
    picks = [lambda row: row, lambda row: row, lambda rows: rows[0], lambda rows: rows["row"]]
    described = treadle.get([in_new_worker.remote(*pair) for pair in zip(picks, refs, strict=False)])
    assert described == [(True, 3 + 2 * number, 200_000) for number in (0, 1, 2, 4)]
    assert treadle.get(refs[4:]) == [(), {5}]


@pytest.mark.treadle_only("it calls our own pickler")
def test_a_class_is_pickled_once_for_many_values_unless_it_holds_a_ref_or_they_may_not_need_it():
    from treadle._serialization.pickling import pickle_parts

    pickled = []

    class Counted:
        def __reduce__(self):
            pickled.append(self)
            return int, ()

    def times_pickled(**attributes):
        kind, classes = type("Local", (), {"counted": Counted(), **attributes}), {}
        pickled.clear()
        assert len({pickle_parts(kind(), classes, "result")[0] for _ in range(10)}) == 1
        return len(pickled)

    assert times_pickled() == 1
    assert times_pickled(ref=treadle.put(1)) > 10
    assert times_pickled(__reduce__=lambda _self: (int, ())) == 0


def test_a_generator_may_change_a_class_between_its_returns():
    @treadle.remote(num_returns=2)
    def make():
        kind = type("Local", (), {})
        for kind.version in (1, 2):
            yield kind()

    assert treadle.get(make.remote()[1]).version == 2


@pytest.mark.parametrize("hook", ["__reduce__", "__getstate__", "serializer"])
def test_several_returns_whose_reducers_fill_one_shared_array_each_keep_their_own_state(hook):
    @treadle.remote(num_returns=3)
    def make():
        scratch = np.zeros(50_000)

        def fill(row):
            scratch[:] = row.number
            return scratch

        hooks = {
            "__reduce__": {"__reduce__": lambda row: (types.SimpleNamespace, (), {"cells": fill(row)})},
            "__getstate__": {"__getstate__": lambda row: {"cells": fill(row)}},
            "serializer": {},
        }
        kind = type("Row", (), hooks[hook])
        if hook == "serializer":
            register_serializer(kind, serializer=fill, deserializer=lambda cells: types.SimpleNamespace(cells=cells))
        rows = [kind() for _ in range(3)]
        for number, row in enumerate(rows):
            row.number = number
        return rows

    assert [row.cells[-1] for row in treadle.get(make.remote())] == [0, 1, 2]


@pytest.mark.parametrize("is_used", [False, True], ids=["unused", "used"])
def test_the_remote_method_itself_can_be_passed_as_a_callback(is_used):
    @treadle.remote(max_pending_calls=10)
    class Doubler:
        def double(self, number=0):
            return 2 * number

        def count(self, number=0):
            yield number

    @treadle.remote
    def use(make, double, count, echo):
        return treadle.get([make().double.remote(1), double(2), next(count(5)), echo(6)])

    actor, echo = Doubler.remote(), treadle.remote(lambda number=0: number)
    if is_used:
        treadle.get([actor.double.remote(), next(actor.count.remote()), echo.remote()])
    assert treadle.get(use.remote(Doubler.remote, actor.double.remote, actor.count.remote, echo.remote)) == [2, 4, 5, 6]


@pytest.mark.treadle_only("Ray cannot read such a result")
def test_a_task_can_return_an_instance_of_a_scripts_class_that_has_slots():
    class Point:
        __slots__ = ("__weakref__", "x")

        def __init__(self, x):
            self.x = x

    class Labelled(Point):
        __slots__ = "label"

    def move(point):
        point.x, point.label = point.x + 1, "moved"
        return point, Point(7)

    moved, made = treadle.get(treadle.remote(move).remote(Labelled(1)))
    assert (type(moved), moved.x, moved.label, type(made), made.x) == (Labelled, 2, "moved", Point, 7)


@pytest.mark.treadle_only("Ray cannot read such a result")
def test_a_scripts_class_with_slots_may_have_a_base_whose_slots_are_empty():
    class Mixin:
        __slots__ = ()

    class Point(Mixin):
        __slots__ = ("__weakref__", "x")

    class Pair(typing.NamedTuple):  # This has empty slots too.
        point: Point
        number: int

    def make():
        (point := Point()).x = 7
        return Pair(point, 8)

    pair = treadle.get(treadle.remote(make).remote())
    assert (pair.point.x, pair.number) == (7, 8)


def test_a_scripts_class_may_have_a_metaclass_that_makes_its_slots_and_refuses_any_others():
    class Fields(type):
        def __new__(cls, name, bases, namespace):
            assert "__slots__" not in namespace
            return super().__new__(cls, name, bases, namespace | {"__slots__": ("x",)})

    class Point(metaclass=Fields):
        pass

    assert type(treadle.get(treadle.remote(lambda: Point()).remote())) is Point


@pytest.mark.treadle_only("Ray gives a broken copy of the class")
def test_a_record_array_has_numpys_own_class_although_its_lazy_module_was_not_imported():
    @treadle.remote(max_calls=1)
    def records():
        sys.modules.pop("numpy.rec", None)
        return np.zeros(2, "i8,f8").view(np.recarray)

    assert type(treadle.get(records.remote())) is np.recarray


@pytest.mark.differs_from_ray("Ray leaves this to cloudpickle, which resets the class")
def test_a_class_that_comes_back_stays_as_its_own_process_has_it(job):
    booked = []

    class Order:
        rate = 1

        def book(self):
            booked.append(self.rate)

    class RefusalError(Exception):
        def book(self):
            booked.append("refused")

    def refuse():
        raise RefusalError

    refs = [treadle.put(Order()), treadle.remote(lambda: Order()).remote()]
    Order.rate = 2
    for order in treadle.get(refs):
        order.book()
    with pytest.raises(RefusalError):
        treadle.get(treadle.remote(refuse).remote())
    RefusalError().book()
    assert booked == [2, 2, "refused"]


@pytest.mark.differs_from_ray("cloudpickle makes an empty class each time that it reads one")
def test_reading_a_class_does_not_register_an_empty_namesake(job):
    registry = []

    class Step:
        def __init_subclass__(cls):
            registry.append(cls)

    class Double(Step):
        pass

    treadle.get(treadle.put(Double()))
    assert registry == [Double]


def test_a_class_that_is_an_argument_is_as_it_was_sent_even_to_the_worker_that_made_it(job):
    @treadle.remote
    class Maker:
        def make(self):
            return type("Model", (), {"scale": 1})

        def scale_of(self, model):
            return model.scale

    maker = Maker.remote()
    model = treadle.get(maker.make.remote())
    model.scale = 5
    assert treadle.get(maker.scale_of.remote(model)) == 5


def test_a_function_of_the_random_modules_draws_from_its_readers_generator():
    functions = [random.random, random.choice, random.seed, np.random.rand, np.random.normal, np.random.random]
    for copies in (treadle.get(treadle.put(functions)), treadle.get(treadle.remote(lambda: functions).remote())):
        assert all(copy is function for copy, function in zip(copies, functions, strict=True))
    own = random.Random(1)
    assert treadle.get(treadle.put(own.random))() == own.random()


def test_an_object_that_uses_numpys_hidden_generator_uses_its_readers():
    def make():
        return types.SimpleNamespace(hidden=np.random.mtrand._rand, own=np.random.RandomState(1))

    for copy in (treadle.get(treadle.put(make())), treadle.get(treadle.remote(make).remote())):
        assert copy.hidden is np.random.mtrand._rand and copy.own.rand() == make().own.rand()


@pytest.mark.differs_from_ray("Ray copies the generator")
def test_sending_numpys_hidden_generator_warns_only_if_it_has_been_seeded():
    def warnings_of_sending():
        with warnings.catch_warnings(record=True) as seen:
            warnings.simplefilter("always")
            treadle.get(treadle.remote(num_cpus=0)(lambda _: None).remote([np.random.mtrand._rand]))
        return [each.category for each in seen if "numpy.random.seed" in str(each.message)]

    @treadle.remote
    class Sampler:
        def before_and_after_seeding(self):
            return warnings_of_sending(), np.random.seed(0) or warnings_of_sending()

    sampler = Sampler.options(runtime_env={"env_vars": {"WORKER": "a new one"}}).remote()
    assert treadle.get(sampler.before_and_after_seeding.remote()) == ([], [RuntimeWarning])


def test_a_functions_global_environ_is_its_workers_and_an_argument_is_a_copy(monkeypatch):
    script = {"__name__": "__main__"}
    exec("from os import environ\ndef look(given): return environ.get('WHOSE'), given['WHOSE']", script)
    monkeypatch.setenv("WHOSE", "the driver's")
    look = treadle.remote(runtime_env={"env_vars": {"WHOSE": "the task's"}})(script["look"])
    assert treadle.get(look.remote(script["environ"])) == ("the task's", "the driver's")


def test_a_result_that_hides_reduce_ex_is_sent_as_pickle_sends_it():
    fsspec = pytest.importorskip("fsspec")
    files = treadle.remote(lambda: fsspec.filesystem("simplecache", target_protocol="file")).remote()
    assert treadle.get(files).exists("/")
