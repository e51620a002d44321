"""A function that is usually brief is submitted four times with a long input, and all four tasks are cancelled at once.

Each cancelled task must stop or never start, so every `get` must end within seconds. The docstring of `cancel` says
that a task which has not started never runs, and that `force` kills the process of one that has. With `--control` the
tasks have `max_retries=0`, so that no worker is sent several of them.
"""

import sys
import time

import treadle

ROUNDS, LONG_S, PATIENCE_S = 25, 600, 20


@treadle.remote(max_retries=0 if "--control" in sys.argv else 3)
def work(seconds):
    if seconds:
        time.sleep(seconds)


def main():
    try:
        treadle.init(num_cpus=1, object_store_memory=100 << 20)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        return 2
    for round_number in range(1, ROUNDS + 1):
        treadle.get([work.remote(0) for _ in range(200)], timeout=30)
        refs = [work.remote(LONG_S) for _ in range(4)]
        time.sleep(0.001 + round_number % 5 * 0.0005)
        for ref in refs:
            treadle.cancel(ref, force=True)
        _, running = treadle.wait(refs, num_returns=len(refs), timeout=PATIENCE_S)
        if running:
            print(treadle.why(running[0]))
            print(
                f"BUG: in round {round_number}, {len(running)} of 4 tasks had not ended {PATIENCE_S} s after cancel(force=True)"
            )
            return 1
    print("ok: every cancelled task ended")
    return 0


if __name__ == "__main__":
    sys.exit(main())
