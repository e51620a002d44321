"""Tries some steps in a forked child, which the kernel kills before it can change anything outside itself."""

from __future__ import annotations

import contextlib
import ctypes
import fcntl
import gc
import io
import mmap
import os
import select
import signal
import stat
import struct
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

# A child that has used no CPU for this long is waiting for a library's threads, which a fork leaves behind.
_STILL_SECONDS = 5
# The kernel's name for each machine, and its numbers for `seccomp` and for the calls below.
_X86, _ARM = 0xC000003E, 0xC00000B7
_SECCOMP = {_X86: 317, _ARM: 277}
# These change files or their attributes, reach the network or another process, or start a program.
_FORBIDDEN = {
    _X86: """42 49 57 58 59 62 65 69 76 82 83 84 85 86 87 88 90 91 92 93 94 132 133 188 189 190 197 198 199 220 235
    240 241 258 259 260 261 263 264 265 266 268 280 307 316 322 424 452 463 466""",
    _ARM: "5 6 7 14 15 16 33 34 35 36 37 38 45 52 53 54 55 88 129 180 181 189 192 193 200 203 221 269 276 281 424 452",
}
# `open` and `openat`, each with the place of its flags.
_OPENS = {_X86: {2: 1, 257: 2}, _ARM: {56: 2}}
# The calls that change what an open descriptor leads to, each with the place of that descriptor.
_WRITES = {
    _X86: dict.fromkeys((1, 18, 20, 40, 44, 46, 77, 285, 296, 328), 0) | {275: 2, 326: 2},
    _ARM: dict.fromkeys((46, 47, 64, 66, 68, 70, 71, 206, 211, 287), 0) | {76: 2, 285: 2},
}
_CLONE, _CLONE_THREAD = {_X86: 56, _ARM: 220}, 0x10000
_SOCKET = {_X86: 41, _ARM: 198}
# A filter cannot see what `io_uring_setup`, `clone3` and `openat2` do. Libraries manage as on an older kernel.
_UNSEEN = (425, 435, 437)
_LOAD, _IF_EQUAL, _IF_ANY, _RETURN = 0x20, 0x15, 0x45, 0x06
_ALLOW, _KILL, _NO_SUCH_CALL = 0x7FFF0000, 0x80000000, 0x50026
_PR_SET_DUMPABLE, _PR_SET_NO_NEW_PRIVS, _PR_SET_PDEATHSIG = 4, 38, 1


def first_failure(prepare: Callable[[], object], steps: list[Callable[[], str | None]]) -> tuple[int, str] | None:
    """Returns the number of the first step that fails, and how. A step returns its own failure. `prepare` is free."""
    reading, writing = os.pipe()
    with warnings.catch_warnings(action="ignore"):  # Python warns of a fork beside threads.
        child = os.fork()
    if not child:
        _be_the_child(writing, prepare, steps)
    os.close(writing)
    try:
        said, is_stuck = _listen(reading, child)
    finally:
        os.close(reading)
        os.kill(child, signal.SIGKILL)
        status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    passed = len(said) - len(failure := said.lstrip(b"\n"))
    if passed == len(steps):
        return None
    if status in (-signal.SIGSYS, -signal.SIGSEGV):
        return passed, "would repeat an effect (it writes a file, connects or starts a program)"
    ending = "it waits, perhaps for a library's threads" if is_stuck else f"it ends with the status {status}"
    return passed, failure.decode(errors="replace") or f"cannot be tried in a forked process ({ending})"


def _be_the_child(pipe: int, prepare: Callable[[], object], steps: list[Callable[[], str | None]]) -> None:
    try:
        prepare()
        outlets = [it for it in map(int, os.listdir("/proc/self/fd")) if it != pipe and _leads_outside(it)]
        files = [it for it in gc.get_objects() if type(it) in (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)]
        _detach(outlets)
        _flush(files)
        _seal(outlets)
        for step in steps:
            failure = step()
            _flush(files)  # A buffer would put the write off until after the trial.
            os.write(pipe, (failure or "\n").encode(errors="replace"))
            if failure:
                break
    except OSError as error:
        os.write(pipe, f"cannot be kept from repeating an effect ({error})".encode())
    finally:
        os._exit(0)


