"""The process that workers are forked from: `python -P -m treadle._worker.zygote SOCKET KEY_FILE NODE_ID`.

The node writes `fork N` and `kill N` to the zygote's standard input, and reads `killed N NAMES`,
`exit N REASON` and `stopped N` from the zygote's descriptor 3. The zygote never starts a
thread, so a child never inherits a lock that is held. A node may have several zygotes, which differ in the libraries
that they have imported (see `_runtime_env.preloading`).

A worker of a life is asked for with `hold N`, and then gets `permit N UNTIL` (see `permits`).

If those libraries have changed on disk since, a new worker starts this program afresh, with its number and its pipes as
further arguments.
"""

from __future__ import annotations

import contextlib
import gc
import importlib
import os
import select
import signal
import sys
import time
import traceback
from collections.abc import Callable, Iterator
from typing import NamedTuple, NoReturn

from treadle._process_names import name_processes
from treadle._runtime_env import preloading
from treadle._runtime_env.code_cache import CodeCache
from treadle._session.lifecycle import install_as_ray
from treadle._worker import descendants, process
from treadle._worker.output_pipes import OutputPipes
from treadle._worker.permits import Permits

_COMMANDS = 0
_REPORTS = 3
_EVICT_EVERY_SECONDS = 15.0
# When memory runs out, the kernel kills workers first, then their zygote, and the node last.
_WORKER_OOM_SCORE = 1000
_ZYGOTE_OOM_SCORE = 800
# These modules are light, and most tasks need them, so they are imported once here instead of in every worker.
_PRELOADED = ("treadle._hooks", "dataclasses", "hashlib", "math", "random", "struct", "zlib")


class _Child(NamedTuple):
    number: int
    pipes: OutputPipes


class Zygote:
    def __init__(self, socket: str, key_file: str, node_id: str, preloaded: preloading.Preloaded | None) -> None:
        self._preloaded = preloaded
        self._node = (socket, key_file, node_id)
        self._children: dict[int, _Child] = {}  # The key is the child's pid.
        self._permits = Permits()
        self._code_cache = CodeCache(os.path.dirname(socket))
        self._child_ended, self._wake_up = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)

    def serve(self) -> None:
        """Carries out the node's commands until the node is gone, and then kills every remaining worker."""
        # A signal to the node's process group comes here too. The node then drains, and needs its workers for that.
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        signal.signal(signal.SIGCHLD, lambda _number, _frame: None)
        signal.set_wakeup_fd(self._wake_up, warn_on_full_buffer=False)
        try:
            self._run_commands()
        except BrokenPipeError:
            pass  # The node died while a report was on its way.
        finally:
            for pid in self._children:
                os.kill(pid, signal.SIGKILL)
            for pid in self._children:
                os.waitpid(pid, 0)
            with contextlib.suppress(BrokenPipeError):
                _end_leftovers(self._children)
            while orphans := descendants.kill_orphans(living_workers=()):
                for pid in orphans:
                    os.waitpid(pid, 0)
            self._code_cache.evict_unused(keep_seconds=0)

    def _run_commands(self) -> None:
        verbs: dict[bytes, Callable[..., None]] = {
            b"fork": self._fork,
            b"hold": self._permits.hold,
            b"permit": self._permits.permit,
            b"kill": self._kill,
        }
        unfinished, evicted_at = b"", time.monotonic()
        while True:
            for number in self._permits.take_permitted():
                self._fork(number)
            seconds = self._permits.enforce() or _EVICT_EVERY_SECONDS
            readable, _, _ = select.select([_COMMANDS, self._child_ended], [], [], seconds)
            if time.monotonic() - evicted_at >= _EVICT_EVERY_SECONDS:
                self._code_cache.evict_in_background()
                evicted_at = time.monotonic()
            if self._child_ended in readable:
                os.read(self._child_ended, 65536)
                self._reap()
                descendants.kill_orphans({child.number for child in self._children.values()})
            if _COMMANDS in readable:
                received = os.read(_COMMANDS, 65536)
                if not received:
                    return
                *commands, unfinished = (unfinished + received).split(b"\n")
                for command in commands:
                    verb, *numbers = command.split()
                    verbs[verb](*map(int, numbers))

    def _fork(self, number: int) -> None:
        pipes = None
        try:
            pipes = OutputPipes()
            pid = os.fork()
        except OSError as error:
            if pipes is not None:
                pipes.close()
            self._report(number, f"could not be started: {error}")
            return
        if pid == 0:
            self.become_worker(number, pipes)
        pipes.close_writers()
        # The pipes are kept only for a crashed worker's last words, which must not keep other workers from starting.
        if len(self._children) >= os.sysconf("SC_OPEN_MAX") // 4:
            pipes.close()
        self._children[pid] = _Child(number, pipes)

    def _report(self, number: int, reason: str) -> None:
        self._permits.forget(number)
        os.write(_REPORTS, f"exit {number} {reason}\n".encode())

    def _kill(self, number: int) -> None:
        if self._permits.is_held(number):
            self._report(number, "was not started, as its job's node could not be reached")
        for pid, child in self._children.items():
            if child.number == number:
                os.kill(pid, signal.SIGKILL)

    def _reap(self) -> None:
        statuses = dict(self._exited_workers())
        ended = {pid: self._children.pop(pid) for pid in statuses}
        _end_leftovers(ended)
        for pid, child in ended.items():
            self._report(child.number, _describe(pid, statuses[pid], child.pipes.unrelayed_output(pid)))

    def _exited_workers(self) -> Iterator[tuple[int, int]]:
        """Reaps every child that has exited, and yields the pid and the status of each that was a worker."""
        while True:
            try:
                pid, status = os.waitpid(-1, os.WNOHANG | os.WUNTRACED)
            except ChildProcessError:
                return
            if pid == 0:
                return
            if pid not in self._children:  # It is a worker's orphan, or a wrapper script left it to this Python.
                continue
            if os.WIFSTOPPED(status):
                with contextlib.suppress(BrokenPipeError):  # The node has gone, but the reaped workers must be noted.
                    os.write(_REPORTS, f"stopped {self._children[pid].number}\n".encode())
            else:
                yield pid, status

    def become_worker(self, number: int, pipes: OutputPipes) -> NoReturn:
        """Runs a worker in the child. It never returns, since the zygote's clean-up would kill the other workers."""
        status = 1
        try:
            descendants.mark_this_worker(number)
            _offer_to_kernel(_WORKER_OOM_SCORE)
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            signal.signal(signal.SIGINT, signal.default_int_handler)
            # Ignoring the signal discards one that came while this process was still in the node's group.
            signal.signal(signal.SIGTERM, signal.signal(signal.SIGTERM, signal.SIG_IGN) or signal.SIG_DFL)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
            if self._preloaded is not None and not self._preloaded.is_current():
                arguments = [*sys.orig_argv, *map(str, [number, *pipes.inheritable()])]
                os.execve(sys.executable, arguments, self._preloaded.variables)
            output = pipes.attach()
            with open(os.devnull, "rb") as nothing:
                os.dup2(nothing.fileno(), _COMMANDS)
            gc.enable()
            preloading.reseed()
            process.main(*self._node, number, self._code_cache, output)
            status = 0
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(status)


