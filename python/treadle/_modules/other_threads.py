"""Keeps a worker's other threads from seeing the older versions that an import runs or shows."""

from __future__ import annotations

import sys
import threading
import traceback
from types import FrameType, ModuleType
from typing import Any

from treadle._serialization import running_calls
from treadle._serialization.own_modules import is_own_code
from treadle.exceptions import RuntimeEnvSetupError

# The importing thread may in turn be waiting for a module that the other is importing.
_WAIT_SECONDS = 10

# The thread that is running each held module's versions, and what it sets when it has run the last.
_holders: dict[int, tuple[int, threading.Event]] = {}


class _Held(ModuleType):
    def __getattribute__(self, name: str) -> Any:
        thread, is_done = _holders.get(id(self), (None, None))
        if is_done and thread != threading.get_ident() and not is_done.wait(_WAIT_SECONDS):
            raise error_for("a module", ModuleType.__getattribute__(self, "__name__"))
        return ModuleType.__getattribute__(self, name)


def hold(module: ModuleType) -> None:
    """Has other threads wait for `release` if they use a module that this one has only now made."""
    if type(module) is ModuleType:
        _holders[id(module)] = threading.get_ident(), threading.Event()
        module.__class__ = _Held


def release(module: ModuleType) -> None:
    if type(module).__getattribute__ is _Held.__getattribute__:
        module.__class__ = ModuleType
    if holder := _holders.pop(id(module), None):
        holder[1].set()


def exist() -> bool:
    """Whether another thread may run the program's code before this one has ended its import."""
    frames, this = sys._current_frames(), threading.current_thread()
    is_in_program = _is_in_program(frames.pop(threading.get_ident()))
    if not _is_treadles(this) or any(map(_is_in_program, frames.values())):
        return True
    threads = [it for it in threading.enumerate() if it is not this and it is not threading.main_thread()]
    if threads and this is not threading.main_thread() and running_calls.others():
        return True
    return is_in_program and not all(map(_is_treadles, threads))


def _is_treadles(thread: threading.Thread) -> bool:
    module = getattr(getattr(thread, "_target", None), "__module__", None)
    return thread is threading.main_thread() or str(module).startswith("treadle.")


def _is_in_program(frame: FrameType) -> bool:
    return any(is_own_code(it.f_code) for it, _ in traceback.walk_stack(frame))


def error_for(user: str, reloaded: str) -> RuntimeEnvSetupError:
    return RuntimeEnvSetupError(
        f"The driver imported {user} before it reloaded {reloaded}, so importing it here would show this worker's "
        f"other threads the older {reloaded}. Reload it in the driver too, or import it before you start threads."
    )
