"""At a deadline, a program calls `shutdown(wait=False, cancel_futures=True)` and notes the futures that are `cancelled()`, to do
them later. Few or none say so yet, although their calls never run. So that work is dropped in silence.

`Executor` offers the interface of `concurrent.futures`, and "`cancel_futures` cancels the calls that have not started".
`--control` passes `wait=True`, and `--threads` uses `ThreadPoolExecutor`.

Cause: `shutdown` left each future pending until its node had answered.
"""

import concurrent.futures
import sys
import tempfile
import time
from pathlib import Path

import treadle
from faultkit import Fleet
from support import eventually


def work(folder, number):
    (folder / f"{number}.ran").touch()
    while not (folder / "go").exists():
        time.sleep(0.05)


with Fleet() as fleet, tempfile.TemporaryDirectory() as name, treadle.init(fleet.start(1, cpus=2)[0].address):
    folder = Path(name)
    executor = concurrent.futures.ThreadPoolExecutor(2) if "--threads" in sys.argv else treadle.Executor()
    futures = [executor.submit(work, folder, number) for number in range(20)]
    eventually(lambda: len(list(folder.glob("*.ran"))) == 2)
    if waits := "--control" in sys.argv:
        (folder / "go").touch()
    executor.shutdown(wait=waits, cancel_futures=True)
    for_later = {number for number, future in enumerate(futures) if future.cancelled()}
    (folder / "go").touch()
    eventually(lambda: all(future.done() for future in futures))
    lost = set(range(20)) - for_later - {int(it.stem) for it in folder.glob("*.ran")}
print(
    f"BUG: {len(lost)} of 20 calls neither ran nor were cancelled() after shutdown"
    if lost
    else "ok: each call ran or was cancelled"
)
sys.exit(1 if lost else 0)
