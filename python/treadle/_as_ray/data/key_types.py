"""Refuses a shuffle by hash in which equal keys would go to different partitions.

Data hashes each block's keys in that block's own types, so 1 and 1.0 part, and a group is split in silence. Each map
therefore reports a few of its keys. The driver checks that they hash as they would in a type that holds all the keys.
It checks a join's two sides against each other too. Nothing is cast or moved, so a shuffle that passes is Data's own.
"""

from __future__ import annotations

import functools
import itertools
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
        elif pa.types.is_decimal(column.type) or pa.types.is_temporal(column.type):
            # Zero is the same in every scale and unit, so take a second value.
            first = column[max(pc.index(column.is_null(), False).as_py(), 0)]
            rows.add(pc.index(pc.not_equal(column, first), True).as_py() if first.is_valid else -1)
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

    def add(self, samples: list[Any]) -> None:
        import pyarrow as pa

        for sample in samples:
            is_new = sample.schema not in self._by_schema
            self._by_schema.setdefault(sample.schema, []).append(sample)
            unchecked = map(pa.concat_tables, self._by_schema.values()) if is_new else [sample]
            if len(self._by_schema) > 1 and not all(map(self._hashes_as_if_promoted, unchecked)):
                raise self._error()

    def check_join_with(self, other: _Keys) -> None:
        import pyarrow as pa

        for (left, lefts), (right, rights) in itertools.product(self._by_schema.items(), other._by_schema.items()):
            for at in (at for at in range(len(left)) if left.types[at] != right.types[at]):
                columns = (pa.chunked_array([it.column(at).combine_chunks() for it in its]) for its in (lefts, rights))
                _Keys().add([pa.table({left.names[at]: it}) for it in _that_may_match(*columns)])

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


def _that_may_match(left: Any, right: Any) -> list[Any]:
    """A null joins nothing, and integers join only where the two sides' ranges overlap."""
    import pyarrow as pa

    sides = [it.drop_null() for it in (left, right)]
    if not all(map(len, sides)):
        return []
    if not all(pa.types.is_integer(it.type) for it in sides):
        return sides
    low, high = max(min(it.to_pylist()) for it in sides), min(max(it.to_pylist()) for it in sides)
    return [pa.array([low, high], it.type) for it in sides if low <= high]


def _keys_of(operator: Any, input_index: int) -> _Keys:
    keys: _Keys = vars(operator).setdefault(_ENTRY, {}).setdefault(input_index, _Keys())
    return keys


def _tables_of(samples: list[bytes]) -> list[Any]:
    import pyarrow as pa

    return [pa.ipc.open_stream(it).read_all() for it in samples]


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
        _keys_of(operator, 0).add(_tables_of(shard_sizes[_ENTRY]))
        on_done(operator, index, *arguments)

    module._shuffle_map_task, module.ShuffleMapOp._handle_map_done = treadle.remote(shuffle_map), check_and_go_on


def _patch_reducers(module: Any) -> None:
    submit = module.ShuffleReduceOp._submit_reduce_task

    def check_and_submit(operator: Any, *arguments: Any) -> None:
        if operator._num_inputs == 2 and _ENTRY not in vars(operator):  # All the maps end before the first reducer.
            left, right = (_keys_of(it, 0) for it in operator.input_dependencies)
            left.check_join_with(right)
            vars(operator)[_ENTRY] = {}
        submit(operator, *arguments)

    module.ShuffleReduceOp._submit_reduce_task = check_and_submit


def _patch_disk_maps(module: Any) -> None:
    write = module._write_disk_shuffle_file

    @functools.wraps(write)
    def write_and_report(*arguments: Any, **options: Any) -> Any:
        handle, samples = _with_samples(lambda: write(*arguments, **options))
        return handle | {_ENTRY: samples}

    module._write_disk_shuffle_file = write_and_report


def _patch_disk_reducers(module: Any) -> None:
    kind = module.DiskHashShuffleRegroupOp
    record, go_on = kind._record_handle, kind.all_inputs_done

    def check_and_record(operator: Any, handle: Any, input_index: int) -> None:
        _keys_of(operator, input_index).add(_tables_of(handle[_ENTRY]))
        record(operator, handle, input_index)

    def check_and_go_on(operator: Any) -> None:
        _keys_of(operator, 0).check_join_with(_keys_of(operator, 1))
        go_on(operator)

    kind._record_handle, kind.all_inputs_done = check_and_record, check_and_go_on


_OPERATORS = "ray.data._internal.execution.operators.shuffle_operators"
PATCHES = {
    "ray.data._internal.arrow_ops.transform_pyarrow": _patch_hash,
    f"{_OPERATORS}.shuffle_map_operator": _patch_maps,
    f"{_OPERATORS}.shuffle_reduce_operator": _patch_reducers,
    f"{_OPERATORS}.disk_shuffle_tasks": _patch_disk_maps,
    f"{_OPERATORS}.disk_shuffle_reduce_operator": _patch_disk_reducers,
}
