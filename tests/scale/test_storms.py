"""Runs the overload benchmarks of bench/storms at a small size.

Only their answers are checked here, because their timings depend on the machine.
"""

import json
import pickle
import resource
import subprocess
import sys
import time
from pathlib import Path

import pytest

import treadle
from support import KIB, MIB
from support.tasks import after, echo

pytestmark = pytest.mark.treadle_only("the storms read Treadle's metrics")

STORMS = Path(__file__).parents[2] / "bench" / "storms"
# A list of this many refs is long enough that the extension handles it in chunks.
LONG = 40_000


@pytest.mark.parametrize(
    "command",
    [
        "flood --nodes 3 --tasks 20000 --waiters 8 --hold 0.5",
        "flood --nodes 3 --tasks 20000 --waiters 8 --hold 0.5 --owners 3 --fail",
        "flood --nodes 3 --tasks 2000 --waiters 4 --hold 0 --freeze-node --idempotent",
        "flood --nodes 3 --tasks 2000 --waiters 4 --hold 0 --freeze-node",
        "fan_out --nodes 3 --tasks 1000 --submitters 4 --kib 4 2048",
        "node_death --nodes 2 --tasks 5000",
        "re_entrancy --nodes 2 --threads 8 --seconds 1 --gil 3",
        "overload --nodes 2 --argument-bytes 50000 refuse",
        "overload --nodes 2 --seconds 1 --analysts 3 flood hog share",
    ],
)
def test_an_overload_benchmark_gives_no_wrong_answer(command):
    name, *arguments = command.split()
    printed = subprocess.run([sys.executable, STORMS / f"{name}.py", *arguments], stdout=subprocess.PIPE).stdout
    assert json.loads(printed.splitlines()[-1])["wrong"] == []


def test_a_flood_of_large_arguments_is_refused_before_it_fills_the_disk(cluster, gate):
    cluster.add_node(object_store_memory=256 * MIB)
    cluster.connect()
    held, ballast, refs = after.remote(gate, 1), bytes(16 * MIB), []
    size = treadle.remote(lambda _held, value: len(value))
    with pytest.raises(treadle.exceptions.BackpressureError):
        refs.extend(size.remote(held, ballast) for _ in range(100))
    gate.open()
    assert set(treadle.get(refs)) == {len(ballast)} == {treadle.get(size.remote(held, ballast))}


def test_a_borrower_is_not_sent_an_exception_once_for_each_task_that_it_failed(cluster, gate):
    @treadle.remote
    def explode(_held):
        raise ValueError(bytes(100 * KIB))

    @treadle.remote
    def peak_after_waiting(refs):
        treadle.wait(refs, num_returns=len(refs))
        return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * KIB

    cluster.add_node(num_cpus=2)
    cluster.connect()
    failed = explode.remote(after.remote(gate, 1))
    peak = peak_after_waiting.remote([echo.remote(failed) for _ in range(10_000)])
    gate.open()
    assert treadle.get(peak) < 200 * MIB


def test_a_long_wait_times_out_with_what_is_ready_and_then_returns_all(cluster, gate):
    cluster.add_node(num_cpus=2)
    cluster.connect()
    held = after.remote(gate, 1)
    refs = [*(echo.remote(held) for _ in range(LONG)), treadle.put(2)]
    assert treadle.wait(refs, num_returns=2, timeout=0.2) == (refs[-1:], refs[:-1])
    gate.open()
    assert treadle.wait(refs, num_returns=len(refs)) == (refs, [])


@pytest.mark.parametrize("call", [treadle.get, lambda refs: treadle.wait(refs, num_returns=len(refs))])
def test_a_long_list_notices_the_loss_of_an_object_that_was_ready(cluster, gate, call):
    @treadle.remote
    class Lender:
        def lend(self):
            # A ref that is returned in a pickle of the user's own gets no heir, so it is lost with its owner.
            return pickle.dumps(treadle.put(1))

    @treadle.remote(num_cpus=0)
    def kill_soon(actor):
        time.sleep(1)
        treadle.kill(actor)

    cluster.add_node(num_cpus=2)
    cluster.connect()
    lender, held = Lender.remote(), after.remote(gate, 1)
    lent = pickle.loads(treadle.get(lender.lend.remote()))
    assert treadle.wait([lent]) == ([lent], [])
    refs = [lent, *(echo.remote(held) for _ in range(LONG))]
    kill_soon.remote(lender)
    with pytest.raises(treadle.exceptions.OwnerDiedError):
        call(refs)
