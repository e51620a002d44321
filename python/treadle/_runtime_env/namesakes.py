"""Keeps tasks from importing a module that `init` has sent, if their driver has imported another of the same name.

Functions and classes travel by name, so the tasks would run other code than the driver meant. Which of the two the
program wants cannot be known. What a task's own `runtime_env` sends is meant to differ, and is not checked.
"""

from __future__ import annotations

import io
import os
import sys
import zlib
from collections.abc import Iterable, Mapping, Sequence
from importlib.machinery import EXTENSION_SUFFIXES, ModuleSpec, PathFinder
from types import ModuleType
from typing import TYPE_CHECKING

from treadle import _native
from treadle.exceptions import RuntimeEnvSetupError

if TYPE_CHECKING:
    from treadle._runtime_env.packages import PackedArchive

# Each is the path of a module in an archive, with the file that the driver has imported under that module's name.
Namesakes = tuple[tuple[str, str], ...]

# For the source of each of the job's archives, the name of each module in it, with its path there, the file that
# it was packed from, and its checksum.
_sent: dict[str, dict[str, tuple[str, str, int]]] = {}
_checksums: dict[str, int | None] = {}
_UNKNOWN = "a folder that is not on its module path"


def note_sent(archives: Iterable[PackedArchive]) -> None:
    """A wheel chooses a library's version for the workers, as the field `pip` does."""
    global _sent, _checksums
    _sent, _checksums = {str(it.source): _modules_in(it) for it in archives if it.source.suffix != ".whl"}, {}
    if _sent and _watcher not in sys.meta_path:
        sys.meta_path.insert(0, _watcher)


class _Watcher:
    """Finds nothing, but hears of each import of a name that has been sent."""

    has_news = False

    def find_spec(self, name: str, _path: object = None, _target: object = None, /) -> None:
        if is_sent(name):
            self.has_news = True
            _native.note_code_change()


_watcher = _Watcher()


def take_new() -> list[tuple[str, str]]:
    """Returns the name and the file of each namesake, if there may be any since the last call."""
    has_news, _watcher.has_news = _watcher.has_news, False
    found = {it for source in _sent if has_news for it in find(source)}
    return [(_name_at(path), file) for path, file in sorted(found) if file is not _UNKNOWN]


def _name_at(path: str) -> str:
    return path[:-3].removesuffix("/__init__").replace("/", ".")


def _modules_in(packed: PackedArchive) -> dict[str, tuple[str, str, int]]:
    import zipfile

    with zipfile.ZipFile(io.BytesIO(packed.archive)) as opened:
        files = sorted((it.filename, it.CRC) for it in opened.infolist() if it.filename.endswith(".py"))
    top = str(packed.source) if packed.is_working_dir else os.path.dirname(str(packed.source))
    modules = {_name_at(path): (path, os.path.join(top, path), checksum) for path, checksum in files}
    return {name: module for name, module in modules.items() if name != "__main__"}  # The script travels by value.


def is_sent(name: str) -> bool:
    return any(name in modules for modules in _sent.values())


def find(source: str) -> Namesakes:
    sent, found = _sent.get(source, {}), []
    for name in sent.keys() & sys.modules.keys():
        (path, original, checksum), file = sent[name], _file_imported_as(name)
        # The very file that was sent may have been edited since.
        if file is _UNKNOWN or (
            file
            and os.path.normpath(code := _source_of(file)) != original
            and _checksum_of(code) not in (checksum, None)
        ):
            found.append((path, file))
    return tuple(sorted(found))


def _file_imported_as(name: str) -> str | None:
    if (module := sys.modules.get(name)) is None:
        return None
    # A lazy module would be loaded by any ordinary look at it, and a proxy would pass `isinstance`.
    if issubclass(type(module), ModuleType):
        members = ModuleType.__getattribute__(module, "__dict__")
        if members.get("__name__") == name:
            return file if isinstance(file := members.get("__file__"), str) else None
    # A module that has put a proxy or another module in its place has left no word of its own file.
    *parents, last = name.split(".")
    spec = PathFinder.find_spec(last, [os.path.join(entry, *parents) for entry in sys.path if isinstance(entry, str)])
    return spec.origin if spec else _UNKNOWN


def _source_of(file: str) -> str:
    """Cython and mypyc leave a module's source beside what they have compiled."""
    source = next((file.removesuffix(it) + ".py" for it in EXTENSION_SUFFIXES if file.endswith(it)), None)
    return source if source and os.path.exists(source) else file


def _checksum_of(file: str) -> int | None:
    if file not in _checksums:
        try:
            with open(file, "rb") as opened:
                _checksums[file] = zlib.crc32(opened.read())
        except OSError:
            _checksums[file] = None
    return _checksums[file]


def refuse(drivers_files: Mapping[str, str]) -> None:
    """Keeps this process from importing the files that are the keys."""
    if drivers_files:
        sys.meta_path.insert(sys.meta_path.index(PathFinder), _Finder(drivers_files))


class _Finder:
    def __init__(self, drivers_files: Mapping[str, str]) -> None:
        self._drivers_files = drivers_files

    def find_spec(self, name: str, path: Sequence[str] | None = None, _target: object = None, /) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path)
        if spec and spec.origin and spec.origin in self._drivers_files:
            raise error_for(name, self._drivers_files[spec.origin])
        return spec


def error_for(name: str, drivers_file: str) -> RuntimeEnvSetupError:
    return RuntimeEnvSetupError(
        f"The driver has imported {name} from {drivers_file}, but the job's runtime_env has sent another module of "
        "that name. Rename that, or have the driver import it. If they are meant to differ, send it in the "
        "runtime_env of the task or the actor."
    )
