"""An exception in a task reaches whoever reads its result."""

import asyncio
import dataclasses
import errno
import os
import signal
import threading

import pytest

import treadle
from support import eventually
from support.processes import is_gone
from support.tasks import Boom, Keeper, echo, fail, on
from treadle import exceptions
from treadle.exceptions import RayError, RayTaskError

pytestmark = pytest.mark.usefixtures("job")


def test_an_exception_is_raised_as_its_own_class_with_the_remote_traceback():
    def innermost():
        raise KeyError("missing")

    with pytest.raises(KeyError) as caught:
        treadle.get(treadle.remote(lambda: innermost()).remote())
    assert isinstance(caught.value, RayTaskError)
    assert type(caught.value.cause) is KeyError
    assert caught.value.cause.args == ("missing",)
    assert "in innermost" in str(caught.value)


def test_an_exception_keeps_its_attributes():
    @treadle.remote
    def refuse():
        error = Boom("refused")
        error.status = 403
        raise error

    with pytest.raises(Boom) as caught:
        treadle.get(refuse.remote())
    assert caught.value.status == 403


def test_every_return_of_a_failed_task_raises_every_time():
    for ref in fail.options(num_returns=3).remote() * 2:
        with pytest.raises(Boom):
            treadle.get(ref)


def test_a_failed_input_fails_its_dependents_without_running_them(log):
    dependent = on("b", treadle.remote(lambda _: log.add())).remote(on("a", fail).remote("the first cause"))
    with pytest.raises(Boom, match="the first cause"):
        treadle.get(on("c", echo).remote(dependent))
    assert log.lines() == []


def test_a_failed_input_fails_an_actor_call_and_the_actor_carries_on():
    keeper = Keeper.remote()
    failed, following = keeper.add.remote(fail.remote()), keeper.add.remote(1)
    with pytest.raises(Boom):
        treadle.get(failed)
    assert treadle.get(following) == 1


def test_an_exception_keeps_its_class_through_nested_tasks():
    @treadle.remote
    def descend(depth):
        return treadle.get(descend.remote(depth - 1) if depth else fail.remote("deep"))

    with pytest.raises(Boom, match="deep"):
        treadle.get(descend.remote(2))


def test_an_exception_that_is_returned_is_only_a_value():
    assert isinstance(treadle.get(echo.remote(Boom())), Boom)


def test_an_exception_group_keeps_its_members():
    @treadle.remote
    def several():
        raise ExceptionGroup("several", [Boom(), KeyError()])

    with pytest.raises(ExceptionGroup) as caught:
        treadle.get(several.remote())
    assert [type(member) for member in caught.value.exceptions] == [Boom, KeyError]


def test_a_class_that_cannot_be_subclassed_arrives_as_the_cause():
    class Final(Exception):
        def __init_subclass__(cls):
            raise TypeError("final")

    @treadle.remote
    def raise_final():
        raise Final

    with pytest.raises(RayTaskError) as caught:
        treadle.get(raise_final.remote())
    assert isinstance(caught.value.cause, Final)


def test_an_exception_that_cannot_be_pickled_is_still_described():
    @treadle.remote
    def raise_with_lock():
        raise Boom("holding a lock", threading.Lock())

    with pytest.raises(RayTaskError, match="holding a lock"):
        treadle.get(raise_with_lock.remote())
    assert treadle.get(echo.remote(1)) == 1


def test_an_exception_that_cannot_be_unpickled_is_still_described():
    class Picky(Exception):
        def __init__(self, first, second):
            super().__init__(f"{first} and {second}")

    @treadle.remote
    def raise_picky():
        raise Picky("this", "that")

    with pytest.raises(RayError, match="this and that"):
        treadle.get(raise_picky.remote())


