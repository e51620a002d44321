"""Runs each query of Daft's in its caller's current folder, and stages the files that its engine writes.

The scheduler and the workers are actors, which would stay in the folder where they began. The caller tells the
scheduler of each query, and the scheduler tells the workers with each task.

A task of a write counts only once the scheduler has fetched what it staged, which from then on needs no worker.
"""

from __future__ import annotations

import asyncio
import os
import pickle
import uuid
from collections.abc import AsyncIterator, Callable
from contextvars import ContextVar
from types import SimpleNamespace
from typing import Any, NamedTuple

import treadle
from treadle import _native
from treadle._as_ray.daft.retries import dismiss_if_silent
from treadle._as_ray.daft.spools import Spool, open_spools
from treadle._native import ObjectRef
from treadle._output.errands import current_umask
from treadle._output.staging import room_for_staged_bytes
from treadle._runtime_env import task_folder
from treadle._runtime_env.job_setup import current_folder

_CONTEXT_KEY = "treadle_query"
_LOOK_EVERY_SECONDS = 0.1


class Handover(NamedTuple):
    """What one task has staged."""

    files: ObjectRef[Any]
    contents: Any
    """As in a `Batch`."""
    seals: ObjectRef[Any]
    size: int
    seals_early: bool
    """Whether the task has sealed the keys of rows that it left to later tasks, as before `into_batches`."""
    call: bytes
    """The id of the call that gave its partitions."""


class Writing(NamedTuple):
    spool: Spool
    handovers: list[Handover]
    """When the query ends, this is given the finished tasks that `make_room` was not."""
    make_room: Callable[[list[Handover]], None] | None = None
    """This is called sooner, for tasks whose files the stores have no room to keep."""


# The query that this thread is writing.
writing: ContextVar[Writing | None] = ContextVar("writing", default=None)
_latest_query: ContextVar[str] = ContextVar("latest_query")


class _Query(NamedTuple):
    current_folder: bytes
    umask: int
    """This is for what is not staged, such as the files of an Iceberg table."""
    spool: Spool | None
    room: float


# In the scheduler, these have the queries that are running, by their ids.
_queries: dict[str, _Query] = {}
_handovers: dict[str, list[Handover]] = {}
# In a worker, this has what each task has staged, until the scheduler fetches it.
_staged: dict[tuple[str, str], Any] = {}


def _begin(_scheduler: Any, query_id: str, query: _Query) -> None:
    task_folder.enter(query.current_folder)
    _queries[query_id], _handovers[query_id] = query, []


def _end(_scheduler: Any, query_id: str) -> list[Handover]:
    del _queries[query_id]
    return _handovers.pop(query_id)


def _is_overflowing(query_id: str) -> bool:
    tasks = _handovers.get(query_id)
    return tasks is not None and sum(task.size for task in tasks) > _queries[query_id].room


def _take_overflow(_scheduler: Any, query_id: str) -> list[Handover]:
    if not _is_overflowing(query_id):
        return []
    taken, _handovers[query_id] = _handovers[query_id], []
    return taken


def _hand_over(_worker: Any, query_id: str, task_id: str) -> Any:
    return _staged.pop((query_id, task_id))


class _Wrapper:
    def __init__(self, inner: Any) -> None:
        self._inner = inner

    def __getattr__(self, name: str) -> Any:
        return getattr(self._inner, name)


class _Task(_Wrapper):
    def __init__(self, inner: Any, query: _Query | None) -> None:
        super().__init__(inner)
        self._query = query

    def context(self) -> Any:
        return self._inner.context() | {_CONTEXT_KEY: pickle.dumps(self._query).hex()}


class _Executor(_Wrapper):
    def __init__(self, **_options: Any) -> None:
        from daft.daft import NativeExecutor

        open_spools()
        # As a worker, the engine would serve the files of a shuffle to anyone. `shuffles` sees that it has none.
        super().__init__(NativeExecutor(is_flotilla_worker=False, ip=""))

    def shuffle_address(self) -> str:
        return ""

    async def run(self, plan: Any, settings: Any, task_id: int, inputs: Any, context: Any, *rest: Any) -> Any:
        if (query := pickle.loads(bytes.fromhex(context.pop(_CONTEXT_KEY)))) is None:
            raise RuntimeError("The caller has abandoned this task's query.")
        task_folder.enter(query.current_folder)
        os.umask(query.umask)
        if query.spool is None:
            return await self._inner.run(plan, settings, task_id, inputs, context, *rest)
        results = await self._inner.run(
            query.spool.with_seals_diverted(plan), settings, task_id, inputs, context, *rest
        )
        return _Results(results, query.spool, context["query_id"], task_id)


