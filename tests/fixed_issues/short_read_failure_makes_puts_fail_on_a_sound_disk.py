"""A node has two disks, one of them full. The other fails its reads for 2.5 s. After it is read again, puts fail for good with
`OutOfDiskError`, although it is nearly empty and has taken every write (S4, S6, C9). `--control` fails no read.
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


OK = "every put was saved"


def main():
    with Fleet(object_store_memory="8MiB") as fleet:
        full, roomy = fleet.add_disk(20 * MIB), fleet.add_disk(200 * MIB)
        [node] = fleet.start(dir=[roomy.path / "node", full.path / "node"])
        full.fill()
        with treadle.init(node.address):
            first = treadle.put(b"a" * (10 * MIB))
            eventually(lambda: node.metrics()["store_spilled_bytes"] >= 10 * MIB)
            if not CONTROL:
                roomy.fail_reads()
            time.sleep(2.5)
            roomy.resume()
            assert loss_of(first, b"a" * (10 * MIB)) is None
            refs, start = [], time.monotonic()
            try:
                for index in range(20):
                    refs.append(treadle.put(bytes([index]) * (2 * MIB)))
                    assert len(treadle.get(refs[-1])) == 2 * MIB
                    treadle.wait(refs[-1:], fetch_local=False)
            except treadle.exceptions.OutOfDiskError as error:
                return f"put {index} failed {time.monotonic() - start:.0f} s after the disk was read again: {error}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
