"""A GPU task calls a slow logger and returns. The next GPU task must not start while the first one's process lives. In the
control the task waits for its call.
"""

import os
import sys
import time
import traceback

import psutil

import treadle
from support.fleets import connected_fleet
from support.tasks import Keeper

CONTROL = "--control" in sys.argv


def train(logger):
    logged = logger.call.remote(lambda _: time.sleep(1 if CONTROL else 600))
    if CONTROL:
        treadle.get(logged)
    return os.getpid()


def main():
    with connected_fleet(1, gpus=1):
        on_the_gpu, logger = treadle.remote(num_gpus=1), Keeper.remote()
        is_shared = treadle.get(on_the_gpu(psutil.pid_exists).remote(on_the_gpu(train).remote(logger)))
    return is_shared and "two processes had the GPU"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the first process had exited")
    sys.exit(1 if problem else 0)