class _Results(_Wrapper):
    def __init__(self, inner: Any, spool: Spool, query_id: str, task_id: int) -> None:
        super().__init__(inner)
        self._spool, self._query_id, self._task_id = spool, query_id, task_id
        self._paths: list[str] = []
        self._gives_rows = False

    async def __aiter__(self) -> AsyncIterator[Any]:
        from daft.daft import PyMicroPartition
        from daft.recordbatch import MicroPartition

        async for result in self._inner:
            if not isinstance(result, PyMicroPartition):
                return  # This is how the engine ends its results.
            table = MicroPartition._from_pymicropartition(result)
            if self._lists_files(table):
                self._paths += (paths := table.get_column(0).to_pylist())
                result = _with_paths(table, list(map(self._spool.target_of, paths)))._micropartition
            elif len(table):
                self._gives_rows = True
            yield result

    async def try_finish(self) -> Any:
        statistics = await self._inner.try_finish()
        files, contents, seals, size = await asyncio.to_thread(self._spool.stage, self._task_id, self._paths)
        _staged[self._query_id, str(self._task_id)] = files, contents, seals, (size, bool(seals) and self._gives_rows)
        return statistics

    def _lists_files(self, table: Any) -> bool:
        """The query's other tasks return the user's rows, which cannot have the spool's random name."""
        if (
            not len(table)
            or table.column_names()[:1] != ["path"]
            or not table.head(1).get_column(0).datatype().is_string()
        ):
            return False
        return str(table.head(1).get_column(0).to_pylist()[0]).startswith(self._spool.path)


def _with_paths(files: Any, paths: list[str]) -> Any:
    """Returns one of Daft's tables of written files, with other paths. Another column may have the same name."""
    from daft import DataType, Series
    from daft.recordbatch import RecordBatch

    columns = [Series.from_pylist(paths, "path", DataType.string()), *files.columns()[1:]]
    return type(files)._from_record_batches([RecordBatch._from_series(columns)])


def _adapt_caller(module: Any) -> None:
    stream_plan = module.FlotillaRunner.stream_plan

    def announce_and_stream(flotilla: Any, *arguments: Any) -> Any:
        call, query_id = flotilla.runner.__ray_call__.remote, _latest_query.get()
        spool, handovers, make_room = writing.get() or (None, [], None)
        folder, room = task_folder.describe_folder(current_folder()), room_for_staged_bytes()
        treadle.get(call(_begin, query_id, _Query(folder, current_umask(), spool, room)))

        def make_room_until_next_partition(plan_id: str) -> Any:
            partition = flotilla.runner.get_next_partition.remote(plan_id)
            while make_room:
                if overflow := treadle.get(call(_take_overflow, query_id)):
                    make_room(overflow)
                    overflow.clear()
                if treadle.wait([partition], timeout=_LOOK_EVERY_SECONDS)[0]:
                    break
            return partition

        watching: Any = _Wrapper(flotilla)
        watching.runner = _Wrapper(flotilla.runner)
        watching.runner.get_next_partition = SimpleNamespace(remote=make_room_until_next_partition)
        try:
            return (yield from stream_plan(watching, *arguments))
        finally:
            if treadle.is_initialized():  # An iterator that was left unfinished may outlast its job.
                ended = call(_end, query_id)
                handovers += treadle.get(ended) if spool else []

    module.FlotillaRunner.stream_plan = announce_and_stream
    # Each process numbers its plans from 0, so those that shared a scheduler would be given each other's rows.
    module._FLOTILLA_RUNNER_NAME_SUFFIX = uuid.uuid4().hex


def _adapt_scheduler(module: Any) -> None:
    submit, get_result = module.RaySwordfishActorHandle.submit_task, module.RaySwordfishTaskHandle._get_result

    def submit_with_query(worker: Any, task: Any) -> Any:
        query = _queries.get((context := task.context())["query_id"])
        handle = submit(worker, _Task(task, query))
        handle._treadle_write = (context["query_id"], context["task_id"]) if query and query.spool else None
        return handle

    async def get_result_and_files(handle: Any) -> Any:
        result = await get_result(handle)
        if handle._treadle_write is None or _native.failure_of(handle.result_handle.completed()):
            return result
        worker = handle._treadle_actor
        staged = worker.__ray_call__.options(num_returns=4).remote(_hand_over, *handle._treadle_write)
        for ref in staged:
            if await dismiss_if_silent(worker, ref):
                return module.RayTaskResult.worker_died()
            if _native.failure_of(ref):
                try:
                    await ref
                except treadle.exceptions.RayActorError:
                    return module.RayTaskResult.worker_died()
        handover = Handover._make([*staged[:3], *await staged[3], handle.result_handle.completed().task_id()])
        _handovers.get(query_id := handle._treadle_write[0], []).append(handover)
        while _is_overflowing(query_id):  # Daft starts no task in this one's place meanwhile.
            await asyncio.sleep(_LOOK_EVERY_SECONDS)
        return result

    module.RaySwordfishActorHandle.submit_task = submit_with_query
    module.RaySwordfishTaskHandle._get_result = get_result_and_files


def _adapt_flotilla(module: Any) -> None:
    _adapt_caller(module)
    _adapt_scheduler(module)
    module.NativeExecutor = _Executor


def _adapt_runner(module: Any) -> None:
    new_name = module.generate_query_name

    def name_and_remember() -> str:
        _latest_query.set(new_name())
        return _latest_query.get()

    module.generate_query_name = name_and_remember


PATCHES = {"daft.runners.flotilla": _adapt_flotilla, "daft.runners.ray_runner": _adapt_runner}
