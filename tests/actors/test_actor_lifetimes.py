"""How actors end, and how they come back."""

import asyncio
import contextlib
import os
import signal
import sys
import threading
import time

import pytest

import treadle
from support import eventually
from support.processes import is_gone
from support.tasks import Boom, Keeper, after, echo, fail, on, stays_pending
from treadle.exceptions import ActorDiedError, RayActorError

pytestmark = pytest.mark.usefixtures("job")


def assert_dead(keeper):
    with pytest.raises(ActorDiedError):
        treadle.get(keeper.pid.remote())


def pid_once_back(keeper, old_pid):
    def ask():
        try:
            return (pid := treadle.get(keeper.pid.remote())) != old_pid and pid
        except RayActorError:
            return None

    return eventually(ask)


def test_an_actor_ends_when_its_last_handle_goes():
    keeper = Keeper.remote()
    pid = treadle.get(keeper.pid.remote())
    del keeper
    eventually(lambda: is_gone(pid))


def test_queued_calls_finish_after_the_last_handle_goes(gate):
    keeper = Keeper.remote()
    refs = [keeper.hold.remote(gate), keeper.add.remote(after.remote(gate)), keeper.pid.remote()]
    del keeper
    assert stays_pending(*refs)
    gate.open()
    _, count, pid = treadle.get(refs)
    assert count == 1
    eventually(lambda: is_gone(pid))


def test_a_borrowed_handle_keeps_an_actor_alive():
    holder = on("c", Keeper).remote()
    treadle.get(holder.add.remote(on("b", Keeper).remote()))
    pid = treadle.get(holder.call.remote(lambda items: treadle.get(items[0].pid.remote())))
    treadle.get(holder.clear.remote())
    eventually(lambda: is_gone(pid))


def test_an_actor_ends_with_its_creator():
    creator = on("a", Keeper).remote()
    keeper = treadle.get(creator.call.remote(lambda _: on("b", Keeper).remote()))
    pid = treadle.get(keeper.pid.remote())
    treadle.kill(creator)
    eventually(lambda: is_gone(pid))
    with pytest.raises(RayActorError):
        treadle.get(keeper.pid.remote())


def test_kill_fails_running_queued_and_later_calls_but_keeps_earlier_results(gate):
    keeper = Keeper.options(max_restarts=-1).remote(bytes(2_000_000))
    earlier, running, queued = keeper.all.remote(), keeper.hold.remote(gate), keeper.pid.remote()
    treadle.wait([earlier], fetch_local=False)
    [pid] = gate.wait_for()
    treadle.kill(keeper)
    for ref in (running, queued):
        with pytest.raises(RayActorError):
            treadle.get(ref)
    assert_dead(keeper)
    eventually(lambda: is_gone(pid))
    assert treadle.get(earlier) == [bytes(2_000_000)]


def test_a_borrower_may_kill():
    keeper = on("a", Keeper).remote()
    pid = treadle.get(keeper.pid.remote())
    treadle.get(on("b", treadle.remote(lambda handle: treadle.kill(handle))).remote(keeper))
    eventually(lambda: is_gone(pid))
    assert_dead(keeper)


def test_an_actor_can_be_killed_before_it_has_started():
    keeper = Keeper.options(resources={"unheard of": 1}).remote()
    ref = keeper.pid.remote()
    treadle.kill(keeper)
    with pytest.raises(ActorDiedError):
        treadle.get(ref)


@pytest.mark.parametrize(
    "leave",
    [
        lambda keeper: keeper.call.remote(lambda _: treadle.actor.exit_actor()),
        lambda keeper: keeper.__ray_terminate__.remote(),
    ],
    ids=["exit_actor", "terminate"],
)
def test_an_actor_that_exits_finishes_earlier_calls_and_is_not_restarted(leave):
    keeper = Keeper.options(max_restarts=-1).remote()
    earlier = keeper.pid.remote()
    leave(keeper)
    assert_dead(keeper)
    eventually(lambda: is_gone(treadle.get(earlier)))


