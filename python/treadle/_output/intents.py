"""An intent says which files a commit is adding, so that a rerun does not double their rows if it is cut short.

A later write removes such a file only when it has itself added one with the same bytes beside it. It cannot simply undo
the commit, since its program may have read those files, and be adding only the rows that they lack.

An intent is a folder in the output. All that it says is in the names of empty folders, so that no reader finds a file.
"""

from __future__ import annotations

import contextlib
import hashlib
import os
import stat
from collections.abc import Collection, Iterable
from typing import NamedTuple

from treadle._output import permits
from treadle._output.authors import Author
from treadle._output.folder import INTENT_SUFFIX, is_hidden

_FILES_IN_A_NAME = 14  # A name has at most 255 bytes.
_GIVEN_UP, _UNDOING, _REMOVING = "given-up", "undoing", "removing"
# An author that counts as ended may only be silent. It and a later write each leave a mark and then look for the
# other's, so no file is both confirmed and removed.
_FINISHED, _CLAIMED = "finished", "claimed"


class Intent(NamedTuple):
    path: str
    author: Author
    total: int
    """How many files the whole write has, or 0 if it is under a checkpoint."""
    is_given_up: bool = False
    is_being_undone: bool = False


def declare(intent: Intent, targets: list[str]) -> None:
    digests = [_digest_of_name(target, os.path.dirname(intent.path)) for target in targets]
    for name in ["-".join((".by", str(intent.total), *intent.author)), *_names_of("files", digests)]:
        os.makedirs(os.path.join(intent.path, name), exist_ok=True)


def take_over(others: list[Intent], output: str, targets: list[str]) -> None:
    """Says that the files at these names are no longer those commits', which need not have ended yet."""
    ours = {_digest_of_name(target, output) for target in targets}
    for intent in others:
        try:
            for name in _names_of("taken", sorted(ours & _files_of(intent))):
                os.mkdir(os.path.join(intent.path, name))
        except OSError:  # It may be another user's. Without it rows may be doubled, but none is lost.
            permits.revoke([intent.path])


def removers_of(output: str, targets: list[str]) -> list[Author]:
    """Returns those who may have chosen one of these names for removal before it was taken over from them."""
    ours = {_digest_of_name(target, output) for target in targets}
    removing = [intent for intent in found_in(output) if _entries(intent.path, _REMOVING)]
    return [it.author for it in removing if not all(map(ours.isdisjoint, _entries(it.path, "files")))]


def choose_for_removal(path: str, targets: list[str]) -> list[str]:
    """Returns the names that no other write has taken over from this intent, or none if it has been removed."""
    _mark(path, _REMOVING)  # A write that takes a name after this sees the mark, and waits.
    taken = set[str]().union(*_entries(path, "taken"))
    kept = [target for target in targets if _digest_of_name(target, os.path.dirname(path)) not in taken]
    return kept if os.path.isdir(path) else []


def finish(path: str, added: list[str]) -> None:
    """Keeps every later write from the commit's files, or raises if one has come first."""
    if not _mark(path, _FINISHED):
        permits.revoke([path])
    if _entries(path, _CLAIMED) or not (os.path.isdir(path) or all(map(os.path.lexists, added))):
        raise OSError(
            f"Another write to {os.path.dirname(path)} took this one for ended while it was silent, and may have "
            "removed files that both have written. Check the output, and write again if rows are missing. Rows may "
            "also be there twice."
        )


def give_up(path: str) -> None:
    """Says that the commit has ended, although its process may go on."""
    os.mkdir(os.path.join(path, f".{_GIVEN_UP}"))


def begin_undo(path: str) -> None:
    """Asks other writes to leave the intent, without which an undo cannot tell which files are still its own."""
    _mark(path, _UNDOING)


def end_undo(path: str) -> None:
    for kind in _REMOVING, _UNDOING:
        with contextlib.suppress(FileNotFoundError):
            os.rmdir(os.path.join(path, f".{kind}"))


def found_in(output: str) -> list[Intent]:
    paths = [
        os.path.join(output, name) for name in _names_in(output) if name.endswith(INTENT_SUFFIX) and is_hidden(name)
    ]
    return [
        Intent(path, Author(*author), int(total), bool(_entries(path, _GIVEN_UP)), bool(_entries(path, _UNDOING)))
        for path in paths
        for total, *author in _entries(path, "by")
    ]


def files_left(ended: list[Intent], output: str, folders: Iterable[str]) -> dict[str, list[str]]:
    """Claims and returns the files that those commits have added to each of the output's folders."""
    claimed = [intent for intent in ended if _mark(intent.path, _CLAIMED) and not _entries(intent.path, _FINISHED)]
    theirs = {digest for intent in claimed for digest in _files_of(intent)}
    found = {folder: [os.path.join(folder, name) for name in _names_in(folder)] for folder in folders}
    return {folder: [it for it in paths if _digest_of_name(it, output) in theirs] for folder, paths in found.items()}


def remove_repeated(left: list[str], targets: list[str]) -> None:
    """Removes each of the files that is repeated by a target in its own folder."""
    old, new = _sizes_of({*left} - {*targets}), _sizes_of(targets)
    sizes = {*old.values()} & {*new.values()}
    written = {(os.path.dirname(path), content) for path, content in _digests_of_contents(new, sizes).items()}
    for path, content in _digests_of_contents(old, sizes).items():
        if (os.path.dirname(path), content) in written:
            with contextlib.suppress(FileNotFoundError):
                os.remove(path)


def _mark(path: str, kind: str) -> bool:
    with contextlib.suppress(OSError):
        os.mkdir(os.path.join(path, f".{kind}"))
    return os.path.isdir(os.path.join(path, f".{kind}"))


def _names_in(folder: str) -> list[str]:
    try:
        return os.listdir(folder)
    except OSError:
        return []


def _entries(path: str, kind: str) -> list[list[str]]:
    return [name.split("-")[1:] for name in _names_in(path) if name.startswith(f".{kind}")]


def _names_of(kind: str, digests: list[str]) -> list[str]:
    starts = range(0, len(digests), _FILES_IN_A_NAME)
    return ["-".join((f".{kind}", *digests[start : start + _FILES_IN_A_NAME])) for start in starts]


def _files_of(intent: Intent) -> set[str]:
    return set[str]().union(*_entries(intent.path, "files")).difference(*_entries(intent.path, "taken"))


def _digest_of_name(target: str, output: str) -> str:
    """Another machine may have the output at another path."""
    return hashlib.blake2b(os.fsencode(os.path.relpath(target, output)), digest_size=8).hexdigest()


def _sizes_of(paths: Iterable[str]) -> dict[str, int]:
    sizes = {}
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            if stat.S_ISREG((status := os.lstat(path)).st_mode):
                sizes[path] = status.st_size
    return sizes


def _digests_of_contents(files: dict[str, int], sizes: Collection[int]) -> dict[str, bytes]:
    digests = {}
    for path in (path for path, size in files.items() if size in sizes):
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
            digests[path] = hashlib.file_digest(file, "sha256").digest()
    return digests
