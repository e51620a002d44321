"""Of three nodes, one has a sound disk, an empty store and one spilled file, which cannot be read. A put's two holders die 45 s apart.
It is never copied to the third node, and is lost for good (C12, S2, S3: damage "spares neighbours"). `--control` leaves the file readable.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support import MIB, eventually
from treadle.exceptions import ObjectLostError

CONTROL = "--control" in sys.argv


def loss_of(ref, value, within_s=60):
    deadline = time.monotonic() + within_s
    while time.monotonic() < deadline:
        try:
            assert treadle.get(ref, timeout=60) == value
            return None
        except ObjectLostError as error:
            if error.is_final:
                return f"lost for good: {' '.join(str(error).split())[:250]}"
            time.sleep(0.5)
    return "the value did not come back"


OK = "the put outlived two deaths that were 45 s apart"


def main():
    with Fleet(object_store_memory="64MiB") as fleet:
        disk = fleet.add_disk(200 * MIB)
        [first, second] = fleet.start(2)
        with treadle.init(first.address):
            value = b"v" * MIB
            ref = treadle.put(value)
            eventually(lambda: fleet.total("stored_parts") == 2)
            [third] = fleet.start(dir=disk.path / "node", resources="third=1")
            make = treadle.remote(resources={"third": 1}, copies=1, max_retries=0)(lambda: b"x" * (70 * MIB))
            _kept = make.remote()
            eventually(lambda: third.metrics()["store_spilled_bytes"] >= 70 * MIB)
            [file] = [it for it in (disk.path / "node/spill").rglob("*") if it.is_file() and it.stat().st_size > MIB]
            if not CONTROL:
                disk.fail_reads(file)
            time.sleep(8)
            fleet.kill(second)
            time.sleep(45)
            print("parts on the third node:", third.metrics()["stored_parts"])
            fleet.kill(first)
            return loss_of(ref, value, 30)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
