"""Ships the `working_dir` and `py_modules` of a job, a task or an actor.

The process that names them packs each as an archive, and stores it as an ordinary object. The first worker that needs
the archive on each node fetches it, and unpacks it into a copy that belongs to the job.

A job's archives last as long as the job. Any other is freed once no template, task or worker has its environment.
A driver also keeps the bytes of the archives that it has packed, in case every stored copy is lost.
"""

from __future__ import annotations

import functools
import hashlib
import os
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from types import ModuleType
from typing import Any, NamedTuple

from treadle import _native
from treadle._runtime_env import archives, namesakes, overrides
from treadle._runtime_env.code_package import CodePackage, archive_of, part_at
from treadle._runtime_env.job_setup import JobSetup, split_at_standard_library
from treadle._runtime_env.marked_paths import CommandsFolder, ShippedPath
from treadle.exceptions import UnsupportedError

_SUFFIXES = {"working_dir": (".zip",), "py_modules": (".py", ".zip", ".whl")}
# A `working_dir` leaves out folders with these names, even if they have no pyvenv.cfg, as Conda's do not.
_VIRTUAL_ENVS = (".venv/", "venv/")
# A driver's memory cannot spill, so beyond this it keeps only its job's archives.
_MOST_ORIGINAL_BYTES = 512 << 20


class PackedArchive(NamedTuple):
    source: Path
    is_working_dir: bool
    archive: bytes
    aliases: tuple[tuple[str, str], ...]
    excludes: tuple[str, ...]
    overridden: overrides.Overrides = ()

    @staticmethod
    def of_working_dir(source: Path, archive: bytes, excludes: tuple[str, ...]) -> PackedArchive:
        aliases, searched = _aliases_of(source, archive), [os.path.abspath(entry) for entry in sys.path]
        parts = {"", *(f"/{name}" for name in archives.folders_in(archive))}
        sent = {entry for entry in searched if part_at(entry, str(source), aliases) in parts}
        own, installed = split_at_standard_library(searched)
        while installed and installed[-1] not in sent:
            installed.pop()
        # Workers search the top before the standard library, unless this process has given it a place.
        top = [] if any(part_at(entry, str(source), aliases) == "" for entry in sent) else [str(source)]
        # A folder that this process does not search at all is sent for the sake of its modules, so they come first.
        overridden = overrides.find([*own, *top, *installed], {*sent, *top}) if sent else ()
        return PackedArchive(source, True, archive, aliases, excludes, overridden)

    def ship(
        self, inherited: Iterable[CodePackage], refs: dict[str, _native.ObjectRef[bytes]], is_for_job: bool
    ) -> CodePackage:
        """Stores the archive as an object, unless an equal one is inherited or is still stored.

        A package only names its objects. So unless those are inherited, their refs are added to `refs` under the names.
        """

        def name_of(ref: _native.ObjectRef[bytes]) -> str:
            refs[name := _native.name_of_ref(ref).hex()] = ref
            return name

        digest = hashlib.sha256(self.archive).hexdigest()[:32]
        if equal := next((package for package in inherited if package.digest == digest), None):
            name, original = equal.ref, equal.original
        else:
            stored, originals = _shipped_by(_native.identity()["owner_id"])
            name = name_of(stored.find(digest) or stored.add(digest, self.archive))
            kept = originals.find(digest)
            has_room = originals.size() + len(self.archive) <= _MOST_ORIGINAL_BYTES
            if kept is None and (is_for_job or (has_room and not _native.identity()["is_worker"])):
                kept = originals.add(digest, self.archive)
            original = None if kept is None else name_of(kept)
        return CodePackage(
            str(self.source),
            self.is_working_dir,
            digest,
            name,
            self.aliases,
            self.excludes,
            original,
            self.overridden,
            withholds_files=archives.withholds_files(self.archive),
            is_meant_to_differ=not is_for_job and bool(namesakes.find(str(self.source))),
        )


class _Shipped:
    """The archives that this process has saved in one way, by their digests. It keeps none of them alive."""

    def __init__(self, put: Callable[[bytes], _native.ObjectRef[bytes]]) -> None:
        self._put = put
        self._names_and_sizes: dict[str, tuple[bytes, int]] = {}

    def find(self, digest: str) -> _native.ObjectRef[bytes] | None:
        known = self._names_and_sizes.get(digest)
        return None if known is None else _native.own_ref_if_alive(known[0])

    def add(self, digest: str, archive: bytes) -> _native.ObjectRef[bytes]:
        self._forget_dead()
        ref = self._put(archive)
        self._names_and_sizes[digest] = _native.name_of_ref(ref), len(archive)
        return ref

    def size(self) -> int:
        self._forget_dead()
        return sum(size for _, size in list(self._names_and_sizes.values()))

    def _forget_dead(self) -> None:
        for digest in list(self._names_and_sizes):
            if self.find(digest) is None:
                self._names_and_sizes.pop(digest, None)


