"""A program calls `shutdown(wait=False, cancel_futures=True)` while it holds a lock that its futures' callbacks take. It never returns.
With `--control` the callbacks take another lock. With `--processes` it uses `ProcessPoolExecutor`, which returns. (`ThreadPoolExecutor` would not.)

L4: `Executor` acts as its original.

Cause: since 37d9fc3c, `wait_until_cancelled_or_spared` in python/treadle/_executor.py settles futures on the caller's thread.

A regression from 9896d031. 9677b56d has it too.
"""

import concurrent.futures
import os
import sys
import threading
import time

import treadle

lock = threading.Lock()


def count(_):
    with threading.Lock() if "--control" in sys.argv else lock:
        pass


def stop():
    with lock:
        executor.shutdown(wait=False, cancel_futures=True)


if "--processes" in sys.argv:
    executor = concurrent.futures.ProcessPoolExecutor(1)
else:
    treadle.init(num_cpus=1, object_store_memory=64 << 20)
    executor = treadle.Executor()
for _ in range(200):
    executor.submit(time.sleep, 0.5).add_done_callback(count)
(thread := threading.Thread(target=stop, daemon=True)).start()
thread.join(20)
if thread.is_alive():
    print("BUG: shutdown(wait=False) had not returned after 20 s", flush=True)
    os._exit(1)
print("ok: it returned")
