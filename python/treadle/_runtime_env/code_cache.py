"""A node's copies of the code that drivers have shipped, and of the packages that they have asked for.

Tasks can write wherever their node can, so no copy is shared between jobs. The node clears a job's copies when the job
has ended (`daemon/jobs/job_folders.rs`). Until then, this module removes those that are unused and could be made again.
"""

from __future__ import annotations

import contextlib
import marshal
import os
import select
import signal
import time
from collections.abc import Callable
from typing import Literal

from treadle import _native
from treadle._runtime_env.folder_cache import FolderCache, is_unfinished

# Unused code is kept this long, so that a job whose workers come and go still finds it.
_KEEP_UNUSED_SECONDS = 60.0
_NOTES = "-scratch-notes"

# `files` are what tasks work in and import from, and `trials` is where Tune and Train work. What is written in the
# other kinds is not the job's output.
Kind = Literal["files", "trials", "build", "packages", "scratch"]


class CodeCache(FolderCache):
    def __init__(self, node_folder: str) -> None:
        super().__init__(os.path.join(node_folder, "treadle-code"))
        self.discards_files = False
        self._unused_since: dict[str, float] = {}
        # The pipe from the process that is evicting, if there is one. It sends back `_unused_since` when it is done.
        self._evictor: int | None = None

    def copy_for_this_job(self, kind: Kind, digest: str, create: Callable[[str], None]) -> str:
        def enclose(enclosure: str) -> None:
            copy = _native.copy_within(enclosure)
            os.makedirs(os.path.dirname(copy))
            create(copy)
            if self.discards_files:
                _native.discard_files_of(enclosure)
            _native.seal_copy(enclosure)

        name = f"{_native.identity()['job_id']}-{kind}-{digest}"
        is_enclosed = kind in ("files", "trials")
        return _native.copy_within(self.acquire(name, enclose)) if is_enclosed else self.acquire(name, create)

    def notes_of_this_job(self) -> str:
        """Returns the path of a folder that is kept until the job ends, once a worker has made it."""
        return os.path.join(self.path, f"{_native.identity()['job_id']}{_NOTES}")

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
        """Removes the copies that every call in the last `keep_seconds` has found unused, unless tasks wrote there."""
        now, before, self._unused_since = time.monotonic(), self._unused_since, {}
        for name in self.unused(it for it in self.names() if not it.endswith(_NOTES)):
            if now - before.get(name, now) >= keep_seconds and not self._has_output(name):
                self.remove(name)
            else:
                self._unused_since[name] = before.get(name, now)

    def _has_output(self, name: str) -> bool:
        is_worked_in = ("-files-" in name or "-trials-" in name) and not is_unfinished(name)
        return is_worked_in and _native.has_files_to_keep(os.path.join(self.path, name))
