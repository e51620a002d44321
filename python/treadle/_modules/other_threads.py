"""Keeps a worker's other threads from seeing the older versions that an import runs or shows."""

from __future__ import annotations

import importlib
import sys
import threading
import time
import traceback
import weakref
from collections.abc import Callable
from types import FrameType, MappingProxyType, ModuleType
from typing import Any

from treadle._serialization.definitions import running_calls
from treadle._serialization.own_modules import is_own_code
from treadle.exceptions import RuntimeEnvSetupError

# The importing thread may in turn be waiting for the other, as for a thread that its module has started.
_WAIT_SECONDS = 10
_POLL_SECONDS = 0.01
_IMPORT_LOCK = "<frozen importlib._bootstrap>", "acquire"

# Work that these hand to another thread cannot be followed.
_HANDING_OVER = {
    ("threading", "start"),
    ("concurrent.futures.thread", "submit"),
    ("multiprocessing.pool", "_check_running"),
}


class _Viewer(threading.local):
    # Returns the members that this thread's import is to see in a module, unless they are the present ones.
    older: Callable[[str], dict[str, Any] | None] | None = None
    # Whether the version of a module that this thread's import is to see has been run.
    has_run: Callable[[str], bool]
    user = ""
    refused = ""


_viewer = _Viewer()
_viewers: set[int] = set()
# The thread that is running each held module's versions, and what it sets when it has run the last.
_holders: dict[int, tuple[int, threading.Event]] = {}
# The modules of which several versions have been run.
_shared: weakref.WeakSet[ModuleType] = weakref.WeakSet()
_lock = threading.RLock()


class _Guarded(ModuleType):
    def __getattribute__(self, name: str) -> Any:
        members = ModuleType.__getattribute__(self, "__dict__")
        if (holder := _holders.get(id(self))) and holder[0] != threading.get_ident():
            _wait_for(*holder, members["__name__"])
        if _viewer.older and (older := _viewer.older(members["__name__"])):
            if name == "__dict__":
                return MappingProxyType(members | older)
            if name in older:
                return older[name]
        return ModuleType.__getattribute__(self, name)

    def __setattr__(self, name: str, value: object) -> None:
        if _viewer.older and name != "__class__" and not isinstance(value, ModuleType):  # That would be a submodule.
            _refuse_if_older(self.__name__)
        ModuleType.__setattr__(self, name, value)

    def __reduce__(self) -> tuple[Any, ...]:
        return importlib.import_module, (self.__name__,)


def _wait_for(holder: int, is_done: threading.Event, name: str) -> None:
    """A holder that waits for this thread's import changes nothing, so the versions that it has run may be used."""
    deadline = time.monotonic() + _WAIT_SECONDS
    while not is_done.is_set():
        if _waits_for_this_import(holder):
            if _viewer.older and _viewer.has_run(name):
                return
            deadline = 0
        if time.monotonic() > deadline:
            raise error_for("a module", name)
        is_done.wait(_POLL_SECONDS)


def _waits_for_this_import(thread: int | None) -> bool:
    """It may do so by way of other threads."""
    frames = sys._current_frames()
    while thread != threading.get_ident() and thread in frames:
        frame = frames.pop(thread)
        is_at_a_lock = (frame.f_code.co_filename, frame.f_code.co_name) == _IMPORT_LOCK
        thread = getattr(frame.f_locals.get("self"), "owner", None) if is_at_a_lock else None
    return thread == threading.get_ident()


def hold(module: ModuleType) -> None:
    """Has other threads wait for `release` if they use a module that this one has only now made."""
    _holders[id(module)] = threading.get_ident(), threading.Event()
    _guard(module)


def release(module: ModuleType) -> None:
    if holder := _holders.pop(id(module), None):
        _guard(module)
        holder[1].set()


def share(module: ModuleType) -> None:
    with _lock:
        _shared.add(module)
        _guard(module)


def _guard(module: ModuleType) -> None:
    with _lock:
        if type(module) in (ModuleType, _Guarded):
            module.__class__ = _Guarded if _viewers or id(module) in _holders else ModuleType


def can_view(module: ModuleType) -> bool:
    return type(module) in (ModuleType, _Guarded) and sys.getprofile() in (None, _check_call)


def begin_view(user: str, older: Callable[[str], dict[str, Any] | None], has_run: Callable[[str], bool]) -> None:
    """Shows older versions to this thread alone. Their functions would use the present globals, so it may call none."""
    if _viewer.older is None and sys.getprofile() is None:
        with _lock:
            _viewers.add(threading.get_ident())
            for module in list(_shared):
                _guard(module)
        _viewer.older, _viewer.has_run, _viewer.user = older, has_run, user
        sys.setprofile(_check_call)


def end_view() -> None:
    if _viewer.older is not None:
        _viewer.older, _viewer.refused = None, ""
        if sys.getprofile() is _check_call:
            sys.setprofile(None)
        with _lock:
            _viewers.discard(threading.get_ident())
            for module in list(_shared):
                _guard(module)


def raise_if_refused() -> None:
    """The module may have caught the first error."""
    if _viewer.refused:
        raise error_for(_viewer.user, _viewer.refused)


def _check_call(frame: FrameType, event: str, _: object) -> None:
    if event == "call" and _viewer.older:
        module = frame.f_globals.get("__name__")
        if type(module) is str and (module, frame.f_code.co_name) in _HANDING_OVER:
            for name in list(sys.modules):
                _refuse_if_older(name)
        elif type(module) is str:
            _refuse_if_older(module)


def _refuse_if_older(name: str) -> None:
    if _viewer.older and _viewer.older(name):
        _viewer.refused = name
        raise_if_refused()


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
