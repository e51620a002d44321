"""A task runs `asyncio.run` with 200 coroutines that wake every millisecond, and catch nothing. It is cancelled, without `force`.

"`cancel` ends a task" (C18). But often the task never ends: it keeps its CPU, `get` waits without limit, and a second `cancel` does
nothing. `--control` interrupts the same tasks with SIGINT, as Ctrl-C would, which always ends them.

Cause: `on_interrupt` (treadle-py/src/worker/task/running.rs) raises `KeyboardInterrupt` from a real-time signal of its own, and so
bypasses the SIGINT handler with which `asyncio.run` keeps that exception out of its loop. Raised there, it loses a coroutine's wake-up,
and `_cancel_all_tasks` waits for that coroutine for ever. A task is interrupted only once (cancellation.rs).
"""

import asyncio
import os
import signal
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support import eventually

CONTROL = "--control" in sys.argv
TRIES = 150
OK = f"all {TRIES} tasks ended"


async def pipeline(started):
    async def poll():
        while True:
            await asyncio.sleep(0.001)

    polls = asyncio.gather(*(poll() for _ in range(200)))
    started.symlink_to(str(os.getpid()))
    await polls


@treadle.remote(max_retries=0, num_cpus=0.01)
def crawl(started):
    if CONTROL:
        signal.signal(signal.SIGINT, signal.default_int_handler)
    asyncio.run(pipeline(started))


def main():
    with Fleet() as fleet:
        [node] = fleet.start()
        with treadle.init(node.address):
            refs = []
            for number in range(TRIES):
                started = fleet.folder / str(number)
                refs.append(crawl.remote(started))
                eventually(started.is_symlink)
                time.sleep(0.03)
                os.kill(int(os.readlink(started)), signal.SIGINT) if CONTROL else treadle.cancel(refs[-1])
                treadle.wait(refs[-1:], timeout=0.2)
            for ref in treadle.wait(refs, num_returns=TRIES, timeout=5)[1]:
                treadle.cancel(ref)
            if left := treadle.wait(refs, num_returns=TRIES, timeout=30)[1]:
                return f"{len(left)} of {TRIES} tasks have not ended after two cancels: {treadle.why(left[0])}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
