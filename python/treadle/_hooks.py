"""The functions that the extension calls in Python. `Hooks` in _native.pyi says what each must do."""

from __future__ import annotations

from typing import TYPE_CHECKING, TypeVar

from treadle import exceptions
from treadle._modules import loads
from treadle._modules.manifests import describe_code
from treadle._modules.pinning import prepare_task
from treadle._objects import futures
from treadle._objects.input_streams import iterate_asynchronously
from treadle._objects.ref_list import ObjectRefList
from treadle._resuming import describe_value
from treadle._runtime_env.task_folder import describe_folder
from treadle._serialization.definitions.own_members import put_members_back
from treadle._serialization.imports import import_module
from treadle._serialization.pickling import pickle_parts
from treadle._serialization.table_groups import join_polars, join_pyarrow
from treadle._serialization.tables import polars_reader, polars_survives_arrow
from treadle._serialization.values.errors import failure_error, lost_error
from treadle._session.current import coroutine_task
from treadle._session.lifecycle import ensure_connected, ensure_job
from treadle._worker.captured_refs import refs_inside, take_class_copies
from treadle._worker.kept_files import guard_kept_files, review_kept_files
from treadle._worker.left_work import left_work, log_files
from treadle._worker.process import encode_error
from treadle._worker.thread_pools import call_of_thread, follow_thread_pools, follow_threads
from treadle._worker.wind_down import settle_files

if TYPE_CHECKING:
    import asyncio
    import concurrent.futures

    from treadle._native import LazyRefs, ObjectRef, _Problem

__all__ = [
    "call_of_thread",
    "coroutine_task",
    "describe_code",
    "describe_folder",
    "describe_value",
    "encode_error",
    "ensure_connected",
    "ensure_job",
    "failure_error",
    "follow_thread_pools",
    "follow_threads",
    "guard_kept_files",
    "iterate_asynchronously",
    "join_polars",
    "join_pyarrow",
    "left_work",
    "log_files",
    "lost_error",
    "pickle_parts",
    "polars_reader",
    "polars_survives_arrow",
    "prepare_task",
    "problem_error",
    "put_members_back",
    "ref_asyncio_future",
    "ref_future",
    "ref_list",
    "refs_inside",
    "review_kept_files",
    "settle_files",
    "take_class_copies",
]

T = TypeVar("T")

loads.start_recording()

_PROBLEMS: dict[_Problem, type[exceptions.RayError]] = {
    "timeout": exceptions.GetTimeoutError,
    "backpressure": exceptions.BackpressureError,
    "pending_calls": exceptions.PendingCallsLimitExceeded,
    "stale_ref": exceptions.StaleReferenceError,
    "disconnected": exceptions.RaySystemError,
    "stopped": exceptions.JobStoppedError,
    "corrupt": exceptions.ObjectLostError,
    "unreachable": exceptions.ClusterUnreachableError,
    "refused": exceptions.AuthenticationError,
    "out_of_memory": exceptions.OutOfMemoryError,
}


def problem_error(problem: _Problem, message: str) -> exceptions.RayError:
    return _PROBLEMS[problem](message)


def ref_future(ref: ObjectRef[T]) -> concurrent.futures.Future[T]:
    return futures.future(ref)


def ref_asyncio_future(ref: ObjectRef[T]) -> asyncio.Future[T]:
    future: asyncio.Future[T] = import_module("treadle._objects.asyncio_futures").value(ref)
    return future


def ref_list(refs: LazyRefs) -> ObjectRefList:
    return ObjectRefList(refs)