@treadle.remote(max_restarts=-1)
class Leaver:
    async def pid(self):
        return os.getpid()

    async def leave(self):
        treadle.actor.exit_actor()

    async def in_a_group(self):
        async with asyncio.TaskGroup() as group:
            group.create_task(self.leave())

    async def in_the_background(self):
        self.task = asyncio.create_task(self.leave())

    async def later(self):
        asyncio.get_running_loop().call_later(0.1, treadle.actor.exit_actor)


@pytest.mark.parametrize(
    "method",
    ["leave", pytest.param("in_a_group", marks=pytest.mark.differs_from_ray("Ray fails that call with the group"))],
)
def test_an_async_actor_can_exit(method):
    leaver = Leaver.remote()
    with pytest.raises(ActorDiedError):
        treadle.get(getattr(leaver, method).remote())
    assert_dead(leaver)


@pytest.mark.parametrize("method", ["in_the_background", "later"])
def test_an_async_actor_can_exit_between_calls(method):
    leaver = Leaver.remote()
    pid = treadle.get(leaver.pid.remote())
    getattr(leaver, method).remote()
    eventually(lambda: is_gone(pid))
    assert_dead(leaver)


@pytest.mark.parametrize("way", ["from a thread", "caught"])
def test_an_actor_exits_though_no_call_raises(way):
    def leave(_):
        if way == "from a thread":
            threading.Timer(0.1, treadle.actor.exit_actor).start()
        else:
            with contextlib.suppress(BaseException):
                treadle.actor.exit_actor()

    keeper = Keeper.options(max_restarts=-1).remote()
    pid = treadle.get(keeper.pid.remote())
    keeper.call.remote(leave)
    eventually(lambda: is_gone(pid))
    assert_dead(keeper)


def test_an_actor_can_exit_in_its_constructor():
    @treadle.remote(max_restarts=-1)
    class Brief:
        def __init__(self):
            treadle.actor.exit_actor()

        def pid(self):
            return os.getpid()

    assert_dead(Brief.remote())


def test_a_constructor_that_raises_fails_every_call_with_its_traceback(log):
    @treadle.remote(max_restarts=3)
    class Broken:
        def __init__(self):
            log.add()
            raise Boom("no such model")

        def method(self):
            pass

    broken = Broken.remote()
    borrowed = treadle.remote(lambda: treadle.get(broken.method.remote())).remote()
    for ref in (broken.method.remote(), borrowed):
        with pytest.raises(RayActorError, match="no such model"):
            treadle.get(ref)
    assert len(log.lines()) == 1


@pytest.mark.differs_from_ray("Ray takes the constructor to have succeeded")
def test_an_async_actors_constructor_fails_even_with_an_exception_that_is_false():
    class Complaints(Exception):
        def __len__(self):
            return 0

    @treadle.remote
    class Broken:
        def __init__(self):
            raise Complaints

        async def pid(self):
            pass

    assert_dead(Broken.remote())


@pytest.mark.parametrize("is_async", [False, pytest.param(True, marks=pytest.mark.differs_from_ray("never awaited"))])
def test_an_actor_that_ends_in_good_order_cleans_up(log, is_async):
    class Plain:
        def __ray_shutdown__(self):
            log.add("cleaned up")

    class Async:
        async def __ray_shutdown__(self):
            await asyncio.sleep(0)
            log.add("cleaned up")

    treadle.get(treadle.remote(Async if is_async else Plain).remote().__ray_ready__.remote())
    assert log.wait_for(1) == ["cleaned up"]


def test_a_failed_constructor_argument_kills_the_actor():
    assert_dead(Keeper.remote(fail.remote()))


def test_a_dead_actor_is_ready_and_fails_dependents():
    keeper = Keeper.remote()
    ref = keeper.call.remote(lambda _: os._exit(1))
    assert treadle.wait([ref]) == ([ref], [])
    with pytest.raises(RayActorError):
        treadle.get(echo.remote(ref))


