"""Says where a worker finds the code that was sent to it, and fetches that code."""

from __future__ import annotations

from collections.abc import Iterable
from typing import TYPE_CHECKING, Any, NamedTuple

from treadle import _native
from treadle._runtime_env import namesakes, overrides
from treadle._runtime_env.marked_paths import ShippedPath
from treadle.exceptions import ObjectLostError, OwnerDiedError, RuntimeEnvSetupError

if TYPE_CHECKING:
    from treadle._runtime_env.code_cache import CodeCache, Kind


class CodePackage(NamedTuple):
    """Says where a worker finds the job's `working_dir`, or one of its `py_modules`."""

    source: str
    is_working_dir: bool
    digest: str
    ref: str
    # The packer's other names for `source` and for its linked subfolders, each with that folder's path in `source`.
    aliases: tuple[tuple[str, str], ...]
    excludes: tuple[str, ...]
    original: str | None  # This names the same archive in the driver's memory, if it is there.
    overridden: overrides.Overrides = ()
    drivers_namesakes: namesakes.Namesakes = ()
    withholds_files: bool = False
    is_meant_to_differ: bool = False  # A task has sent again what the job has, in spite of the driver's namesakes.

    @staticmethod
    def of(fields: Iterable[Any]) -> CodePackage:
        package = CodePackage._make(tuple(field) if isinstance(field, list) else field for field in fields)
        return package._replace(
            aliases=tuple((name, part) for name, part in package.aliases),
            overridden=tuple((name, folder) for name, folder in package.overridden),
            drivers_namesakes=tuple((path, file) for path, file in package.drivers_namesakes),
        )

    def is_behind(self, folders: set[str]) -> bool:
        """Whether the top of this `working_dir` is among these folders, and another of them overrides some of it."""
        return "" in map(self.part_at, folders) and any(folder in folders for _, folder in self.overridden)

    def as_path(self) -> ShippedPath:
        return ShippedPath.of(self.source, self.digest)

    def part_at(self, path: str) -> str | None:
        """Returns the rest of `path` if it lies in this `working_dir`, or in a linked subfolder."""
        return part_at(path, self.source, self.aliases) if self.is_working_dir else None


def part_at(path: str, source: str, aliases: Iterable[tuple[str, str]]) -> str | None:
    names = [(source, ""), *aliases]
    return next((part + path.removeprefix(name) for name, part in names if f"{path}/".startswith(f"{name}/")), None)


def archive_of(package: CodePackage) -> bytes:
    def get(name: str) -> bytes:
        archive: bytes = _native.get(_native.ref_named(bytes.fromhex(name)))
        return archive

    try:
        return get(package.ref)
    except ObjectLostError as error:
        if package.original is None or isinstance(error, OwnerDiedError):
            raise
    return get(package.original)


def receive(package: CodePackage, code_cache: CodeCache, kind: Kind) -> str:
    """Returns the folder of this job's copy of the package on this node, and fetches the package first if necessary."""
    from treadle._runtime_env import archives  # A job that sends no code has no need of `zipfile`.

    def unpack(folder: str) -> None:
        archives.unpack(archive_of(package), folder)

    try:
        return code_cache.copy_for_this_job(kind, package.digest, unpack)
    except Exception as error:  # The error may come from the disk, the network, or any of the decompressors.
        address = _native.identity()["address"]
        raise RuntimeEnvSetupError(f"The node at {address} cannot unpack {package.source}: {error}") from error
