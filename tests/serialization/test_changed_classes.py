"""A task has a script's class as its submitter had it, whichever copies of it the worker reads."""

import asyncio
import enum
import itertools
import random
import sys
import threading
from abc import ABC
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import treadle
from treadle.exceptions import SerializationError, UnsupportedError

pytestmark = [pytest.mark.treadle_only("In Ray the last copy wins"), pytest.mark.usefixtures("one_worker")]


@pytest.fixture
def one_worker():
    with treadle.init(num_cpus=1, object_store_memory=128 << 20):
        yield


def model():
    class Model:
        rate = 1
        settings = {"rate": 1}  # noqa: RUF012

        def predict(self):
            return 1

    return Model


CHANGES = {
    "number": (lambda kind: setattr(kind, "rate", 2), lambda it: it.rate),
    "array": (lambda kind: setattr(kind, "rate", np.full(100_000, 2)), lambda it: int(np.max(it.rate))),
    "instance": (lambda kind: setattr(kind, "rate", kind()), lambda it: 1 + isinstance(it.rate, type(it))),
    "method": (lambda kind: setattr(kind, "predict", lambda _: 2), lambda it: it.predict()),
    "new": (lambda kind: setattr(kind, "bonus", 2), lambda it: getattr(it, "bonus", 1)),
    "deleted": (lambda kind: delattr(kind, "rate"), lambda it: getattr(it, "rate", 2)),
}


@pytest.mark.parametrize("change", CHANGES)
def test_tasks_from_before_and_after_an_assignment_each_have_their_own(change, gate):
    kind, (assign, read) = model(), CHANGES[change]
    older = treadle.put(kind())
    result = treadle.remote(lambda: kind()).remote()
    captured = treadle.remote(lambda *_: read(kind()))
    given = treadle.remote(lambda it, *_: read(it))
    getting = treadle.remote(lambda it, refs, *_: treadle.get(refs) and read(it))
    nested = treadle.remote(lambda refs, *_: treadle.get(given.remote(refs[0])))

    def submit(*after):
        return [
            captured.remote(*after),
            captured.remote(older, *after),
            given.remote(older, *after),
            given.remote(result, *after),
            getting.remote(kind(), [older], *after),
            nested.remote([older], *after),
        ]

    assert treadle.get(submit()) == [1] * 6
    before = submit(treadle.remote(num_cpus=0)(lambda: gate.hold()).remote())
    assign(kind)
    assert treadle.get(submit() + submit()) == [2] * 12
    gate.open()
    assert treadle.get(before) == [1] * 6
    assert treadle.get(submit()) == [2] * 6


def test_a_deletion_that_first_comes_with_a_newer_copy_is_made():
    kind, has_rate = model(), treadle.remote(lambda it: hasattr(it, "rate"))
    assert treadle.get(has_rate.remote(kind()))
    del kind.rate
    assert not treadle.get(has_rate.remote(kind()))


def test_a_change_inside_an_attribute_prevails_once_the_class_has_been_sent_again():
    kind = model()
    older = treadle.put(kind())
    for rate in (2, 3):
        kind.settings["rate"] = rate
        assert treadle.get(treadle.remote(lambda _: kind.settings["rate"]).remote(older)) == rate
        assert treadle.get(treadle.remote(lambda it: it.settings["rate"]).remote(older)) == rate


def test_an_older_copy_does_not_bring_back_the_globals_of_methods():
    exec("RATE = 1\nclass Model:\n  def rate(self): return RATE", script := {"__name__": "__main__"})
    older = treadle.put(script["Model"]())
    script["RATE"] = 2
    rate = treadle.remote(lambda it, refs: treadle.get(refs) and it.rate())
    assert treadle.get(rate.remote(script["Model"](), [older])) == 2


def test_a_tasks_assignment_prevails_in_its_subtasks():
    kind = model()

    @treadle.remote
    def parent():
        older = treadle.put(kind())
        kind.rate = 5
        return treadle.get(treadle.remote(lambda it: it.rate).remote(older))

    treadle.put(kind)
    kind.rate = 2
    assert treadle.get(parent.remote()) == 5


def test_an_older_member_of_an_enum_does_not_reset_its_class():
    colour = enum.Enum("Colour", "RED")
    colour.rate = 1
    older = treadle.put(colour.RED)
    colour.rate = 2
    assert treadle.get(treadle.remote(lambda it: it.rate).remote(older)) == 2


def test_a_driver_keeps_what_it_has_assigned_to_a_tasks_class():
    older = treadle.remote(lambda: type("Made", (), {"rate": 1})()).remote()
    kind, rate = type(treadle.get(older)), treadle.remote(lambda it: it.rate)
    for assigned in (2, 3):
        kind.rate = assigned
        assert treadle.get(older).rate == treadle.get(rate.remote(older)) == assigned


def test_a_change_inside_an_attribute_that_was_assigned_is_not_undone():
    kind = model()
    older, settings = treadle.put(kind()), treadle.remote(lambda it, *_: it.settings)
    kind.settings = {}
    assert treadle.get(settings.remote(older)) == {}
    kind.settings["rate"] = 2
    assert treadle.get([settings.remote(kind(), older), settings.remote(older)]) == [{"rate": 2}] * 2


