# shows: sometimes
"""An endless generator with a GPU runs on once its caller has been silent for 15 s, and its node keeps a report of each item in
memory. With `--control` it has no GPU, and waits after about 10,000 items.

Cause: a GPU cannot be lent, so such a generator is left to finish, and nothing tells whether it ever will.
"""

import sys
import tempfile
import time
import traceback
from pathlib import Path

from faultkit import Fleet
from support.processes import driver, paused

OK = "the generator waited"
PROGRAM = """
import itertools, pathlib, time
treadle.init({address!r})
folder = pathlib.Path({folder!r})

@treadle.remote(num_gpus={gpus})
def count():
    yield 0
    while not (folder / "go").exists():
        time.sleep(0.05)
    for number in itertools.count():
        yield number
        if number == 50_000:
            (folder / "far").touch()

next(stream := count.remote())
say("started")
input()
"""


def main():
    with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
        [node] = fleet.start(1, cpus=2, gpus=1)
        with driver(
            PROGRAM.format(address=node.address, folder=folder, gpus=int("--control" not in sys.argv))
        ) as caller:
            caller.hear()
            with paused(caller.process):
                Path(folder, "go").touch()
                deadline = time.monotonic() + 40
                while time.monotonic() < deadline:
                    if Path(folder, "far").exists():
                        return "the node has the reports of 50,000 items, and more are coming"
                    time.sleep(0.1)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
