"""Packs folders and modules as zip archives, and unpacks them safely.

The same files always give the same bytes, so an archive's digest identifies its contents. An archive that is too large,
or that could write outside its folder, is refused both when it is packed and when it is unpacked.
"""

from __future__ import annotations

import io
import itertools
import os
import shutil
import stat
import warnings
import zipfile
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path, PurePosixPath

from treadle import _native
from treadle._runtime_env.ignore_files import IgnoreFile
from treadle._runtime_env.withheld_files import NOWHERE
from treadle.exceptions import RuntimeEnvSetupError

MOST_BYTES = 256 << 20
MOST_FILES = 50_000
_NEVER_WANTED = (".git", "__pycache__")
_IGNORE_FILES = (".gitignore", ".rayignore")
_LARGEST_NAMED = 3
# This counts folders too, and the files of which only the names are sent.
_MOST_NAMES = 1_000_000
_CODE = (".py", ".pyc", ".so")
# These comments mark the entries of files that a submitted command has made, and that an ignore file names.
_IGNORED, _WITHHELD = b"treadle: ignored", b"treadle: withheld"

# Each rule has the name of its source, a folder, and the gitignore patterns that apply under that folder.
_Rules = Sequence[tuple[str, Path, IgnoreFile]]


def pack(path: Path, *, under: str, excludes: Sequence[str], obeys_ignore_files: bool = True) -> bytes:
    """Returns an archive of `path`.

    A folder's files are stored with the prefix `under`, and a single Python file is stored under that name. Any other
    file must be a zip archive already, and is returned unchanged. Unless it `obeys_ignore_files`, the files
    that those name are sent as far as there is room.
    """
    try:
        if path.is_dir():
            rules = [("excludes", path, IgnoreFile([*_NEVER_WANTED, *excludes]))]
            found, marks = _list(path, rules, _IGNORE_FILES), {}
            if not obeys_ignore_files:
                _check_size(str(path), [(str(it.relative_to(path)), it.stat().st_size) for it in found if it.is_file()])
                wanted, found = set(found), _list(path, rules, ())
                marks = _mark_ignored(path, found, wanted)
            return _zip(path, [(Path(under, file.relative_to(path)).as_posix(), file) for file in found], marks)
        if path.suffix == ".py":
            return _zip(path, [(under, path)], {})
        _check_size(str(path), [(path.name, path.stat().st_size)])
        archive = path.read_bytes()
        _open(str(path), archive).close()
        return archive
    except OSError as error:
        raise RuntimeEnvSetupError(f"Cannot read {path} for the runtime_env: {error}.") from error


def unpack(archive: bytes, folder: str) -> None:
    """Creates no link that leads anywhere, so that no entry can lead a later one outside `folder`."""
    with _open("The archive", archive) as opened:
        os.makedirs(folder)
        for entry in opened.infolist():
            target = Path(folder, entry.filename)
            (target if entry.is_dir() else target.parent).mkdir(parents=True, exist_ok=True)
            if entry.comment == _WITHHELD:
                target.symlink_to(NOWHERE)
            elif not entry.is_dir():
                with opened.open(entry) as source, target.open("wb") as copy:
                    shutil.copyfileobj(source, copy)
                target.chmod(_mode(entry.external_attr >> 16))
                time = _native.unpacked_time(str(target.relative_to(folder)), entry.file_size)
                os.utime(target, (time, time))


def withholds_files(archive: bytes) -> bool:
    with zipfile.ZipFile(io.BytesIO(archive)) as opened:
        return any(entry.comment == _WITHHELD for entry in opened.infolist())


def is_ignored(entry: zipfile.ZipInfo) -> bool:
    return entry.comment in (_IGNORED, _WITHHELD)


def folders_of_ignored(entries: Sequence[zipfile.ZipInfo]) -> set[str]:
    """Returns the subfolders whose own files are all ignored."""
    with_others = {os.path.dirname(entry.filename) for entry in entries if not is_ignored(entry)}
    return {os.path.dirname(entry.filename) for entry in entries} - with_others - {""}


def folders_in(archive: bytes) -> set[str]:
    """Returns the paths of the folders that have something in them."""
    with zipfile.ZipFile(io.BytesIO(archive)) as opened:
        innermost = {PurePosixPath(name).parent for name in opened.namelist()}
    return {str(path) for folder in innermost for path in (folder, *folder.parents)} - {"."}


def subfolder(archive: bytes, name: str) -> bytes:
    """Returns an archive of what lies in one of this one's folders."""
    buffer = io.BytesIO()
    with zipfile.ZipFile(io.BytesIO(archive)) as whole, zipfile.ZipFile(buffer, "w") as part:
        for entry in whole.infolist():
            top, _, rest = entry.filename.partition("/")
            if top == name and rest:
                contents, entry.filename = whole.read(entry), rest
                part.writestr(entry, contents, compresslevel=1)
    return buffer.getvalue()


