# also: --no-retries
"""A driver is paused for about half a minute while its GPU generator has a few seconds of work left. Another job then asks for the
GPU. The generator is killed, and since it samples at random, its stream ends with `GeneratorDivergedError`.
With `--no-retries` it may not be killed, and the other job waits beside an idle GPU for as long as the silence lasts.

docs/cluster.md: "A task that can finish without its owner is left to do so" (A11). This generator has no backpressure option.
With `--control` the driver is not paused.
"""

import contextlib
import sys
import tempfile
import time
import traceback
from pathlib import Path

import treadle
from faultkit import Fleet
from support.processes import driver, paused

OK = "the other job got the GPU, and the stream was whole"
ITEMS = 30_000
PROGRAM = """
import pathlib, random, time
treadle.init({address!r})
folder = pathlib.Path({folder!r})

@treadle.remote(num_gpus=1, **{options})
def sample():
    yield random.random()
    while not (folder / "go").exists():
        time.sleep(0.05)
    for _ in range({items}):
        yield random.random()
    (folder / "done").touch()

next(stream := sample.remote())
say("started")
input()
try:
    say(len([treadle.get(ref) for ref in stream]))
except treadle.exceptions.RayError as error:
    say(type(error).__name__)
"""


def main():
    options = {"max_retries": 0} if "--no-retries" in sys.argv else {}
    with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
        [node] = fleet.start(1, cpus=2, gpus=1)
        with driver(PROGRAM.format(address=node.address, folder=folder, options=options, items=ITEMS)) as first:
            first.hear()
            with contextlib.nullcontext() if "--control" in sys.argv else paused(first.process):
                Path(folder, "go").touch()
                deadline = time.monotonic() + 30
                while not Path(folder, "done").exists() and time.monotonic() < deadline:
                    time.sleep(0.1)
                with treadle.init(node.address):
                    if not treadle.wait([treadle.remote(num_gpus=1)(lambda: 1).remote()], timeout=40)[0]:
                        return "the other job did not get the idle GPU in 40 s"
            first.resume()
            if (outcome := first.hear()) != str(ITEMS):
                return f"the paused driver's stream ended with {outcome}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
