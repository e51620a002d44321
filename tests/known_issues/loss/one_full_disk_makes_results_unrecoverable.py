# also: --descriptors
# shows: sometimes
"""One node's disk is full for a few seconds while the others have room. The driver forgets the tasks that keep an
object on it, so a deterministic result whose only copy is later lost with another node is not computed again. With
`--descriptors` no disk is full, and the node is only out of file descriptors. The control has neither fault.
"""

import contextlib
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from faultkit.processes import out_of_descriptors
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv
SIZE, FULL_S = 2 << 20, 8


def reverse(data):
    return data[::-1]


def on(node, function):
    there = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
    return treadle.remote(function).options(copies=1, scheduling_strategy=there)


@contextlib.contextmanager
def filled(disk):
    disk.fill()
    yield
    (disk.path / "filler").unlink()


def main():
    with Fleet() as fleet:
        disk = fleet.add_disk(200 << 20)
        [first], [_], [doomed] = fleet.start(), fleet.start(), fleet.start()
        [full] = fleet.start(dir=disk.path / "node", object_store_memory="4MiB")
        treadle.init(address=first.address)
        data = bytes(range(256)) * 1000
        others = [on(full, reverse).remote(bytes(SIZE))]
        treadle.wait(others, fetch_local=False)
        # Of this many puts, some have a copy on the node that will be full.
        results = [on(doomed, reverse).remote(treadle.put(data)) for _ in range(20)]
        treadle.wait(results, num_returns=len(results), fetch_local=False)
        fault = out_of_descriptors(full.pid) if "--descriptors" in sys.argv else filled(disk)
        with contextlib.nullcontext() if CONTROL else fault:
            deadline = time.monotonic() + FULL_S
            while time.monotonic() < deadline:
                others.append(on(full, reverse).remote(bytes(SIZE)))
                time.sleep(0.5)
        fleet.kill(doomed)
        try:
            assert treadle.get(results, timeout=60) == [data[::-1]] * len(results)
        except treadle.exceptions.ObjectLostError as error:
            return f"a deterministic result was not computed again: {error}"
        return None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the result was computed again")
    sys.exit(1 if problem else 0)
