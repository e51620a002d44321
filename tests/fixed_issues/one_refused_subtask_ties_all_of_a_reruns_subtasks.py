"""A task runs one subtask on a given node, which is then drained. A last, optional subtask for that node is refused, which the task
ignores. One restart then loses its result for good (C13). `--control` drains the node only after the task has finished.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support import eventually
from treadle.exceptions import ObjectLostError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv


def loss_of(ref, value, within_s=60):
    deadline = time.monotonic() + within_s
    while time.monotonic() < deadline:
        try:
            assert treadle.get(ref, timeout=60) == value
            return None
        except ObjectLostError as error:
            if error.is_final:
                return f"lost for good: {' '.join(str(error).split())[:250]}"
            time.sleep(0.5)
    return "the value did not come back"


OK = "the result was computed again"


@treadle.remote(num_cpus=0)
def part():
    return 300_000


@treadle.remote(num_cpus=0)
def tidy():
    pass


@treadle.remote(resources={"far": 1}, copies=1)
def build(folder, helper):
    tie = NodeAffinitySchedulingStrategy(helper, soft=False)
    size = treadle.get(part.options(scheduling_strategy=tie).remote())
    (folder / "half").touch()
    while not (folder / "go").exists():
        time.sleep(0.05)
    try:
        treadle.get(tidy.options(scheduling_strategy=tie).remote())
    except treadle.exceptions.RayError:
        pass
    return bytes(size)


def main():
    with Fleet() as fleet:
        [home, helper], [far] = fleet.start(2), fleet.start(resources="far=1")
        with treadle.init(home.address):
            result = build.remote(fleet.folder, helper.node_id)
            eventually((fleet.folder / "half").exists)
            if not CONTROL:
                helper.drain()
            (fleet.folder / "go").touch()
            treadle.wait([result], fetch_local=False)
            if CONTROL:
                helper.drain()
            fleet.restart(far)
            return loss_of(result, bytes(300_000))


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
