"""A finalizer or a signal handler may call Treadle at any moment, and threads may meet its first imports together.

Most of these run in a new process, because what they test happens only once in a process, or would hang it.
"""

import asyncio
import concurrent.futures
import gc
import pathlib
import signal
import subprocess
import sys
import textwrap
import threading
import weakref
from unittest.mock import Mock

import numpy as np
import pytest

import treadle
from support import MIB, eventually
from support.tasks import Keeper, after, echo

pytestmark = [pytest.mark.usefixtures("job"), pytest.mark.treadle_only("Ray makes no such promise")]

PRELUDE = """
import concurrent.futures, dataclasses, gc, itertools, os, signal, sys, threading, time
import treadle

class Garbage:
    def __init__(self, finalize):
        self.finalize, self.cycle = finalize, self

    def __del__(self):
        self.finalize()

def interrupted_at_each_step(call, interrupt, within="/treadle/"):
    # Yields what `call` returns. Each time, `interrupt` runs one step later, as a signal handler could.
    for step in itertools.count():
        steps = itertools.count()

        def on_event(frame, event, _):
            if event in ("call", "c_return") and within in frame.f_code.co_filename and next(steps) == step:
                interrupt()

        sys.setprofile(on_event)
        try:
            result = call()
        finally:
            sys.setprofile(None)
        if next(steps) <= step:
            return
        yield result

def on_another_thread(call):
    with concurrent.futures.ThreadPoolExecutor(1) as threads:
        return threads.submit(call).result()

treadle.init(sys.argv[1], log_to_driver=False)
echo = treadle.remote(lambda value=None: value)
treadle.get(echo.remote())
"""