def _mark_ignored(folder: Path, found: Iterable[Path], wanted: set[Path]) -> dict[Path, bytes]:
    """Returns the comments of the ignored files that a command has made. The largest are withheld if need be."""
    statuses = {file: file.stat() for file in found if file.is_file()}
    made = {
        file: status.st_size
        for file, status in statuses.items()
        if file not in wanted
        and int(status.st_mtime) != _native.unpacked_time(str(file.relative_to(folder)), status.st_size)
    }
    files, size = len(statuses) - len(made), sum(status.st_size for status in statuses.values()) - sum(made.values())
    marks, withheld = {file: _IGNORED for file in made if file.suffix not in _CODE}, []
    for file in sorted(made, key=lambda file: (file in marks, made[file])):
        files, size = files + 1, size + made[file]
        if files > MOST_FILES or size > MOST_BYTES:
            withheld.append(file)
    if withheld:
        warnings.warn(
            f"The job's archive has no room for {len(withheld):,} of its ignored files, such as "
            f"{withheld[-1].relative_to(folder)}. A task that opens one gets the error 'File name too long'. "
            "Pass data with put() or through shared storage.",
            stacklevel=1,
        )
    return marks | dict.fromkeys(withheld, _WITHHELD)


def _list(folder: Path, rules: _Rules, ignore_files: Sequence[str]) -> list[Path]:
    """Stops as soon as the list is sure to be refused."""
    found, files = [], 0
    for path in itertools.islice(_walk(folder, rules, ignore_files, above=()), _MOST_NAMES + 1):
        found.append(path)
        if ignore_files and (files := files + path.is_file()) > MOST_FILES:
            break
    return found


def _is_left_out(path: Path, is_folder: bool, rules: _Rules) -> bool:
    """As in git, a file overrules those of the same name in the folders above. It overrules no other source."""
    verdicts = {}
    for source, base, file in rules:
        if (verdict := file.leaves_out(path.relative_to(base).as_posix(), is_folder)) is not None:
            verdicts[source] = verdict
    return any(verdicts.values())


def _walk(folder: Path, rules: _Rules, ignore_files: Sequence[str], above: tuple[Path, ...]) -> Iterator[Path]:
    """Yields the files under `folder`, and the folders of which nothing else is sent.

    It follows links that form no cycle, and skips virtual environments.
    """
    real = folder.resolve()
    if real in above or (above and any((folder / mark).exists() for mark in ("pyvenv.cfg", "conda-meta"))):
        return
    for ignore in filter(Path.is_file, map(folder.joinpath, ignore_files)):
        lines = ignore.read_text("utf-8-sig", errors="replace").splitlines()
        rules = [*rules, (ignore.name, folder, IgnoreFile(lines))]
    is_empty = True
    for path in sorted(folder.iterdir()):
        if _is_left_out(path, is_folder := os.path.isdir(path), rules):
            continue
        for found in _walk(path, rules, ignore_files, (*above, real)) if is_folder else filter(Path.is_file, [path]):
            is_empty = False
            yield found
    if above and is_empty:
        yield folder


def _zip(source: Path, listed: list[tuple[str, Path]], marks: Mapping[Path, bytes]) -> bytes:
    sizes = [(name, file.stat().st_size) for name, file in listed if not file.is_dir() and marks.get(file) != _WITHHELD]
    _check_size(str(source), sizes, len(listed))
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name, file in listed:
            if file.is_dir():
                archive.writestr(zipfile.ZipInfo(f"{name}/"), b"")
                continue
            entry = zipfile.ZipInfo(name)  # Every entry gets the same default date.
            entry.external_attr = (stat.S_IFREG | _mode(file.stat().st_mode)) << 16
            entry.comment = marks.get(file, b"")
            contents = b"" if entry.comment == _WITHHELD else file.read_bytes()
            archive.writestr(entry, contents, zipfile.ZIP_DEFLATED, compresslevel=1)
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
    # Checking the declared sizes is enough, because `zipfile` never reads an entry past its declared size.
    files = (it for it in opened.infolist() if it.file_size or not (it.is_dir() or it.comment == _WITHHELD))
    _check_size(what, [(entry.filename, entry.file_size) for entry in files], len(opened.infolist()))
    return opened


def _check_size(what: str, sizes: list[tuple[str, int]], names: int = 0) -> None:
    advice = "Leave files out with 'excludes' or a .gitignore, and pass data with put() or through shared storage."
    if names > _MOST_NAMES:
        raise RuntimeEnvSetupError(
            f"{what} has more than {_MOST_NAMES:,} files and folders. Leave whole folders out with 'excludes'."
        )
    if len(sizes) > MOST_FILES:
        raise RuntimeEnvSetupError(f"{what} has more than {MOST_FILES:,} files. {advice}")
    if (total := sum(size for _, size in sizes)) > MOST_BYTES:
        largest = sorted(sizes, key=lambda named: -named[1])[:_LARGEST_NAMED]
        named = ", ".join(f"{name} ({size >> 20} MiB)" for name, size in largest)
        raise RuntimeEnvSetupError(
            f"{what} holds {total >> 20} MiB, and the limit is {MOST_BYTES >> 20}. The largest are {named}. {advice}"
        )
