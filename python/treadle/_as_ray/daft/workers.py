"""Makes Daft's workers stage the files that its engine writes.

The engine takes only a folder's name, the same on every machine, and creates that folder if it is missing. So it is
given a *spool*, a name on the worker's own machine. For a shared file system that is a link to the hidden folder, which
a late attempt therefore cannot create again. For S3 it is a folder, whose files are then uploaded.

A task returns each file's description in place of its path, and Daft passes on only the results of attempts that count.
"""

from __future__ import annotations

import asyncio
import contextlib
import os
import pickle
import posixpath
import shutil
from collections.abc import AsyncIterator
from typing import Any, NamedTuple

from treadle._output.attempt import Attempt, Staged
from treadle._output.folder import StagingFolder

_CONTEXT_KEY = "treadle_spool"


class Spool(NamedTuple):
    folder: StagingFolder

    @property
    def path(self) -> str:
        return f"/tmp/{posixpath.basename(self.folder.path)}"

    def create(self) -> None:
        if not os.path.lexists(self.path):
            self.folder.require()
            with contextlib.suppress(FileExistsError):
                if self.folder.is_local:
                    os.symlink(self.folder.path, self.path)
                else:
                    os.mkdir(self.path, 0o700)
        if os.lstat(self.path).st_uid != os.geteuid():
            raise PermissionError(f"Another user has created {self.path}, and would get the rows. Write again.")

    def remove(self) -> None:
        """A late attempt may have made a folder where the link was."""
        with contextlib.suppress(FileNotFoundError):
            if os.path.islink(self.path):
                os.unlink(self.path)
            else:
                shutil.rmtree(self.path, ignore_errors=True)

    def stage(self, paths: list[str]) -> list[str]:
        """Returns each file's description."""
        targets = [posixpath.join(self.folder.output, os.path.relpath(path, self.path)) for path in paths]
        try:
            with Attempt() as attempt:
                for target, path in zip(targets, paths, strict=True):
                    attempt.take(self.folder, target, path)
        except Exception:
            if not self.folder.exists():
                self.remove()
            raise
        # The folder is left out, since it has the credentials.
        return [pickle.dumps((type(file), file[1:])).hex() for file in attempt.staged]

    def described(self, description: str) -> Staged:
        kind, fields = pickle.loads(bytes.fromhex(description))
        file: Staged = kind(self.folder, *fields)
        return file


def with_paths(files: Any, paths: list[str]) -> Any:
    """Returns one of Daft's tables of written files, with other paths."""
    from daft import DataType, Series

    columns = {name: files.get_column_by_name(name) for name in files.column_names()}
    return type(files).from_pydict(columns | {"path": Series.from_pylist(paths, dtype=DataType.string())})


# In Daft's scheduler, this has the pickled spool of each query that writes files.
_spools: dict[str, str] = {}


def announce(_scheduler: Any, query_id: str, spool: Spool | None) -> None:
    if spool is None:
        _spools.pop(query_id, None)
    else:
        _spools[query_id] = pickle.dumps(spool).hex()


class _Wrapper:
    def __init__(self, inner: Any) -> None:
        self._inner = inner

    def __getattr__(self, name: str) -> Any:
        return getattr(self._inner, name)


class _Task(_Wrapper):
    def context(self) -> Any:
        context = self._inner.context()
        return context | {_CONTEXT_KEY: spool} if (spool := _spools.get(context["query_id"])) else context


class _Executor(_Wrapper):
    def __init__(self, **options: Any) -> None:
        from daft.daft import NativeExecutor

        super().__init__(NativeExecutor(**options))

    async def run(self, plan: Any, settings: Any, task_id: int, inputs: Any, context: Any, *rest: Any) -> Any:
        if _CONTEXT_KEY not in (context or ()):
            return await self._inner.run(plan, settings, task_id, inputs, context, *rest)
        spool = pickle.loads(bytes.fromhex(context.pop(_CONTEXT_KEY)))
        await asyncio.to_thread(spool.create)
        return _Results(await self._inner.run(plan, settings, task_id, inputs, context, *rest), spool)


class _Results(_Wrapper):
    def __init__(self, inner: Any, spool: Spool) -> None:
        super().__init__(inner)
        self._spool = spool

    async def __aiter__(self) -> AsyncIterator[Any]:
        from daft.daft import FlightPartitionRef, PyMicroPartition
        from daft.recordbatch import MicroPartition

        async for result in self._inner:
            if isinstance(result, PyMicroPartition):
                table = MicroPartition._from_pymicropartition(result)
                if self._lists_files(table):
                    paths = table.get_column_by_name("path").to_pylist()
                    result = with_paths(table, await asyncio.to_thread(self._spool.stage, paths))._micropartition
            elif not isinstance(result, FlightPartitionRef):
                return  # This is how the engine ends its results.
            yield result

    def _lists_files(self, table: Any) -> bool:
        """The query's other tasks return the user's rows, which cannot have the spool's random name."""
        if not len(table) or table.column_names()[:1] != ["path"] or not table.schema()["path"].dtype.is_string():
            return False
        return str(table.head(1).get_column_by_name("path").to_pylist()[0]).startswith(self._spool.path)


def _adapt_flotilla(module: Any) -> None:
    submit = module.RaySwordfishActorHandle.submit_task
    module.RaySwordfishActorHandle.submit_task = lambda worker, task: submit(worker, _Task(task) if _spools else task)
    module.NativeExecutor = _Executor


PATCHES = {"daft.runners.flotilla": _adapt_flotilla}
