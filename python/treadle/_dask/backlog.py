"""Decides when a graph may start another root stage, so that chunks are made no faster than they are read."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable

from treadle._dask.nodes import Key


class Backlog:
    """Counts the unfinished roots, and the chunks that have been made and whose readers have not finished.

    It knows only the stages whose turn has come. Those need no later root, so a full backlog always empties.
    """

    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._roots: set[Key] = set()
        self._readers: dict[Key, list[Key]] = {}  # The readers of each unfinished stage.
        self._kept_by: dict[Key, list[Key]] = {}  # The chunks that each unfinished stage keeps in the store, if any.
        self._unread: Counter[Key] = Counter()  # How many unfinished stages keep each chunk.
        self._originals: dict[Key, Key] = {}

    def is_full(self) -> bool:
        """One slow stage with many inputs does not fill it, and nor does one chunk with many readers.

        Either would leave the cluster idle, and neither grows when another root starts.
        """
        return len(self._roots) >= self._limit or min(len(self._unread), len(self._kept_by)) >= self._limit

    def add(self, key: Key, inputs: Iterable[Key], is_root: bool) -> None:
        self._readers[key] = []
        if is_root:
            self._roots.add(key)
        for source in inputs:
            chunk = self._originals.get(source, source)
            if chunk in self._readers:
                self._readers[chunk].append(key)
            else:
                self._keep(chunk, key)

    def add_alias(self, key: Key, source: Key) -> None:
        self._originals[key] = self._originals.get(source, source)

    def finish(self, key: Key) -> None:
        self._roots.discard(key)
        for reader in self._readers.pop(key):
            if reader in self._readers:
                self._keep(key, reader)
        for chunk in self._kept_by.pop(key, ()):
            self._unread[chunk] -= 1
            if not self._unread[chunk]:
                del self._unread[chunk]

    def _keep(self, chunk: Key, reader: Key) -> None:
        self._kept_by.setdefault(reader, []).append(chunk)
        self._unread[chunk] += 1
