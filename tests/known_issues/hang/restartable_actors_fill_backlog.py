"""Eight actors with `max_restarts` are each given a 100 MiB argument, and all of their constructors finish.

The driver then runs 2,000 tiny tasks one at a time, and none may be refused. Promise 6 allows `BackpressureError` only
while a process has 768 MiB of unfinished tasks, and this driver has none. With `--control` the actors have no restarts.
"""

import sys

import treadle

TASKS = 2000


@treadle.remote(num_cpus=0)
class Replica:
    def __init__(self, model):
        self.size = len(model)

    def model_size(self):
        return self.size


@treadle.remote
def tiny():
    return 1


def main():
    try:
        treadle.init(num_cpus=2, object_store_memory=500 << 20)
        model, replicas = bytes(100 << 20), []
        for _ in range(8):
            replicas.append(Replica.options(max_restarts=0 if "--control" in sys.argv else 1).remote(model))
            assert treadle.get(replicas[-1].model_size.remote(), timeout=30) == len(model)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        return 2
    finished = refusals = 0
    while finished < TASKS:
        try:
            finished += treadle.get(tiny.remote(), timeout=30)
        except treadle.exceptions.BackpressureError:
            refusals += 1
            if refusals == 3:
                break
    if refusals:
        print(
            f"BUG: with no task unfinished, .remote() raised BackpressureError {refusals} times after {finished} tasks"
        )
        return 1
    print("ok: no task was refused")
    return 0


if __name__ == "__main__":
    sys.exit(main())
