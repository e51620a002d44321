"""Stages a file on S3 as a multipart upload under its real name, which no reader sees until it is completed.

S3 has no rename, and an upload can be completed only once. Before an attempt begins any, it notes their names. So a
loser's can be aborted wherever it was stopped, and the uploads of other files are left alone. Readers would list a note
that was an object, so each is the key of an upload that is never completed. So is the sign that a write is open.

No way to list uploads works everywhere. AWS's directory buckets take only a folder as the prefix, and MinIO only a
whole key. So a write learns which of the two shows its own sign, and then uses only that. Where it is the key, notes
could not be found, so none is made. Each commit then aborts the other uploads of its own key.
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

from treadle._output.folder import Folder, concurrently
from treadle._session.cluster_info import get_node_ip_address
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
        if self.folder.lists_uploads_by_key:
            begun = _uploads_of(self.folder.fs, self.target)
            if self.id in begun:  # A late repeat must leave a later write's alone.
                abort(self.folder.fs, {self.target: [it for it in begun if it != self.id]})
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


def begin_write(folder: Folder) -> tuple[Folder, ByTarget]:
    """Lets attempts stage uploads. Returns the folder to give them, and what others are known to have begun so far."""
    fs, sign = folder.fs, _sign_of(folder)
    sign_id = _call(fs, "create_multipart_upload", sign)["UploadId"]
    try:
        if fs._strip_protocol(sign) in (earlier := unfinished(fs, posixpath.join(folder.path, ""))):
            return folder, earlier
        if not _uploads_of(fs, sign):
            raise UnsupportedError(
                f"The server of {folder.path} lists incomplete uploads neither by folder nor by key, so an ended job "
                "could not be kept from writing there. Write to a folder, and copy that to the bucket."
            )
    except BaseException:
        with contextlib.suppress(OSError):
            abort(fs, {sign: [sign_id]})
        raise
    return folder._replace(lists_uploads_by_key=True), {}


def is_open(folder: Folder) -> bool:
    return bool(_signs_of(folder))


def earlier_uploads_of(folder: Folder, targets: Sequence[str]) -> ByTarget:
    """This is for a server that lists them only by key."""
    return dict(zip(targets, concurrently(lambda target: _uploads_of(folder.fs, target), targets), strict=True))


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
        if not folder.lists_uploads_by_key:
            concurrently(note, range(0, len(targets), _NAMES_IN_A_NOTE))
        uploads = concurrently(begin, targets)
        if not is_open(folder):  # If the write is still open now, whoever closes it will find these uploads.
            raise UnsupportedError(
                f"The node at {get_node_ip_address()} does not see the write to {folder.path}. Give every "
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
    abort(fs, _signs_of(folder))
    if folder.lists_uploads_by_key:
        return  # Such a server drops old uploads by itself.
    begun, prefix = unfinished(fs, posixpath.join(folder.path, "")), f"{fs._strip_protocol(folder.uploads)}/"
    notes = {key: ids for key, ids in begun.items() if key.startswith(prefix)}
    ours = {name for note in notes for name in note.removeprefix(prefix).split("/")}
    abort(fs, {key: ids for key, ids in begun.items() if _name_of(fs, key) in ours} | notes)


def abort(fs: Any, uploads: ByTarget) -> None:
    def abort_one(upload: tuple[str, str]) -> None:
        with contextlib.suppress(FileNotFoundError):
            _call(fs, "abort_multipart_upload", upload[0], UploadId=upload[1])

    concurrently(abort_one, [(target, upload_id) for target, ids in uploads.items() for upload_id in ids])


def _sign_of(folder: Folder) -> str:
    return f"{folder.uploads}/open/sign"


def _signs_of(folder: Folder) -> ByTarget:
    sign = _sign_of(folder)
    return unfinished(folder.fs, sign if folder.lists_uploads_by_key else f"{posixpath.dirname(sign)}/")


def _uploads_of(fs: Any, target: str) -> list[str]:
    return unfinished(fs, target).get(fs._strip_protocol(target), [])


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


def unfinished(fs: Any, start: str) -> ByTarget:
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
        after = {name: page[f"Next{name}"] for name in ("KeyMarker", "UploadIdMarker") if page.get(f"Next{name}")}


def _call(fs: Any, method: str, target: str, **arguments: Any) -> Any:
    bucket, key, _ = fs.split_path(target)
    return fs.call_s3(method, Bucket=bucket, Key=key, **arguments)