@pytest.mark.parametrize("concurrency", [1, 2])
def test_an_actor_keeps_what_it_has_assigned_and_takes_the_rest(concurrency):
    kind = model()

    @treadle.remote(max_concurrency=concurrency)
    class Counter:
        def add(self, *_):
            kind.rate += 1
            return kind.rate, kind.settings

    counter, older = Counter.remote(), treadle.put(kind())
    assert treadle.get(counter.add.remote()) == (2, {"rate": 1})
    kind.rate, kind.settings = 10, {}
    found = [treadle.get(counter.add.remote(*it)) for it in ((), (older,), (kind(),), ())]
    assert found == [(rate, {}) for rate in (3, 4, 5, 6)]


def busy_actor(style, gate):
    """Its `run` calls a function with an argument, once the gate is open if it is told to wait."""

    class Threaded:
        def run(self, waits, function, *arguments):
            if waits:
                gate.hold()
            return function(*arguments)

    class Async:
        async def run(self, waits, function, *arguments):
            if waits:
                await asyncio.to_thread(gate.hold)
            return function(*arguments)

    return treadle.remote(max_concurrency=4, num_cpus=0)(Async if style == "async" else Threaded).remote()


WITH_INSIDE = CHANGES | {
    "inside": (lambda kind: kind.settings.update(rate=2), lambda it: it.settings["rate"]),
    "classmethod": (lambda kind: setattr(kind, "rate", classmethod(lambda _: 2)), lambda it: 1 + callable(it.rate)),
}


@pytest.mark.parametrize("style", ["threaded", "async"])
@pytest.mark.parametrize("change", WITH_INSIDE)
def test_an_actors_running_calls_each_have_their_own_members(change, style, gate):
    kind, (assign, read) = model(), WITH_INSIDE[change]
    actor, older = busy_actor(style, gate), treadle.put(kind())
    subtask = treadle.remote(read)
    readers = [(read, kind()), (lambda refs: read(treadle.get(refs[0])), [older]), (subtask.remote, older)]
    earlier = [actor.run.remote(True, *it) for it in readers]
    assign(kind)
    assert treadle.get([actor.run.remote(False, read, it) for it in (kind(), older)]) == [2, 2]
    assert treadle.get(treadle.get(actor.run.remote(False, subtask.remote, kind()))) == 2
    gate.open()
    assert treadle.get([*earlier[:2], treadle.get(earlier[2])]) == [1, 1, 1]
    assert treadle.get(actor.run.remote(False, read, older)) == 2


@pytest.mark.parametrize("style", ["threaded", "async"])
def test_overlapping_calls_each_have_the_instances_that_their_class_had_listed(style, gate):
    class Listed:
        every = []  # noqa: RUF012
        count = 0

        def __init__(self):
            Listed.every.append(self)
            Listed.count += 1

    actor = busy_actor(style, gate)
    assert treadle.get(actor.run.remote(False, len, Listed().every)) == 1
    refs = [actor.run.remote(False, lambda it: (it.count, len(it.every)), Listed()) for _ in range(100)]
    assert treadle.get(refs) == [(count, count) for count in range(2, 102)]


def test_a_property_with_a_setter_works_while_calls_disagree_on_it(gate):
    kind, actor = model(), busy_actor("threaded", gate)

    def assign(it):
        it.rate = 3
        return it.rate

    earlier = actor.run.remote(True, assign, kind())
    kind.rate = property(lambda it: it.doubled, lambda it, rate: setattr(it, "doubled", 2 * rate))
    assert treadle.get(actor.run.remote(False, assign, kind())) == 6
    gate.open()
    assert treadle.get(earlier) == 3


def test_a_thread_of_no_call_is_refused_a_member_that_the_running_calls_disagree_on(gate):
    kind, actor = model(), busy_actor("threaded", gate)

    def in_a_thread(it):
        with ThreadPoolExecutor() as threads:
            return threads.submit(lambda: it.rate).result()

    earlier = actor.run.remote(True, type, kind())
    kind.rate = 2
    with pytest.raises(UnsupportedError, match="wait for the calls first"):
        treadle.get(actor.run.remote(False, in_a_thread, kind()))
    gate.open()
    treadle.get(earlier)
    assert treadle.get(actor.run.remote(False, in_a_thread, kind())) == 2


@pytest.mark.parametrize("is_assigned", [False, True])
@pytest.mark.parametrize("concurrency", [1, 2])
def test_what_an_actor_has_changed_inside_an_attribute_stays_until_the_driver_changes_it_too(concurrency, is_assigned):
    kind = model()

    @treadle.remote(max_concurrency=concurrency)
    class Counter:
        def add(self, *_):
            kind.settings["rate"] += 1
            return kind.settings["rate"]

        def rate(self, *_):
            return kind.rate

    counter, older = Counter.remote(), treadle.put(kind())
    if is_assigned:
        kind.settings = {"rate": 1}
    assert [treadle.get(counter.add.remote(*it)) for it in ((), (older,), (kind(),), ())] == [2, 3, 4, 5]
    kind.settings["rate"] = 10
    for _ in range(2):
        with pytest.raises(UnsupportedError, match=r"inside Model\.settings.* Keep the actor's on self"):
            treadle.get(counter.add.remote(kind()))
    assert treadle.get(counter.rate.remote(kind())) == 1
    kind.settings = {"rate": 20}
    assert [treadle.get(counter.add.remote(*it)) for it in ((), (older,), (kind(),))] == [21, 22, 23]


