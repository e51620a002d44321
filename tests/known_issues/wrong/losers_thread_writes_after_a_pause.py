"""A task's thread writes a line when a gate opens. Its node is paused until the task has finished elsewhere, and the gate opens
meanwhile. The superseded attempt must write nothing when it wakes. The control writes on the main thread.
"""
# shows: sometimes

import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import treadle
from support.fleets import connected_fleet
from support.signals import Gate, Log
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv


def task(gate, log):
    def write():
        gate.hold()
        log.add("late")

    if not gate.arrivals():
        write() if CONTROL else ThreadPoolExecutor().submit(write).result()


def main():
    with tempfile.TemporaryDirectory() as folder, connected_fleet(2) as fleet:
        gate, log, node = Gate(Path(folder, "gate")), Log(Path(folder, "log")), fleet.members[1]
        there = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
        ref = treadle.remote(scheduling_strategy=there)(task).remote(gate, log)
        gate.wait_for()
        node.freeze()
        treadle.get(ref, timeout=60)
        gate.open()
        node.thaw()
        time.sleep(3)
        return log.lines() and "a superseded attempt's thread wrote after its task had finished"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the superseded attempt wrote nothing")
    sys.exit(1 if problem else 0)