def _end_leftovers(ended_workers: dict[int, _Child]) -> None:
    """Kills these workers' process groups, and names to the node all that they have left running."""
    numbers = {child.number for child in ended_workers.values()}
    left: dict[int, list[int]] = {}
    for pid, number in descendants.left_running(numbers, os.getpid()) if ended_workers else ():
        left.setdefault(number, []).append(pid)
    reports = [f"killed {number} {name_processes(pids)}\n" for number, pids in left.items()]
    for pid in ended_workers:
        descendants.kill_group(pid)
    for report in reports:
        os.write(_REPORTS, report.encode())


def _offer_to_kernel(score: int) -> None:
    """Makes this process and its children likelier victims of the kernel than the node, whose objects would be lost."""
    with contextlib.suppress(OSError), open("/proc/self/oom_score_adj", "r+") as file:
        if int(file.read()) < score:
            file.seek(0)
            file.write(str(score))


def _describe(pid: int, status: int, unrelayed_output: str) -> str:
    after = f", after printing {unrelayed_output!r}" if unrelayed_output else ""
    code = os.waitstatus_to_exitcode(status)
    if code >= 0:
        return f"process {pid} exited with status {code}{after}"
    return f"process {pid} was ended by signal {-code} ({signal.strsignal(-code)}){after}"


def main() -> None:
    gc.disable()
    _offer_to_kernel(_ZYGOTE_OOM_SCORE)
    for module in _PRELOADED:
        importlib.import_module(module)
    preloaded = preloading.preload(install_as_ray)
    # The garbage collector writes to every object that it visits, so each worker would get its own copy of these pages.
    gc.freeze()
    socket, key_file, node_id, *worker = sys.argv[1:]
    zygote = Zygote(socket, key_file, node_id, preloaded)
    if worker:
        number, *pipes = map(int, worker)
        zygote.become_worker(number, OutputPipes(pipes))
    zygote.serve()
    os._exit(0)


if __name__ == "__main__":
    main()
