"""`treadle.stream(refs)` gives a task its inputs as an iterator, a batch at a time."""

import asyncio
import random
import resource
import zlib

import numpy as np
import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually

if ON_RAY:
    pytest.skip("treadle_only: Ray has no such call", allow_module_level=True)

from support.tasks import Boom, after, echo, fail, on, stays_pending, where
from treadle import _native
from treadle.exceptions import TaskCancelledError

pytestmark = pytest.mark.usefixtures("job")


def blobs(seed, sizes):
    return [random.Random(seed * 1000 + nth).randbytes(size) for nth, size in enumerate(sizes)]


def sums(values):
    return [zlib.crc32(value) for value in values]


def stored(sizes, seed=0):
    return treadle.remote(blobs).options(num_returns=len(sizes)).remote(seed, sizes)


SEVERAL_BATCHES = [600 * KIB] * 40
EXPECTED = sums(blobs(0, SEVERAL_BATCHES))


@treadle.remote
class Reader:
    def __init__(self, values=()):
        self.seen = sums(values)

    def read(self, values):
        self.seen += sums(values)
        return self.seen

    def keep(self, values):
        self.kept = values

    def read_kept(self):
        return next(self.kept)

    def growth_in_reading(self, values):
        before = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        return sum(map(len, values)), (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before) * KIB


@pytest.mark.parametrize("node", "abc")
def test_values_of_every_size_come_in_order_wherever_they_are(node):
    sizes = [0, 10, 3 * KIB, 70 * KIB, 2 * MIB, 5, 9 * MIB]
    pairs = [pair for seed in range(3) for pair in zip(stored(sizes, seed), blobs(seed, sizes), strict=True)]
    pairs += [(make(blob), blob) for blob in blobs(9, sizes) for make in (treadle.put, echo.remote)]
    refs, values = zip(*random.Random(1).choices(pairs, k=80), strict=True)
    assert treadle.get(on(node, treadle.remote(sums)).remote(treadle.stream(refs))) == sums(values)


def test_streams_mix_with_every_other_kind_of_argument():
    @treadle.remote
    def mix(a, short, b, long, empty, *, c, other, d):
        return a, list(short), b, sums(it for pair in zip(long, other, strict=True) for it in pair), list(empty), c, d

    refs, short = stored(SEVERAL_BATCHES), treadle.stream(map(echo.remote, "xyz"))
    long, other, empty = treadle.stream(refs[::2]), treadle.stream(refs[1::2]), treadle.stream([])
    result = mix.remote(echo.remote(1), short, echo.remote(2), long, empty, c=3, other=other, d=echo.remote(4))
    del refs, short, long, other
    assert treadle.get(result) == (1, list("xyz"), 2, EXPECTED, [], 3, 4)
    assert treadle.get(treadle.remote(sums).remote(empty)) == []


def test_a_lazy_list_streams_and_values_outlive_their_batch():
    refs = treadle.remote(lambda: [np.full(1000, n) for n in range(4000)]).options(num_returns=4000).remote()
    ends = treadle.remote(lambda values: [int(it[-1]) for it in list(values)])
    assert treadle.get(ends.remote(treadle.stream(refs))) == list(range(4000))


def test_refs_inside_the_values_can_be_read_and_returned():
    boxes = treadle.stream(treadle.put((treadle.put(n), bytes(5 * MIB))) for n in range(3))
    inner = treadle.remote(lambda values: [ref for ref, _ in values]).remote(boxes)
    del boxes
    assert treadle.get(treadle.get(inner)) == [0, 1, 2]


def test_generators_and_many_returns_read_as_they_go():
    def each(values):
        yield from map(zlib.crc32, values)

    values = treadle.stream(stored(SEVERAL_BATCHES))
    assert treadle.get(list(treadle.remote(each).remote(values))) == EXPECTED
    assert treadle.get(treadle.remote(each).options(num_returns=len(EXPECTED)).remote(values)) == EXPECTED


def test_a_reader_makes_the_argument():
    assert treadle.get(echo.remote(_native.Streamed(stored(SEVERAL_BATCHES), sums))) == EXPECTED


def test_the_task_starts_once_all_are_saved_and_never_if_one_fails(gate, log):
    start = treadle.remote(lambda values: (log.add(), list(values)))
    slow = after.remote(gate, 2)
    waiting = start.remote(treadle.stream([echo.remote(1), slow]))
    with pytest.raises(Boom):
        treadle.get(start.remote(treadle.stream([slow, fail.remote()])))
    assert stays_pending(waiting)
    assert log.lines() == []
    gate.open()
    assert treadle.get(waiting) == (1, [1, 2])


