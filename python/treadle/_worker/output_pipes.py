"""The pipes that stand in for a worker's standard output and error.

The worker reads them itself. The zygote holds them open too, to find what a worker wrote just before it crashed.
"""

from __future__ import annotations

import contextlib
import io
import os
import sys

_STDOUT, _STDERR = 1, 2
_PIPE_BYTES = 1 << 20
_QUOTED_CHARACTERS = 500


class Pipes:
    def __init__(self) -> None:
        """Before the fork."""
        self._readers: list[int] = []
        self._writers: list[int] = []
        try:
            for _ in (_STDOUT, _STDERR):
                reader, writer = os.pipe()
                self._readers.append(reader)
                self._writers.append(writer)
                os.set_blocking(reader, False)
        except OSError:
            self.close()
            raise

    def attach(self) -> tuple[int, int, int]:
        """In the worker. Closes every other descriptor of the zygote's, and returns the reading ends and the log."""
        log = os.dup(_STDOUT)
        for writer, standard in zip(self._writers, (_STDOUT, _STDERR), strict=True):
            os.dup2(writer, standard)
        kept = sorted([_STDERR, log, *self._readers])
        for below, above in zip(kept, [*kept[1:], os.sysconf("SC_OPEN_MAX")], strict=True):
            os.closerange(below + 1, above)
        # Not the zygote's own streams, which may have found that they could seek.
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

    def last_words(self, pid: int) -> str:
        """In the zygote, once the worker has ended. Logs what it had not passed on, and returns the end of that."""
        unread = b""
        for reader in self._readers:
            with contextlib.suppress(BlockingIOError):  # A child of the worker's still has the other end.
                unread += os.read(reader, _PIPE_BYTES)
        self.close()
        text = unread.decode(errors="replace").rstrip()
        if text:
            with contextlib.suppress(OSError):
                os.write(_STDOUT, "".join(f"(pid={pid}) {line}\n" for line in text.splitlines()).encode())
        return text[-_QUOTED_CHARACTERS:]


def _by_line(descriptor: int) -> io.TextIOWrapper:
    return open(descriptor, "w", buffering=1, encoding="utf-8", errors="backslashreplace", closefd=False)
