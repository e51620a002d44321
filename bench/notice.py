"""Gives a third of the machines notice in the middle of a shuffle, and counts the tasks that ran twice. It needs root.

Each machine is a network namespace. The last line printed is the result, as JSON.
"""

import argparse
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

import cloudpickle
import shuffle

import treadle
from faultkit import Fleet
from support import eventually
from treadle import _daemon


def run_shuffle(job: shuffle.Job, starts: Path, with_puts: bool) -> Any:
    """Every run of a task adds one byte to `starts`."""

    def note_start() -> None:
        with starts.open("ab") as file:
            file.write(b".")

    @treadle.remote(num_returns=1 if with_puts else job.reduces)
    def map_task(index: int) -> Any:
        note_start()
        pieces = shuffle.make_pieces(job, index)
        return [treadle.put(piece) for piece in pieces] if with_puts else pieces

    @treadle.remote
    def reduce_task(*pieces: Any) -> bytes:
        note_start()
        return shuffle.summarise(shuffle.checksums(pieces))

    rows: Any = [map_task.remote(index) for index in range(job.maps)]
    rows = treadle.get(rows) if with_puts else rows
    return treadle.get([reduce_task.remote(*column) for column in zip(*rows, strict=True)])


def measure(options: argparse.Namespace) -> dict[str, Any]:
    job = shuffle.Job(options.size, options.size, options.mean_bytes, random.getrandbits(32))
    with Fleet(networked=True, object_store_memory=options.store) as fleet, ThreadPoolExecutor() as pool:
        first, *others = fleet.start(options.machines)
        starts = fleet.folder / "starts"
        starts.touch()

        def give_notice() -> float:
            eventually(lambda: starts.stat().st_size >= options.at * 2 * options.size, within_s=600)
            nodes, began = [node.address for node in random.sample(others, options.machines // 3)], time.monotonic()
            _daemon.run("drain", *nodes, f"--deadline={options.notice}", f"--address={first.address}")
            return round(time.monotonic() - began, 1)

        with treadle.init(first.address):
            notice, began = None if options.calm else pool.submit(give_notice), time.monotonic()
            answer = run_shuffle(job, starts, options.puts)
            result = {"job_s": round(time.monotonic() - began, 1), "all_left_s": notice.result() if notice else None}
        result["runs_repeated"] = starts.stat().st_size - 2 * options.size
    return result | {"is_right": answer == shuffle.oracle(job)[0]}


if __name__ == "__main__":
    cloudpickle.register_pickle_by_value(shuffle)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=12)
    parser.add_argument("--size", type=int, default=1000, help="the number of maps, and of reduces")
    parser.add_argument("--mean-bytes", type=int, default=2048)
    parser.add_argument("--store", default="768MiB")
    parser.add_argument("--notice", type=int, default=60, help="seconds")
    parser.add_argument("--at", type=float, default=0.4, help="the share of all tasks that have started by then")
    parser.add_argument("--puts", action="store_true", help="the maps' workers own the pieces")
    parser.add_argument("--calm", action="store_true", help="give no notice")
    print(json.dumps(measure(parser.parse_args())))
