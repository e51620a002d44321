"""Flips a bit in each of a node's copies of some bytes, in memory or on disk, without the node's knowledge."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

_STEP_BYTES = 4 << 20


def flip_in_memory(pid: int, *samples: bytes) -> int:
    """Corrupts each place in a process's memory that holds a sample, and returns how many there were.

    A memory file that the process received from another is sealed, and cannot be corrupted. A memory file that the
    process filled itself can.
    """
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        return sum(_flip(memory.fileno(), region, samples) for region in _writable_regions(pid))


def flip_on_disk(folder: Path, *samples: bytes) -> int:
    """Corrupts each place in a node's spill files that holds a sample, and returns how many there were."""
    flipped = 0
    for path in (folder / "spill").iterdir():
        with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
            flipped += _flip(file.fileno(), range(os.fstat(file.fileno()).st_size), samples)
    return flipped


def _writable_regions(pid: int) -> Iterator[range]:
    """Yields the process's writable mappings that have at least one page in memory."""
    for fields in map(str.split, Path(f"/proc/{pid}/smaps").read_text().splitlines()):
        if not fields[0].endswith(":"):
            region, is_writable = range(*(int(end, 16) for end in fields[0].split("-"))), "w" in fields[1]
        elif fields[0] == "Rss:" and is_writable and int(fields[1]):
            yield region


def _flip(descriptor: int, region: range, samples: tuple[bytes, ...]) -> int:
    flipped, block_bytes = 0, _STEP_BYTES + max(map(len, samples)) - 1
    untouched = bytes(block_bytes) if all(map(any, samples)) else None
    for start in region[::_STEP_BYTES]:
        with contextlib.suppress(OSError):  # The region has been unmapped since it was listed.
            block = os.pread(descriptor, min(block_bytes, region.stop - start), start)
            if block == untouched:
                continue
            for sample in samples:
                at, middle = -1, len(sample) // 2
                while (at := block.find(sample, at + 1)) >= 0:
                    # The process is running, and may have put something else there by now.
                    if os.pread(descriptor, len(sample), start + at) == sample:
                        flipped += os.pwrite(descriptor, bytes([sample[middle] ^ 1]), start + at + middle)
    return flipped
