"""What counts on the ways of the standard executors gets them from Treadle's too."""

import sys

import dask
import joblib
import pytest

import treadle
from support import ON_RAY, eventually

if ON_RAY:
    pytest.skip("treadle_only: Ray has no executor", allow_module_level=True)

from support.tasks import Boom
from treadle import _executor
from treadle.util.dask import get
from treadle.util.joblib import register_treadle

pytestmark = pytest.mark.usefixtures("job")


@pytest.mark.parametrize("ending", ["an error", "a break"])
def test_a_map_that_ends_early_lets_started_calls_finish_and_cancels_the_rest(gate, log, ending):
    def call(number):
        if number == 0 and ending == "an error":
            raise Boom("bang")
        if number:
            gate.hold()
            log.add()

    with treadle.Executor() as executor:
        slots = executor._max_workers
        try:
            results = executor.map(call, range(slots + 10))
            gate.wait_for(slots)
            if ending == "an error":
                with pytest.raises(Boom):
                    next(results)
            else:
                next(results)
                results.close()
            eventually(lambda: list(_executor._unfinished.copy().values()).count(executor) <= slots)
        finally:
            gate.open()
    assert len(log.lines()) == slots


@pytest.mark.parametrize("library", ["executor", "joblib", "dask"])
def test_a_call_that_exits_runs_once_and_its_caller_gets_the_exit(log, library):
    def tool():
        log.add()
        sys.exit(3)

    def run():
        if library == "executor":
            treadle.Executor().submit(tool).result()
        elif library == "joblib":
            register_treadle()
            joblib.Parallel(2, backend="treadle")([joblib.delayed(tool)()])
        else:
            dask.delayed(tool)().compute(scheduler=get)

    with pytest.raises(SystemExit) as raised:
        run()
    assert (raised.value.code, len(log.lines())) == (3, 1)


def test_a_shutdown_that_cancels_futures_lets_started_calls_finish(gate):
    with treadle.Executor() as executor:
        try:
            started = [executor.submit(gate.hold) for _ in range(executor._max_workers)]
            gate.wait_for(len(started))
            others = [executor.submit(gate.hold) for _ in range(10)]
            executor.shutdown(wait=False, cancel_futures=True)
            assert all(future.cancelled() for future in others)
        finally:
            gate.open()
    assert [future.exception(timeout=0) for future in started] == [None] * len(started)