def _listen(pipe: int, child: int) -> tuple[bytes, bool]:
    said, ticks, poll = b"", None, select.poll()
    poll.register(pipe, select.POLLIN)
    while True:
        if not poll.poll(_STILL_SECONDS * 1000):
            state, *fields = Path(f"/proc/{child}/stat").read_text().rpartition(")")[2].split()
            if ticks == (ticks := fields[10:12]) and state in "SZ":
                return said, state == "S"
        elif more := os.read(pipe, 1 << 16):
            said += more
        else:
            return said, False


def _detach(outlets: list[int]) -> None:
    """Ends what the child shares with its parent without a system call: files' positions, and writable mappings."""
    for descriptor in outlets:
        is_file = stat.S_ISREG(os.fstat(descriptor).st_mode)
        if is_file and fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_WRONLY:
            own = os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY)
            os.lseek(own, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
        else:
            own = os.open(os.devnull, os.O_RDWR)
        os.dup2(own, descriptor)
        os.close(own)
    for span, rights, *_ in map(bytes.split, Path("/proc/self/maps").read_bytes().splitlines()):
        if rights == b"rw-s":
            start, end = (int(it, 16) for it in span.split(b"-"))
            ctypes.CDLL(None).mprotect(*map(ctypes.c_ulong, (start, end - start, mmap.PROT_READ)))


def _flush(files: list[Any]) -> None:
    for file in files:
        with contextlib.suppress(Exception):  # It may be closed.
            file.flush()
    ctypes.CDLL(None).fflush(None)


def _seal(outlets: list[int]) -> None:
    if not (machine := {"x86_64": _X86, "aarch64": _ARM}.get(os.uname().machine)):
        raise OSError(f"the system calls of {os.uname().machine} are not known")
    program = [(_LOAD, 0, 0, 4), (_IF_EQUAL, 1, 0, machine), (_RETURN, 0, 0, _KILL)]

    def add(call: int, verdict: int, place: int = 0, tests: list[tuple[int, int]] | None = None) -> None:
        body = [(_RETURN, 0, 0, verdict)] if tests is None else [(_LOAD, 0, 0, 16 + 8 * place)]
        body += [it for test, value in tests or () for it in ((test, 0, 1, value), (_RETURN, 0, 0, verdict))]
        program.extend([(_LOAD, 0, 0, 0), (_IF_EQUAL, 1, 0, call), (0x05, 0, 0, len(body)), *body])

    for call in map(int, _FORBIDDEN[machine].split()):
        add(call, _KILL)
    for call in _UNSEEN:
        add(call, _NO_SUCH_CALL)
    for call, place in _OPENS[machine].items():
        add(call, _KILL, place, [(_IF_ANY, os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC)])
    for call, place in _WRITES[machine].items():
        add(call, _KILL, place, [(_IF_EQUAL, it) for it in outlets])
    add(_CLONE[machine], _ALLOW, 0, [(_IF_ANY, _CLONE_THREAD)])
    add(_CLONE[machine], _KILL)
    # A datagram needs no connection.
    add(_SOCKET[machine], _KILL, 1, [(_IF_ANY, 2)])
    program.append((_RETURN, 0, 0, _ALLOW))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in program))
    libc, head = ctypes.CDLL(None, use_errno=True), struct.pack("HP", len(program), ctypes.addressof(code))
    for option, value in ((_PR_SET_PDEATHSIG, signal.SIGKILL), (_PR_SET_DUMPABLE, 0), (_PR_SET_NO_NEW_PRIVS, 1)):
        libc.prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0)))
    if libc.syscall(*map(ctypes.c_long, (_SECCOMP[machine], 1, 1)), head):  # It is a filter, for all threads.
        raise OSError(f"seccomp: {os.strerror(ctypes.get_errno())}")


def _leads_outside(descriptor: int) -> bool:
    with contextlib.suppress(OSError):  # This one was the listing's own.
        return stat.S_IFMT(os.fstat(descriptor).st_mode) in (stat.S_IFREG, stat.S_IFSOCK, stat.S_IFIFO)
    return False
