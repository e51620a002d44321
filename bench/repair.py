"""Runs the drills of tests/drills/repair.py at full size, and prints what was lost and how long it took.

python repair.py restart paused drain chase      `restart` needs root
"""

import argparse
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

import treadle
from drills import repair
from faultkit import Fleet
from support import MIB


def restart() -> dict[str, float]:
    with Fleet(networked=True, object_store_memory="2GiB") as fleet:
        fleet.start(5)
        return repair.restart_each(fleet, count=500, size=4 * MIB, mbit_s=1000, gap_s=3)


def paused() -> dict[str, float]:
    with Fleet() as fleet:
        fleet.start(5)
        return repair.kill_behind_a_paused_driver(fleet, count=500, size=MIB, kills=2, gap_s=30)


def drain() -> dict[str, float]:
    with Fleet() as fleet:
        fleet.start(5)
        return repair.drain_behind_a_paused_driver(fleet, count=500, size=MIB, drains=2)


def chase() -> dict[str, float]:
    with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
        treadle.init(address=fleet.start(5)[0].address)
        try:
            return repair.drain_under_a_task(fleet, Path(folder), 35)
        finally:
            treadle.shutdown()


if __name__ == "__main__":
    drills = {drill.__name__: drill for drill in (restart, paused, drain, chase)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("drills", nargs="+", choices=drills)
    for name in parser.parse_args().drills:
        print(name, drills[name](), flush=True)
