"""Stands in for `ray._private.worker`."""

from __future__ import annotations

import itertools
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import treadle
from treadle import _native
from treadle._serialization import pickling
from treadle._session import lifecycle

SCRIPT_MODE, WORKER_MODE, SPILL_WORKER_MODE, RESTORE_WORKER_MODE = range(4)
# With no node of Ray's, the libraries write no logs into its folder.
_global_node = None
_post_init_hooks = lifecycle.after_init


class _CoreWorker:
    """Lasts for one session."""

    def __init__(self) -> None:
        self._freed = _native.FreedObjects()
        self._tokens = itertools.count()
        self._callbacks: dict[int, Callable[[], object]] = {}

    def add_object_out_of_scope_callback(
        self, ref: _native.ObjectRef[Any], callback: Callable[[bytes], object]
    ) -> bool:
        """Has `report_freed_objects` call `callback` with the ref's bytes, once nothing refers to the object."""
        token = next(self._tokens)
        self._callbacks[token] = partial(callback, ref.binary())
        self._freed.watch(ref, token)
        return True

    def report_freed_objects(self) -> None:
        """A library's adapter calls this whenever the library is about to act on what has been freed."""
        for token in self._freed.take():
            self._callbacks.pop(token)()

    def get_disable_job_level_lineage_reconstruction(self) -> bool:
        return False

    def get_local_memory_store_bytes_used(self) -> int:
        """This is not measured. Data would use it only for a warning about Ray's own driver."""
        return 0


class _Serialized(NamedTuple):
    total_bytes: int


class _SerializationContext:
    def serialize(self, value: object) -> _Serialized:
        return _Serialized(sum(memoryview(part).nbytes for part in pickling.pickle_parts(value, None, None)))

    def _register_cloudpickle_reducer(self, cls: type, reducer: Callable[[Any], Any]) -> None:
        pickling.serializers[cls] = reducer

    def _unregister_cloudpickle_reducer(self, cls: type) -> None:
        pickling.deregister_serializer(cls)


class _Worker:
    @property
    def connected(self) -> bool:
        return _native.is_connected()

    @property
    def mode(self) -> int | None:
        if not _native.is_connected():
            return None
        return WORKER_MODE if _native.identity()["is_worker"] else SCRIPT_MODE

    @property
    def actor_id(self) -> treadle.ActorID:
        return treadle.get_runtime_context().actor_id or treadle.ActorID.nil()

    @property
    def should_capture_child_tasks_in_placement_group(self) -> bool:
        return treadle.get_runtime_context().should_capture_child_tasks_in_placement_group

    @property
    def core_worker(self) -> _CoreWorker:
        if "_core_worker" not in vars(self):
            vars(self).setdefault("_core_worker", _CoreWorker())
            lifecycle.reset_at_shutdown(self)
        core_worker: _CoreWorker = vars(self)["_core_worker"]
        return core_worker

    def get_serialization_context(self) -> _SerializationContext:
        return _SerializationContext()

    def _end_session(self) -> None:
        vars(self).pop("_core_worker", None)


global_worker = _Worker()
