"""The caller's side of a write: has the staged files committed, and removes what is left."""

from __future__ import annotations

import contextlib
import functools
import os
import posixpath
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import IO, Any, NamedTuple

from fsspec.implementations.memory import MemoryFileSystem

from treadle._native import ObjectRef
from treadle._objects.operations import get
from treadle._output import markers, permits, uploads
from treadle._output.attempt import Staged
from treadle._output.errands import Errands
from treadle._output.files import Contents, StagedFile
from treadle._output.folder import Folder, concurrently, hidden_path_in
from treadle._output.markers import Marker
from treadle._output.marking import Marking
from treadle._output.permits import Permits
from treadle._output.shelf import Shelved, open_shelf, shelve
from treadle._output.uploads import StagedUpload
from treadle._session.cluster_info import cluster_resources
from treadle.exceptions import RayError, UnsupportedError

# Each other write to a folder may take the sign of a look for a permit, and remove it.
_LOOKS = 8
# A shelved batch is in this process's memory while it is committed.
_SHELVED_BYTES_AT_ONCE = 128 << 20


class Batch(NamedTuple):
    """What one attempt has staged."""

    files: list[Staged]
    contents: Any
    """A ref to the attempt's contents, or to a value in which `unpack` finds them. Or they are `Shelved`."""
    unpack: Callable[[Any], Contents] = list


class Commit(NamedTuple):
    task: ObjectRef[Any]
    finish: Callable[[], None]
    """Waits for the task, and commits whatever that has left."""


def room_for_staged_bytes() -> float:
    """A write keeps no more than this in the stores. Each file has two copies, and the query needs room."""
    return cluster_resources().get("object_store_memory", 0) / 4


