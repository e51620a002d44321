"""A rerun finds its database down four times (`ConnectionRefusedError`, which spends nothing), and then gets one "starting up" error of
a library's own class. The result is lost for good at once, although "a rerun that raises or crashes is tried up to four more times"
(docs/promises.md, C13). `--control` leaves out the refusals.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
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


OK = "the result was computed again"


class OperationalError(Exception):
    pass


@treadle.remote(resources={"far": 1}, copies=1)
def query(log):
    with log.open("a") as file:
        file.write("x")
    run = log.stat().st_size
    refusals = 0 if CONTROL else 4
    if 1 < run <= 1 + refusals:
        raise ConnectionRefusedError(111, "Connection refused")
    if run == 2 + refusals:
        raise OperationalError("the database system is starting up")
    return bytes(300_000)


def main():
    with Fleet() as fleet:
        [home], [far] = fleet.start(), fleet.start(resources="far=1")
        with treadle.init(home.address):
            result = query.remote(fleet.folder / "log")
            treadle.wait([result], fetch_local=False)
            fleet.restart(far)
            return loss_of(result, bytes(300_000))


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