@pytest.mark.differs_from_ray("Ray cannot unpickle it")
def test_an_os_error_with_its_own_constructor_keeps_its_fields():
    class Missing(OSError):
        def __init__(self, *, path):
            super().__init__(errno.ENOENT, "missing", path)

    @treadle.remote
    def look():
        raise Missing(path="here")

    with pytest.raises(Missing) as caught:
        treadle.get(look.remote())
    assert (caught.value.errno, caught.value.filename) == (errno.ENOENT, "here")


def test_an_exception_does_not_bring_along_what_pickling_leaves_out(log):
    class Model:
        def __reduce__(self):
            log.add("pickled")
            return int, ()

    class Slim(Exception):
        def __reduce__(self):
            return Slim, ()

    @treadle.remote
    def diverge():
        raise Slim(Model())

    with pytest.raises(Slim):
        treadle.get(diverge.remote())
    with pytest.raises(AttributeError, match="misspelt"):
        treadle.get(treadle.remote(lambda: Model().misspelt).remote())
    assert log.lines() == []


def test_an_exceptions_own_attributes_are_not_replaced_by_the_workers():
    @treadle.remote
    def ping():
        error = Boom()
        error.ip, error.pid = "theirs", -1
        raise error

    with pytest.raises(Boom) as caught:
        treadle.get(ping.remote())
    assert (caught.value.ip, caught.value.pid) == ("theirs", -1)


def test_raising_an_instance_does_not_separate_its_class_from_its_globals():
    ledger = []

    class Account:
        def pay(self, amount):
            if amount < 0:
                raise ValueError(self)
            ledger.append(amount)

    @treadle.remote
    class Bank:
        def pay(self, amount):
            Account().pay(amount)
            return ledger

    bank = Bank.remote()
    assert treadle.get([bank.pay.remote(amount) for amount in (1, -1, 2)][-1]) == [1, 2]


def test_errors_have_the_ancestry_that_programs_catch_them_by():
    parents = {
        "RayTaskError": RayError,
        "TaskCancelledError": RayError,
        "WorkerCrashedError": RayError,
        "ObjectStoreFullError": RayError,
        "OutOfDiskError": RayError,
        "TaskUnschedulableError": RayError,
        "ActorUnschedulableError": RayError,
        "ActorDiedError": exceptions.RayActorError,
        "ActorUnavailableError": exceptions.RayActorError,
        "OwnerDiedError": exceptions.ObjectLostError,
        "ActorAlreadyExistsError": ValueError,
    }
    assert [name for name, parent in parents.items() if not issubclass(getattr(exceptions, name), parent)] == []


def test_a_message_may_hold_any_character():
    with pytest.raises(Boom, match="zero") as caught:
        treadle.get(fail.remote("a \0 zero, é"))
    assert caught.value.cause.args == ("a \0 zero, é",)


class QueryFailed(Exception):
    def __init__(self, query):
        self.query = query

    args = property(lambda self: (self.query,))
    cause = pid = property(lambda self: "its own")


@dataclasses.dataclass(frozen=True)
class Frozen(Exception):
    reason: str


class StopEarly(BaseException):
    pass


class NoProblems(Exception):
    def __len__(self):
        return 0


UNUSUAL_ERRORS = [QueryFailed, Frozen, StopEarly, NoProblems, GeneratorExit, asyncio.CancelledError]


@pytest.mark.treadle_only("Ray loses the class of some of these")
@pytest.mark.parametrize("kind", [*UNUSUAL_ERRORS, BaseExceptionGroup])
def test_an_unusual_exception_is_caught_by_its_own_class(kind):
    @treadle.remote
    def refuse():
        raise kind("why", [StopEarly()]) if kind is BaseExceptionGroup else kind("why")

    for read in (treadle.get, lambda ref: ref.future().result()):
        with pytest.raises(kind) as caught:
            read(refuse.remote())
        assert isinstance(caught.value, RayTaskError)
        assert type(caught.value.cause) is kind
        assert "in refuse" in str(caught.value)


LARGE = 9 << 20


