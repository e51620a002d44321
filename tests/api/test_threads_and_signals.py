"""The API under threads, Ctrl-C and fork."""

import multiprocessing
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

import treadle
from support import KIB, eventually
from support.processes import driver
from support.tasks import Keeper, after, echo

pytestmark = pytest.mark.usefixtures("job")


def use_from_many_threads():
    keeper = Keeper.remote()

    def work(thread):
        for step in range(30):
            value = os.urandom(step * 8 * KIB)
            ref = echo.remote(treadle.put(value))
            keeper.add.remote((thread, step))
            assert treadle.wait([ref]) == ([ref], [])
            assert treadle.get(ref) == value

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(work, range(12)))
    calls = treadle.get(keeper.all.remote())
    assert sorted(calls, key=lambda call: call[0]) == [(thread, step) for thread in range(12) for step in range(30)]


def test_many_threads_of_a_driver_call_at_once():
    use_from_many_threads()


def test_many_threads_of_a_task_call_at_once():
    treadle.get(treadle.remote(use_from_many_threads).remote())


def test_threads_blocked_on_one_ref_hold_up_nobody_and_all_wake(gate):
    ref = after.remote(gate, 1)
    with ThreadPoolExecutor(16) as pool:
        readers = [pool.submit(treadle.get, ref) for _ in range(16)]
        assert treadle.get(echo.remote(2)) == 2
        gate.open()
        assert [reader.result() for reader in readers] == [1] * 16


@pytest.mark.parametrize(
    "call",
    [
        "treadle.get(never)",
        "treadle.get([never], timeout=3600)",
        "treadle.wait([never])",
        "never.future().result()",
        "next(stream.remote(never))",
        pytest.param("next(treadle.as_completed([never]))", marks=pytest.mark.treadle_only("as_completed")),
    ],
)
def test_ctrl_c_interrupts_a_blocking_call_and_the_job_carries_on(shared_cluster, call):
    program = f"""
        import signal, time
        signal.signal(signal.SIGINT, signal.default_int_handler)
        treadle.init(address={shared_cluster.address!r})
        never = treadle.remote(lambda: time.sleep(3600)).remote()
        stream = treadle.remote(lambda _: (yield))
        try:
            say("blocking")
            {call}
        except KeyboardInterrupt:
            say(treadle.get(treadle.remote(lambda: "carried on").remote()))
    """
    with driver(program) as other:
        assert other.hear() == "blocking"
        eventually(lambda: psutil.Process(other.process.pid).status() == psutil.STATUS_SLEEPING)
        other.process.send_signal(signal.SIGINT)
        assert other.hear() == "carried on"


def test_a_task_may_fork():
    @treadle.remote
    def with_pool():
        with multiprocessing.get_context("fork").Pool(2) as pool:
            return pool.map(abs, [-1, -2]), treadle.get(echo.remote(3))

    assert treadle.get(with_pool.remote()) == ([1, 2], 3)


@pytest.mark.differs_from_ray("a forked child of a Ray driver shares its connections, and may hang or end the job")
def test_a_forked_child_is_refused_and_its_exit_leaves_the_job_alone(shared_cluster):
    program = f"""
        import os, sys
        treadle.init(address={shared_cluster.address!r})
        ref = treadle.put(bytes(2_000_000))
        if os.fork() == 0:
            try:
                treadle.get(ref)
            except treadle.exceptions.RayError as error:
                say(error)
            del ref
            sys.exit()
        os.wait()
        say(treadle.get(treadle.remote(lambda value: len(value)).remote(ref)))
    """
    with driver(program) as other:
        assert "fork" in other.hear()
        assert other.hear() == "2000000"


@pytest.mark.treadle_only("it is our extension that the interpreter unwinds")
@pytest.mark.parametrize("work", ["treadle.get(failed)", "treadle.get(slow)", "treadle.put(Slow())"])
def test_a_program_exits_cleanly_while_its_daemon_threads_are_at_work(shared_cluster, work):
    program = f"""
        import contextlib, threading, time, treadle

        class Slow:
            def __reduce__(self):
                time.sleep(0.001)
                return time.sleep, (0.001,)

        def keep_at_it():
            while True:
                with contextlib.suppress(Exception):
                    {work}

        treadle.init(address="{shared_cluster.address}")
        failed, slow = treadle.remote(lambda: 1 / 0).remote(), treadle.put(Slow())
        for _ in range(4):
            threading.Thread(target=keep_at_it, daemon=True).start()
        time.sleep(0.2)
    """
    with driver(program) as started:
        assert started.process.wait(60) == 0
