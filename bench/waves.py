"""A checked shuffle, out of core, on machines of which some vanish with their disks and are replaced. It needs root.

python waves.py calm maps reduces --machines 24 --lost 3
python waves.py calm reduces --zones 3 --lose-zone     the maps cannot be run again, so nothing may be lost
"""

import argparse
import json
import random
import shutil
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

import psutil

import treadle
from faultkit import Fleet

REPLACED_AFTER_S = 30


def scatter(row: int, size: int, piece_bytes: int, task_s: float) -> list[bytes]:
    time.sleep(task_s)
    return [bytes([(row + column) % 251]) * piece_bytes for column in range(size)]


def gather(task_s: float, *pieces: bytes) -> int:
    time.sleep(task_s)
    return sum(piece[-1] + len(piece) for piece in pieces)


def run(when: str, options: argparse.Namespace) -> dict[str, object]:
    size, piece_bytes = options.size, options.piece_bytes
    with Fleet(networked=True, object_store_memory=options.store) as fleet:

        def add(nth: int) -> None:
            fleet.start(**({"zone": f"z{nth % options.zones}"} if options.zones else {}))

        for nth in range(options.machines):
            add(nth)
        treadle.init(address=fleet.members[0].address, patience=600)
        began = time.monotonic()
        shared = {"idempotent": options.idempotent}
        mapper = treadle.remote(num_returns=size, max_retries=0 if options.lose_zone else 3, **shared)(scatter)
        reducer = treadle.remote(**shared)(gather)
        rows = [mapper.remote(row, size, piece_bytes, options.task_s) for row in range(size)]
        sums = [reducer.remote(options.task_s, *column) for column in zip(*rows, strict=True)]
        lost = random.sample(fleet.members[1:], options.lost)
        lost = fleet.members[1 :: options.zones] if options.lose_zone else lost
        replace = threading.Timer(REPLACED_AFTER_S, lambda: list(map(add, [1] * len(lost))))
        if when != "calm":
            stage = [row[0] for row in rows] if when == "maps" else sums
            treadle.wait(stage, num_returns=size // 2, fetch_local=False)
            del stage
            for node in lost:
                fleet.power_off(node.host)
            for node in lost:
                shutil.rmtree(node.folder / "spill", ignore_errors=True)
            replace.start()
        del rows
        results = treadle.get(sums)
        took = time.monotonic() - began
        replace.cancel()
        if when != "calm":
            replace.join()
        expected = [sum((row + column) % 251 + piece_bytes for row in range(size)) for column in range(size)]
        assert results == expected
        treadle.shutdown()
        data = size * size * piece_bytes
        moved = {kind: round(fleet.total(f"{kind}_bytes_total") / data, 2) for kind in ("pushed", "fetched")}
        read = sum(psutil.Process(node.pid).io_counters().read_chars for node in fleet.answering())
        moved["read_from_files"] = round(read / data, 2)
        return {"when": when, "seconds": round(took, 1), **moved}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("when", nargs="+", choices=["calm", "maps", "reduces"])
    parser.add_argument("--machines", type=int, default=24)
    parser.add_argument("--lost", type=int, default=3)
    parser.add_argument("--size", type=int, default=480)
    parser.add_argument("--piece-bytes", type=int, default=4096)
    parser.add_argument("--task-s", type=float, default=1.5)
    parser.add_argument("--store", default="24MiB")
    parser.add_argument("--idempotent", action="store_true")
    parser.add_argument("--zones", type=int, default=0)
    parser.add_argument("--lose-zone", action="store_true")
    arguments = parser.parse_args()
    for moment in arguments.when:
        print(json.dumps(run(moment, arguments)), flush=True)
