"""The caller's side of a write: has the staged files committed, and removes what is left."""

from __future__ import annotations

import contextlib
import functools
import os
import posixpath
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import IO, Any, NamedTuple

from fsspec.implementations.memory import MemoryFileSystem

import treadle
from treadle._native import ObjectRef
from treadle._output import authors, intents, permits, uploads
from treadle._output.attempt import Staged
from treadle._output.errands import Errands
from treadle._output.files import Contents, StagedFile
from treadle._output.folder import INTENT_SUFFIX, Folder, concurrently, hidden_path_in
from treadle._output.intents import Intent
from treadle._output.permits import Permits
from treadle._output.shelf import Shelved, open_shelf, shelve
from treadle.exceptions import RayError, UnsupportedError

# Each other write to a folder may take the sign of a look for a permit, and remove it.
_LOOKS = 8
_TIME_FOR_AN_UNDO_S = 20.0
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
    return treadle.cluster_resources().get("object_store_memory", 0) / 4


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
        self._sequels: list[Callable[[], None]] = []
        self._earlier_intents: dict[Folder, list[Intent]] = {}
        self._cut_short: dict[Folder, list[Intent]] = {}
        # The files of those commits, by their output and their `total`, and then by their own folders.
        self._left: dict[tuple[Folder, int], dict[str, list[str]]] = {}

    def __enter__(self) -> Staging:
        return self

    def __exit__(self, error_type: object, *_error: object) -> None:
        with self._clean_ups:
            for folder, ended in self._cut_short.items() if error_type is None else ():
                self._clean_ups.callback(self._withdraw, folder, [it.path for it in ended if not it.is_being_undone])
            for revoke in self._revocations.values():
                self._clean_ups.callback(_if_possible, revoke)
        for sequel in self._sequels if error_type is None else ():
            sequel()

    def after_success(self, sequel: Callable[[], None]) -> None:
        self._sequels.append(sequel)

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
                self._of_the_nodes.add(folder := folder._replace(uploads=hidden_path_in(path)))
                self._open_uploads(folder)
            elif folder.is_local and not self._is_seen_by_nodes(folder) and self._is_shared_among_nodes(folder):
                self._of_the_nodes.add(folder)
            self._folders[fs, path] = folder
        return self._folders[fs, path]

    def shut_out_others(self, folder: Folder, targets: Iterable[str]) -> None:
        """Keeps every earlier write, whose job may have ended, from committing these files after this one has."""
        if folder.is_local and (unswept := set(map(posixpath.dirname, targets)) - self._swept):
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
        return Batch(batch.files, shelve(self._shelf, batch.unpack(treadle.get(batch.contents))))

    def start_commit(self, batch: Batch) -> Commit:
        granted: Permits = {}
        revocations = contextlib.ExitStack()
        self._revocations[revocations] = revocations.close
        for folder in (folders := {file.folder for file in batch.files}):
            self.shut_out_others(folder, targets := [file.target for file in batch.files if file.folder == folder])
            if folder.is_local:
                granted |= (its_own := permits.for_targets(targets))
                revocations.callback(self._at, folder, permits.revoke, list(its_own.values()))
                self._at(folder, permits.grant, its_own)
        task = self._errands.start(_commit, granted, *batch, anywhere=not any(folder.uploads for folder in folders))

        def finish() -> None:
            rest = batch._replace(files=[batch.files[position] for position in treadle.get(task)])
            self._revocations.pop(revocations)()
            if theirs := [file for file in rest.files if file.folder in self._of_the_nodes]:
                self._errands.call_once(_commit_once, theirs, rest.contents, rest.unpack)
            if ours := [file for file in rest.files if file.folder not in self._of_the_nodes]:
                _commit_once(ours, treadle.get(rest.contents), rest.unpack)

        return Commit(task, finish)

    def commit(self, batches: Iterable[Batch], after_each: Callable[[], object] = lambda: None) -> None:
        """Commits about one batch for each CPU at a time, and finishes them in their order."""
        running: deque[Callable[[], None]] = deque()

        def leave_running(most: float) -> None:
            while len(running) > most:
                running.popleft()()
                after_each()

        cpus = treadle.cluster_resources().get("CPU", 0)
        with ThreadPoolExecutor() as threads:
            for batch in batches:
                if isinstance(batch.contents, Shelved):
                    for file in batch.files:
                        self.shut_out_others(file.folder, [file.target])
                    running.append(threads.submit(_commit_shelved, batch).result)
                    leave_running(_SHELVED_BYTES_AT_ONCE / (sum(batch.contents.sizes) or 1))
                else:
                    running.append(self.start_commit(batch).finish)
                leave_running(max(cpus - 1, 0))
            leave_running(0)

    @contextlib.contextmanager
    def adding_once(self, files: Iterable[Staged], *, has_checkpoint: bool = False) -> Iterator[None]:
        """Surrounds the commit of files that a rerun would add to a file system again, under other names.

        If the commit raises, its files are removed, unless a checkpoint may say that they are there. Otherwise, and if
        this process is killed, its intent stays for the rerun.
        """
        targets: dict[Folder, list[str]] = {}
        for file in files:
            if file.folder.is_local:
                targets.setdefault(file.folder, []).append(file.target)
        with contextlib.ExitStack() as folders:
            for folder, paths in targets.items():
                folders.enter_context(self._adding_once_to(folder, paths, has_checkpoint))
            yield

    @contextlib.contextmanager
    def _adding_once_to(self, folder: Folder, targets: list[str], has_checkpoint: bool) -> Iterator[None]:
        new, intent = self._at(folder, _missing, targets), hidden_path_in(folder.path) + INTENT_SUFFIX
        total = 0 if has_checkpoint else len(targets)
        if folder not in self._earlier_intents:
            self._earlier_intents[folder] = self._at(folder, intents.found_in, folder.path)
        self._take_over(folder, self._earlier_intents[folder], targets)
        if self._earlier_intents[folder] and self._await_undos(folder, targets):
            new = self._at(folder, _missing, targets)
        is_declared = False
        try:
            with contextlib.suppress(OSError, RayError):
                self._at(folder, intents.declare, Intent(intent, authors.this_process(), total), new)
                is_declared = True
            yield
            if not has_checkpoint:  # Another commit of these names may have begun since. A checkpoint's are unique.
                found = self._at(folder, intents.found_in, folder.path)
                self._take_over(folder, [it for it in found if it.path != intent], targets)
            _if_possible(lambda: self._remove_repeated(folder, targets, total))
            self._at(folder, intents.finish, intent, new if is_declared else [])
        except BaseException:
            for revoke in self._revocations.values():  # A task that is still running must add no more.
                _if_possible(revoke)
            if not has_checkpoint:
                _if_possible(lambda: self._at(folder, intents.begin_undo, intent))
            _if_possible(lambda: self._at(folder, intents.give_up, intent))
            if not has_checkpoint:
                try:
                    _if_possible(lambda: self._undo_unless_stopped(folder, new, intent, is_declared))
                finally:
                    _if_possible(lambda: self._at(folder, intents.end_undo, intent))
            raise
        self._withdraw(folder, [intent])

    def _take_over(self, folder: Folder, others: list[Intent], targets: list[str]) -> None:
        if others:
            self._at(folder, intents.take_over, others, folder.path, targets)

    def _await_undos(self, folder: Folder, targets: list[str]) -> bool:
        """Returns whether it had to wait for a failed write that was removing files of these names."""
        deadline, has_waited = time.monotonic() + _TIME_FOR_AN_UNDO_S, False
        while not all(author.has_ended() for author in self._at(folder, intents.removers_of, folder.path, targets)):
            if time.monotonic() > deadline:
                raise OSError(
                    f"A failed write to {folder.path} is still removing files that have the names of this write's. "
                    "Let its process go on, or kill it, and write again. If it is gone already, delete the hidden "
                    f"folder there whose name ends in {INTENT_SUFFIX}."
                )
            has_waited = True
            time.sleep(0.2)
        return has_waited

    def _undo_unless_stopped(self, folder: Folder, paths: list[str], intent: str, is_declared: bool) -> None:
        # This raises in a job that has been stopped, whose successor may have written the same names.
        treadle.get(self._errands.start(int))
        self._at(folder, _remove, self._at(folder, intents.choose_for_removal, intent, paths) if is_declared else paths)
        self._withdraw(folder, [intent])

    def _remove_repeated(self, folder: Folder, targets: list[str], total: int) -> None:
        if folder not in self._cut_short:
            found = self._at(folder, intents.found_in, folder.path)
            has_ended = functools.cache(authors.Author.has_ended)  # Each answer may take a wait.
            self._cut_short[folder] = [
                it._replace(is_being_undone=it.is_being_undone and not has_ended(it.author))
                for it in found
                if it.is_given_up or has_ended(it.author)
            ]
        # A write of another number of files is no rerun, and may mean to add equal rows.
        if ended := [intent for intent in self._cut_short[folder] if intent.total == total]:
            left, parents = self._left.setdefault((folder, total), {}), set(map(posixpath.dirname, targets))
            if unlisted := parents - left.keys():
                left |= self._at(folder, intents.files_left, ended, folder.path, unlisted)
            self._at(folder, intents.remove_repeated, [path for parent in parents for path in left[parent]], targets)

    def _withdraw(self, folder: Folder, paths: list[str]) -> None:
        if paths:
            _if_possible(lambda: self._at(folder, permits.revoke, paths))

    def _open(self, fs: Any, path: str) -> Folder:
        self._clean_ups.callback(fs.invalidate_cache)  # Other processes will have changed what this one has listed.
        if uploads.has_uploads(fs):
            with contextlib.suppress(OSError):
                self._open_uploads(folder := Folder(fs, path, hidden_path_in(path)))
                return folder
        return Folder(fs, path)

    def _open_uploads(self, folder: Folder) -> None:
        self._clean_ups.callback(_if_possible, functools.partial(self._at, folder, uploads.close, folder))
        self._earlier_uploads[folder] = self._at(folder, uploads.begin_write, folder)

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
                treadle.get(self._errands.start(folder.fs.makedirs, sign := hidden_path_in(folder.path), True))
            except OSError:
                return False
            is_shared = self._errands.ask_each_machine(_exists, folder.fs, sign)
            if not self._errands.ask_each_machine(_finds_nothing_to_remove, sign) or is_shared:
                return is_shared
        return False

    def _at(self, folder: Folder, step: Callable[..., Any], *arguments: Any) -> Any:
        """Takes a step that may be repeated, in a process that sees the folder."""
        return treadle.get(self._errands.start(step, *arguments)) if folder in self._of_the_nodes else step(*arguments)


