# shows: sometimes
"""A task is killed for lack of memory beside a large task that never ends. Another node is idle and has room, so the killed
task must end within 20 s. In the control the large task ends after the kill.
"""

import sys
import tempfile
import traceback
from pathlib import Path

import treadle
from faultkit import Fleet
from support import MIB, eventually
from support.processes import is_gone
from support.signals import Gate

CONTROL = "--control" in sys.argv


def hold(size, before, after):
    before.hold()
    kept = b"x" * size
    after.hold()
    return len(kept)


def main(folder):
    opened, never, grow, finish = (Gate(folder / name) for name in ("opened", "never", "grow", "finish"))
    opened.open()
    with Fleet(cpus=2, memory="400MiB") as fleet:
        [home] = fleet.start()
        with treadle.init(home.address):
            _endless = treadle.remote(max_retries=0)(hold).remote(200 * MIB, opened, never)
            victim = treadle.remote(hold).remote(250 * MIB, grow, finish)
            never.wait_for()
            [pid] = grow.wait_for()
            fleet.start()
            grow.open()
            eventually(lambda: is_gone(pid))
            finish.open()
            if CONTROL:
                never.open()
            return None if treadle.wait([victim], timeout=20)[0] else "the killed task still waits on its node"


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as scratch:
            problem = main(Path(scratch))
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the killed task ran again")
    sys.exit(1 if problem else 0)
