"""Where a write's caller keeps the staged files that the stores have no room for.

It is one file without a name, so no reader can find it, and it goes with the caller's process however that ends.
"""

from __future__ import annotations

import contextlib
import itertools
import mmap
import os
import tempfile
from collections.abc import Iterator
from typing import IO, NamedTuple

from treadle._output.files import Contents


def open_shelf(output: str | None) -> IO[bytes]:
    """The output's own disk must have room for these bytes in any case. NFS, for one, has no files without names."""
    if output is not None:
        with contextlib.suppress(OSError):
            os.makedirs(output, exist_ok=True)
            return open(os.open(output, os.O_RDWR | os.O_TMPFILE, 0o600), "r+b")
    return tempfile.TemporaryFile()


class Shelved(NamedTuple):
    """One attempt's contents."""

    shelf: IO[bytes]
    start: int
    sizes: list[int]

    @contextlib.contextmanager
    def taken(self) -> Iterator[Contents]:
        """Frees their room afterwards, so that the disk need not hold the output twice."""
        if not any(self.sizes):
            yield [b""] * len(self.sizes)
            return
        mapped = mmap.mmap(self.shelf.fileno(), sum(self.sizes), offset=self.start)
        bounds = itertools.accumulate(self.sizes, initial=0)
        yield [memoryview(mapped)[start:end] for start, end in itertools.pairwise(bounds)]
        with contextlib.suppress(OSError):  # Some file systems have no holes.
            mapped.madvise(mmap.MADV_REMOVE)


def shelve(shelf: IO[bytes], contents: Contents) -> Shelved:
    start = shelf.seek(-shelf.tell() % mmap.ALLOCATIONGRANULARITY, os.SEEK_CUR)
    try:
        sizes = [shelf.write(content) for content in contents]
        shelf.flush()
    except OSError as error:
        advice = "Output waits on its own disk until it is committed, or else in TMPDIR. Make room there"
        raise OSError(error.errno, f"{error.strerror}. {advice}") from error
    return Shelved(shelf, start, sizes)
