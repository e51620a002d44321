# shows: sometimes
"""A remote driver reads 1.7 MB over a link of 0.3 Mbit/s, whose queue holds 3.5 s of data. Nothing has failed, so the read
must succeed, but it can give an error that is not final. The nodes use CUBIC, which keeps the queue full.
The control's link has 8 Mbit/s.
"""

import os
import sys
import traceback

import treadle
from faultkit import Fleet

MBIT_S = 8 if "--control" in sys.argv else 0.3


def main():
    with Fleet(networked=True) as fleet:
        address = fleet.start(2)[0].address
        for node in fleet.members:
            fleet.network.use_cubic(node.host)
        os.environ.update(fleet.remote_environment())
        with treadle.init(address=address):
            value = treadle.remote(lambda: os.urandom(1_700_000)).remote()
            treadle.wait([value], fetch_local=False)
            fleet.network.throttle(fleet.outside, MBIT_S)
            try:
                treadle.get(value, timeout=90)
            except (treadle.exceptions.ObjectLostError, treadle.exceptions.GetTimeoutError) as error:
                return f"a read over a link with no fault gave {type(error).__name__}"
            finally:
                fleet.network.unthrottle(fleet.outside)
            return None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the read succeeded")
    sys.exit(1 if problem else 0)
