"""A worker that puts more small values than its memory may hold stores them a whole run at a time."""

import pytest

import treadle
from support import KIB, MIB, eventually, metrics

pytestmark = [pytest.mark.treadle_only("reads the nodes' metrics"), pytest.mark.usefixtures("job")]

SIZE = 32 * KIB
BUDGET = 512 * MIB


def value(number):
    return number.to_bytes(4) * (SIZE // 4)


@treadle.remote
def are_right(numbers, refs):
    return treadle.get(refs) == list(map(value, numbers))


@treadle.remote
class Putter:
    def __init__(self):
        self.refs = []

    def put(self, count):
        self.refs += [treadle.put(value(len(self.refs) + n)) for n in range(count)]

    def records_from(self, start):
        return len({ref.task_id() for ref in self.refs[start:]})

    def check(self, numbers):
        refs = [self.refs[n] for n in numbers]
        return treadle.get(refs) == list(map(value, numbers)) and treadle.get(are_right.remote(numbers, refs))

    def drop(self):
        self.refs = []


def test_full_runs_move_to_the_store_and_are_read_and_freed():
    eventually(lambda: metrics.stored_bytes() == 0)
    putter, step = Putter.remote(), 32 * MIB // SIZE
    treadle.get(putter.put.remote(BUDGET // SIZE - step))
    for stored in range(1, 4):
        eventually(lambda least=stored * step * SIZE: metrics.stored_bytes() >= least)
        treadle.get(putter.put.remote(step))
    assert treadle.get(putter.records_from.remote(BUDGET // SIZE)) <= 3
    assert treadle.get(putter.check.remote(range(0, BUDGET // SIZE + 2 * step, 97)))
    putter.drop.remote()
    eventually(lambda: metrics.stored_bytes() == 0)
