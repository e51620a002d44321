"""The pipes that replace a worker's standard output and standard error.

The worker reads them itself. The zygote also holds them open, so that it can read what a worker wrote just before it
crashed.
"""

from __future__ import annotations

import contextlib
import io
import os
import sys
from collections.abc import Sequence

from treadle import _native

_STDOUT, _STDERR = 1, 2
_PIPE_BYTES = 1 << 20
_QUOTED_CHARACTERS = 500


class OutputPipes:
    def __init__(self, inherited: Sequence[int] = ()) -> None:
        """Creates the pipes, or adopts those of `inheritable`. The zygote creates them before it forks the worker."""
        self._readers, self._writers = list(inherited[:2]), list(inherited[2:])
        for reader in self._readers:
            os.set_inheritable(reader, False)
        if inherited:
            return
        try:
            for _ in (_STDOUT, _STDERR):
                reader, writer = os.pipe()
                self._readers.append(reader)
                self._writers.append(writer)
                os.set_blocking(reader, False)
        except OSError:
            self.close()
            raise

    def inheritable(self) -> list[int]:
        """Returns the pipes' descriptors, which will stay open when this process starts another program."""
        descriptors = [*self._readers, *self._writers]
        for descriptor in descriptors:
            os.set_inheritable(descriptor, True)
        return descriptors

    def attach(self) -> tuple[int, int, int]:
        """Redirects the new worker's output to the pipes, and closes every other descriptor that it has inherited.

        Returns the reading ends of the two pipes, and the node's log.
        """
        log = os.dup(_STDOUT)
        _native.note_own_descriptor(log)
        for writer, standard in zip(self._writers, (_STDOUT, _STDERR), strict=True):
            os.dup2(writer, standard)
        kept = sorted([_STDERR, log, *self._readers])
        for below, above in zip(kept, [*kept[1:], os.sysconf("SC_OPEN_MAX")], strict=True):
            os.closerange(below + 1, above)
        # The zygote's stream objects are not reused, because they may have cached that their file is seekable.
        sys.stdout = sys.__stdout__ = _by_line(_STDOUT)  # type: ignore[misc]
        sys.stderr = sys.__stderr__ = _by_line(_STDERR)  # type: ignore[misc]
        return self._readers[0], self._readers[1], log

    def close_writers(self) -> None:
        while self._writers:
            os.close(self._writers.pop())

    def close(self) -> None:
        self.close_writers()
        while self._readers:
            os.close(self._readers.pop())

    def unrelayed_output(self, pid: int) -> str:
        """Logs the output that an ended worker had not relayed, and returns the end of it. The zygote calls this."""
        unread = b""
        for reader in self._readers:
            # The pipe is empty, but a child of the worker still has it open.
            with contextlib.suppress(BlockingIOError):
                unread += os.read(reader, _PIPE_BYTES)
        self.close()
        text = unread.decode(errors="replace").rstrip()
        if text:
            with contextlib.suppress(OSError):
                os.write(_STDOUT, "".join(f"(pid={pid}) {line}\n" for line in text.splitlines()).encode())
        return text[-_QUOTED_CHARACTERS:]


def _by_line(descriptor: int) -> io.TextIOWrapper:
    return open(descriptor, "w", buffering=1, encoding="utf-8", errors="backslashreplace", closefd=False)
