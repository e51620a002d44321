"""When a task runs again, and when its worker is replaced."""

import os
import signal
import sys
from collections import Counter

import pytest

import treadle
from support import eventually
from support.processes import is_gone
from support.tasks import Boom, Keeper, after, echo, on
from treadle.exceptions import WorkerCrashedError

pytestmark = pytest.mark.usefixtures("job")


@treadle.remote
def flaky(log, failures, go_wrong):
    if (run := log.add()) <= failures:
        go_wrong()
    return run


def crash():
    os._exit(1)


def boom():
    raise Boom


@pytest.mark.parametrize(
    "die", [crash, lambda: sys.exit(0), lambda: os.kill(os.getpid(), signal.SIGKILL)], ids=["_exit", "exit", "killed"]
)
def test_a_worker_that_ends_mid_task_gives_a_typed_error(log, die):
    with pytest.raises(WorkerCrashedError):
        treadle.get(flaky.options(max_retries=0).remote(log, 1, die))
    assert len(log.lines()) == 1
    assert treadle.get(echo.remote(1)) == 1


@pytest.mark.parametrize(("options", "runs"), [({}, 4), ({"max_retries": 1}, 2)])
def test_a_crash_is_retried_max_retries_times(log, options, runs):
    with pytest.raises(WorkerCrashedError):
        treadle.get(flaky.options(**options).remote(log, 100, crash))
    assert len(log.lines()) == runs


@pytest.mark.treadle_only("Ray does not batch tasks")
def test_the_retries_of_a_brief_task_are_all_counted(log):
    @treadle.remote(max_retries=3, resources={"a": 100})
    def work(path=None):
        if path:
            with open(path, "a") as file:
                file.write("crash\n")
            os._exit(1)

    treadle.get([work.remote() for _ in range(3000)])
    refs = [work.remote(str(log.path) if index == 500 else None) for index in range(50_000)]
    treadle.wait(refs, num_returns=len(refs))
    assert len(log.lines()) == 4


@pytest.mark.treadle_only("Ray does not batch tasks")
def test_a_brief_task_that_crashes_amid_a_batch_spends_a_retry(tmp_path):
    @treadle.remote(max_retries=1, resources={"a": 100})
    def work(path=None):
        if path:
            with open(path, "a") as file:
                file.write("x")
            os._exit(1)

    for runs in (tmp_path / str(nth) for nth in range(4)):
        treadle.get([work.remote() for _ in range(3000)])
        refs = [work.remote(str(runs) if index == 500 else None) for index in range(3000)]
        with pytest.raises(WorkerCrashedError):
            treadle.get(refs.pop(500))
        assert (treadle.get(refs), runs.read_text()) == ([None] * 2999, "xx")


@pytest.mark.treadle_only("Ray does not batch tasks")
def test_a_brief_task_that_keeps_crashing_costs_its_neighbours_one_run_at_most(tmp_path):
    [cpus] = [node["Resources"]["CPU"] for node in treadle.nodes() if "a" in node["Resources"]]

    @treadle.remote(max_retries=-1, num_cpus=cpus, resources={"a": 100})
    def work(path=None, index=None):
        if path:
            file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
            os.write(file, b"%d " % index)
            os.close(file)
        if index == 500:
            os._exit(1)

    for runs in (tmp_path / str(nth) for nth in range(3)):
        treadle.get([work.remote() for _ in range(3000)])
        refs = [work.remote(str(runs), index) for index in range(600)]
        crashing = refs.pop(500)
        treadle.wait(refs, num_returns=len(refs), timeout=60)
        treadle.cancel(crashing)
        treadle.wait([crashing])
        counts = Counter(map(int, runs.read_text().split()))
        assert {counts[index] for index in range(600) if index != 500} <= {1, 2}


def test_retries_may_be_unlimited(log):
    assert treadle.get(flaky.options(max_retries=-1).remote(log, 6, crash)) == 7


def test_a_crash_costs_the_tasks_queued_behind_it_nothing(log):
    crashing = on("a", flaky, num_cpus=2, max_retries=0).remote(log, 1, crash)
    behind = [on("a", echo, num_cpus=2, max_retries=0).remote(number) for number in range(20)]
    assert treadle.get(behind) == list(range(20))
    with pytest.raises(WorkerCrashedError):
        treadle.get(crashing)


def test_a_retry_still_has_inputs_that_the_caller_dropped(gate):
    ref = after.remote(gate, treadle.put("input" * 100_000))
    os.kill(gate.wait_for(1)[0], signal.SIGKILL)
    gate.wait_for(2)
    gate.open()
    assert treadle.get(ref) == "input" * 100_000


@pytest.mark.parametrize(("retry_exceptions", "runs"), [(False, 1), (True, 3), ([Boom], 3), ([KeyError], 1)])
def test_an_exception_is_retried_only_if_asked(log, retry_exceptions, runs):
    with pytest.raises(Boom):
        treadle.get(flaky.options(max_retries=2, retry_exceptions=retry_exceptions).remote(log, 100, boom))
    assert len(log.lines()) == runs


def test_dependents_see_only_the_attempt_that_succeeded(log):
    assert treadle.get(echo.remote(flaky.options(retry_exceptions=True).remote(log, 2, boom))) == 3


@pytest.mark.parametrize("max_calls", [1, 2])
def test_max_calls_retires_the_worker(max_calls):
    pid = treadle.remote(max_calls=max_calls, resources={"a": 100})(lambda: os.getpid())
    pids = treadle.get([pid.remote() for _ in range(6)])
    assert max(map(pids.count, pids)) <= max_calls
    if max_calls == 1:
        eventually(lambda: all(map(is_gone, pids)))


@pytest.mark.differs_from_ray("Ray ends the worker, and its objects with it")
def test_a_worker_retired_by_max_calls_still_serves_what_it_owns(gate):
    [inner] = treadle.get(treadle.remote(max_calls=1)(lambda: [after.remote(gate, "kept")]).remote())
    gate.wait_for()
    gate.open()
    assert treadle.get(inner) == "kept"


def test_an_exception_is_retried_after_a_pause_during_which_the_actor_takes_other_calls(log):
    def fail_until_repaired(items):
        log.add()
        assert items

    keeper = Keeper.remote()
    ref = keeper.call.options(retry_exceptions=True, max_task_retries=5).remote(fail_until_repaired)
    log.wait_for(1)
    treadle.get(keeper.add.remote("repair"))
    treadle.get(ref)