def test_a_restart_runs_the_constructor_again_max_restarts_times():
    keeper = Keeper.options(max_restarts=2).remote("initial")
    pid = None
    for life in range(3):
        pid = pid_once_back(keeper, pid)
        assert treadle.get(keeper.add.remote("lost")) == 2
        assert treadle.get(
            keeper.call.remote(lambda _: treadle.get_runtime_context().was_current_actor_reconstructed)
        ) == (life > 0)
        os.kill(pid, signal.SIGKILL)
    with pytest.raises(RayActorError):
        treadle.get(keeper.pid.remote())


@pytest.mark.differs_from_ray("Ray frees them, and the restart fails")
def test_a_restart_still_has_constructor_arguments_that_the_creator_dropped():
    keeper = Keeper.options(max_restarts=1).remote(treadle.put("initial" * 100_000))
    pid = treadle.get(keeper.pid.remote())
    os.kill(pid, signal.SIGKILL)
    pid_once_back(keeper, pid)
    assert treadle.get(keeper.all.remote()) == ["initial" * 100_000]


def test_kill_restarts_an_actor_that_is_stuck_in_its_constructor(gate):
    @treadle.remote(max_restarts=1)
    class StuckOnce:
        def __init__(self):
            self.alone = all(map(is_gone, gate.arrivals()))
            if not gate.arrivals():
                gate.hold()

        def started_alone(self):
            return self.alone

    actor = StuckOnce.remote()
    gate.wait_for()
    treadle.kill(actor, no_restart=False)
    assert treadle.get(actor.started_alone.remote(), timeout=30)


def test_kill_may_allow_a_restart():
    keeper = Keeper.options(max_restarts=1).remote()
    pid = treadle.get(keeper.pid.remote())
    treadle.kill(keeper, no_restart=False)
    pid_once_back(keeper, pid)


def test_sys_exit_loses_no_call_that_had_finished():
    @treadle.remote
    class Quitter:
        def count(self, number):
            return sys.exit(3) if number == 300 else number

    for _ in range(5):
        quitter = Quitter.remote()
        treadle.get([quitter.count.remote(0) for _ in range(100)])
        refs = [quitter.count.remote(number) for number in range(600)]
        assert treadle.get(refs[:300]) == list(range(300))


def test_a_call_runs_at_most_once_by_default(gate):
    keeper = Keeper.options(max_restarts=1).remote()
    ref = keeper.hold.remote(gate)
    [pid] = gate.wait_for()
    os.kill(pid, signal.SIGKILL)
    with pytest.raises(RayActorError):
        treadle.get(ref)
    pid_once_back(keeper, pid)
    assert gate.arrivals() == [pid]


def test_max_task_retries_runs_calls_again_on_the_restarted_actor(gate):
    keeper = on("b", Keeper, max_restarts=1, max_task_retries=-1).remote()
    borrowed = on("c", treadle.remote(lambda: treadle.get(keeper.hold.remote(gate)))).remote()
    [pid] = gate.wait_for()
    queued = [keeper.add.remote(number) for number in range(5)]
    os.kill(pid, signal.SIGKILL)
    gate.open()
    treadle.get(borrowed)
    assert sorted(treadle.get(queued)) == [1, 2, 3, 4, 5]
    assert len(set(gate.arrivals())) == 2


def test_a_method_may_retry_exceptions_and_a_call_overrides_how_often(log):
    @treadle.remote(max_task_retries=5)
    class Flaky:
        @treadle.method(max_task_retries=2, retry_exceptions=True)
        def fail(self, label):
            log.add(label)
            raise Boom

    flaky = Flaky.remote()
    for label, method in (("method", flaky.fail), ("call", flaky.fail.options(max_task_retries=1))):
        with pytest.raises(Boom):
            treadle.get(method.remote(label))
    assert log.lines() == ["method"] * 3 + ["call"] * 2


