"""Makes each attempt at one of Data's tasks give the same bytes, so that a lost node costs only time.

Beside each block, a task gives metadata with its timings and its node in it. A retry would thus look like a generator
that has diverged. So an attempt notes that part with its owner, and later attempts repeat it. The blocks, and the rest
of the metadata, are still made anew and compared.
"""

from __future__ import annotations

import base64
import dataclasses
import itertools
import pickle
import time
import weakref
from collections.abc import Callable, Iterator
from types import SimpleNamespace
from typing import Any, NamedTuple

from treadle import _native
from treadle._serialization import pickling
from treadle._serialization.repeatable import rerun_notes

_VARYING_FIELDS = ("exec_stats", "task_exec_stats", "node_id")


class _Attempt(NamedTuple):
    noted: dict[int | str, str]
    positions: Iterator[int]


_attempts: weakref.WeakKeyDictionary[_native.Task, _Attempt] = weakref.WeakKeyDictionary()


def first_accepted(text: str) -> str:
    """Returns what an earlier attempt at the running task gave at this point, if its next value was accepted."""
    if (task := _native.current_task()) is None:
        return text
    attempt = _attempts.get(task) or _attempts.setdefault(task, _Attempt(rerun_notes.read(task), itertools.count()))
    key = f"data {next(attempt.positions)}"
    if key not in attempt.noted:
        rerun_notes.add(task, key, text)
    return attempt.noted.get(key, text)


def _as_first_accepted(metadata: Any) -> Any:
    varying = base64.b64encode(pickle.dumps({name: getattr(metadata, name) for name in _VARYING_FIELDS})).decode()
    # The first attempt uses a copy too, since a pickle depends on which of its equal parts are one object.
    return dataclasses.replace(metadata, **pickle.loads(base64.b64decode(first_accepted(varying))))


def _patch_yielding(module: Any) -> None:
    yield_block = module.yield_block_with_stats

    def yield_repeatably(block: Any, build_metadata: Callable[[Any], Any]) -> Any:
        return yield_block(block, lambda seconds: _as_first_accepted(build_metadata(seconds)))

    module.yield_block_with_stats = yield_repeatably


def _patch_disk_shuffle(module: Any) -> None:
    """Its reducers have a copy of their own of what yields a block."""
    describe = module.BlockMetadataWithSchema.from_block
    module.BlockMetadataWithSchema = SimpleNamespace(
        from_block=lambda *args, **kwargs: _as_first_accepted(describe(*args, **kwargs))
    )


def _reduce_in_result(metadata: Any, _name: str | None) -> Any:
    return _as_first_accepted(metadata).__reduce_ex__(pickle.HIGHEST_PROTOCOL)


def _patch_metadata(module: Any) -> None:
    build = module._BlockExecStatsBuilder.build

    def build_with_time_to_store(builder: Any, **timings: Any) -> Any:
        """Ray sends this time into the generator, and Data insists on it. The builder was stopped at the `yield`."""
        if timings.get("block_ser_time_s", 0) is None:
            now = time.perf_counter()
            timings["block_ser_time_s"] = now - (builder._end_time or now)
        return build(builder, **timings)

    module._BlockExecStatsBuilder.build = build_with_time_to_store
    for kind in (module.BlockMetadata, module.BlockMetadataWithSchema):
        pickling.result_reducers[kind] = _reduce_in_result


PATCHES = {
    "ray.data._internal.execution.operators.shuffle_operators.disk_shuffle_tasks": _patch_disk_shuffle,
    "ray.data._internal.execution.util": _patch_yielding,
    "ray.data.block": _patch_metadata,
}