class Staging:
    """One write. Use it in a `with` statement, after which nothing of the write can be committed.

    Tasks commit whatever they cannot commit late. The rest, such as an append, is done by this process. If the output
    is in a folder of the nodes' own, a task that is never run again takes this process's place.
    """

    def __init__(self) -> None:
        self._callers: dict[tuple[Any, str], Folder | None] = {}
        self._folders: dict[tuple[Any, str], Folder] = {}
        self._of_the_nodes: set[Folder] = set()
        self._swept: set[str] = set()
        self._earlier_uploads: dict[Folder, uploads.ByTarget] = {}
        self._revocations: dict[object, Callable[[], None]] = {}
        self._clean_ups = contextlib.ExitStack()
        self._shelf: IO[bytes] | None = None
        self._held_bytes = 0
        self._markings: dict[Folder, Marking] = {}

    def __enter__(self) -> Staging:
        return self

    def __exit__(self, *error: Any) -> None:
        for revoke in self._revocations.values():
            self._clean_ups.callback(_if_possible, revoke)
        self._clean_ups.__exit__(*error)

    def marking(self, folder: Folder) -> Marking:
        """The write has a marker in each such folder, from its first commit until it has succeeded."""
        if folder not in self._markings:
            self._markings[folder] = self._clean_ups.enter_context(Marking(folder, functools.partial(self._at, folder)))
        return self._markings[folder]

    @functools.cached_property
    def _errands(self) -> Errands:
        return Errands()

    @functools.cached_property
    def _room(self) -> float:
        return room_for_staged_bytes()

    def callers_folder(self, fs: Any, path: str) -> Folder | None:
        """Returns the folder that this process knows by the path, unless it is on S3 and someone cannot upload."""
        if (fs, path) not in self._callers:
            folder = self._open(fs, path)
            is_usable = not uploads.has_uploads(fs) or (folder.uploads and self._errands.ask(_can_upload, folder))
            self._callers[fs, path] = folder if is_usable else None
        return self._callers[fs, path]

    def folder(self, fs: Any, path: str) -> Folder:
        """Returns the folder that all the nodes know by the path, or this process's if they share none."""
        if isinstance(fs, MemoryFileSystem):
            raise UnsupportedError(
                "Each process has a memory:// file system of its own, so the output would be lost. Write to a file "
                "system that all the nodes share, or to an object store."
            )
        if (fs, path) not in self._folders:
            folder = self._open(fs, path)
            if uploads.has_uploads(fs) and not folder.uploads:
                folder = self._open_uploads(fs, path, is_of_the_nodes=True)
            elif folder.is_local and not self._is_seen_by_nodes(folder) and self._is_shared_among_nodes(folder):
                self._of_the_nodes.add(folder)
            self._folders[fs, path] = folder
        return self._folders[fs, path]

    def shut_out_others(self, folder: Folder, targets: Iterable[str]) -> None:
        """Keeps every earlier write, whose job may have ended, from committing these files after this one has."""
        if folder.lists_uploads_by_key:
            self._at(folder, uploads.abort, folder.fs, self._at(folder, uploads.earlier_uploads_of, folder, [*targets]))
        elif folder.is_local and (unswept := set(map(posixpath.dirname, targets)) - self._swept):
            self._at(folder, permits.revoke_all_in, unswept)
            self._swept |= unswept
        elif earlier := self._earlier_uploads.get(folder):
            keys = earlier.keys() & map(folder.fs._strip_protocol, targets)
            self._at(folder, uploads.abort, folder.fs, {key: earlier.pop(key) for key in keys})

    def shut_out_all_others(self, folder: Folder) -> None:
        """Does the same for every file, at any depth, of a folder that this process sees."""
        if folder.is_local:
            permits.revoke_all_in([parent for parent, _, _ in os.walk(folder.path)])
        self.shut_out_others(folder, [*self._earlier_uploads.get(folder, ())])

    def hold(self, batch: Batch, size: int) -> Batch:
        """Returns what to keep in the batch's place until the commit, so that output need not fit in the stores."""
        if self._held_bytes + size > self._room:
            return self.set_aside(batch)
        self._held_bytes += size
        return batch

    def set_aside(self, batch: Batch) -> Batch:
        """Moves the batch's whole files from the stores to the output's disk, if this process can hide them there."""
        folder = next((file.folder for file in batch.files if isinstance(file, StagedFile)), None)
        if folder is None or not folder.is_local or folder in self._of_the_nodes:
            return batch
        if self._shelf is None:
            try:
                self._shelf = self._clean_ups.enter_context(open_shelf(folder.path))
            except OSError:  # NFS, for one, has no files without names.
                return batch
        return Batch(batch.files, shelve(self._shelf, batch.unpack(get(batch.contents))))

    def declare(self, batches: Sequence[Batch]) -> None:
        """Enters the files in their markers. A commit does this too, but it is cheaper for many batches at once."""
        for folder, marking in self._markings.items():
            if files := [file for batch in batches for file in batch.files if file.folder == folder]:
                marking.declare(files)

    def start_commit(self, batch: Batch) -> Commit:
        self.declare([batch])
        granted: Permits = {}
        revocations = contextlib.ExitStack()
        self._revocations[revocations] = revocations.close
        for folder in (folders := {file.folder for file in batch.files}):
            own = [file for file in batch.files if file.folder == folder]
            targets = [file.target for file in own]
            # An upload that can be found only by its key shuts out the others itself, in its task.
            self.shut_out_others(
                folder, [it.target for it in own if not (folder.lists_uploads_by_key and isinstance(it, StagedUpload))]
            )
            if folder.is_local:
                granted |= (its_own := permits.for_targets(targets))
                revocations.callback(self._at, folder, permits.revoke, list(its_own.values()))
                self._at(folder, permits.grant, its_own)
                for marker in self._markers_of(own):
                    self._at(folder, markers.check, marker)
        task = self._errands.start(_commit, granted, *batch, anywhere=not any(folder.uploads for folder in folders))

        def finish() -> None:
            rest = batch._replace(files=[batch.files[position] for position in get(task)])
            self._revocations.pop(revocations)()
            if theirs := [file for file in rest.files if file.folder in self._of_the_nodes]:
                self._errands.call_once(_commit_once, self._markers_of(theirs), theirs, rest.contents, rest.unpack)
            if ours := [file for file in rest.files if file.folder not in self._of_the_nodes]:
                _commit_once(self._markers_of(ours), ours, get(rest.contents), rest.unpack)

        return Commit(task, finish)

    def commit(self, batches: Sequence[Batch]) -> None:
        """Commits about one batch for each CPU at a time, and finishes them in their order."""
        running: deque[Callable[[], None]] = deque()

        def leave_running(most: float) -> None:
            while len(running) > most:
                running.popleft()()

        self.declare(batches)
        cpus = cluster_resources().get("CPU", 0)
        with ThreadPoolExecutor() as threads:
            for batch in batches:
                if isinstance(batch.contents, Shelved):
                    for file in batch.files:
                        self.shut_out_others(file.folder, [file.target])
                    running.append(threads.submit(_commit_shelved, self._markers_of(batch.files), batch).result)
                    leave_running(_SHELVED_BYTES_AT_ONCE / (sum(batch.contents.sizes) or 1))
                else:
                    running.append(self.start_commit(batch).finish)
                leave_running(max(cpus - 1, 0))
            leave_running(0)

    def look(self, folder: Folder, question: Callable[..., Any], *arguments: Any) -> Any:
        """Asks a process that sees the folder."""
        return self._at(folder, question, *arguments)

    def _markers_of(self, files: Iterable[Staged]) -> list[Marker]:
        markings = filter(None, map(self._markings.get, {file.folder for file in files}))
        return [marking.marker for marking in markings if marking.marker]

    def _open(self, fs: Any, path: str) -> Folder:
        self._clean_ups.callback(fs.invalidate_cache)  # Other processes will have changed what this one has listed.
        if uploads.has_uploads(fs):
            with contextlib.suppress(OSError):
                return self._open_uploads(fs, path, is_of_the_nodes=False)
        return Folder(fs, path)

    def _open_uploads(self, fs: Any, path: str, *, is_of_the_nodes: bool) -> Folder:
        begin = uploads.begin_write, Folder(fs, path, hidden_path_in(path))
        folder, earlier = get(self._errands.start(*begin)) if is_of_the_nodes else begin[0](begin[1])
        self._of_the_nodes.update([folder] if is_of_the_nodes else [])
        self._clean_ups.callback(_if_possible, functools.partial(self._at, folder, uploads.close, folder))
        self._earlier_uploads[folder] = earlier
        return folder

    def _is_seen_by_nodes(self, folder: Folder) -> bool:
        for _ in range(_LOOKS):
            try:
                folder.fs.makedirs(sign := hidden_path_in(folder.path))
            except OSError:
                return False
            try:
                is_seen = self._errands.ask_each_machine(_exists, folder.fs, sign)
                if is_seen or os.path.exists(sign):
                    return is_seen
            finally:
                permits.revoke([sign])
        return False

    def _is_shared_among_nodes(self, folder: Folder) -> bool:
        for _ in range(_LOOKS):
            try:
                get(self._errands.start(folder.fs.makedirs, sign := hidden_path_in(folder.path), True))
            except OSError:
                return False
            is_shared = self._errands.ask_each_machine(_exists, folder.fs, sign)
            if not self._errands.ask_each_machine(_finds_nothing_to_remove, sign) or is_shared:
                return is_shared
        return False

    def _at(self, folder: Folder, step: Callable[..., Any], *arguments: Any) -> Any:
        """Takes a step that may be repeated, in a process that sees the folder."""
        return get(self._errands.start(step, *arguments)) if folder in self._of_the_nodes else step(*arguments)


