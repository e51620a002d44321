"""An ended actor whose helper's machine has lost power must exit once its GPU is given to another actor (A11).

A lock stands for the GPU's memory. `--control` leaves the machine on.
"""

import fcntl, os, sys, time, traceback
import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "the second trainer had the GPU to itself"


def take_gpu(path):
    """Stands for a GPU's memory, which a process has until it exits."""
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        return False
    return True


@treadle.remote(num_cpus=0)
class Actor:
    def do(self, work):
        return work(self)


def gets_gpu_within(seconds, actor, path):
    treadle.get(actor.do.remote(lambda _: None), timeout=90)
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if treadle.get(actor.do.remote(lambda _: take_gpu(path))):
            return True
        time.sleep(0.5)


def hire_helper(trainer):
    trainer.helper = Actor.options(resources={"far": 1}).remote()
    treadle.get(trainer.helper.do.remote(lambda _: None))


def main():
    with Fleet(networked=True) as fleet:
        [home], _, [far] = fleet.start(gpus=1), fleet.start(), fleet.start(resources="far=1")
        os.environ.update(fleet.remote_environment())
        path = fleet.folder / "gpu"
        with treadle.init(home.address):
            first = Actor.options(num_gpus=1).remote()
            assert gets_gpu_within(1, first, path)
            treadle.get(first.do.remote(hire_helper))
            if not CONTROL:
                fleet.power_off(far.host)
            del first
            if not gets_gpu_within(75, Actor.options(num_gpus=1).remote(), path):
                return "75 s after the second trainer was given the GPU, the first one's process still has it"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
