"""A task's exception that nobody has read is printed at the driver when its last ref is dropped, or the job ends."""

import contextlib
import os
import time

import pytest

import treadle
from support import eventually
from support.processes import driver
from support.tasks import Boom, Keeper, echo, fail

pytestmark = pytest.mark.treadle_only("Ray prints these through its own logger")


@pytest.fixture
def printed(shared_cluster, capsys):
    """Starts a job, and gives a function that returns all that the driver has printed on standard error."""
    treadle.init(shared_cluster.address)
    parts = []
    return lambda: parts.append(capsys.readouterr().err) or "".join(parts)


@treadle.remote
def one_item_then(message):
    yield 1
    raise Boom(message)


@treadle.remote
class Broken:
    def __init__(self):
        raise Boom("in a constructor")


def raise_boom(_items):
    raise Boom("in a method")


def read(ref):
    with contextlib.suppress(Boom):
        treadle.get(ref)


def drop_in_a_task():
    fail.remote("in a worker")


def drop_a_stream():
    treadle.wait([one_item_then.remote("in a stream").completed()])


@pytest.mark.parametrize(
    ("program", "words"),
    [
        (lambda: fail.remote("at once"), "Boom: at once"),
        (lambda: treadle.wait([fail.remote("after a wait")]), "Boom: after a wait"),
        (lambda: echo.remote(echo.remote(fail.remote("passed on"))), "Boom: passed on"),
        (lambda: Keeper.remote().call.remote(raise_boom), "Boom: in a method"),
        (lambda: treadle.remote(drop_in_a_task).remote(), "Boom: in a worker"),
        (drop_a_stream, "Boom: in a stream"),
        (lambda: treadle.remote(max_retries=0)(lambda: os._exit(7)).remote(), "exited with status 7"),
        (lambda: treadle.remote(timeout=0.1)(lambda: time.sleep(600)).remote(), "TaskTimeoutError"),
        (lambda: Keeper.remote().call.remote(lambda _: os._exit(7)), "ActorDiedError"),
        (lambda: Broken.remote().__ray_ready__.remote(), "Boom: in a constructor"),
    ],
)
def test_an_unread_error_is_printed_once(printed, program, words):
    program()
    eventually(lambda: words in printed())
    treadle.shutdown()
    assert printed().count("Unhandled error") == printed().count(words) == 1


def test_an_error_that_is_still_held_is_printed_when_the_job_ends(printed):
    def keep_a_failure(items):
        items.append(fail.remote("held by an actor"))
        treadle.wait(items)

    held, keeper = fail.remote("held by the driver"), Keeper.remote()
    treadle.wait([held, keeper.call.remote(keep_a_failure)], num_returns=2)
    assert not printed()
    treadle.shutdown()
    assert [printed().count(f"Boom: {it}") for it in ("held by the driver", "held by an actor")] == [1, 1]


def test_the_error_of_a_constructor_is_printed_although_the_actor_was_never_called(printed):
    actor = Broken.options(name="broken").remote()
    eventually(lambda: not treadle.util.list_named_actors())
    del actor
    eventually(lambda: "Boom: in a constructor" in printed())


def test_an_error_that_was_read_or_asked_for_is_not_printed(printed):
    held = fail.remote("held")
    read(fail.remote("read"))
    read(echo.remote(fail.remote("read through another task")))
    treadle.get(treadle.remote(lambda refs: read(refs[0])).remote([fail.remote("read by a borrower")]))
    read(treadle.get(treadle.remote(lambda: fail.remote("read by the caller of its owner")).remote()))
    fail.remote("read by a future").future().exception()
    for item in one_item_then.remote("read in a stream"):
        read(item)
    treadle.cancel(echo.options(resources={"absent": 1}).remote(1))
    killed = Keeper.remote()
    treadle.kill(killed)
    treadle.wait([held, killed.pid.remote(), Keeper.remote().__ray_terminate__.remote()], num_returns=3)
    with pytest.raises(treadle.exceptions.ActorDiedError):
        treadle.get(Broken.remote().__ray_ready__.remote())
    fail.remote("the last")
    eventually(lambda: "the last" in printed())
    read(held)
    treadle.shutdown()
    assert printed().count("Unhandled error") == 1


def test_many_errors_are_counted_and_those_dropped_just_before_shutdown_are_not_missed(printed):
    refs = [fail.remote("many") for _ in range(200)]
    treadle.wait(refs, num_returns=200)
    del refs
    treadle.shutdown()
    counts = [int(line.split()[2]) for line in printed().splitlines() if "more tasks" in line]
    assert printed().count("Boom: many") + sum(counts) == 200
    assert printed().count("Boom: many") < 20


@pytest.mark.parametrize("variable", ["TREADLE_IGNORE_UNHANDLED_ERRORS", "RAY_IGNORE_UNHANDLED_ERRORS"])
def test_a_variable_turns_the_printing_off(shared_cluster, capfd, variable):
    program = f"""
        treadle.init({shared_cluster.address!r})
        treadle.wait([treadle.remote(lambda: 1 / 0).remote()])
    """
    for setting, is_printed in [("0", True), ("1", False)]:
        with driver(program, os.environ | {variable: setting}) as other:
            assert other.process.wait() == 0
        assert ("ZeroDivisionError" in capfd.readouterr().err) == is_printed
