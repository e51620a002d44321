"""Stages a file on S3 as a multipart upload under its real name, which no reader sees until it is completed.

S3 has no rename, and an upload can be completed only once. Before an attempt begins any, it lists their names in the
hidden folder. So a loser's can be aborted wherever it was stopped, and the uploads of other files are left alone.
"""

from __future__ import annotations

import contextlib
import json
import os
import threading
import uuid
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import IO, Any, NamedTuple

from treadle._output.folder import StagingFolder, concurrently

Content = Path | IO[bytes]

_PART_BYTES = 16 << 20
_MOST_PARTS = 10_000  # This is S3's limit.
_LIST_SUFFIX = ".uploads"
# An object has this in its metadata, by which a repeated commit knows that the first one has worked.
_TOKEN = "treadle-upload"


def has_uploads(fs: Any) -> bool:
    """Whether the file system is that of s3fs."""
    return hasattr(type(fs), "call_s3")


class StagedUpload(NamedTuple):
    folder: StagingFolder
    target: str
    id: str
    token: str
    parts: list[dict[str, Any]]

    def commit(self) -> bool:
        try:
            self.call("complete_multipart_upload", MultipartUpload={"Parts": self.parts})
        except OSError:
            with contextlib.suppress(OSError):
                if _call(self.folder.fs, "head_object", self.target)["Metadata"].get(_TOKEN) == self.token:
                    return True
            raise
        return True

    def commit_once(self) -> None:
        self.commit()

    def call(self, method: str, **arguments: Any) -> Any:
        return _call(self.folder.fs, method, self.target, UploadId=self.id, **arguments)


def stage(folder: StagingFolder, files: Sequence[tuple[str, Content]]) -> list[StagedUpload]:
    """Uploads each target's content, and leaves the uploads incomplete."""
    fs, listing, reading = folder.fs, folder.new_path(_LIST_SUFFIX), threading.Lock()
    begun: list[StagedUpload] = []

    def begin(target: str) -> StagedUpload:
        token = uuid.uuid4().hex
        metadata = fs.s3_additional_kwargs.get("Metadata", {}) | {_TOKEN: token}
        acl = {"ACL": it} if (it := fs.s3_additional_kwargs.get("acl")) else {}  # s3fs takes this spelling too.
        reply = _call(fs, "create_multipart_upload", target, Metadata=metadata, **acl)
        begun.append(upload := StagedUpload(folder, target, reply["UploadId"], token, []))
        return upload

    def send(part: _Part) -> dict[str, Any]:
        with reading, _opened(part.content) as file:
            file.seek((part.number - 1) * part.size)
            body = file.read(part.size)
        reply = part.upload.call("upload_part", PartNumber=part.number, Body=body)
        checksum = f"Checksum{fs.s3_additional_kwargs.get('ChecksumAlgorithm')}"
        return {"PartNumber": part.number} | {name: reply[name] for name in ("ETag", checksum) if name in reply}

    try:
        fs.pipe_file(listing, json.dumps(targets := [target for target, _ in files]).encode())
        uploads = concurrently(begin, targets)
        folder.require()  # If the folder is still open now, whoever closes it will find these uploads.
        parts = [part for upload, file in zip(uploads, files, strict=True) for part in _parts_of(upload, file[1])]
        for part, receipt in zip(parts, concurrently(send, parts), strict=True):
            part.upload.parts.append(receipt)
    except BaseException:
        with contextlib.suppress(OSError):
            concurrently(lambda upload: _abort(fs, upload.target, upload.id), begun)
            fs.rm_file(listing)
        raise
    return uploads


def abort_the_rest(folder: StagingFolder) -> None:
    """Aborts the uploads that were staged for a closed folder, and have not been committed."""
    fs = folder.fs

    def read(path: str) -> Any:
        with contextlib.suppress(FileNotFoundError):  # An attempt that fails takes its list away.
            return json.loads(fs.cat_file(path))
        return []

    if unfinished := list(_unfinished_under(fs, folder.output)):
        lists = concurrently(read, [path for path in fs.find(folder.path) if path.endswith(_LIST_SUFFIX)])
        ours = {fs._strip_protocol(target) for targets in lists for target in targets}
        concurrently(lambda upload: _abort(fs, *upload), [upload for upload in unfinished if upload[0] in ours])


class _Part(NamedTuple):
    upload: StagedUpload
    content: Content
    number: int
    size: int
    """The size of every part but the last."""


def _opened(content: Content) -> contextlib.AbstractContextManager[IO[bytes]]:
    return content.open("rb") if isinstance(content, Path) else contextlib.nullcontext(content)


def _parts_of(upload: StagedUpload, content: Content) -> list[_Part]:
    with _opened(content) as file:
        total = file.seek(0, os.SEEK_END)
    size = max(_PART_BYTES, total // _MOST_PARTS + 1)
    return [_Part(upload, content, start // size + 1, size) for start in range(0, max(total, 1), size)]


def _unfinished_under(fs: Any, output: str) -> Iterator[tuple[str, str]]:
    """Yields the target and the id of each upload, whoever began it."""
    bucket, prefix, _ = fs.split_path(output)
    after: dict[str, str] = {}
    while True:
        page = fs.call_s3("list_multipart_uploads", Bucket=bucket, Prefix=prefix and f"{prefix}/", **after)
        yield from ((f"{bucket}/{upload['Key']}", upload["UploadId"]) for upload in page.get("Uploads", ()))
        if not page.get("IsTruncated"):
            return
        after = {"KeyMarker": page["NextKeyMarker"], "UploadIdMarker": page["NextUploadIdMarker"]}


def _abort(fs: Any, target: str, upload_id: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        _call(fs, "abort_multipart_upload", target, UploadId=upload_id)


def _call(fs: Any, method: str, target: str, **arguments: Any) -> Any:
    bucket, key, _ = fs.split_path(target)
    return fs.call_s3(method, Bucket=bucket, Key=key, **arguments)
