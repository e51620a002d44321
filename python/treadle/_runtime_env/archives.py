"""Folders and modules as zip archives, which are the same bytes whenever the files are the same."""

from __future__ import annotations

import io
import os
import shutil
import stat
import zipfile
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path, PurePosixPath

from pathspec import GitIgnoreSpec

from treadle.exceptions import RuntimeEnvSetupError

MOST_BYTES = 256 << 20
MOST_FILES = 50_000
_NEVER_WANTED = (".git", "__pycache__")
_LARGEST_NAMED = 3

# A folder, and patterns for what to leave out under it.
_Rules = Sequence[tuple[Path, GitIgnoreSpec]]


def pack(path: Path, *, under: str, excludes: Sequence[str]) -> bytes:
    """A folder's files with `under` before their names, or one file by that name, or an archive as it is."""
    try:
        if path.is_dir():
            found = _walk(path, [(path, GitIgnoreSpec.from_lines([*_NEVER_WANTED, *excludes]))], above=())
            return _zip(path, ((Path(under, file.relative_to(path)).as_posix(), file) for file in found))
        if path.suffix == ".py":
            return _zip(path, [(under, path)])
        _check_size(str(path), [(path.name, path.stat().st_size)])
        archive = path.read_bytes()
        _open(str(path), archive).close()
        return archive
    except OSError as error:
        raise RuntimeEnvSetupError(f"Cannot read {path} for the runtime_env: {error}.") from error


def unpack(archive: bytes, folder: str) -> None:
    """Makes only plain files and folders, so nothing in it can lead a later entry outside."""
    with _open("The archive", archive) as opened:
        os.makedirs(folder)
        for entry in opened.infolist():
            target = Path(folder, entry.filename)
            (target if entry.is_dir() else target.parent).mkdir(parents=True, exist_ok=True)
            if not entry.is_dir():
                with opened.open(entry) as source, target.open("wb") as copy:
                    shutil.copyfileobj(source, copy)
                target.chmod(_mode(entry.external_attr >> 16))


def _walk(folder: Path, rules: _Rules, above: tuple[Path, ...]) -> Iterator[Path]:
    """Follows links, but not round in a circle, and leaves out virtual environments."""
    real = folder.resolve()
    if real in above or (above and (folder / "pyvenv.cfg").exists()):
        return
    if (ignore := folder / ".gitignore").is_file():
        rules = [*rules, (folder, GitIgnoreSpec.from_lines(ignore.read_text(errors="replace").splitlines()))]
    for path in sorted(folder.iterdir()):
        slash = "/" if path.is_dir() else ""
        if any(spec.match_file(path.relative_to(base).as_posix() + slash) for base, spec in rules):
            continue
        if slash:
            yield from _walk(path, rules, (*above, real))
        elif path.is_file():
            yield path


def _zip(source: Path, files: Iterable[tuple[str, Path]]) -> bytes:
    listed = [named for named, _ in zip(files, range(MOST_FILES + 1), strict=False)]
    _check_size(str(source), [(name, file.stat().st_size) for name, file in listed])
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name, file in listed:
            entry = zipfile.ZipInfo(name)  # With a fixed date.
            entry.external_attr = (stat.S_IFREG | _mode(file.stat().st_mode)) << 16
            archive.writestr(entry, file.read_bytes(), zipfile.ZIP_DEFLATED, compresslevel=1)
    return buffer.getvalue()


def _mode(original: int) -> int:
    return 0o755 if original & stat.S_IXUSR else 0o644


def _open(what: str, archive: bytes) -> zipfile.ZipFile:
    try:
        opened = zipfile.ZipFile(io.BytesIO(archive))
    except zipfile.BadZipFile as error:
        raise RuntimeEnvSetupError(f"{what} is not a zip archive: {error}.") from error
    for entry in opened.infolist():
        path = PurePosixPath(entry.filename)
        if path.is_absolute() or ".." in path.parts or stat.S_ISLNK(entry.external_attr >> 16):
            raise RuntimeEnvSetupError(
                f"{what} has an entry that could lead outside it, {entry.filename!r}. "
                "Make it again with relative paths and no links."
            )
    # An entry is never read past the size that it declares.
    _check_size(what, [(entry.filename, entry.file_size) for entry in opened.infolist()])
    return opened


def _check_size(what: str, sizes: list[tuple[str, int]]) -> None:
    advice = "Leave files out with 'excludes' or a .gitignore, and pass data with put() or through shared storage."
    if len(sizes) > MOST_FILES:
        raise RuntimeEnvSetupError(f"{what} has more than {MOST_FILES:,} files. {advice}")
    if (total := sum(size for _, size in sizes)) > MOST_BYTES:
        largest = sorted(sizes, key=lambda named: -named[1])[:_LARGEST_NAMED]
        named = ", ".join(f"{name} ({size >> 20} MiB)" for name, size in largest)
        raise RuntimeEnvSetupError(
            f"{what} holds {total >> 20} MiB, and the limit is {MOST_BYTES >> 20}. The largest are {named}. {advice}"
        )
