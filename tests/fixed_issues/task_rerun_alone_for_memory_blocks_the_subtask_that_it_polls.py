"""A node has 8 CPUs and 1 GiB. Two tasks each take 600 MiB for a while, free it, submit a small subtask, and poll for the file
that it writes. One of them is killed for memory, and is run again alone.

It should then finish (S8). But its subtask never starts, with 7 CPUs and nearly all the memory free, so the job hangs for ever, with no
fault. `--control` has the tasks take 100 MiB, so none is killed.

Cause: `SoloRetries::holds_back` (executor/scheduler/solo_retries.rs) keeps every task of the job queued while the killed task runs and is
not blocked, including that task's own children.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "both tasks finished"


@treadle.remote
def finish(count, done):
    done.touch()
    return count


@treadle.remote
def work(mib, done):
    data = [(b"x" * (10 << 20), time.sleep(0.02)) for _ in range(mib // 10)]
    time.sleep(3)
    count = len(data)
    del data
    ref = finish.remote(count, done)
    while not done.exists():
        time.sleep(0.5)
    return treadle.get(ref)


def main():
    with Fleet(cpus=8) as fleet:
        [node] = fleet.start(memory="1GiB")
        with treadle.init(node.address):
            refs = [work.remote(100 if CONTROL else 600, fleet.folder / name) for name in "ab"]
            if left := treadle.wait(refs, num_returns=2, timeout=75)[1]:
                return f"a task has not ended after 75 s: {treadle.why(left[0])}"
            treadle.get(refs)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
