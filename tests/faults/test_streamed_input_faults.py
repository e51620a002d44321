"""An input is lost, damaged or out of reach while a task is part of the way through its stream."""

import random
import zlib

import pytest

import treadle
from support import MIB, ON_RAY, eventually

if ON_RAY:
    pytest.skip("treadle_only: Ray has no such call", allow_module_level=True)

from faultkit.corruption import flip_on_disk
from support.fleets import connected_fleet
from support.tasks import stays_pending
from treadle.exceptions import ObjectLostError

COUNT = 10


def blob(n):
    return random.Random(n).randbytes(3 * MIB)


EXPECTED = [zlib.crc32(blob(n)) for n in range(COUNT)]


@treadle.remote(resources={"reader": 1})
def read(gate, values):
    first = zlib.crc32(next(values))
    gate.hold()
    return [first, *map(zlib.crc32, values)]


def start_reader(gate, make, **options):
    """Only the reader keeps its inputs alive."""
    reader = read.options(**options).remote(gate, treadle.stream(map(make, range(COUNT))))
    gate.wait_for()
    return reader


def test_lost_inputs_are_made_again_in_the_slot_of_a_reader_that_does_not_restart(gate):
    with connected_fleet(1, resources="reader=1") as fleet:
        [holder] = fleet.start(resources="holder=1")
        there = treadle.util.scheduling_strategies.NodeAffinitySchedulingStrategy(holder.node_id, soft=True)
        reader = start_reader(gate, treadle.remote(copies=1, scheduling_strategy=there)(blob).remote, max_retries=0)
        fleet.kill(holder)
        gate.open()
        assert treadle.get(reader, timeout=60) == EXPECTED
        assert len(gate.arrivals()) == 1


def test_a_damaged_piece_is_read_from_its_other_copy(gate):
    with connected_fleet(1, resources="reader=1", object_store_memory="8MiB") as fleet:
        fleet.start(resources="holder=1")
        reader = start_reader(gate, treadle.remote(max_retries=0)(blob).remote, max_retries=0)
        eventually(lambda: flip_on_disk(fleet.members[0].folder, blob(6)[20:84]))
        gate.open()
        assert treadle.get(reader, timeout=60) == EXPECTED


def test_waiters_hear_of_a_final_loss_that_the_reader_has_not_come_to(gate):
    with connected_fleet(1, resources="reader=1") as fleet:
        [holder] = fleet.start(resources="holder=1")
        reader = start_reader(gate, treadle.remote(copies=1, max_retries=0, resources={"holder": 1})(blob).remote)
        fleet.restart(holder)
        with pytest.raises(ObjectLostError) as raised:
            treadle.get(reader, timeout=60)
        assert raised.value.is_final


@pytest.mark.parametrize("unread", [0, COUNT])
def test_a_reader_outlives_the_final_loss_of_what_it_has_read(gate, unread):
    @treadle.remote(resources={"reader": 1})
    def read_the_second_first(first, second):
        sums = list(map(zlib.crc32, second))
        gate.hold()
        return [*sums, *map(zlib.crc32, first)]

    with connected_fleet(1, resources="reader=1") as fleet:
        [holder] = fleet.start(resources="holder=1")
        doomed = [
            treadle.remote(copies=1, max_retries=0, resources={"holder": 1})(blob).remote(n) for n in range(COUNT)
        ]
        safe = [treadle.put(blob(n)) for n in range(unread)]
        reader = read_the_second_first.remote(treadle.stream(safe), treadle.stream(doomed))
        gate.wait_for()
        fleet.restart(holder)
        with pytest.raises(ObjectLostError):
            treadle.get(treadle.remote(len).options(resources={"holder": 1}).remote(doomed[0]), timeout=60)
        assert stays_pending(reader)
        gate.open()
        assert treadle.get(reader, timeout=60) == EXPECTED + EXPECTED[:unread]


@pytest.mark.parametrize("paused", ["holder", "reader"])
def test_a_transient_loss_reaches_waiters_and_spends_no_retry(gate, log, paused):
    # A task whose own node is given up on does spend a retry.
    @treadle.remote(resources={"reader": 1}, max_retries=1 + (paused == "reader"), retry_exceptions=[KeyError])
    def read_with_no_retry_left(values):
        if log.add() == 1:
            raise KeyError
        gate.hold()
        try:
            return list(map(zlib.crc32, values))
        except ObjectLostError:
            log.add()
            raise

    def result_unless_lost():
        try:
            return treadle.get(reader, timeout=60)
        except ObjectLostError as error:
            assert not error.is_final

    with connected_fleet(1, resources="reader=1") as fleet:
        [holder] = fleet.start(resources="holder=1")
        make = treadle.remote(copies=1, max_retries=0, resources={"holder": 1})(blob)
        reader = read_with_no_retry_left.remote(treadle.stream(map(make.remote, range(COUNT))))
        gate.wait_for()
        node = holder if paused == "holder" else fleet.members[0]
        node.freeze(workers=False)
        assert paused == "reader" or result_unless_lost() is None
        gate.open()
        log.wait_for(3)
        node.thaw()
        assert eventually(result_unless_lost) == EXPECTED
