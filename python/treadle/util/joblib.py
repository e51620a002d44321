"""A backend for joblib, and so for scikit-learn.

Call `register_treadle()`, and then use `joblib.parallel_config("treadle")`.
"""

from __future__ import annotations

import contextlib
import sys
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any, Unpack

import joblib
from joblib.parallel import AutoBatchingMixin, BatchedCalls, ParallelBackendBase

import treadle
from treadle._options import TaskOptions
from treadle._serialization.imports import loads
from treadle._serialization.pickling import _Pickler, serializers

__all__ = ["TreadleBackend", "register_ray", "register_treadle"]

# From this size, joblib's own backends share an array read-only instead of copying it.
_SHARED_FROM_BYTES = 1 << 20


class _Shared:
    """Stores a value once with `put`, and is unpickled as that value."""

    def __init__(self, value: Any, on_freed: Callable[[object], object]) -> None:
        self._file_views = _file_views_in(value)
        self._ref = treadle.put(value)
        self.original = weakref.ref(value, on_freed)

    def __reduce__(self) -> tuple[Any, ...]:
        return _get_read_only, (self._ref, self._file_views)


class _BatchPickler(_Pickler):
    """Treats an array or a frame that is a view of a `numpy.memmap` as it does the memmap, like joblib's backends."""

    def reducer_override(self, obj: Any) -> Any:
        if file_views := _file_views_in(obj):
            return _read_only, (obj.copy() if _is_frame(obj) else obj.copy("A"), file_views)
        return super().reducer_override(obj)


class _Batch:
    """Wraps a batch of calls, and is unpickled as that batch."""

    def __init__(self, calls: BatchedCalls) -> None:
        self._calls, self.__name__ = calls, type(calls).__name__

    def __call__(self) -> Any:
        return self._calls()

    def __reduce__(self) -> tuple[Any, ...]:
        return loads, (_BatchPickler(out_of_band=False).parts(self._calls)[0],)


class TreadleBackend(AutoBatchingMixin, ParallelBackendBase):  # type: ignore[misc]  # joblib has no types.
    """Runs each batch as a task with these options. A large array is sent to each node once per `Parallel` call."""

    default_n_jobs = -1
    supports_retrieve_callback = True

    def __init__(
        self, nesting_level: int | None = None, inner_max_num_threads: int | None = None, **options: Unpack[TaskOptions]
    ) -> None:
        super().__init__(nesting_level=nesting_level, inner_max_num_threads=inner_max_num_threads)
        self._options = options
        self._executor = treadle.Executor(**options)
        self._shared: dict[int, _Shared] = {}

    def effective_n_jobs(self, n_jobs: int | None) -> int:
        if n_jobs == 0:
            raise ValueError("n_jobs == 0 in Parallel has no meaning")
        n_jobs = self.default_n_jobs if n_jobs is None else n_jobs
        # Given one job, joblib would run everything in this process.
        return n_jobs if n_jobs > 0 else max(2, self._executor._max_workers + 1 + n_jobs)

    def submit(self, func: BatchedCalls, callback: Callable[[Future[Any]], object] | None = None) -> Future[Any]:
        _send_memmaps_read_only()
        func.items = [
            (function, [*map(self._share, args)], {name: self._share(value) for name, value in kwargs.items()})
            for function, args, kwargs in func.items
        ]
        future = self._executor.submit(_Batch(func))
        if callback is not None:
            future.add_done_callback(callback)
        return future

    def retrieve_result_callback(self, future: Future[Any]) -> Any:
        return future.result()

    def stop_call(self) -> None:
        self._shared.clear()

    def terminate(self) -> None:
        self.reset_batch_stats()

    def abort_everything(self, ensure_ready: bool = True) -> None:
        aborted, self._executor = self._executor, treadle.Executor(**self._options)
        aborted.shutdown(wait=False, cancel_futures=True)
        # joblib keeps the batches that it has not sent, and would give their results to the next call. Several
        # `Parallel`s may share this backend, so the latest is left alone unless it is the one that is aborting.
        parallel: Any = getattr(self, "parallel", None)
        with contextlib.suppress(AttributeError), parallel._lock:
            while parallel._aborting and not parallel._ready_batches.empty():
                parallel._ready_batches.get()

    def _share(self, value: object) -> object:
        size = getattr(value, "nbytes", 0)
        if not isinstance(size, int) or size < _SHARED_FROM_BYTES:
            return value
        if not type(value).__weakrefoffset__:
            return value
        shared = self._shared.get(key := id(value))
        if shared is None or shared.original() is not value:
            shared = self._shared[key] = _Shared(value, partial(self._shared.pop, key))
        return shared


def _send_memmaps_read_only() -> None:
    """A task has only a copy of a `numpy.memmap`, so a write that was meant for the file must raise, and not vanish."""
    if (numpy := sys.modules.get("numpy")) is not None:
        serializers.setdefault(
            numpy.memmap, lambda array: (_memmap_copy, (numpy.array(array), array.mode in ("c", None)))
        )


def _memmap_copy(array: Any, is_private: bool) -> Any:
    import numpy

    view = (array.copy() if is_private else array).view(numpy.memmap)
    view.flags.writeable = is_private
    return view


def _is_view_of_a_file(value: Any) -> bool:
    if (numpy := sys.modules.get("numpy")) is None or not isinstance(value, numpy.ndarray):
        return False
    if type(value) is numpy.memmap:
        return False  # It has a serializer of its own.
    # The base of a view from `as_strided` is not an array, but has the array as its own base.
    while value is not None and not isinstance(value, numpy.memmap):
        value = getattr(value, "base", None)
    return isinstance(value, numpy.memmap) and value.mode not in ("c", None)


def _is_frame(value: Any) -> bool:
    pandas = sys.modules.get("pandas")
    return isinstance(value, (getattr(pandas, "DataFrame", ()), getattr(pandas, "Series", ())))


def _file_views_in(value: Any) -> set[int]:
    """Returns the positions of a frame's columns that are views of a file. An array is its own only column."""
    if not _is_frame(value):
        return {0} if _is_view_of_a_file(value) else set()
    blocks = (block for block in value._mgr.blocks if _is_view_of_a_file(block.values))
    return {position for block in blocks for position in (block.mgr_locs if value.ndim == 2 else [0])}


def _read_only(value: Any, file_views: set[int]) -> Any:
    if _is_frame(value):
        if value.ndim == 2:
            # Copying joins the columns of one type in a block. Those that are not views of a file must stay writable.
            joined = [block.mgr_locs for block in value._mgr.blocks if not file_views.isdisjoint(block.mgr_locs)]
            for position in sorted({each for positions in joined for each in positions} - file_views):
                value.isetitem(position, value.iloc[:, position].to_numpy(copy=True))
        for block in value._mgr.blocks:
            if not file_views.isdisjoint(block.mgr_locs if value.ndim == 2 else [0]):
                block.values.flags.writeable = False
    elif file_views:
        value.flags.writeable = False
    return value


def _get_read_only(ref: treadle.ObjectRef[Any], file_views: set[int]) -> Any:
    return _read_only(treadle.get(ref), file_views) if file_views else treadle.get(ref)


def register_treadle() -> None:
    """Makes the backend known to joblib as "treadle"."""
    joblib.register_parallel_backend("treadle", TreadleBackend)


def register_ray() -> None:
    """Makes the backend known to joblib as "ray", for programs that were written for Ray."""
    joblib.register_parallel_backend("ray", TreadleBackend)
