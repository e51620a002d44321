"""The process that a node's workers are forked from: `python -m treadle._worker.zygote SOCKET KEY_FILE NODE_ID`.

The node writes `fork N` and `kill N` to its standard input, and reads `exit N REASON` and `stopped N` from
descriptor 3. It never starts a thread, so that a child inherits no lock that is held. A node may have several, which
differ in the libraries that they have imported (`_preloading`).
"""

from __future__ import annotations

import gc
import importlib
import os
import select
import signal
import sys
import time
import traceback
from typing import NamedTuple, NoReturn

from treadle._runtime_env import preloading
from treadle._runtime_env.code_cache import CodeCache
from treadle._worker import process
from treadle._worker.output_pipes import Pipes

_ORDERS = 0
_REPORTS = 3
_SWEEP_SECONDS = 15.0
# Imported once here, rather than once in every worker: they are light, and most tasks end up needing them.
_PRELOADED = ("treadle._hooks", "dataclasses", "hashlib", "math", "random", "struct", "zlib")


class _Child(NamedTuple):
    number: int
    pipes: Pipes


class Zygote:
    def __init__(self, socket: str, key_file: str, node_id: str) -> None:
        self._node = (socket, key_file, node_id)
        self._children: dict[int, _Child] = {}  # By pid.
        self._code_cache = CodeCache(os.path.dirname(socket))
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
            for pid in self._children:
                os.kill(pid, signal.SIGKILL)
            for pid in self._children:
                os.waitpid(pid, 0)
            self._code_cache.sweep(keep_seconds=0)

    def _obey_orders(self) -> None:
        unfinished, swept_at = b"", time.monotonic()
        while True:
            readable, _, _ = select.select([_ORDERS, self._child_ended], [], [], _SWEEP_SECONDS)
            if time.monotonic() - swept_at >= _SWEEP_SECONDS:
                self._code_cache.sweep()
                swept_at = time.monotonic()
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
        pipes = None
        try:
            pipes = Pipes()
            pid = os.fork()
        except OSError as error:
            if pipes is not None:
                pipes.close()
            _report(number, f"could not be started: {error}")
            return
        if pid == 0:
            self._become_worker(number, pipes)
        pipes.close_writers()
        self._children[pid] = _Child(number, pipes)

    def _kill(self, number: int) -> None:
        for pid, child in self._children.items():
            if child.number == number:
                os.kill(pid, signal.SIGKILL)

    def _reap(self) -> None:
        while self._children:
            pid, status = os.waitpid(-1, os.WNOHANG | os.WUNTRACED)
            if pid == 0:
                return
            if pid not in self._children:  # A script that started this Python may have left it others.
                continue
            if os.WIFSTOPPED(status):
                os.write(_REPORTS, f"stopped {self._children[pid].number}\n".encode())
            else:
                child = self._children.pop(pid)
                _report(child.number, _describe(pid, status, child.pipes.last_words(pid)))

    def _become_worker(self, number: int, pipes: Pipes) -> NoReturn:
        """Never returns to the zygote's loop, whose clean-up would kill this worker's siblings."""
        status = 1
        try:
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            signal.signal(signal.SIGINT, signal.default_int_handler)
            output = pipes.attach()
            with open(os.devnull, "rb") as nothing:
                os.dup2(nothing.fileno(), _ORDERS)
            gc.enable()
            preloading.reseed()
            process.main(*self._node, number, self._code_cache, output)
            status = 0
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(status)


def _describe(pid: int, status: int, last_words: str) -> str:
    after = f", after printing {last_words!r}" if last_words else ""
    code = os.waitstatus_to_exitcode(status)
    if code >= 0:
        return f"process {pid} exited with status {code}{after}"
    return f"process {pid} was ended by signal {-code} ({signal.strsignal(-code)}){after}"


def _report(number: int, reason: str) -> None:
    os.write(_REPORTS, f"exit {number} {reason}\n".encode())


def main() -> None:
    gc.disable()
    for module in _PRELOADED:
        importlib.import_module(module)
    preloading.preload()
    # The collector writes to every object that it visits, which would give each worker its own copy of these pages.
    gc.freeze()
    Zygote(*sys.argv[1:]).serve()
    os._exit(0)


if __name__ == "__main__":
    main()
