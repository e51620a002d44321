"""A node's cache of the code that drivers have shipped. Each archive is unpacked once, into a folder of its own."""

from __future__ import annotations

import contextlib
import marshal
import os
import select
import signal
import time

from treadle._runtime_env.folder_cache import FolderCache

# Unused code is kept this long, so that a job whose workers come and go, or that is run again, still finds it.
_KEEP_UNUSED_SECONDS = 60.0


class CodeCache(FolderCache):
    def __init__(self, node_folder: str) -> None:
        super().__init__(os.path.join(node_folder, "treadle-code"))
        self._unused_since: dict[str, float] = {}
        # The pipe from the process that is evicting, if there is one. It sends back `_unused_since` when it is done.
        self._evictor: int | None = None

    def evict_in_background(self) -> None:
        """Has another process call `evict_unused`, unless the last is still at it. Zygotes call this.

        A zygote must go on starting workers while the disk is stalled, and it may not start a thread. It reaps the
        child as it does any orphan.
        """
        if self._evictor is not None:
            poll = select.poll()
            poll.register(self._evictor)
            if not poll.poll(0):
                return
            with open(self._evictor, "rb") as pipe, contextlib.suppress(EOFError, ValueError):
                self._evictor = None
                self._unused_since = marshal.load(pipe)
        if os.path.isdir(self.path):
            with contextlib.suppress(OSError):  # The machine has no processes or descriptors to spare just now.
                self._start_evictor()

    def _start_evictor(self) -> None:
        self._evictor, writer = os.pipe()
        with open(writer, "wb") as pipe:
            if os.fork():
                return
            try:
                signal.set_wakeup_fd(-1)
                os.closerange(0, writer)
                os.closerange(writer + 1, os.sysconf("SC_OPEN_MAX"))
                self.evict_unused()
                marshal.dump(self._unused_since, pipe)
                pipe.flush()
            finally:
                os._exit(0)

    def evict_unused(self, keep_seconds: float = _KEEP_UNUSED_SECONDS) -> None:
        """Removes the archives that every call in the last `keep_seconds` has found unused."""
        now, before, self._unused_since = time.monotonic(), self._unused_since, {}
        for name in self.unused(self.names()):
            if now - before.get(name, now) >= keep_seconds:
                self.remove(name)
            else:
                self._unused_since[name] = before.get(name, now)