@pytest.mark.parametrize("node", "bc")
def test_the_task_runs_beside_its_inputs(node):
    refs = [on(node, treadle.remote(lambda: bytes(5 * MIB)), copies=1).remote() for _ in range(3)]
    here = treadle.remote(lambda _: treadle.get_runtime_context().get_node_id())
    assert treadle.get(here.remote(treadle.stream(refs))) == treadle.get(on(node, where).remote())


def test_a_hot_reducer_holds_little_even_where_its_pieces_are_not():
    hot = treadle.remote(lambda: [bytes(900 * KIB)] + [b""] * 199).options(num_returns=200)
    values = treadle.stream([hot.remote()[0] for _ in range(250)])
    for node in "abc":
        total, growth = treadle.get(on(node, Reader).remote().growth_in_reading.remote(values))
        assert total == 250 * 900 * KIB
        assert growth < 100 * MIB


def test_actors_read_streams_in_the_order_of_their_calls_and_only_during_them():
    refs = stored(SEVERAL_BATCHES)
    reader = Reader.remote(treadle.stream(refs))
    reader.read.remote(treadle.stream(refs[::-1]))
    assert treadle.get(reader.read.remote(treadle.stream(refs[:2]))) == EXPECTED + EXPECTED[::-1] + EXPECTED[:2]
    reader.keep.remote(treadle.stream(refs))
    with pytest.raises(RuntimeError, match="has ended"):
        treadle.get(reader.read_kept.remote())


def test_an_async_method_reads_with_async_for():
    @treadle.remote
    class AsyncReader:
        async def read(self, values):
            return [zlib.crc32(value) async for value in values]

    reader, values = AsyncReader.remote(), treadle.stream(stored(SEVERAL_BATCHES))
    assert treadle.get([reader.read.remote(values) for _ in range(3)]) == [EXPECTED] * 3


@pytest.mark.parametrize("keeps_iterator", [True, False])
def test_an_async_read_that_timed_out_loses_no_value(keeps_iterator):
    @treadle.remote
    class ImpatientReader:
        async def read(self, values):
            iterator, seen, timeouts = aiter(values), [], 0
            for _ in EXPECTED:
                try:
                    async with asyncio.timeout(0):
                        seen.append(await anext(iterator))
                except TimeoutError:
                    timeouts += 1
                    seen.append(await anext(iterator if keeps_iterator else aiter(values)))
            return sums(seen), timeouts > 0, await anext(iterator, "ended")

    reader = ImpatientReader.remote()
    assert treadle.get(reader.read.remote(treadle.stream(stored(SEVERAL_BATCHES)))) == (EXPECTED, True, "ended")


def test_a_retry_reads_from_the_start(log):
    @treadle.remote(retry_exceptions=True)
    def flaky(values):
        first = sums(next(values) for _ in range(20))
        if log.add() == 1:
            raise Boom
        return first + sums(values)

    assert treadle.get(flaky.remote(treadle.stream(stored(SEVERAL_BATCHES)))) == EXPECTED


def test_a_task_is_cancelled_in_mid_stream_and_its_inputs_are_freed(log):
    # A job's first task stores the driver's modules for good. Its result is held, so the count has no slack.
    first = echo.remote(0)
    treadle.get(first)
    records = _native.census()["owned_records"]
    endless = treadle.stream([treadle.put(bytes(20 * MIB))] * 100_000)
    task = treadle.remote(lambda values: (log.add(), sum(map(len, values)))).remote(endless)
    log.wait_for(1)
    treadle.cancel(task)
    with pytest.raises(TaskCancelledError):
        treadle.get(task)
    del task, endless
    eventually(lambda: _native.census()["owned_records"] <= records)


def test_misuse_is_refused_at_once():
    ref = treadle.put(1)
    for wrong in (ref, [ref, 1], [[ref]]):
        with pytest.raises(TypeError, match="list of ObjectRefs"):
            treadle.stream(wrong)
    for nest in (treadle.put, lambda it: echo.remote([it])):
        with pytest.raises(TypeError, match="whole argument"):
            nest(treadle.stream([ref]))
    with pytest.raises(TypeError, match="only by the task"):
        treadle.get(echo.remote(treadle.stream([ref])))
