"""Stages a file on S3 as a multipart upload under its real name, which no reader sees until it is completed.

S3 has no rename, and an upload can be completed only once. Before an attempt begins any, it notes their names. So a
loser's can be aborted wherever it was stopped, and the uploads of other files are left alone. Readers would list a note
that was an object, so each is the key of an upload that is never completed. So is the sign that a write is open.
"""

from __future__ import annotations

import contextlib
import hashlib
import os
import posixpath
import threading
import uuid
from collections.abc import Sequence
from pathlib import Path
from typing import IO, Any, NamedTuple

import treadle
from treadle._output.folder import Folder, concurrently
from treadle.exceptions import UnsupportedError

Content = Path | IO[bytes]
# The ids of incomplete uploads, by their targets.
ByTarget = dict[str, list[str]]

_PART_BYTES = 16 << 20
_MOST_PARTS = 10_000  # This is S3's limit.
_NAMES_IN_A_NOTE = 16  # A key has at most 1,024 bytes.
# An object has this in its metadata, by which a repeated commit knows that the first one has worked.
_TOKEN = "treadle-upload"


def has_uploads(fs: Any) -> bool:
    """Whether the file system is that of s3fs."""
    return hasattr(type(fs), "call_s3")


class StagedUpload(NamedTuple):
    folder: Folder
    target: str
    id: str
    token: str
    parts: list[dict[str, Any]]

    def commit(self, _contents: object, _granted: object) -> bool:
        try:
            self.call("complete_multipart_upload", MultipartUpload={"Parts": self.parts})
        except OSError:
            with contextlib.suppress(OSError):
                if _call(self.folder.fs, "head_object", self.target)["Metadata"].get(_TOKEN) == self.token:
                    return True
            raise
        return True

    def call(self, method: str, **arguments: Any) -> Any:
        return _call(self.folder.fs, method, self.target, UploadId=self.id, **arguments)


def begin_write(folder: Folder) -> ByTarget:
    """Lets attempts stage uploads, and returns those that other writes have begun so far."""
    _call(folder.fs, "create_multipart_upload", _sign_of(folder))
    return _unfinished(folder.fs, posixpath.join(folder.path, ""))


def is_open(folder: Folder) -> bool:
    return bool(_unfinished(folder.fs, _sign_of(folder)))


def stage(folder: Folder, files: Sequence[tuple[str, Content]]) -> list[StagedUpload]:
    """Uploads each target's content, and leaves the uploads incomplete."""
    fs, targets, reading = folder.fs, [target for target, _ in files], threading.Lock()
    begun: ByTarget = {}

    def create(target: str, **arguments: Any) -> str:
        upload_id: str = _call(fs, "create_multipart_upload", target, **arguments)["UploadId"]
        begun.setdefault(target, []).append(upload_id)
        return upload_id

    def note(start: int) -> None:
        names = (_name_of(fs, target) for target in targets[start : start + _NAMES_IN_A_NOTE])
        create(f"{folder.uploads}/{'/'.join(names)}")

    def begin(target: str) -> StagedUpload:
        token = uuid.uuid4().hex
        metadata = fs.s3_additional_kwargs.get("Metadata", {}) | {_TOKEN: token}
        acl = {"ACL": it} if (it := fs.s3_additional_kwargs.get("acl")) else {}  # s3fs takes this spelling too.
        return StagedUpload(folder, target, create(target, Metadata=metadata, **acl), token, [])

    def send(part: _Part) -> dict[str, Any]:
        with reading, opened(part.content) as file:
            file.seek((part.number - 1) * part.size)
            body = file.read(part.size)
        reply = part.upload.call("upload_part", PartNumber=part.number, Body=body)
        checksum = f"Checksum{fs.s3_additional_kwargs.get('ChecksumAlgorithm')}"
        return {"PartNumber": part.number} | {name: reply[name] for name in ("ETag", checksum) if name in reply}

    try:
        concurrently(note, range(0, len(targets), _NAMES_IN_A_NOTE))
        uploads = concurrently(begin, targets)
        if not is_open(folder):  # If the write is still open now, whoever closes it will find these uploads.
            raise UnsupportedError(
                f"The node at {treadle.util.get_node_ip_address()} does not see the write to {folder.path}. Give every "
                "node the same bucket, and let nothing abort its incomplete uploads while the write lasts."
            )
        parts = [part for upload, file in zip(uploads, files, strict=True) for part in _parts_of(upload, file[1])]
        for part, receipt in zip(parts, concurrently(send, parts), strict=True):
            part.upload.parts.append(receipt)
    except BaseException:
        with contextlib.suppress(OSError):
            abort(fs, begun)
        raise
    return uploads


def close(folder: Folder) -> None:
    """Makes every attempt fail that has yet to finish staging, and aborts what has not been committed."""
    fs = folder.fs
    abort(fs, _unfinished(fs, _sign_of(folder)))
    unfinished, prefix = _unfinished(fs, posixpath.join(folder.path, "")), f"{fs._strip_protocol(folder.uploads)}/"
    notes = {key: ids for key, ids in unfinished.items() if key.startswith(prefix)}
    ours = {name for note in notes for name in note.removeprefix(prefix).split("/")}
    abort(fs, {key: ids for key, ids in unfinished.items() if _name_of(fs, key) in ours} | notes)


def abort(fs: Any, uploads: ByTarget) -> None:
    def abort_one(upload: tuple[str, str]) -> None:
        with contextlib.suppress(FileNotFoundError):
            _call(fs, "abort_multipart_upload", upload[0], UploadId=upload[1])

    concurrently(abort_one, [(target, upload_id) for target, ids in uploads.items() for upload_id in ids])


def _sign_of(folder: Folder) -> str:
    return f"{folder.uploads}/open"


def _name_of(fs: Any, target: str) -> str:
    return hashlib.blake2b(fs._strip_protocol(target).encode(), digest_size=8).hexdigest()


class _Part(NamedTuple):
    upload: StagedUpload
    content: Content
    number: int
    size: int
    """The size of every part but the last."""


def opened(content: Content) -> contextlib.AbstractContextManager[IO[bytes]]:
    return content.open("rb") if isinstance(content, Path) else contextlib.nullcontext(content)


def _parts_of(upload: StagedUpload, content: Content) -> list[_Part]:
    with opened(content) as file:
        total = file.seek(0, os.SEEK_END)
    size = max(_PART_BYTES, total // _MOST_PARTS + 1)
    return [_Part(upload, content, start // size + 1, size) for start in range(0, max(total, 1), size)]


def _unfinished(fs: Any, start: str) -> ByTarget:
    """Returns the uploads whose targets start so, whoever began them."""
    bucket, prefix, _ = fs.split_path(start)
    found: ByTarget = {}
    after: dict[str, str] = {}
    while True:
        page = fs.call_s3("list_multipart_uploads", Bucket=bucket, Prefix=prefix, **after)
        for upload in page.get("Uploads", ()):
            found.setdefault(f"{bucket}/{upload['Key']}", []).append(upload["UploadId"])
        if not page.get("IsTruncated"):
            return found
        after = {"KeyMarker": page["NextKeyMarker"], "UploadIdMarker": page["NextUploadIdMarker"]}


def _call(fs: Any, method: str, target: str, **arguments: Any) -> Any:
    bucket, key, _ = fs.split_path(target)
    return fs.call_s3(method, Bucket=bucket, Key=key, **arguments)
