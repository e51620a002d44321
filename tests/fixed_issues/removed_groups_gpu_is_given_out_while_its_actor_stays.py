"""A removed group's actor stays for a long task of its own. The next group must not share the GPU with it (A11, G3).

A lock stands for the GPU's memory. `--control` submits no task.
"""

import fcntl, os, sys, time, traceback
import treadle
from faultkit import Fleet
from treadle.util import placement_group, remove_placement_group
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy

CONTROL = "--control" in sys.argv
OK = "the second trial had the GPU to itself"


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


def start_trial():
    group = placement_group([{"CPU": 1, "GPU": 1}])
    return group, Actor.options(num_gpus=1, scheduling_strategy=PlacementGroupSchedulingStrategy(group)).remote()


def start_upload(actor):
    actor.upload = treadle.remote(lambda: time.sleep(600)).remote()


def main():
    with Fleet(cpus=2, gpus=1) as fleet, treadle.init(fleet.start()[0].address):
        path = fleet.folder / "gpu"
        group, first = start_trial()
        assert gets_gpu_within(1, first, path)
        if not CONTROL:
            treadle.get(first.do.remote(start_upload))
        remove_placement_group(group)
        if not gets_gpu_within(60, start_trial()[1], path):
            return "60 s after the next group's actor was given the GPU, the removed group's actor still has it"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
