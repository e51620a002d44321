"""The process that a node's workers are forked from: `python -m treadle._zygote SOCKET KEY_FILE NODE_ID`.

The node writes `fork N` and `kill N` to its standard input, and reads `exit N REASON` from descriptor 3.
It never starts a thread, so that a child inherits no lock that is held.
"""

from __future__ import annotations

import gc
import importlib
import os
import select
import signal
import sys
import traceback
from typing import NoReturn

from treadle import _worker

_ORDERS = 0
_REPORTS = 3
# Imported once here, rather than once in every worker: they are light, and most tasks end up needing them.
_PRELOADED = ("treadle._hooks", "dataclasses", "hashlib", "math", "random", "struct", "zlib")


class Zygote:
    def __init__(self, socket: str, key_file: str, node_id: str) -> None:
        self._node = (socket, key_file, node_id)
        self._pids: dict[int, int] = {}
        self._numbers: dict[int, int] = {}
        self._child_ended, self._wake_up = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)

    def serve(self) -> None:
        """Obeys the node until it is gone, and leaves no child behind."""
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        signal.signal(signal.SIGCHLD, lambda _number, _frame: None)
        signal.set_wakeup_fd(self._wake_up, warn_on_full_buffer=False)
        try:
            self._obey_orders()
        except BrokenPipeError:
            pass  # The node died while a report was on its way.
        finally:
            for pid in self._numbers:
                os.kill(pid, signal.SIGKILL)
            for pid in self._numbers:
                os.waitpid(pid, 0)

    def _obey_orders(self) -> None:
        unfinished = b""
        while True:
            readable, _, _ = select.select([_ORDERS, self._child_ended], [], [])
            if self._child_ended in readable:
                os.read(self._child_ended, 65536)
                self._reap()
            if _ORDERS in readable:
                received = os.read(_ORDERS, 65536)
                if not received:
                    return
                *orders, unfinished = (unfinished + received).split(b"\n")
                for order in orders:
                    verb, number = order.split()
                    {b"fork": self._fork, b"kill": self._kill}[verb](int(number))

    def _fork(self, number: int) -> None:
        try:
            pid = os.fork()
        except OSError as error:
            _report(number, f"could not be started: {error}")
            return
        if pid == 0:
            self._become_worker(number)
        self._pids[number] = pid
        self._numbers[pid] = number

    def _kill(self, number: int) -> None:
        if number in self._pids:
            os.kill(self._pids[number], signal.SIGKILL)

    def _reap(self) -> None:
        while self._numbers:
            pid, status = os.waitpid(-1, os.WNOHANG)
            if pid == 0:
                return
            number = self._numbers.pop(pid)
            del self._pids[number]
            _report(number, _describe(pid, status))

    def _become_worker(self, number: int) -> NoReturn:
        """Never returns to the zygote's loop, whose clean-up would kill this worker's siblings."""
        status = 1
        try:
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            signal.signal(signal.SIGINT, signal.default_int_handler)
            for descriptor in (_REPORTS, self._child_ended, self._wake_up):
                os.close(descriptor)
            with open(os.devnull, "rb") as nothing:
                os.dup2(nothing.fileno(), _ORDERS)
            gc.enable()
            _worker.main(*self._node, number)
            status = 0
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(status)


def _describe(pid: int, status: int) -> str:
    code = os.waitstatus_to_exitcode(status)
    if code >= 0:
        return f"process {pid} exited with status {code}"
    return f"process {pid} was ended by signal {-code} ({signal.strsignal(-code)})"


def _report(number: int, reason: str) -> None:
    os.write(_REPORTS, f"exit {number} {reason}\n".encode())


def main() -> None:
    gc.disable()
    for module in _PRELOADED:
        importlib.import_module(module)
    # The collector writes to every object that it visits, which would give each worker its own copy of these pages.
    gc.freeze()
    Zygote(*sys.argv[1:]).serve()
    os._exit(0)


if __name__ == "__main__":
    main()
