"""C8, C13. docs/promises.md says that "a further copy is given up if its room has been needed for 10 s". A `copies=1` result has such
a copy, since its argument was beyond the lineage's budget. A put lacks room for 3 s. After 30 s with room to spare, another needs it
for 6 s, and the result's node restarts. The result must still be readable.

Cause: `SpillManager::note_need` begins a new shortage only after SHORTAGE_ENDS_AFTER (60 s) without one. So the second counts as having
lasted since the first. A job that touches its limit once a minute never gets the 10 s again. The same flag has the lineage cut.
With `--control` the first put finds room.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import treadle
from faultkit import Fleet
from support import MIB, eventually


@treadle.remote(copies=1, resources={"worker": 1})
def double(data):
    return data * 2


def saved(ref):
    treadle.wait([ref], fetch_local=False)
    return ref


def put_beside_filler(filler_mib, seconds, then=lambda: None):
    filler = [saved(treadle.put(bytes(2 * MIB))) for _ in range(filler_mib // 2)]
    with ThreadPoolExecutor() as pool:
        put = pool.submit(lambda: saved(treadle.put(bytes(30 * MIB))))
        time.sleep(seconds)  # The promise is about this time.
        then()
        filler.clear()
        put.result()


with Fleet(networked=True, object_store_memory="8MiB") as fleet:
    [home] = fleet.start(spill_limit="100MiB")
    [worker] = fleet.start(spill_limit="150MiB", resources='{"worker": 1}')
    with treadle.init(home.address):
        result = saved(double.remote(treadle.put(b"x" * 24 * MIB)))
        eventually(lambda: [file.stat().st_size // MIB for file in (home.folder / "spill").iterdir()] == [48])
        put_beside_filler(10 if "--control" in sys.argv else 40, 3)
        time.sleep(30)
        put_beside_filler(40, 6, then=lambda: fleet.restart(worker))
        try:
            assert treadle.get(result, timeout=60) == b"x" * 48 * MIB
            lost = None
        except treadle.exceptions.ObjectLostError as error:
            lost = error
print(
    f"BUG: a shortage of 6 s cost the result (final: {lost.is_final}): {lost}" if lost else "ok: the result is readable"
)
sys.exit(int(bool(lost)))