@pytest.mark.parametrize("is_busy", [False, True])
def test_an_assignment_replaces_an_attribute_in_which_an_actor_has_filled_a_cache(is_busy, gate):
    kind, actor = model(), busy_actor("threaded", gate)

    def doubled(it):
        return it.settings.setdefault("doubled", 2 * it.settings["rate"])

    earlier = actor.run.remote(is_busy, doubled, kind())
    if not is_busy:
        treadle.get(earlier)
    for rate in (2, 3):
        kind.settings = {"rate": rate}
        assert treadle.get(actor.run.remote(False, doubled, kind())) == 2 * rate
    gate.open()
    assert treadle.get(earlier) == 2
    assert treadle.get(actor.run.remote(False, doubled, kind())) == 6


def test_an_actors_thread_may_call_a_method_whose_own_globals_have_not_changed(gate):
    text = "RATE, SIZE = 1, 5\ndef size(): return SIZE\nclass Model:\n  def rate(self): return RATE\n"
    exec(text + "  def size(self): return size()", script := {"__name__": "__main__"})
    kind, actor = script["Model"], busy_actor("threaded", gate)

    def in_a_thread(it, method):
        with ThreadPoolExecutor() as threads:
            return threads.submit(lambda: getattr(it, method)()).result()

    assert treadle.get(actor.run.remote(False, in_a_thread, kind(), "rate")) == 1
    earlier = actor.run.remote(True, lambda it: it.rate(), kind())
    script["RATE"] = 2
    assert treadle.get(actor.run.remote(False, in_a_thread, kind(), "size")) == 5
    with pytest.raises(UnsupportedError, match="Pass the value as an argument"):
        treadle.get(actor.run.remote(False, in_a_thread, kind(), "rate"))
    script["SIZE"] = 6
    with pytest.raises(UnsupportedError, match="Pass the value as an argument"):
        treadle.get(actor.run.remote(False, in_a_thread, kind(), "size"))
    gate.open()
    assert treadle.get(earlier) == 1


def test_what_a_running_call_changes_inside_an_older_attribute_is_not_dropped(gate):
    kind, actor = model(), busy_actor("threaded", gate)
    earlier = actor.run.remote(True, lambda it: it.settings.update(seen=True), kind())
    kind.settings["rate"] = 2
    assert treadle.get(actor.run.remote(False, lambda it: it.settings, kind())) == {"rate": 2}
    gate.open()
    treadle.get(earlier)
    with pytest.raises(UnsupportedError, match="Keep the actor's on self"):
        treadle.get(actor.run.remote(False, lambda it: it.settings, kind()))


def test_an_attribute_that_cannot_be_pickled_stays_as_it_was_sent():
    kind = model()
    read = treadle.remote(lambda: (kind.rate, kind.settings))
    treadle.get(read.remote())
    kind.rate, kind.settings = threading.Lock(), [2]
    assert treadle.get(read.remote()) == (1, [2])


@pytest.mark.parametrize("base", [object, ABC])
def test_subclasses_are_all_there_and_in_order_or_are_refused(base):
    rule = type(base)("Rule", (base,), {})
    rules = [type(base)(name, (rule,), {}) for name in "BCA"]
    names = treadle.remote(lambda _: isinstance(1, rule) or [it.__name__ for it in rule.__subclasses__()])
    with pytest.raises(SerializationError, match=r"lacks A, B, .* Name the subclasses in a list"):
        treadle.get(names.remote(rules[1]))
    assert treadle.get(names.remote(rules[::-1])) == list("BCA")


SOURCES = {
    "count": (itertools.count, next),
    "iterator": (lambda: iter([*range(9)]), next),
    "method": (lambda: itertools.count().__next__, lambda it: it()),
    "random": (lambda: random.Random(1), lambda it: it.random()),
    "numpy": (lambda: np.random.default_rng(1), lambda it: it.random()),
}


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("place", ["attribute", "closure", "default"])
def test_a_hook_does_not_draw_twice(source, place):
    if source in ("count", "method") and sys.version_info >= (3, 14):
        pytest.skip("Python no longer pickles itertools.count")
    make, draw = SOURCES[source]
    numbers = make()

    class Base:
        own = numbers

        if place == "default":

            def __init_subclass__(cls, drawn=numbers):
                cls.number = draw(drawn)
        else:

            def __init_subclass__(cls):
                cls.number = draw(cls.own if place == "attribute" else numbers)

    class Child(Base):
        pass

    found = treadle.remote(lambda kind: draw(kind.own)).remote(Child)
    if place == "default":
        with pytest.raises(SerializationError, match="in a global or an attribute"):
            treadle.get(found)
    else:
        assert treadle.get(found) == draw(numbers)