class BadBatchError(Exception):
    def __init__(self, batch):
        super().__init__()
        self.batch, self.itself = batch, self

    def __str__(self):
        return f"batch {self.batch['name']} is bad"


def bad_batch(*_):
    raise BadBatchError({"name": "seven", "rows": bytes(LARGE)})


@pytest.mark.parametrize("shape", ["a group", "many arguments", "a message"])
def test_a_large_exception_keeps_all_its_parts(shape):
    def make():
        if shape == "a group":
            return ExceptionGroup("several", [ValueError(7, bytes(LARGE)), KeyError(8)])
        return ValueError("x" * LARGE) if shape == "a message" else KeyError(*map(str, range(LARGE // 8)))

    @treadle.remote
    def fail():
        raise make()

    with pytest.raises(type(make())) as caught:
        treadle.get(fail.remote())
    assert repr(caught.value.cause) == repr(make())
    assert str(make()) in str(caught.value)


@pytest.mark.parametrize("way", ["relayed", "an input", "several returns", "a stream", "dynamic", "constructor"])
def test_a_large_exception_arrives_whole_however_it_travels(way):
    def items():
        yield bad_batch()

    fail = treadle.remote(bad_batch)
    ref = {
        "relayed": lambda: treadle.remote(lambda: treadle.get(fail.remote())).remote(),
        "an input": lambda: treadle.get(treadle.remote(lambda: echo.remote(fail.remote())).remote()),
        "several returns": lambda: fail.options(num_returns=3).remote()[2],
        "a stream": lambda: next(treadle.remote(items).remote()),
        "dynamic": lambda: [*treadle.get(treadle.remote(num_returns="dynamic")(items).remote())][-1],
        "constructor": lambda: (
            treadle.remote(type("Broken", (), {"__init__": bad_batch})).remote().__ray_ready__.remote()
        ),
    }[way]()
    for _ in range(2):
        with pytest.raises(exceptions.ActorDiedError if way == "constructor" else BadBatchError) as caught:
            treadle.get(ref)
        cause = caught.value.cause.cause if way == "constructor" else caught.value.cause
        assert cause.batch["rows"] == bytes(LARGE) and cause.itself is cause


def test_a_large_exception_outlives_the_argument_that_killed_an_actor():
    actor = Keeper.remote(treadle.remote(bad_batch).remote())
    for _ in range(20):
        with pytest.raises(exceptions.ActorDiedError) as caught:
            treadle.get(actor.pid.remote())
        assert caught.value.cause.batch["rows"] == bytes(LARGE)


@pytest.mark.treadle_only("Ray drops it")
@pytest.mark.parametrize("size", [1, LARGE])
def test_an_exception_keeps_what_it_was_raised_from(size):
    @treadle.remote
    def fail():
        first, unpicklable = KeyError(bytes(size)), ValueError(threading.Lock())
        unpicklable.__cause__ = first
        first.__cause__ = unpicklable
        raise LookupError("no row") from unpicklable

    for task in (fail, treadle.remote(lambda: treadle.get(fail.remote()))):
        with pytest.raises(LookupError, match="no row") as caught:
            treadle.get(task.remote())
        second = caught.value.cause.__cause__
        assert "ValueError, which cannot be pickled" in str(second) and second.__cause__.args == (bytes(size),)


def test_a_large_exception_outlives_its_worker(log):
    ref = treadle.remote(lambda: bad_batch(log.add(os.getpid()))).remote()
    treadle.wait([ref])
    os.kill(worker := int(log.lines()[0]), signal.SIGKILL)
    eventually(lambda: is_gone(worker))
    assert ref.future().exception().batch["rows"] == bytes(LARGE)


@pytest.mark.treadle_only("Ray calls `__init__` again")
def test_an_exception_keeps_its_args_and_slots_however_it_travels():
    class NotFoundError(OSError):
        __slots__ = ("table", "unset")

        def __init__(self, key, table=None):
            super().__init__(errno.ENOENT, f"no row {key}", "rows.csv")
            self.table, self.itself = table, self

    @treadle.remote
    def raising(error):
        raise error()

    def make():
        return NotFoundError(5, "sales")

    raised = raising.remote(make).future().exception()
    group = raising.remote(lambda: ExceptionGroup("several", [make()])).future().exception()
    for error in (raised.cause, group.exceptions[0], treadle.get(echo.remote(make()))):
        assert (error.args, str(error), error.table) == (make().args, str(make()), "sales")
        assert error.itself is error and not hasattr(error, "unset")
    assert isinstance(raising.remote(lambda: NotFoundError(5, threading.Lock())).future().exception(), RayTaskError)


class NoSettingError(AttributeError):
    def __init__(self, obj):
        super().__init__(obj)
        self.obj = obj

    def __str__(self):
        return f"{self.obj} lacks it"


class NoSettingsError(NoSettingError):
    def __init__(self, names):
        super().__init__(names)
        self.obj = tuple(names)


class NoTableError(OSError):
    def __init__(self, table):
        super().__init__(table)

    @property
    def filename(self):
        return f"{self.args[0]}.csv"


class DelegatingError(Exception):
    __slots__ = ("inner",)

    def __init__(self, inner):
        super().__init__(inner)
        self.inner = inner

    def __getattr__(self, name):
        return getattr(self.inner, name)


class NoPathError(AttributeError):
    def __init__(self, names):
        super().__init__(names, obj=tuple(names))

    def __str__(self):
        return "no " + "/".join(self.obj)


class CodedError(OSError):
    __slots__ = ("errno",)

    def __init__(self, tables):
        super().__init__(errno.ENOENT, f"no {tables}")
        self.errno = "E_TABLE"


@pytest.mark.parametrize(
    "kind", [NoSettingError, NoSettingsError, NoPathError, NoTableError, CodedError, DelegatingError]
)
def test_an_exception_that_pickle_can_carry_arrives_unchanged(kind):
    arrived = treadle.get(treadle.put([error := kind(["sales"])]))[0]
    assert (type(arrived), arrived.args, str(arrived)) == (kind, error.args, str(error))


@pytest.mark.treadle_only("Ray never sends an `obj`")
def test_an_attribute_errors_obj_is_sent_if_it_can_be_and_is_otherwise_left_out():
    class UnsetError(AttributeError):
        def __init__(self, name, obj=None):
            super().__init__(name)
            self.obj = obj

    class Settings:
        def __init__(self, held):
            self.held, self.last_error = held, UnsetError("x", self)

    made = treadle.remote(lambda make: [1, Settings(make()).last_error])
    _, error = treadle.get(made.remote(lambda: threading.Lock()))
    assert (type(error), error.args, error.obj) == (UnsetError, ("x",), None)
    _, error = treadle.get(made.remote(lambda: treadle.put(5)))
    assert error.obj.last_error is error and treadle.get(error.obj.held) == 5


@pytest.mark.treadle_only("Ray never sends an `obj`")
def test_an_obj_that_cannot_be_pickled_does_not_cost_another_error_its_own():
    @treadle.remote
    def make():
        error = NoSettingError("lock")
        error.obj = [threading.Lock(), error]
        return NoSettingError("before"), error, NoSettingError("after")

    assert [error.obj for error in treadle.get(make.remote())] == ["before", None, "after"]


@pytest.mark.treadle_only("Ray never sends an `obj`")
@pytest.mark.parametrize("place", ["an exception's obj", "a new class"])
def test_a_reducer_runs_only_once(place):
    class Rows:
        def __init__(self):
            self.rest = (number for number in range(3))

        def __reduce__(self):
            return list, (list(self.rest),)

    @treadle.remote
    def make():
        if place == "a new class":
            return treadle.get(treadle.put(type("Table", (), {"obj": Rows()})))
        (error := NoSettingError("rows")).obj = Rows()
        return error

    assert treadle.get(make.remote()).obj == [0, 1, 2]
