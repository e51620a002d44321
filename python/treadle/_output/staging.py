"""The caller's side of a write: makes the hidden folders, has the staged files committed, and removes what is left."""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Sequence
from typing import Any

from fsspec.implementations.memory import MemoryFileSystem

import treadle
from treadle._native import ObjectRef
from treadle._output import uploads
from treadle._output.attempt import Staged
from treadle._output.folder import StagingFolder, concurrently
from treadle.exceptions import UnsupportedError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


class Staging:
    """The hidden folders of one write. Use it in a `with` statement, which removes them.

    Tasks commit whatever is safe to commit twice. The rest, such as an append, is done by this process if the nodes see
    what it sees, as the same user. Otherwise a task does it which is never run again, so that the death of its node is
    an error and never a second commit.
    """

    def __init__(self) -> None:
        self._made: dict[tuple[Any, str], StagingFolder | None] = {}
        self._shared: dict[tuple[Any, str], StagingFolder | None] = {}
        self._left_to_nodes: dict[tuple[Any, str], StagingFolder] = {}
        self._removals = contextlib.ExitStack()

    def __enter__(self) -> Staging:
        return self

    def __exit__(self, *_exception: object) -> None:
        self._removals.close()

    def shared_folder(self, fs: Any, output: str) -> StagingFolder | None:
        """Returns the output's hidden folder, unless this process and the nodes do not see the same output."""
        if (fs, output) not in self._shared:
            folder = self._shared[fs, output] = self._made_here(fs, output)
            if folder and not _is_own_on_nodes(folder):
                self._remove(folder)
                self._shared[fs, output] = self._made[fs, output] = None
        return self._shared[fs, output]

    def folder(self, fs: Any, output: str) -> StagingFolder:
        """Returns a hidden folder in the output as the nodes see it."""
        if isinstance(fs, MemoryFileSystem):
            raise UnsupportedError(
                "Each process has a memory:// file system of its own, so the output would be lost. Write to a file "
                "system that all the nodes share, or to an object store."
            )
        # A bucket is the same for all who reach it, so the writers need not wait for a node to say so.
        folder = self._made_here(fs, output) if uploads.has_uploads(fs) else self.shared_folder(fs, output)
        folder = folder or self._left_to_nodes.get((fs, output))
        if folder is None:
            folder = self._left_to_nodes[fs, output] = StagingFolder.inside(fs, output)
            self._removals.callback(self._remove, folder)
            self._once(folder, StagingFolder.create, folder)
        return folder

    def start_commit(self, files: list[Staged] | ObjectRef[list[Staged]]) -> ObjectRef[list[Staged]]:
        """Starts a task that commits the files. Pass its result to `finish_commit`."""
        return _COMMIT.remote(files)

    def finish_commit(self, rest: Sequence[Staged]) -> None:
        for file in rest:
            self._once(file.folder, _commit_once, file)

    def commit(self, groups: Sequence[list[Staged] | ObjectRef[list[Staged]]]) -> None:
        """Commits each group of files as soon as it is staged, and waits for all of them."""
        commits = list(map(self.start_commit, groups))
        try:
            for rest in treadle.get(commits):
                self.finish_commit(rest)
        except BaseException:
            for task in (*commits, *groups):
                if isinstance(task, ObjectRef):
                    treadle.cancel(task)
            raise

    def _made_here(self, fs: Any, output: str) -> StagingFolder | None:
        if (fs, output) not in self._made:
            folder = self._made[fs, output] = StagingFolder.inside(fs, output)
            self._removals.callback(self._remove, folder)
            try:
                folder.create()
            except OSError:
                self._made[fs, output] = None
        return self._made[fs, output]

    def _remove(self, folder: StagingFolder) -> None:
        with contextlib.suppress(OSError, treadle.exceptions.RayError):
            self._once(folder, _remove, folder)
        folder.fs.invalidate_cache()  # Other processes have changed what this one has listed.

    def _once(self, folder: StagingFolder, step: Callable[[Any], None], argument: object) -> None:
        if folder in self._left_to_nodes.values():
            treadle.get(_CALL_ONCE.remote(step, argument))
        else:
            step(argument)


def on_each_machine(function: Any, argument: object) -> list[ObjectRef[Any]]:
    """Starts the task on each machine that has CPUs. That of a machine which has failed runs on another.

    It takes none of those CPUs, since actors may hold them all for good.
    """
    nodes = [node for node in treadle.nodes() if node["Alive"] and node["Resources"].get("CPU")]
    machines = {(node["NodeManagerHostname"], node["NodeManagerAddress"]): node["NodeID"] for node in nodes}
    if not machines:
        return [function.remote(argument)]
    strategies = [NodeAffinitySchedulingStrategy(node_id, soft=True) for node_id in machines.values()]
    return [function.options(num_cpus=0, scheduling_strategy=strategy).remote(argument) for strategy in strategies]


def _is_own_on_nodes(folder: StagingFolder) -> bool:
    return all(treadle.get(on_each_machine(_IS_OWN, folder) if folder.is_local else [_IS_OWN.remote(folder)]))


def _is_own(folder: StagingFolder) -> bool:
    try:
        return folder.is_own()
    except Exception:  # An object store's client has errors of its own for a node that lacks the credentials.
        return False


def _commit(files: list[Staged]) -> list[Staged]:
    """Returns the files that must be committed only once, in their order."""
    committed = concurrently(lambda file: file.commit(), files)
    return [file for file, is_committed in zip(files, committed, strict=True) if not is_committed]


def _commit_once(file: Staged) -> None:
    file.folder.fs.invalidate_cache()
    file.commit_once()


def _remove(folder: StagingFolder) -> None:
    folder.close()
    try:
        if uploads.has_uploads(folder.fs):
            uploads.abort_the_rest(folder)
    finally:
        folder.remove()


def _call(step: Callable[[Any], None], argument: object) -> None:
    step(argument)


_IS_OWN = treadle.remote(name="find-output", idempotent=True)(_is_own)
_COMMIT = treadle.remote(name="commit-output")(_commit)
_CALL_ONCE = treadle.remote(name="change-output", max_retries=0)(_call)
