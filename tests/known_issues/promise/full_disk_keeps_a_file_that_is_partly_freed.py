"""Results with many return values fill a disk, and two in every five are then freed. At least half as many new ones must fit.
With `--control` the oldest two fifths are freed, which empties whole files.
"""

import contextlib
import itertools
import sys
import time

import treadle
from faultkit import Fleet
from support import KIB, MIB

RETURNS = 50


@treadle.remote
class Mapper:
    @treadle.method(num_returns=RETURNS)
    def row(self):
        return [bytes(2 * KIB)] * RETURNS


def fill(mapper):
    rows = []
    with contextlib.suppress(treadle.exceptions.OutOfDiskError):
        for row in (mapper.row.remote() for _ in itertools.count()):
            treadle.get(row[0], timeout=60)
            rows.append(row)
    return rows


with Fleet(object_store_memory="8MiB") as fleet:
    [node] = fleet.start(dir=fleet.add_disk(96 * MIB).path / "node")
    with treadle.init(node.address):
        mapper = Mapper.remote()
        rows = fill(mapper)
        freed = len(rows) * 2 // 5
        rows = rows[freed:] if "--control" in sys.argv else [row for nth, row in enumerate(rows) if nth % 5 >= 2]
        time.sleep(10)
        added = len(fill(mapper))
is_bug = added < freed / 2
print(f"{'BUG' if is_bug else 'ok'}: {freed} results were freed, and {added} then fitted")
sys.exit(int(is_bug))
