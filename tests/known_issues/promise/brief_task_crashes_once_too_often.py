"""A very brief task with `max_retries=1` crashes its worker, among many that do not. It must run at most twice. It runs
three times, because nobody is blamed for a crash amid a batch. In the control the tasks are too long to be batched.
"""
# shows: sometimes

import os
import sys
import tempfile
import time

import treadle

CONTROL = "--control" in sys.argv
COUNT = 600 if CONTROL else 5000


@treadle.remote(max_retries=1)
def work(path=None):
    if CONTROL:
        time.sleep(0.002)
    if path:
        with open(path, "a") as file:
            file.write("x")
        os._exit(1)


def main():
    treadle.init(num_cpus=1, object_store_memory=100 << 20, log_to_driver=False)
    for _ in range(5):
        treadle.get([work.remote() for _ in range(COUNT)])
        with tempfile.NamedTemporaryFile() as runs:
            refs = [work.remote(runs.name if index == 500 else None) for index in range(COUNT)]
            treadle.wait(refs, num_returns=len(refs))
            if (count := len(runs.read())) > 2:
                return f"a task with max_retries=1 ran {count} times"
    return None


if __name__ == "__main__":
    problem = main()
    treadle.shutdown()
    print(f"BUG: {problem}" if problem else "ok: the task ran twice")
    sys.exit(1 if problem else 0)
