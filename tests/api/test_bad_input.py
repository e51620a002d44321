"""A mistake gets a typed error that names it, and the cluster carries on."""

import threading

import pytest

import treadle
from support.tasks import Keeper, echo
from treadle.exceptions import RayError, RayTaskError


@pytest.fixture(autouse=True)
def _carries_on(job):
    yield
    assert treadle.get(echo.remote("still working")) == "still working"


class Unloadable:
    def __reduce__(self):
        return int, ("cannot be loaded",)


@pytest.mark.parametrize(
    ("remote", "option", "value", "error"),
    [
        (echo, "num_cpu", 1, ValueError),
        (echo, "num_cpus", -1, ValueError),
        (echo, "num_cpus", 0.00001, ValueError),
        (echo, "num_cpus", "1", TypeError),
        (echo, "num_gpus", -1, ValueError),
        (echo, "num_returns", -1, ValueError),
        (echo, "num_returns", 1.5, TypeError),
        (echo, "max_retries", -2, ValueError),
        (echo, "max_calls", 1, ValueError),
        (echo, "max_restarts", 1, ValueError),
        (echo, "retry_exceptions", "yes", TypeError),
        (echo, "resources", ["a"], TypeError),
        (echo, "resources", {"CPU": 1}, ValueError),
        (echo, "scheduling_strategy", "NEAREST", ValueError),
        (echo, "placement_group", 1234, TypeError),
        (echo, "timeout", -1, ValueError),
        (Keeper, "max_retries", 1, ValueError),
        (Keeper, "max_restarts", -2, ValueError),
        (Keeper, "max_concurrency", -1, ValueError),
        (Keeper, "get_if_exists", True, ValueError),
        (Keeper, "name", 1, TypeError),
        (Keeper, "lifetime", "forever", ValueError),
    ],
    ids=lambda value: {id(echo): "task", id(Keeper): "actor"}.get(id(value)),
)
def test_a_wrong_option_is_refused_by_name(remote, option, value, error):
    with pytest.raises(error, match=f"(?i){option}|{value}"):
        remote.options(**{option: value}).remote(1)


@pytest.mark.differs_from_ray("Ray supports these")
@pytest.mark.parametrize(
    ("use", "name"),
    [
        (lambda: treadle.job_config.JobConfig(default_actor_lifetime="detached"), "detached"),
        (lambda: echo.options(runtime_env={"conda": "base"}).remote(1), "conda"),
    ],
    ids=["detached", "pip"],
)
def test_what_is_not_supported_is_refused_by_name(use, name):
    with pytest.raises(NotImplementedError, match=f"(?i){name}"):
        use()


@pytest.mark.parametrize(
    ("call", "error"),
    [
        pytest.param("treadle.remote(3)", TypeError, marks=pytest.mark.differs_from_ray("Ray fails an assertion")),
        ("echo(1)", TypeError),
        ("echo.remote()", TypeError),
        ("echo.remote(1, 2)", TypeError),
        ("echo.remote(other=1)", TypeError),
        ("Keeper()", TypeError),
        ("Keeper.remote().add(1)", TypeError),
        ("Keeper.remote().add.remote()", TypeError),
        ("Keeper.remote().missing", AttributeError),
        ("treadle.get(1)", ValueError),
        ("treadle.get((ref,))", ValueError),
        ("treadle.get([1])", TypeError),
        pytest.param("treadle.get(ref, timeout=-1)", ValueError, marks=pytest.mark.differs_from_ray("Ray allows it")),
        ("treadle.put(ref)", TypeError),
        ("treadle.wait(ref)", TypeError),
        ("treadle.wait([1])", TypeError),
        ("treadle.wait([ref, ref])", ValueError),
        ("treadle.wait([ref], num_returns=0)", ValueError),
        ("treadle.wait([ref], num_returns=2)", ValueError),
        ("treadle.wait([ref], timeout=-1)", ValueError),
        ("treadle.cancel(1)", TypeError),
        ("treadle.kill(ref)", ValueError),
        ("treadle.actor.exit_actor()", TypeError),
    ],
)
def test_a_wrong_call_is_refused_on_the_spot(call, error):
    with pytest.raises(error):
        eval(call, globals(), {"ref": treadle.put(1)})


def test_an_async_function_cannot_be_a_task():
    async def coroutine():
        pass

    with pytest.raises(ValueError, match="async"):
        treadle.get(treadle.remote(coroutine).remote())


@pytest.mark.parametrize("returned", [(1,), (1, 2, 3)])
def test_a_wrong_number_of_returns_fails_every_ref(returned):
    for ref in echo.options(num_returns=2).remote(returned):
        with pytest.raises(ValueError, match="num_returns"):
            treadle.get(ref)


def test_what_cannot_be_pickled_is_refused_on_the_spot():
    lock = threading.Lock()
    keeper = Keeper.remote()
    for send in (treadle.put, echo.remote, keeper.add.remote, lambda _: treadle.remote(lambda: lock).remote()):
        with pytest.raises(TypeError, match="lock"):
            send(lock)
    assert treadle.get(keeper.add.remote(1)) == 1


def test_a_result_that_cannot_be_pickled_fails_its_task():
    with pytest.raises(TypeError, match="lock") as caught:
        treadle.get(treadle.remote(lambda: threading.Lock()).remote())
    assert isinstance(caught.value, RayTaskError)


def test_a_value_that_cannot_be_unpickled_fails_its_reader():
    unloadable = Unloadable()
    for ref in (treadle.put(unloadable), echo.remote(unloadable), treadle.remote(lambda: unloadable).remote()):
        with pytest.raises((RayError, ValueError), match="cannot be loaded"):
            treadle.get(ref)
