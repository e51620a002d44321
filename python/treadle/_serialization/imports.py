"""Imports the modules that values need, on any number of threads at once.

Python locks each module while it is imported. Two threads that enter one package by different modules would each wait
for the other's lock, and Python settles that by handing one of them a half-made module, which can break the package
for good. So threads take turns at first imports, and a package is always imported before the modules inside it.
"""

from __future__ import annotations

import importlib
import os
import pickle
import sys
import threading
import traceback
from collections.abc import Iterable
from types import ModuleType
from typing import Any

from treadle._serialization.definitions import actors_members
from treadle._serialization.definitions.class_copies import STAND_INS
from treadle.exceptions import RaySystemError, SerializationError

# The thread whose turn it is may be waiting for this one, in a finalizer or in the code of a module. So a thread waits
# only this long, and then relies on Python's own locks.
_LONGEST_WAIT_SECONDS = 5.0

# Arrays and tables need these, and they import one another.
_LIBRARIES = ("numpy.", "pyarrow.", "polars.", "pandas.", "treadle._serialization.pandas_frames.")

_turn = threading.RLock()


def import_module(name: str) -> ModuleType:
    is_library = f"{name}.".startswith(_LIBRARIES)
    if _is_imported(name) and (not is_library or _is_imported(name.partition(".")[0])):
        return sys.modules[name]
    if is_library:
        _refuse_to_interrupt_a_library()
    turn = _turn
    has_turn = turn.acquire(timeout=_LONGEST_WAIT_SECONDS)
    try:
        if package := name.rpartition(".")[0]:
            import_module(package)
        return importlib.import_module(name)
    finally:
        if has_turn:
            turn.release()


def _is_imported(name: str) -> bool:
    module = sys.modules.get(name)
    return module is not None and not getattr(getattr(module, "__spec__", None), "_initializing", False)


def _refuse_to_interrupt_a_library() -> None:
    """A finalizer or a signal handler cannot wait for the import that it has interrupted, nor use half a library."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        name = frame.f_globals.get("__name__")
        if frame.f_code.co_name == "<module>" and f"{name}.".startswith(_LIBRARIES):
            raise RaySystemError(
                f"This value cannot be used yet, because a finalizer or a signal handler has interrupted the import of "
                f"{name}. Try again later, or import the value's library before you install the handler."
            )


def _forget_parent() -> None:
    global _turn
    _turn = threading.RLock()


os.register_at_fork(after_in_child=_forget_parent)


class _Source:
    """A file that reads a pickle in place. `io.BytesIO` would first copy all of it."""

    def __init__(self, pickled: Any) -> None:
        self._rest = memoryview(pickled)

    def peek(self, _size: int) -> memoryview:
        return self._rest

    def read(self, size: int, /) -> Any:
        taken, self._rest = self._rest[:size], self._rest[size:]
        return taken

    def readinto(self, target: memoryview) -> int:
        target[:] = self.read(len(target))
        return len(target)

    def readline(self) -> bytes:
        raise pickle.UnpicklingError("The pickle is cut short.")


class _Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str, /) -> Any:
        if module == "cloudpickle.cloudpickle" and name in STAND_INS:
            return STAND_INS[name]
        try:
            import_module(module)
            return super().find_class(module, name)
        except (ImportError, AttributeError) as error:
            package = module.partition(".")[0]
            if (version := getattr(sys.modules.get(package), "__version__", None)) is None or package == "__main__":
                raise
            raise SerializationError(
                f"This value needs {module}.{name}, which {package} {version} in this process cannot give: {error}. "
                f"Install the same version of {package} wherever the value is made and read."
            ) from error

    def persistent_load(self, value: Any, /) -> Any:
        """The pickler of results gives a string, a set or a dtype as its own persistent id."""
        return value


def loads(pickled: Any, buffers: Iterable[Any] | None = None) -> Any:
    """Does what `pickle.loads` does, for a pickle that Treadle wrote."""
    unpickler = _Unpickler(_Source(pickled), buffers=buffers)
    return actors_members.read(unpickler.load) if actors_members.is_actor else unpickler.load()
