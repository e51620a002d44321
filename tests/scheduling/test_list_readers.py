"""Tasks that are given long lists of pending refs can start and wait, but do not all take a process to do so."""

import os
import time
import zlib

import pytest

import treadle
from support import KIB, MIB
from support.tasks import Boom, after, echo, fail
from treadle.exceptions import GetTimeoutError

pytestmark = pytest.mark.treadle_only("counts Treadle's workers and their waits")


@pytest.fixture(autouse=True)
def _one_node(cluster):
    cluster.add_node(num_cpus=2, object_store_memory=100 * MIB)
    cluster.connect()


@treadle.remote(num_cpus=0)
class Mapper:
    def slowly(self, value):
        time.sleep(0.05)
        return value


@pytest.mark.parametrize("padding", [0, 200 * KIB], ids=["a list that travels", "a list that is put"])
def test_reducers_that_outrun_their_maps_take_few_workers(padding):
    @treadle.remote
    def reduce(given):
        return sum(treadle.get(given["refs"])), os.getpid()

    mapper = Mapper.remote()
    treadle.get(mapper.slowly.remote(0))
    given = {"refs": [mapper.slowly.remote(n) for n in range(30)], "padding": bytes(padding)}
    sums, pids = zip(*treadle.get([reduce.remote(given) for _ in range(60)]), strict=True)
    assert set(sums) == {sum(range(30))}
    assert len(set(pids)) <= 8  # It is 4 unless the machine stalls for seconds.


def test_readers_that_must_all_start_before_their_refs_can_be_ready_do(gate, log):
    @treadle.remote
    def read(refs):
        if log.add() >= 5:
            gate.open()
        return treadle.get(refs)

    refs = [*map(echo.remote, range(10)), after.options(num_cpus=0).remote(gate, 10)]
    assert treadle.get([read.remote(refs) for _ in range(5)], timeout=60) == [list(range(11))] * 5


def test_tasks_that_need_only_some_of_their_refs_all_end_and_any_can_be_cancelled(gate):
    refs = [*map(echo.remote, range(10)), after.options(num_cpus=0).remote(gate)]
    count_ready = treadle.remote(lambda refs: len(treadle.wait(refs, num_returns=10)[0]))
    assert treadle.get([count_ready.remote(refs) for _ in range(300)], timeout=60) == [10] * 300
    readers = [treadle.remote(treadle.get).remote(refs) for _ in range(20)]
    assert not treadle.wait(readers, timeout=0.3)[0]
    for reader in reversed(readers):
        treadle.cancel(reader)
    assert not treadle.wait(readers, num_returns=20, timeout=60)[1]


def test_the_readers_of_one_function_do_not_hold_back_those_of_another():
    @treadle.remote
    def supervise(refs):
        return len(treadle.wait(refs, num_returns=len(refs), timeout=0.2)[1])

    mapper = Mapper.remote()
    treadle.get(mapper.slowly.remote(0))
    refs = [mapper.slowly.remote(n) for n in range(600)]  # They make steady progress, so the room does not double.
    read = treadle.remote(treadle.get)
    readers = [read.remote(refs) for _ in range(16)]
    assert not treadle.wait(readers, timeout=0.3)[0]
    assert treadle.get(supervise.remote(refs)) > 0


def pieces(count):
    return [n.to_bytes(4) * 500 for n in range(count)]


def test_a_list_that_is_got_in_order_costs_few_round_trips():
    @treadle.remote
    def read(refs):
        before = treadle._native.census()["messages_sent"]
        sums = [zlib.crc32(treadle.get(ref)) for ref in refs]
        return sums, treadle._native.census()["messages_sent"] - before

    sums, messages = treadle.get(read.remote(treadle.remote(pieces).options(num_returns=2000).remote(2000)))
    assert sums == list(map(zlib.crc32, pieces(2000)))
    assert messages < 100


def test_reading_ahead_changes_no_answer(gate):
    @treadle.remote
    def read(refs, order):
        def get(at):
            try:
                return treadle.get(refs[at : at + 3], timeout=0.1 if at == 150 else None)
            except (Boom, GetTimeoutError) as error:
                return isinstance(error, Boom)

        return list(map(get, order))

    refs, values = treadle.remote(pieces).options(num_returns=300).remote(300), pieces(300)
    refs[20], refs[40], values[20], values[40] = echo.remote(1), treadle.put(bytes(9 * MIB)), 1, bytes(9 * MIB)
    refs[90], refs[150] = fail.remote(), after.remote(gate)
    for order in [range(0, 300, 3), range(297, -1, -3), [0, 3, 6, 3, 200, 9, 12, 0, 15, 18]]:
        expected = [{90: True, 150: False}.get(at, values[at : at + 3]) for at in order]
        assert treadle.get(read.remote(refs, order)) == expected
