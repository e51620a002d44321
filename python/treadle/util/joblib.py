"""A backend for joblib, and so for scikit-learn.

Call `register_treadle()`, and then use `joblib.parallel_config("treadle")`.
"""

from __future__ import annotations

import contextlib
import math
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any, Unpack

import joblib
from joblib.parallel import AutoBatchingMixin, BatchedCalls, ParallelBackendBase

import treadle
from treadle._options import TaskOptions
from treadle._serialization.pickling import Copied
from treadle.exceptions import UnsupportedError

__all__ = ["TreadleBackend", "register_ray", "register_treadle"]

# Beyond this size, joblib's own backends by default share an array read-only instead of copying it.
_MOST_COPIED_BYTES = 1 << 20
# These keywords of `Parallel` would change what a call does, in ways that this backend cannot follow.
_REFUSED_KEYWORDS = {"initializer", "env", *TaskOptions.__annotations__}


class _Shared:
    """Stores a value once with `put`, and is unpickled as that value, or as a private copy if `is_copied`."""

    def __init__(self, value: Any, on_freed: Callable[[object], object], *, is_copied: bool) -> None:
        self._ref = treadle.put(Copied(value) if is_copied else value)
        self.original = weakref.ref(value, on_freed)

    def __reduce__(self) -> tuple[Any, ...]:
        return treadle.get, (self._ref,)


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
        self._most_copied_bytes: float = _MOST_COPIED_BYTES
        self._is_copy_on_write = False

    def configure(self, n_jobs: int | None = 1, parallel: object = None, **keywords: Any) -> int:
        if refused := sorted(name for name in keywords.keys() & _REFUSED_KEYWORDS if keywords[name] is not None):
            raise UnsupportedError(
                f"Treadle's backend cannot take {', '.join(refused)} from Parallel. Give a task's options to "
                "parallel_config. For an initializer, use treadle.util.multiprocessing.Pool."
            )
        limit, mode = keywords.get("max_nbytes", _MOST_COPIED_BYTES), keywords.get("mmap_mode", "r")
        self._most_copied_bytes = math.inf if limit is None or mode is None else max(limit, _MOST_COPIED_BYTES)
        self._is_copy_on_write = mode == "c"
        workers: int = super().configure(n_jobs, parallel, **keywords)
        return workers

    def effective_n_jobs(self, n_jobs: int | None) -> int:
        if n_jobs == 0:
            raise ValueError("n_jobs == 0 in Parallel has no meaning")
        n_jobs = self.default_n_jobs if n_jobs is None else n_jobs
        # Given one job, joblib would run everything in this process.
        return n_jobs if n_jobs > 0 else max(2, self._executor._max_workers + 1 + n_jobs)

    def submit(self, func: BatchedCalls, callback: Callable[[Future[Any]], object] | None = None) -> Future[Any]:
        func.items = [
            (function, [*map(self._share, args)], {name: self._share(value) for name, value in kwargs.items()})
            for function, args, kwargs in func.items
        ]
        future = self._executor.submit(func)
        if callback is not None:
            future.add_done_callback(callback)
        return future

    def retrieve_result_callback(self, future: Future[Any]) -> Any:
        return future.result()

    def start_call(self) -> None:
        # Another `Parallel` may still be open on this backend, and its arrays may have changed since it stored them.
        earlier, self._shared = self._shared, {}
        earlier.clear()

    def stop_call(self) -> None:
        self._shared.clear()

    def terminate(self) -> None:
        self.reset_batch_stats()

    def abort_everything(self, ensure_ready: bool = True) -> None:
        aborted, self._executor = self._executor, treadle.Executor(**self._options)
        for future in aborted._close():
            future.cancel()
        # joblib keeps the batches that it has not sent, and would give their results to the next call. Several
        # `Parallel`s may share this backend, so the latest is left alone unless it is the one that is aborting.
        parallel: Any = getattr(self, "parallel", None)
        with contextlib.suppress(AttributeError), parallel._lock:
            while parallel._aborting and not parallel._ready_batches.empty():
                parallel._ready_batches.get()

    def _share(self, value: object) -> object:
        size = getattr(value, "nbytes", 0)
        if not isinstance(size, int) or size <= self._most_copied_bytes:
            return value
        if not type(value).__weakrefoffset__:
            return value
        table = self._shared  # A call that starts while this value is being stored must not be given it.
        shared = table.get(key := id(value))
        if shared is None or shared.original() is not value:
            shared = table[key] = _Shared(value, partial(table.pop, key), is_copied=self._is_copy_on_write)
        return shared


def register_treadle() -> None:
    """Makes the backend known to joblib as "treadle"."""
    joblib.register_parallel_backend("treadle", TreadleBackend)


def register_ray() -> None:
    """Makes the backend known to joblib as "ray", for programs that were written for Ray."""
    joblib.register_parallel_backend("ray", TreadleBackend)