def _if_possible(clean_up: Callable[[], object]) -> None:
    with contextlib.suppress(OSError, RayError):
        clean_up()


def _missing(paths: list[str]) -> list[str]:
    return [path for path in paths if not os.path.lexists(path)]


def _remove(paths: list[str]) -> None:
    for path in paths:
        with contextlib.suppress(OSError):
            os.remove(path)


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


def _commit_shelved(batch: Batch) -> None:
    _commit_once(batch.files, batch.contents.take(), list)


def _commit_once(files: Sequence[Staged], stored: Any, unpack: Callable[[Any], Contents]) -> None:
    """A task may have left a file only for want of a permit, and that file must still appear whole."""
    permits.grant(granted := permits.for_targets(file.target for file in files if file.folder.is_local))
    try:
        rest = [files[position] for position in _commit(granted, files, stored, unpack)]
    finally:
        permits.revoke(granted.values())
    contents, by_target = unpack(stored), dict[str, list[Staged]]()
    for file in rest:
        by_target.setdefault(file.target, []).append(file)

    def commit_in_order(changes: list[Staged]) -> None:
        for file in changes:
            assert not isinstance(file, uploads.StagedUpload), "a task completes an upload, or raises"
            file.folder.fs.invalidate_cache()
            file.commit_once(contents)

    concurrently(commit_in_order, list(by_target.values()))
