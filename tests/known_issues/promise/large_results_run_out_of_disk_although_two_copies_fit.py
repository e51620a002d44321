# shows: sometimes
# also: --drop-actor
"""Three machines have 240 MiB of room. Tasks make 76 MiB of results, and three more then make 8 MiB each. Two copies of everything
take 200 MiB, and there is no fault.

The job must finish (S9). Instead a task runs four times, and fails with `OutOfDiskError` after about 30 s: in 6 of 14 runs, and with
`--drop-actor` in 2 of 13. The third copies that the actor's end causes also stall the passing runs for 11 to 15 s. `--control` doubles the disks.

NOT a regression: 9677b56d failed 2 of 6 runs too (none of 15 with `--drop-actor`). Only the stall is new. It may be a case of P9.

The cause is not established. The disks are nearly full, and a node may have no room for a whole result. The first retry comes 16 to 19 s
late (`waits_for_room`, node/replicator/committer.rs).
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.exceptions import OutOfDiskError

MIB, COUNT = 1 << 20, 76
OK = "every task ran once, and its result was saved"


@treadle.remote(num_cpus=0)
class Progress:
    pass


@treadle.remote
def first(progress, nth):
    return bytes([nth]) * MIB


@treadle.remote
def last(log):
    with log.open("a") as file:
        file.write("x")
    return bytes(8 * MIB)


def main():
    limit = "128MiB" if "--control" in sys.argv else "64MiB"
    with Fleet(networked=True, object_store_memory="16MiB", spill_limit=limit) as fleet:
        home, *_ = fleet.start(3)
        with treadle.init(home.address):
            actors = [Progress.remote()]
            kept = [first.remote(actors[0], nth) for nth in range(COUNT)]
            treadle.wait(kept, num_returns=COUNT, fetch_local=False)
            if "--drop-actor" in sys.argv:
                actors.clear()
            deadline = time.monotonic() + 8
            while time.monotonic() < deadline and fleet.total("stored_parts") < 3 * COUNT - 4:
                time.sleep(0.2)
            log, failed = fleet.folder / "log", 0
            for ref in [last.remote(log) for _ in range(3)]:
                try:
                    treadle.get(ref, timeout=120)
                except OutOfDiskError:
                    failed += 1
            runs = len(log.read_text())
            return (failed or runs > 3) and f"3 tasks ran {runs} times, and {failed} failed with OutOfDiskError"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