@functools.lru_cache(maxsize=1)
def _shipped_by(_owner_id: str) -> tuple[_Shipped, _Shipped]:
    """Returns the archives in the stores, and those in memory. Each session has a new owner, and starts with none."""
    return _Shipped(_native.put), _Shipped(_native.put_in_memory)


def pack(runtime_env: Mapping[str, Any], setups: Sequence[JobSetup]) -> list[PackedArchive]:
    """Packs the code that `runtime_env` names. This needs no cluster, so a mistake is found before one is joined.

    A `ShippedPath` stands for a package of one of the `setups`, unless more is to be excluded than that setup did.
    """
    excludes = tuple(runtime_env.get("excludes") or ())
    usable = (setup for setup in setups if set(setup.runtime_env().get("excludes", ())).issuperset(excludes))
    inherited = [package for setup in usable for package in setup.code_packages]

    def pack_one(given: Any, is_working_dir: bool) -> PackedArchive:
        for sent in inherited if isinstance(given, ShippedPath) else ():
            if (sent.source, sent.digest, sent.is_working_dir) == (given, given.digest, is_working_dir):
                return PackedArchive(
                    Path(given), is_working_dir, archive_of(sent), sent.aliases, sent.excludes, sent.overridden
                )
        if isinstance(given, CommandsFolder):
            archive = archives.pack(path := Path(given), under="", excludes=excludes, obeys_ignore_files=False)
        elif is_working_dir:
            path = _locate("working_dir", given)
            archive = archives.pack(path, under="", excludes=[*_VIRTUAL_ENVS, *excludes])
        else:
            path = _locate("py_modules", _path_of(given) if isinstance(given, ModuleType) else given)
            archive = archives.pack(path, under=path.name, excludes=excludes)
        if is_working_dir:
            return PackedArchive.of_working_dir(path, archive, excludes)
        return PackedArchive(path, False, archive, (), excludes)

    working_dir = runtime_env.get("working_dir")
    packed = [] if working_dir is None else [pack_one(working_dir, True)]
    return packed + [pack_one(module, False) for module in runtime_env.get("py_modules") or ()]


def _aliases_of(folder: Path, archive: bytes) -> tuple[tuple[str, str], ...]:
    """Returns the names under which the module path reaches the folder, or one of its subfolders, by way of a link.

    Python resolves the links in a script's path and the current folder, but not in the rest of the module path.
    """
    subfolders = sorted(f"/{name}" for name in archives.folders_in(archive))
    parts = {os.path.realpath(f"{folder}{part}"): part for part in [*subfolders, ""]}
    entries = [Path(os.path.abspath(entry)) for entry in sys.path]
    above = {os.path.realpath(folder), *(str(path) for entry in entries for path in (entry, *entry.parents))}
    outside = (path for path in above if not Path(path).is_relative_to(folder))
    aliases = [(path, parts[real]) for path in outside if (real := os.path.realpath(path)) in parts]
    return tuple(sorted(aliases, reverse=True))  # A folder comes before those that it lies in.


def _path_of(module: ModuleType) -> str:
    places: list[str | None] = list(getattr(module, "__path__", [getattr(module, "__file__", None)]))
    if "." in module.__name__ or len(places) != 1 or places[0] is None:
        raise ValueError(
            f"py_modules takes top-level modules that live in one place, and {module.__name__} is not one."
        )
    return places[0]


def _locate(field: str, given: str | os.PathLike[str]) -> Path:
    if "://" in os.fspath(given):
        raise UnsupportedError(f"Treadle does not support a URI in {field}. Download {given}, and give its path.")
    path = Path(os.path.abspath(os.path.expanduser(given)))
    if not path.exists():
        raise ValueError(f"The {field} path {path} does not exist on this machine.")
    if not path.is_dir() and not (path.is_file() and path.suffix in _SUFFIXES[field]):
        raise ValueError(f"The {field} path {path} must be a folder, or a {' or '.join(_SUFFIXES[field])} file.")
    return path
