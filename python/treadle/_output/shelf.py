"""Where a write's caller keeps the staged files that the stores have no room for.

It is one file without a name, so no reader can find it, and it goes with the caller's process however that ends.
"""

from __future__ import annotations

import contextlib
import itertools
import mmap
import os
from typing import IO, NamedTuple

from treadle._output.files import Contents


def open_shelf(output: str) -> IO[bytes]:
    """Only the output's own disk is sure to have room for these bytes."""
    os.makedirs(output, exist_ok=True)
    return open(os.open(output, os.O_RDWR | os.O_TMPFILE, 0o600), "r+b")


class Shelved(NamedTuple):
    """One attempt's contents."""

    shelf: IO[bytes]
    start: int
    sizes: list[int]

    def take(self) -> Contents:
        """Frees their room before they are written, so that the disk never holds any of the output twice."""
        if not any(self.sizes):
            return [b""] * len(self.sizes)
        with mmap.mmap(self.shelf.fileno(), sum(self.sizes), offset=self.start) as mapped:
            copy = memoryview(mapped.read())
            with contextlib.suppress(OSError):  # Some file systems have no holes.
                mapped.madvise(mmap.MADV_REMOVE)
        return [copy[start:end] for start, end in itertools.pairwise(itertools.accumulate(self.sizes, initial=0))]


def shelve(shelf: IO[bytes], contents: Contents) -> Shelved:
    start = shelf.seek(-shelf.tell() % mmap.ALLOCATIONGRANULARITY, os.SEEK_CUR)
    try:
        sizes = [shelf.write(content) for content in contents]
        shelf.flush()
    except OSError as error:
        advice = "Output waits on its own disk until it is committed. Make room there"
        raise OSError(error.errno, f"{error.strerror}. {advice}") from error
    return Shelved(shelf, start, sizes)
