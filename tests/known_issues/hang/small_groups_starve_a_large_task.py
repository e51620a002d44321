# shows: sometimes
"""Ten threads each keep a group of one CPU for a moment, again and again. A task that needs all four CPUs must still run within 20 s.
In the control that task has a group of its own.
"""

import random
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import treadle
from support import eventually
from support.fleets import connected_fleet
from support.tasks import echo
from treadle.util import placement_group, placement_group_table, remove_placement_group

CONTROL = "--control" in sys.argv


def come_and_go(is_over):
    while not is_over.is_set():
        group = treadle.get(placement_group([{"CPU": 1}]).ready())
        time.sleep(random.uniform(0.1, 0.4))
        remove_placement_group(group)


def main():
    is_over = threading.Event()
    with connected_fleet(1, cpus=4), ThreadPoolExecutor(10) as threads:
        threads.map(come_and_go, [is_over] * 10)
        eventually(lambda: len(placement_group_table()) > 20)
        group = placement_group([{"CPU": 4}]) if CONTROL else None
        has_run = treadle.wait([echo.options(num_cpus=4, placement_group=group).remote(1)], timeout=20)[0]
        if CONTROL:
            remove_placement_group(group)
        is_over.set()
    return not has_run and "the large task never had its turn"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the large task ran")
    sys.exit(1 if problem else 0)
