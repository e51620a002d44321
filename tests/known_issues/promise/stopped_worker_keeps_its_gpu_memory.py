# also: --restart
"""A task that uses a node's only GPU is cancelled by force, in a worker whose earlier task has left a child that the driver
needs. With `--restart` an actor that has left such a child is restarted elsewhere during a pause. The GPU's next user must find its
memory free. A lock on a file stands for that memory, since it too is given back when its process exits. In the control no child
is left.
"""

import fcntl
import os
import sys
import time
import traceback

import treadle
from support import eventually
from support.fleets import connected_fleet

CONTROL, RESTART = "--control" in sys.argv, "--restart" in sys.argv


def leave_a_child():
    return os.getpid(), None if CONTROL else treadle.remote(resources={"absent": 1})(lambda: None).remote()


def take_the_memory(path):
    descriptor, deadline = os.open(path, os.O_RDWR), time.monotonic() + 20
    while time.monotonic() < deadline:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
        except BlockingIOError:
            time.sleep(0.1)
    return False


def train(path):
    assert take_the_memory(path)
    path.write_text("in use")
    time.sleep(600)


@treadle.remote(num_gpus=1, max_restarts=1)
class Trainer:
    def call(self, function, *arguments):
        return function(*arguments)


def after_a_restart(fleet, node, path):
    trainer = Trainer.remote()
    _left = treadle.get(trainer.call.remote(leave_a_child))
    assert treadle.get(trainer.call.remote(take_the_memory, path))
    fleet.start(gpus=1)
    node.freeze()
    treadle.get(trainer.call.options(max_task_retries=-1).remote(os.getpid), timeout=60)
    node.thaw()
    return treadle.get(treadle.remote(num_gpus=1)(take_the_memory).remote(path), timeout=60)


def after_a_cancellation(path):
    on_the_gpu, left = treadle.remote(num_gpus=1, max_calls=0), []
    # A worker that has left a child is used again only when the job has many such workers.
    while len(dict(left)) == len(left):
        left.append(treadle.get(on_the_gpu(leave_a_child).remote(), timeout=60))
    training = on_the_gpu(train).remote(path)
    eventually(path.read_text)
    treadle.cancel(training, force=True)
    assert treadle.wait([training], timeout=30)[0]
    return treadle.get(on_the_gpu(take_the_memory).remote(path), timeout=60)


def main():
    with connected_fleet(1) as fleet:
        [node], memory = fleet.start(gpus=1), fleet.folder / "memory"
        memory.touch()
        is_free = after_a_restart(fleet, node, memory) if RESTART else after_a_cancellation(memory)
    return not is_free and "the GPU was given out again, and 20 s later the stopped worker still had its memory"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the GPU's next user had its memory")
    sys.exit(1 if problem else 0)
