# also: --progress
"""A program holds a lock that its futures' callbacks take, calls `shutdown(wait=False, cancel_futures=True)`, and counts the futures that are
`cancelled()`. That never returns. With `--progress` there is no lock: each callback counts the cancelled futures, as a progress line does.
The callbacks then nest until `RecursionError`, and `shutdown(cancel_futures=True)` returns although hundreds of them never finished.
`--control` asks `done()`. With `--processes` it uses `ProcessPoolExecutor`, which passes.

L4: `Executor` acts as its original, whose `cancelled()` only looks.

Cause: since f6a94223, `_Future.cancelled` in python/treadle/_executor.py settles the future, and so runs its callbacks, on the asker's thread.

A regression from 9896d031. `--progress` is one from 9677b56d too, which hangs without that flag.
"""

import concurrent.futures
import logging
import os
import sys
import threading
import time

import treadle

logging.disable()
lock, counts = threading.Lock(), []


def count():
    return sum(it.done() if "--control" in sys.argv else it.cancelled() for it in futures)


def on_done(_):
    if "--progress" in sys.argv:
        counts.append(count())
    else:
        with lock:
            counts.append(0)


def stop():
    if "--progress" not in sys.argv:
        with lock:
            executor.shutdown(wait=False, cancel_futures=True)
            count()
    executor.shutdown(cancel_futures=True)
    deadline = time.monotonic() + 5
    while len(counts) < len(futures) and time.monotonic() < deadline:
        time.sleep(0.1)


if "--processes" in sys.argv:
    executor = concurrent.futures.ProcessPoolExecutor(1)
else:
    treadle.init(num_cpus=1, object_store_memory=64 << 20)
    executor = treadle.Executor()
executor.submit(int).result()
for future in (futures := [executor.submit(time.sleep, 0.5) for _ in range(500)]):
    future.add_done_callback(on_done)
(thread := threading.Thread(target=stop, daemon=True)).start()
thread.join(20)
if thread.is_alive() or len(counts) != 500:
    print(
        f"BUG: it {'hangs' if thread.is_alive() else 'returned'}, and {len(counts)} of 500 callbacks have finished",
        flush=True,
    )
    os._exit(1)
print("ok: every callback has finished")
