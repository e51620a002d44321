"""A stream whose first pieces are small takes all the later, large ones in a single batch, and its reader dies of that.

The input is sorted, so a reducer's pieces from the first 100 maps are empty, and those from the next 200 have 4 MiB each.
An actor on a fifth node takes that column as `treadle.stream`, and keeps no value. Each node gives its workers 400 MiB.
There is no fault.

S10 and docs/large-shuffles.md: a stream holds one batch of about 8 MiB and fetches the next, so the inputs "may be far larger than a
machine". The reducer must return the total, having held no more than a few batches.

`--control` gives the same pieces in the opposite order, large ones first.

Cause: likely, `InputCursor::advance` (treadle-core/src/protocol/message) multiplies `most_unmeasured` by four after each light batch, with no
cap, and `StreamedInputs::next_batch` and `weigh` (node/executor/streamed_inputs.rs) count a piece on another node at its record's
mean. After 85 small pieces a batch may have 256 pieces of any size, and nothing cuts it short when their real sizes turn out larger.
"""

import resource
import sys

import treadle
from faultkit import Fleet

SMALL, LARGE, PIECE, REDUCERS, HOT = 100, 200, 4 << 20, 200, 7


@treadle.remote(num_returns=REDUCERS, scheduling_strategy="SPREAD")
def split(nth):
    pieces = [bytes(600)] * REDUCERS
    pieces[HOT] = b"" if nth < SMALL else bytes([nth % 251]) * PIECE
    return pieces


def add_up(pieces):
    total = sum(len(piece) for piece in pieces)
    return total, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10


@treadle.remote(num_cpus=0, resources={"reader": 1})
class Reader:
    def add_up(self, pieces):
        return add_up(pieces)


def peak_mib(node):
    with open(f"/proc/{node.pid}/status") as lines:
        return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM"))


with Fleet(object_store_memory="64MiB", memory="400MiB") as fleet:
    nodes = fleet.start(4)
    treadle.init(address=nodes[0].address)
    column = [split.remote(nth)[HOT] for nth in range(SMALL + LARGE)]
    assert len(treadle.wait(column, num_returns=len(column), timeout=90, fetch_local=False)[0]) == len(column)
    if "--control" in sys.argv:
        column.reverse()
    nodes += fleet.start(resources="reader=1")
    reader = Reader.remote()
    result = reader.add_up.remote(treadle.stream(column))
    try:
        total, worker_mib = treadle.get(result, timeout=70)
    except treadle.exceptions.RayError as error:
        problem = f"the reader of a stream of 4 MiB pieces failed with {type(error).__name__}: {' '.join(str(error).split())[:300]}"
    else:
        node_mib = max(map(peak_mib, nodes))
        figures = (
            f"the worker's peak was {worker_mib} MiB and a node's {node_mib} MiB, for a total of {total >> 20} MiB"
        )
        problem = figures if total != LARGE * PIECE or max(worker_mib, node_mib) > 400 else None
    treadle.shutdown()
print(f"BUG: {problem}" if problem else f"ok: {figures}")
sys.exit(bool(problem))