@pytest.fixture
def run(shared_cluster):
    def run(program):
        command = [sys.executable, "-c", PRELUDE + textwrap.dedent(program), shared_cluster.address]
        done = subprocess.run(command, timeout=60, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return done

    return run


@pytest.mark.parametrize("allocations", [1, 20, 700])
def test_a_finalizer_may_pickle_during_the_first_pickle(run, allocations):
    done = run(f"""
        Message = dataclasses.make_dataclass("Message", ["text"])
        sent = []
        gc.collect()
        Garbage(lambda: sent.append(echo.remote(Message("closed")).future()))
        gc.set_threshold({allocations})
        assert treadle.get(treadle.put(Message("hello"))).text == "hello"
        gc.collect()
        assert sent[0].result().text == "closed"
    """)
    assert not done.stderr


@pytest.mark.parametrize(
    ("library", "making"),
    [("numpy", "arange(3)"), ("pandas", "Series([1])"), ("pyarrow", "table({'a': [1]})")]
    + [("polars", f"{kind}([1])") for kind in ("Series", "DataFrame")],
)
@pytest.mark.parametrize(("nesting", "imported"), [("{}", "itself"), ("[{}]", "itself"), ("{}", "numpy")])
def test_a_signal_handler_may_read_a_value_while_its_library_is_first_imported(run, library, making, nesting, imported):
    value = nesting.format(f"__import__('{library}').{making}")
    interrupted, first = ("numpy", "import numpy") if imported == "numpy" else (library, "")
    run(f"""
        ref, handled = treadle.remote(lambda: {value}).remote(), []
        treadle.wait([ref])

        def show(*_):
            handled.append(True)
            try:
                treadle.get(ref)
            except treadle.exceptions.RaySystemError as error:
                assert "interrupted the import" in str(error)

        def interrupt(event, arguments):
            if event == "import" and arguments[0].startswith("{interrupted}.") and not handled:
                signal.raise_signal(signal.SIGALRM)

        signal.signal(signal.SIGALRM, show)
        sys.addaudithook(interrupt)
        {first}
        assert len(treadle.get(ref)) and handled and len(treadle.get(ref))
    """)


def test_a_finalizer_may_use_an_executor_during_a_submit(run):
    run("""
        executor, cleaned = treadle.Executor(), []
        for number in range(500):
            Garbage(lambda: cleaned.append(executor.submit(abs, -1)))
            executor.submit(abs, number)
        while len(cleaned) < 500:  # `collect` returns at once while another thread is running finalizers.
            gc.collect()

        class Closing:
            def __reduce__(self):
                executor.shutdown()
                return int, ()

        assert executor.submit(abs, Closing()).result() == 0
        assert [future.result(0) for future in cleaned] == [1] * 500
    """)


def test_each_item_of_a_generator_goes_to_one_reader_however_they_interleave(run):
    run("""
        items, read = treadle.remote(lambda: (yield from range(200))).remote(), []
        take = lambda: read.append(next(items))
        assert len(list(interrupted_at_each_step(take, lambda: (take(), items.next_ready())))) > 3
        assert sorted(treadle.get([*read, *items])) == list(range(200))
    """)


def test_a_finalizer_may_use_a_pool_in_the_middle_of_a_map(run):
    run("""
        from treadle.util.multiprocessing import Pool
        pool, extra = Pool(2), []

        def use():
            extra.append(pool.apply_async(abs, [-1]))
            try:
                extra[-1].wait()
            except treadle.exceptions.RaySystemError as error:
                assert "would wait for ever" in str(error)

        for result in interrupted_at_each_step(lambda: pool.map_async(abs, [-1, -2, -3], 1), use, "/multiprocessing/"):
            assert result.get(20) == [1, 2, 3]
        pool.close()
        pool.join()
        assert {result.get(0) for result in extra} == {1}
    """)


def test_a_signal_handler_may_end_a_pool_while_it_sends_a_call(run):
    run("""
        from treadle.util.multiprocessing import Pool
        pool = Pool(1)

        class Ending:
            def __reduce__(self):
                pool.terminate()
                pool.join()
                return int, ()

        result = pool.apply_async(abs, [Ending()])
        pool.join()
        assert not result.successful()
    """)


def test_a_finalizer_may_wait_for_another_thread_that_calls_an_actor_with_a_limit(run):
    run("""
        actor = treadle.remote(max_pending_calls=5)(type("Idle", (), {})).remote()
        call = lambda value=None: actor.__ray_call__.remote(lambda *_: 1, value)

        class Waiting:
            def __reduce__(self):
                on_another_thread(call)
                return int, ()

        assert treadle.get(call(Waiting())) == 1
    """)


def test_a_finalizer_may_wait_for_another_thread_while_a_result_with_a_set_is_pickled(run):
    run("""
        from treadle._serialization.pickling import pickle_parts
        pickle_set = lambda: pickle_parts({object(), object()}, None, "result")
        assert all(interrupted_at_each_step(pickle_set, lambda: on_another_thread(pickle_set), "/sets.py"))
    """)


@pytest.mark.parametrize("caller", ["another thread", "a finalizer"])
def test_a_call_in_the_middle_of_init_never_starts_a_worker_without_the_jobs_code(run, tmp_path, caller):
    (tmp_path / "shipped.py").write_text("")
    run(f"""
        treadle.shutdown()
        has_code = treadle.remote(lambda: os.path.exists("shipped.py"))
        set_job_setup, threads = treadle._native.set_job_setup, concurrent.futures.ThreadPoolExecutor(1)
        answers = []

        def ask():
            try:
                return treadle.get(has_code.remote())
            except treadle.exceptions.RaySystemError as error:
                return {caller == "a finalizer"} and "interrupted init" in str(error)

        def interrupted(setup):
            if {caller == "a finalizer"}:
                answers.append(threads.submit(bool, ask()))
            else:
                answers.append(threads.submit(ask))
                concurrent.futures.wait(answers, 1)
            set_job_setup(setup)

        treadle._native.set_job_setup = interrupted
        treadle.init(sys.argv[1], runtime_env={{"working_dir": "{tmp_path}"}})
        assert answers[0].result() and treadle.get(has_code.remote())
    """)


def test_a_finalizer_may_wait_for_a_future_on_any_thread(run):
    run("""
        def slow():
            time.sleep(0.2)
            return [0] * 500

        def wait_for_new():
            assert not concurrent.futures.wait([echo.remote().future()]).not_done

        echo.remote().future().result()
        for finalize in (wait_for_new, lambda: [future.result() for future in futures]):
            for allocations in (1, 10, 100, 700):
                futures = [ref.future() for ref in treadle.remote(num_returns=500)(slow).remote()]
                gc.collect()
                finalized = []
                Garbage(lambda: finalized.append(finalize()))
                gc.set_threshold(allocations)
                while not futures[-1].done():
                    time.sleep(0.05)
                while not finalized:
                    gc.collect()
                    time.sleep(0.01)
                assert not concurrent.futures.wait(futures).not_done
    """)


def test_a_finalizer_may_wait_for_the_future_that_its_thread_is_settling(gate, monkeypatch):
    set_result, interruptions, seen = concurrent.futures.Future.set_result, [lambda: future.result(30)], []

    def interrupted(self, value):
        if self is future and interruptions:
            seen.append(interruptions.pop()())
        set_result(self, value)

    future = after.remote(gate, 1).future()
    monkeypatch.setattr(concurrent.futures.Future, "set_result", interrupted)
    gate.open()
    eventually(lambda: seen == [1])


@pytest.mark.parametrize("caller", ["a finalizer", "a signal handler"])
def test_a_worker_may_wait_for_a_task_between_two_of_its_own(log, caller):
    captured, thresholds = treadle.put(None), gc.get_threshold()

    class Resource:
        def __del__(self):
            gc.set_threshold(*thresholds)
            log.add(treadle.get(echo.options(resources={"a": 1}).remote("released")))

    @treadle.remote(resources={"a": 1})
    def work():
        if caller == "a finalizer":
            # The worker's next collection is in its own code, as it looks through a function that has captured a ref.
            resource = Resource()
            resource.cycle = resource, captured
            gc.set_threshold(1)
        else:
            signal.signal(signal.SIGALRM, lambda *_: Resource())
            signal.setitimer(signal.ITIMER_REAL, 0.3)

    treadle.get(work.remote())
    assert log.wait_for(1) == ["released"]


def test_threads_may_meet_a_library_at_the_same_moment():
    @treadle.remote(max_concurrency=4)
    class Measurer:
        def size(self, value):
            return len(value)

    array = np.arange(5)
    for _ in range(10):
        actor = Measurer.remote()
        assert treadle.get([actor.size.remote(value) for value in [array, {"a": array}] * 2]) == [5, 1, 5, 1]


def test_a_daemon_thread_that_is_waiting_does_not_abort_a_driver_that_ends(run):
    for _ in range(10):
        run("""
            ref = treadle.remote(num_cpus=0)(lambda: time.sleep(100)).remote()

            class SlowImports:
                def find_spec(*_):
                    while threading.current_thread().daemon:
                        time.sleep(0.0001)

            def watch():
                try:
                    treadle.get(ref)
                except Exception:
                    pass

            sys.meta_path.insert(0, SlowImports)
            threading.Thread(target=watch, daemon=True).start()
            time.sleep(0.1)
        """)


def test_futures_get_their_values_after_a_time_when_no_thread_could_be_started(gate, monkeypatch):
    futures = [after.remote(gate, 1).future()]
    with monkeypatch.context() as patch:
        patch.setattr(threading.Thread, "start", start := Mock(side_effect=RuntimeError("can't start new thread")))
        futures += [echo.remote(after.remote(gate, 1)).future()]
        gate.open()
        eventually(lambda: start.called)
    assert [future.result(30) for future in [*futures, echo.remote(1).future()]] == [1, 1, 1]


def _raise(kind):
    raise kind


class Unreadable:
    def __init__(self, kind):
        self.kind = kind

    def __reduce__(self):
        return _raise, (self.kind,)


@pytest.mark.parametrize("kind", [SystemExit, KeyboardInterrupt, StopIteration, asyncio.CancelledError])
def test_a_future_fails_whatever_its_value_raises_as_it_is_unpickled(gate, kind):
    @treadle.remote
    def make():
        gate.hold()
        return Unreadable(kind)

    async def main():
        futures = (ref := make.remote()).future(), ref.as_future()
        gate.open()
        assert isinstance(futures[0].exception(30), kind)
        with pytest.raises(treadle.exceptions.RaySystemError):
            await asyncio.wait_for(futures[1], 30)

    asyncio.run(main())


def test_a_future_that_was_given_up_is_not_kept_until_its_ref_is_ready(gate):
    ref = after.remote(gate, 1)

    async def give_up():
        future = ref.as_future()
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(future, 0.001)
        return weakref.ref(future)

    cancelled, kept = ref.future(), ref.future()
    cancelled.cancel()
    given_up = [asyncio.run(give_up()), weakref.ref(cancelled)]
    del cancelled
    gc.collect()
    assert [future() for future in given_up] == [None, None]
    gate.open()
    assert kept.result(30) == 1


def test_a_driver_whose_standard_error_is_blocked_goes_on_working(run):
    run("""
        import contextlib
        original, (unread, pipe) = os.dup(2), os.pipe()
        os.set_blocking(pipe, False)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(pipe, bytes(4096))
        os.set_blocking(pipe, True)
        os.dup2(pipe, 2)
        unschedulable = echo.options(resources={"absent": 1}).remote()
        until = time.monotonic() + 4  # The warning comes within this time.
        while time.monotonic() < until:
            assert treadle.get(echo.remote(1)) == 1
            time.sleep(0.05)
        written = b""
        while b"absent" not in written:
            written += os.read(unread, 1 << 16)
        os.dup2(original, 2)
    """)


@pytest.mark.disruptive
def test_an_actor_that_keeps_very_many_views_of_one_array_gets_an_error_and_lives():
    limit = int(pathlib.Path("/proc/sys/vm/max_map_count").read_text())
    if limit > 70_000:
        pytest.skip("the kernel allows more mappings than this test can make in time")
    keeper, table = Keeper.remote(), treadle.put(np.ones(MIB, np.uint8))

    def keep_views(items):
        with pytest.raises(treadle.exceptions.OutOfMemoryError, match="max_map_count"):
            for _ in range(70_000):
                items.append(treadle.get(table)[:4])
        return len(items)

    assert treadle.get(keeper.call.remote(keep_views)) > limit // 2
    keeper.clear.remote()
    assert treadle.get(keeper.call.remote(lambda _: treadle.get(table).sum())) == MIB
