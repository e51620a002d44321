"""The soak's two kinds of driver: one that lives for the whole soak with its actor, and many that each run one job."""

import contextlib
import faulthandler
import itertools
import posix
import signal
import threading
import time
import traceback
from collections.abc import Iterator
from typing import Any

import numpy as np

import treadle
from check import recorder
from check.soak.jobs import JOBS, CallCounter, expect, leave_work_behind, pattern
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

# A job that takes longer than this ends its driver, which prints where it hung.
TIMEOUT_S = 90
_KEPT_BYTES, _CALLS = 2 << 20, 200


def stay(address: str) -> None:
    stopping = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())
    treadle.init(address=address)
    state = _LongLivedState()
    for turn in itertools.count():
        job, began = JOBS[turn % len(JOBS)], time.monotonic()
        with _timed(f"{job.__name__}, long-lived driver"):
            job(turn)
            state.check(turn)
        if stopping.wait(min(time.monotonic() - began, 1)):
            return


def visit(address: str, turn: int) -> None:
    """Runs one job as a fresh driver. Every third such driver exits abruptly, with work under way."""
    job = JOBS[turn % len(JOBS)]
    with _timed(f"{job.__name__}, fresh driver"):
        treadle.init(address=address)
        job(turn)
    if turn % 3 == 0:
        _left = leave_work_behind(turn)
        posix._exit(0)  # `os._exit` would tell the cluster first.


class _LongLivedState:
    """An actor, an object that cannot be recomputed and a zero-copy array, which all live as long as the driver."""

    def __init__(self) -> None:
        here = NodeAffinitySchedulingStrategy(treadle.get_runtime_context().get_node_id(), soft=False)
        counter: Any = treadle.remote(CallCounter)
        self._actor = counter.options(scheduling_strategy=here).remote()
        self._ref = treadle.put(pattern(1, _KEPT_BYTES))
        self._view = treadle.get(treadle.put(pattern(2, _KEPT_BYTES)))
        self._calls = 0
        recorder.note("resident", actor=treadle.get(self._actor.pid.remote()))

    def check(self, turn: int) -> None:
        given: list[Any] = [self._ref, pattern(turn, 80 << 10), *range(_CALLS - 2)]
        _, counts, values = zip(*treadle.get([self._actor.count.remote(each) for each in given]), strict=True)
        self._calls += _CALLS
        expect(list(counts) == list(range(self._calls - _CALLS + 1, self._calls + 1)), "the old actor's count")
        expect(all(map(np.array_equal, values, [pattern(1, _KEPT_BYTES), *given[1:]])), "the old actor's reply")
        expect(np.array_equal(self._view, pattern(2, _KEPT_BYTES)), "the old array")


@contextlib.contextmanager
def _timed(kind: str) -> Iterator[None]:
    faulthandler.dump_traceback_later(TIMEOUT_S, exit=True)
    began, spent = time.monotonic(), time.process_time()
    try:
        yield
    except Exception:
        recorder.note("surprise", message=f"{kind}: {traceback.format_exc()[-1200:]}")
    else:
        recorder.note("job", kind=kind, seconds=time.monotonic() - began, cpu=time.process_time() - spent)
