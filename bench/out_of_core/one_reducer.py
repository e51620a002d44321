"""Times one reducer that streams more than its machine holds, beside one that fits. It needs root.

    python bench/out_of_core/one_reducer.py --gib 6 --machine-gib 2 --piece-kib 64 --kind arrays

The inputs are made first, off the clock. The reducers that fit share the same spilled inputs between them, and take
them as plain arguments or as streams. One more reads inputs that never leave memory. Each prints a line of JSON.
"""

import argparse
import json
import random
import resource
import sys
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
import rig
from rig import GIB, Shape

import treadle

MAP_BYTES = 16 << 20
FITTING_BYTES = 256 << 20


def words(seed: int, index: int, pieces: int, piece_bytes: int) -> np.ndarray:
    return np.random.default_rng([seed, index]).bit_generator.random_raw((pieces, piece_bytes // 8))


def make(kind: str, *shape: int) -> Iterable[Any]:
    return (row if kind == "arrays" else row.tobytes() for row in words(*shape))


def add_up(pieces: Iterable[Any]) -> tuple[list[int], int]:
    sums = [int(np.frombuffer(piece, np.uint64).sum()) for piece in pieces]
    return sums, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--gib", type=float, default=6)
    parser.add_argument("--machine-gib", type=float, default=2)
    parser.add_argument("--piece-kib", type=int, default=64)
    parser.add_argument("--kind", choices=["arrays", "bytes"], default="arrays")
    parser.add_argument("--dir", type=Path, default=Path(tempfile.gettempdir()), help="where the node spills")
    args = parser.parse_args()
    seed, piece_bytes = random.randrange(2**32), args.piece_kib << 10
    each, fitting, are_right = max(2, MAP_BYTES // piece_bytes), FITTING_BYTES // piece_bytes, []
    with rig.start("treadle", Shape(nodes=1, memory=int(args.machine_gib * GIB), is_each=True), args.dir) as cluster:
        mapper = treadle.remote(num_returns=each)(make)
        streaming, plain = treadle.remote(add_up), treadle.remote(lambda *pieces: add_up(pieces))

        def inputs(count: int) -> tuple[list[Any], list[int]]:
            shapes = [(seed, index, each, piece_bytes) for index in range(count // each)]
            refs = [ref for shape in shapes for ref in mapper.remote(args.kind, *shape)]
            sums = [int(it) for shape in shapes for it in words(*shape).sum(1)]
            treadle.wait(refs[::each], num_returns=len(shapes))
            return refs, sums

        def measure(name: str, refs: list[Any], sums: list[int], at_once: int) -> None:
            with cluster.measuring() as figures:
                lists = [refs[at : at + at_once] for at in range(0, len(refs), at_once)]
                tasks = [
                    streaming.remote(treadle.stream(it)) if "stream" in name else plain.remote(*it) for it in lists
                ]
                found, peaks = zip(*treadle.get(tasks), strict=True)
            are_right.append([it for part in found for it in part] == sums)
            report = {"reader": name, "s_per_gib": round(figures["seconds"] * GIB / len(refs) / piece_bytes, 2)}
            report |= {"worker_peak_mib": max(peaks), "killed": figures["workers_killed_for_memory"]}
            print(json.dumps(report | {"correct": are_right[-1]}), flush=True)

        measure("a stream from memory", *inputs(fitting), fitting)
        refs, sums = inputs(int(args.gib * GIB) // piece_bytes)
        for name, at_once in [("one stream", len(refs)), ("streams that fit", fitting), ("arguments", fitting)] * 2:
            measure(name, refs, sums, at_once)
    return int(not all(are_right))


if __name__ == "__main__":
    sys.exit(main())
