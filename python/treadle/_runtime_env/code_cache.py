"""A node's cache of the code that drivers have shipped. Each archive is unpacked once, into a folder of its own."""

from __future__ import annotations

import os
import time

from treadle._runtime_env.folder_cache import FolderCache

# Unused code is kept this long, so that a job whose workers come and go, or that is run again, still finds it.
_KEEP_UNUSED_SECONDS = 60.0


class CodeCache(FolderCache):
    def __init__(self, node_folder: str) -> None:
        super().__init__(os.path.join(node_folder, "treadle-code"))
        self._unused_since: dict[str, float] = {}

    def evict_unused(self, keep_seconds: float = _KEEP_UNUSED_SECONDS) -> None:
        """Removes the archives that every call in the last `keep_seconds` has found unused. Zygotes call this."""
        now, before, self._unused_since = time.monotonic(), self._unused_since, {}
        for name in self.unused(self.names()):
            if now - before.get(name, now) >= keep_seconds:
                self.remove(name)
            else:
                self._unused_since[name] = before.get(name, now)