@pytest.mark.differs_from_ray("Ray pins for good whatever a function captured")
def test_a_handle_that_a_function_captured_goes_with_the_function():
    def pid_through_a_task(keeper):
        return treadle.get(treadle.remote(lambda: treadle.get(keeper.pid.remote())).remote())

    pid = pid_through_a_task(Keeper.remote())
    eventually(lambda: is_gone(pid))


@pytest.mark.parametrize("end", [treadle.kill, lambda _: treadle.shutdown()], ids=["kill", "end of the job"])
def test_a_process_that_an_actor_started_ends_with_the_actor(end):
    keeper = Keeper.remote()
    child = treadle.get(keeper.call.remote(lambda _: os.posix_spawnp("sleep", ["sleep", "600"], os.environ)))
    end(keeper)
    eventually(lambda: is_gone(child))


@pytest.mark.differs_from_ray("Ray starts a few more calls")
def test_no_queued_call_of_an_async_actor_starts_after_exit_actor(gate, log):
    @treadle.remote
    class Leaver:
        async def leave(self):
            gate.hold()
            treadle.actor.exit_actor()

        def note(self):
            log.add()

    leaver = Leaver.remote()
    refs = [leaver.leave.remote(), *(leaver.note.remote() for _ in range(50))]
    gate.wait_for()
    gate.open()
    treadle.wait(refs, num_returns=len(refs))
    assert log.lines() == []


@pytest.mark.differs_from_ray("Ray fails the call with ActorUnavailableError")
def test_a_call_waits_for_a_restart_whose_constructor_is_slow(gate, log):
    @treadle.remote(max_restarts=1)
    class SlowToReturn:
        def __init__(self):
            if log.add() > 1:
                gate.hold()

    actor = SlowToReturn.remote()
    treadle.get(actor.__ray_ready__.remote())
    treadle.kill(actor, no_restart=False)
    gate.wait_for()
    ready = actor.__ray_ready__.remote()
    assert stays_pending(ready)
    gate.open()
    assert treadle.get(ready)


@pytest.mark.treadle_only("Ray ends the running calls of an actor that exits")
def test_kill_stops_the_running_call_of_an_actor_that_is_exiting(tmp_path):
    def write(_):
        while True:
            file.touch()
            time.sleep(0.1)

    actor, file = Keeper.options(max_concurrency=2).remote(), tmp_path / "file"
    running = actor.call.remote(write)
    eventually(file.exists)
    with pytest.raises(RayActorError):
        treadle.get(actor.call.remote(lambda _: treadle.actor.exit_actor()))
    with pytest.raises(RayActorError):
        treadle.get(actor.add.remote("too late"))
    treadle.kill(actor)
    killed_at = time.time()
    with pytest.raises(RayActorError):
        treadle.get(running, timeout=40)
    time.sleep(1)
    assert file.stat().st_mtime - killed_at <= 8


@pytest.mark.treadle_only("Ray's kill cuts the clean-up short")
def test_kill_spares_an_exiting_actor_whose_calls_end_soon(gate, tmp_path):
    @treadle.remote(max_concurrency=2)
    class Writer:
        def write(self):
            gate.hold()
            return 42

        def __ray_shutdown__(self):
            (tmp_path / "file").touch()

    writer = Writer.remote()
    running = writer.write.remote()
    gate.wait_for()
    treadle.wait([writer.__ray_terminate__.remote()])
    treadle.kill(writer)
    time.sleep(0.3)
    gate.open()
    assert treadle.get(running) == 42
    eventually((tmp_path / "file").exists)


@pytest.mark.treadle_only("Ray's kill cuts the clean-up short")
def test_kill_spares_the_clean_up_of_an_actor_whose_calls_have_all_ended(gate, tmp_path):
    @treadle.remote
    class Writer:
        def __ray_shutdown__(self):
            gate.hold()
            (tmp_path / "file").touch()

    writer = Writer.remote()
    treadle.wait([writer.__ray_terminate__.remote()])
    gate.wait_for()
    treadle.kill(writer)
    time.sleep(1)
    gate.open()
    eventually((tmp_path / "file").exists)
