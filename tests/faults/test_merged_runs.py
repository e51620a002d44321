"""Stripes that are spilled together share a run, in which damage still costs only the bad pieces."""

import random
import zlib

import pytest

import treadle
from support import ON_RAY, eventually

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from drills import repair
from faultkit import Fleet
from faultkit.corruption import flip_on_disk
from treadle.exceptions import ObjectLostError

MAPS, REDUCES = 200, 48


def piece(row, column):
    rng = random.Random(row * REDUCES + column)
    return rng.randbytes(rng.randrange(100, 6000))


@treadle.remote(num_cpus=0, resources={"first": 0.1})
class Mapper:
    """An actor's results cannot be computed again."""

    @treadle.method(num_returns=REDUCES)
    def row(self, row):
        return [piece(row, column) for column in range(REDUCES)]


@treadle.remote
def of_arguments(*pieces):
    return zlib.crc32(b"".join(pieces))


@treadle.remote
def of_refs(refs):
    return zlib.crc32(b"".join(b"".join(treadle.get(refs[at : at + 16])) for at in range(0, len(refs), 16)))


def check_columns(rows, columns):
    """Reads each column as arguments, as a ragged list and as refs."""
    for ragged, read in [
        (False, of_arguments.remote),
        (True, of_arguments.remote),
        (False, lambda *it: of_refs.remote(list(it))),
    ]:
        wanted = [[(row, column) for row in range(MAPS) if not ragged or row != column] for column in columns]
        sums = treadle.get([read(*(rows[row][column] for row, column in it)) for it in wanted], timeout=60)
        assert sums == [zlib.crc32(b"".join(piece(*place) for place in it)) for it in wanted]


def damage(node, row, column):
    assert flip_on_disk(node.folder, piece(row, column)[20:84])


@pytest.fixture
def fleet():
    with Fleet(object_store_memory="8MiB") as fleet:
        try:
            yield fleet
        finally:
            treadle.shutdown()


def test_runs_are_read_by_every_kind_of_reader_and_lose_only_the_piece_that_is_bad_in_both(fleet):
    nodes = [*fleet.start(resources="first=1"), *fleet.start()]
    treadle.init(address=nodes[0].address)
    mapper = Mapper.remote()
    rows = [mapper.row.remote(row) for row in range(MAPS)]
    assert not treadle.wait([row[0] for row in rows], num_returns=MAPS, timeout=60, fetch_local=False)[1]
    for node in nodes:
        eventually(lambda node=node: node.metrics()["store_memory_bytes"] < 7 << 20)
        assert 0 < len(list((node.folder / "spill").iterdir())) < MAPS / 4

    for nth, node in enumerate(nodes):
        damage(node, 3, 0)
        damage(node, 4 + nth, 1)
        damage(node, 4 + nth, REDUCES - 1)
    check_columns(rows, range(1, REDUCES))

    # The rest outlives both of its first holders.
    fleet.start()
    for node in nodes:
        eventually(lambda: repair.all_are_alive(fleet))
        fleet.restart(node)
    check_columns(rows, [1, 2, REDUCES - 1])
    others = [row for row in range(MAPS) if row != 3]
    assert treadle.get([rows[row][0] for row in others], timeout=40) == [piece(row, 0) for row in others]
    with pytest.raises(ObjectLostError):
        treadle.get(rows[3][0], timeout=40)
