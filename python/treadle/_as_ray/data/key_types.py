"""Refuses a shuffle by hash in which equal keys would go to different partitions.

Data hashes each block's keys in that block's own types, so 1 and 1.0 part, and a group is split in silence. Each map
therefore reports a few of its keys. The driver checks that they hash as they would in a type that holds all the keys.
Nothing is cast or moved, so a shuffle that passes is exactly Data's.
"""

from __future__ import annotations

import functools
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

import treadle
from treadle.exceptions import UnsupportedError

# Where a map's report lies in the dict that Data's map returns to the driver.
_ENTRY = "treadle_keys"
_MANY_PARTITIONS = 2**31 - 1
_samples: ContextVar[list[bytes] | None] = ContextVar("samples", default=None)


def _sample_of(keys: Any) -> bytes:
    """Picks the rows whose hashes can depend on a type: for each column, a null, a value and the extremes."""
    import pyarrow as pa
    import pyarrow.compute as pc
    from ray.data._internal.arrow_ops.transform_pyarrow import _dictionary_decoded_type, take_table

    keys = keys.cast(pa.schema([(it.name, _dictionary_decoded_type(it.type)) for it in keys.schema]))
    rows = {0}
    for column in keys.columns:
        if column.null_count:
            rows.update(pc.index(column.is_null(), it).as_py() for it in (True, False))
        if pa.types.is_integer(column.type) or column.type in (pa.float32(), pa.float64()):
            rows.update(pc.index(column, it).as_py() for it in pc.min_max(column).values())
        else:
            rows.add(len(column) - 1)
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, keys.schema) as writer:
        writer.write_table(take_table(keys, sorted(rows - {-1})))
    return bytes(sink.getvalue())


def _with_samples(call: Callable[[], Any]) -> tuple[Any, list[bytes]]:
    token = _samples.set(samples := list[bytes]())
    try:
        return call(), samples
    finally:
        _samples.reset(token)


class _Keys:
    """The keys that the maps of one input have reported so far."""

    def __init__(self) -> None:
        self._by_schema: dict[Any, list[Any]] = {}

    def add(self, samples: list[bytes]) -> None:
        import pyarrow as pa

        for sample in (pa.ipc.open_stream(it).read_all() for it in samples):
            is_new = sample.schema not in self._by_schema
            self._by_schema.setdefault(sample.schema, []).append(sample)
            unchecked = map(pa.concat_tables, self._by_schema.values()) if is_new else [sample]
            if len(self._by_schema) > 1 and not all(map(self._hashes_as_if_promoted, unchecked)):
                raise self._error()

    def _hashes_as_if_promoted(self, sample: Any) -> bool:
        import pyarrow as pa
        from ray.data._internal.arrow_ops.transform_pyarrow import _hash_partition_vectorized

        try:
            promoted = sample.cast(pa.unify_schemas(list(self._by_schema), promote_options="permissive"))
        except pa.ArrowException:
            return False
        # A few rows do not show every member of a list or a struct.
        if any(pa.types.is_nested(it.type) and it.type != promoted[it.name].type for it in sample.schema):
            return False
        own, common = (_hash_partition_vectorized(it, _MANY_PARTITIONS) for it in (sample, promoted))
        return bool((own == common).all())

    def _error(self) -> UnsupportedError:
        types = {name: sorted({str(it.field(name).type) for it in self._by_schema}) for name in self._names()}
        found = "; ".join(f"{name!r} is {' or '.join(its)}" for name, its in types.items() if len(its) > 1)
        return UnsupportedError(
            f"A key has different types in different blocks: {found}. Ray Data would send equal keys to different "
            "partitions. Cast the key to one type first, as in "
            "`map_batches(lambda table: table.cast(schema), batch_format='pyarrow')`."
        )

    def _names(self) -> list[str]:
        return list(next(iter(self._by_schema)).names)


def _keys_of(operator: Any, input_index: int) -> _Keys:
    keys: _Keys = vars(operator).setdefault(_ENTRY, {}).setdefault(input_index, _Keys())
    return keys


def _patch_hash(module: Any) -> None:
    hash_keys = module._hash_partition_vectorized

    @functools.wraps(hash_keys)
    def sample_and_hash(keys: Any, num_partitions: int) -> Any:
        if (samples := _samples.get()) is not None and keys.num_columns:
            samples.append(_sample_of(keys))
        return hash_keys(keys, num_partitions)

    module._hash_partition_vectorized = sample_and_hash


def _patch_maps(module: Any) -> None:
    run, on_done = module._shuffle_map_task._definition.target, module.ShuffleMapOp._handle_map_done

    def shuffle_map(*blocks: Any, **options: Any) -> Any:
        returned, samples = _with_samples(lambda: run(*blocks, **options))
        _, shard_sizes, _ = returned[0]
        shard_sizes[_ENTRY] = samples
        return returned

    def check_and_go_on(operator: Any, index: int, *arguments: Any) -> None:
        _, shard_sizes, _ = treadle.get(operator._shuffle_map_tasks[index].get_waitable())
        _keys_of(operator, 0).add(shard_sizes[_ENTRY])
        on_done(operator, index, *arguments)

    module._shuffle_map_task, module.ShuffleMapOp._handle_map_done = treadle.remote(shuffle_map), check_and_go_on


def _patch_disk_maps(module: Any) -> None:
    write = module._write_disk_shuffle_file

    @functools.wraps(write)
    def write_and_report(*arguments: Any, **options: Any) -> Any:
        handle, samples = _with_samples(lambda: write(*arguments, **options))
        return handle | {_ENTRY: samples}

    module._write_disk_shuffle_file = write_and_report


def _patch_disk_reducers(module: Any) -> None:
    record = module.DiskHashShuffleRegroupOp._record_handle

    def check_and_record(operator: Any, handle: Any, input_index: int) -> None:
        _keys_of(operator, input_index).add(handle[_ENTRY])
        record(operator, handle, input_index)

    module.DiskHashShuffleRegroupOp._record_handle = check_and_record


_OPERATORS = "ray.data._internal.execution.operators.shuffle_operators"
PATCHES = {
    "ray.data._internal.arrow_ops.transform_pyarrow": _patch_hash,
    f"{_OPERATORS}.shuffle_map_operator": _patch_maps,
    f"{_OPERATORS}.disk_shuffle_tasks": _patch_disk_maps,
    f"{_OPERATORS}.disk_shuffle_reduce_operator": _patch_disk_reducers,
}
