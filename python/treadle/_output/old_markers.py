"""What a killed commit of Treadle 0.2 has left counts as a marker. It has only digests of its files' names.

In a folder that is an *intent*: a hidden folder, whose empty folders have the digests in their names. On S3 it is an
incomplete upload whose key ends in `/open`, and the digests are in the keys of the uploads beside it.
"""

from __future__ import annotations

import hashlib
import os
import posixpath
import re

from treadle._output import permits, uploads
from treadle._output.folder import INTENT_SUFFIX, Folder

_NAME = re.compile(rf"\.treadle-[0-9a-f]{{32}}({INTENT_SUFFIX}|/open)")


def is_one(path: str) -> bool:
    return path.endswith((INTENT_SUFFIX, "/open"))


def found_in(folder: Folder, names: set[str]) -> list[str]:
    if folder.uploads and not folder.lists_uploads_by_key:
        start = f"{folder.fs._strip_protocol(folder.path)}/"
        names = {key.removeprefix(start) for key in uploads.unfinished(folder.fs, start)}
    return [posixpath.join(folder.path, name) for name in names if _NAME.fullmatch(name)]


def files_of(folder: Folder, path: str) -> list[str]:
    """Returns their names within the folder."""
    start = folder.fs._strip_protocol(folder.path)
    names = {posixpath.relpath(file, start): file for file in folder.fs.find(start)}
    if not folder.is_local:
        listed = {digest for key in _uploads_beside(folder, path) for digest in key.split("/")}
        return [name for name, file in names.items() if _digest_of(file) in listed]
    notes = [name.split("-") for name in os.listdir(path)]
    if [".finished"] in notes and [".claimed"] not in notes:
        return []
    listed, taken = ({it for note in notes if note[0] == kind for it in note[1:]} for kind in (".files", ".taken"))
    listed -= taken
    return [name for name in names if _digest_of(name) in listed]


def remove(folder: Folder, path: str) -> None:
    if folder.is_local:
        permits.revoke([path])
    else:
        uploads.abort(folder.fs, _uploads_beside(folder, path))


def _uploads_beside(folder: Folder, path: str) -> uploads.ByTarget:
    return uploads.unfinished(folder.fs, path.removesuffix("open"))


def _digest_of(name: str) -> str:
    return hashlib.blake2b(os.fsencode(name), digest_size=8).hexdigest()
