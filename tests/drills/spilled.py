"""Measures the memory that large reads of spilled objects take. `python -m drills.spilled` runs one at any size."""

import argparse
import re
import time
import zlib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

import treadle
from drills.waiters import pinned
from faultkit import Fleet, Member
from support import MIB, eventually

STORE = 64 * MIB
# The memory that a node may use in addition to its store.
OVERHEAD = 128 * MIB


def noise(seed: int, size: int) -> bytes:
    return np.random.default_rng(seed).bytes(size)


@treadle.remote
class Maker:
    """What an actor returns is never computed again, so a read succeeds only if a copy has been kept."""

    def make(self, seed: int, size: int) -> bytes:
        return noise(seed, size)

    def sums(self, count: int, size: int) -> list[int]:
        return [zlib.crc32(noise(seed, size)) for seed in range(count)]


@treadle.remote
def sum_arguments(*values: bytes) -> list[int]:
    return list(map(zlib.crc32, values))


@treadle.remote
def sum_gotten(refs: list[Any]) -> list[int]:
    return list(map(zlib.crc32, treadle.get(refs)))


@dataclass
class Peaks:
    """The peak resident memory of the nodes, in bytes. It includes the shared memory that they have touched."""

    holder: int
    reader: int
    seconds: float


def spill(holder: Member, count: int, size: int) -> tuple[list[Any], list[int]]:
    """Makes objects that have a single copy, on `holder`. Returns their refs and their checksums."""
    maker = pinned(Maker, holder, copies=1).remote()
    refs = [maker.make.remote(seed, size) for seed in range(count)]
    sums = treadle.get(maker.sums.remote(count, size))
    treadle.wait(refs, num_returns=count, fetch_local=False)
    return refs, sums


def reset_peak(node: Member) -> None:
    eventually(lambda: memory(node, "VmRSS") <= STORE + OVERHEAD // 2)
    Path(f"/proc/{node.pid}/clear_refs").write_text("5")


def memory(node: Member, field: str) -> int:
    return int(re.findall(rf"{field}:\s*(\d+) kB", Path(f"/proc/{node.pid}/status").read_text())[0]) << 10


def read(holder: Member, readers: list[Member], how: str, count: int, size: int) -> Peaks:
    """Each reader reads every object at once, as a task's arguments or with one get."""
    refs, sums = spill(holder, count, size)
    for node in {holder, *readers}:
        reset_peak(node)
    began = time.monotonic()
    tasks = [
        pinned(sum_arguments, node).remote(*refs) if how == "task" else pinned(sum_gotten, node).remote(refs)
        for node in readers
    ]
    assert treadle.get(tasks) == [sums] * len(readers)
    seconds = time.monotonic() - began
    return Peaks(memory(holder, "VmHWM"), max(memory(node, "VmHWM") for node in readers), seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--how", choices=["task", "get"], default="task")
    parser.add_argument("--count", type=int, default=340)
    parser.add_argument("--size", type=int, default=8_000_000)
    parser.add_argument("--readers", type=int, default=1, help="reading nodes, or 0 to read on the holder")
    parser.add_argument("--tasks", type=int, default=1, help="readers on each node")
    parser.add_argument("--reader-store", default=f"{STORE // MIB}MiB")
    options = parser.parse_args()
    with Fleet(object_store_memory=f"{STORE // MIB}MiB") as fleet:
        home, holder = fleet.start(2)
        readers = fleet.start(options.readers, object_store_memory=options.reader_store) or [holder]
        treadle.init(address=home.address)
        peaks = read(holder, readers * options.tasks, options.how, options.count, options.size)
        treadle.shutdown()
    print(f"holder {peaks.holder // MIB} MiB, reader's node {peaks.reader // MIB} MiB, {peaks.seconds:.1f} s")


if __name__ == "__main__":
    main()