def _if_possible(clean_up: Callable[[], object]) -> None:
    with contextlib.suppress(OSError, RayError):
        clean_up()


def _exists(fs: Any, path: str) -> bool:
    try:
        return bool(fs.exists(path))
    except Exception:  # A file system may have errors of its own for a node that may not use it.
        return False


def _finds_nothing_to_remove(sign: str) -> bool:
    is_missing = not os.path.exists(sign)
    permits.revoke([sign])
    return is_missing


def _can_upload(folder: Folder) -> bool:
    try:
        return uploads.is_open(folder)
    except Exception:  # An object store's client has errors of its own for a node that lacks the credentials.
        return False


def _commit(granted: Permits, files: Sequence[Staged], stored: Any, unpack: Callable[[Any], Contents]) -> list[int]:
    """Returns the positions of the files that are still to be committed."""
    contents = unpack(stored)
    committed = concurrently(lambda file: file.commit(contents, granted), files)
    return [position for position, is_committed in enumerate(committed) if not is_committed]


def _commit_shelved(own_markers: list[Marker], batch: Batch) -> None:
    _commit_once(own_markers, batch.files, batch.contents.take(), list)


def _commit_once(
    own_markers: list[Marker], rest: Sequence[Staged], stored: Any, unpack: Callable[[Any], Contents]
) -> None:
    """A task may have left a file only for want of a permit, and that file must still appear whole."""
    while rest:
        refused = permits.grant(granted := permits.for_targets(file.target for file in rest if file.folder.is_local))
        try:
            for marker in own_markers:
                markers.check(marker)
            rest = [rest[position] for position in _commit(granted, rest, stored, unpack)]
            if all(os.path.lexists(permit) for permit in granted.values() if permit not in refused):
                break  # Otherwise another write has revoked a permit, and may have stopped this one.
        finally:
            permits.revoke(granted.values())
    contents, by_target = unpack(stored), dict[str, list[Staged]]()
    for file in rest:
        by_target.setdefault(file.target, []).append(file)

    def commit_in_order(changes: list[Staged]) -> None:
        for file in changes:
            assert not isinstance(file, StagedUpload), "a task completes an upload, or raises"
            file.folder.fs.invalidate_cache()
            file.commit_once(contents)

    concurrently(commit_in_order, list(by_target.values()))
