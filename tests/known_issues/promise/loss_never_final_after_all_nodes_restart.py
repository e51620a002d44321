"""Both nodes of a cluster are killed and restarted at their addresses, while a driver on another machine holds a large `put`.

The driver reconnects and runs tasks again, but the object is gone for good. docs/promises.md says that `is_final` is then true,
and that a dead node looks like a partitioned one only "unless it is restarted", so the retry loop that it recommends must end.
With --control a third node, which holds no copy, stays up.
"""

import os
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.exceptions import ObjectLostError, RayError


def run(fleet):
    nodes = fleet.start(2)
    home = dict(os.environ)
    os.environ.update(fleet.remote_environment())
    treadle.init(nodes[0].address)
    os.environ.update(home)
    value = os.urandom(300_000)
    ref = treadle.put(value)
    assert treadle.wait([ref], timeout=30)[0]
    if "--control" in sys.argv:
        fleet.start(1)
        time.sleep(2)

    fleet.kill(*nodes)
    for node in nodes:
        fleet.restart(node)
    start = time.monotonic()
    while time.monotonic() < start + 60:
        try:
            return (
                (0, "ok: the value survived")
                if treadle.get(ref, timeout=40) == value
                else (1, "BUG: the value is wrong")
            )
        except RayError as error:
            if not isinstance(error, ObjectLostError) or error.is_final:
                return 0, f"ok: a final {type(error).__name__} after {time.monotonic() - start:.0f} s"
            time.sleep(1)
    assert treadle.get(treadle.remote(abs).remote(-1), timeout=20) == 1
    return 1, "BUG: 60 s after both holders were restarted, and with tasks running again, the error is still not final"


if __name__ == "__main__":
    code, line = 2, "the set-up failed"
    try:
        with Fleet(networked=True, object_store_memory="64MiB") as fleet:
            code, line = run(fleet)
    except Exception:
        traceback.print_exc()
    print(line, flush=True)
    os._exit(code)
