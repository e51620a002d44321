"""On a node with 4 CPUs and a store of 100 MiB, a task with a 60 MiB input awaits a child with another 60 MiB input. The
node holds the child back until the parent ends, and the parent waits for the child, with three CPUs idle and plenty of
memory. Nothing has failed, so the job must finish, or end with a typed error (docs/promises.md, "Running out").
`--future` and `--thread` wait in other ways, `--generator` has the driver consume a generator that has backpressure, and
`--control` waits in `get` on the task's own thread.
"""

import asyncio
import concurrent.futures
import sys

import numpy as np

import treadle

MIB = 1 << 20
HOW = sys.argv[1] if len(sys.argv) > 1 else "--await"


@treadle.remote
def child(data):
    return len(data)


@treadle.remote
def parent(data, others, how):
    ref = child.remote(others[0])

    async def wait():
        return await ref

    if how == "--thread":
        with concurrent.futures.ThreadPoolExecutor() as pool:
            return pool.submit(treadle.get, ref).result()
    return asyncio.run(wait()) if how == "--await" else ref.future().result() if how == "--future" else treadle.get(ref)


@treadle.remote(_generator_backpressure_num_objects=1)
def batches(data):
    yield from range(5)


treadle.init(num_cpus=4, object_store_memory=100 * MIB)
first, second = (treadle.put(np.ones(60 * MIB, np.uint8)) for _ in range(2))
try:
    if HOW == "--generator":
        verdict = f"ok: {[treadle.get(child.remote(second), timeout=45) for _ in batches.remote(first)]}"
    else:
        verdict = f"ok: {treadle.get(parent.remote(first, [second], HOW), timeout=45)}"
except treadle.exceptions.GetTimeoutError:
    verdict = (
        f"BUG: after 45 s the child has not started, with {treadle.available_resources()['CPU']:.0f} of 4 CPUs idle"
    )
except treadle.exceptions.RayError as error:
    verdict = f"ok: {type(error).__name__}"
treadle.shutdown()
print(verdict)
sys.exit(int(verdict.startswith("BUG")))
