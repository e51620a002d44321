"""Makes Daft's writers of files and its data sinks do their writing in the process that calls them.

Daft submits a task again when its actor dies or is silent. Each attempt writes files with new names into the output's
folder, or appends to the sink, so a killed attempt would leave a broken file and a paused one would add its rows later.
So the cluster only computes the partitions, and Daft's own local engine streams them to the output.

Iceberg and Delta Lake list the files that count, so their writers are left as they are.
"""

from __future__ import annotations

import functools
import uuid
from collections.abc import Callable, Iterator
from typing import Any

# The saved partitions of each write that is under way. Daft may pickle a source, which would keep its refs for good.
_inputs: dict[str, list[Any]] = {}


def _adapt_builder(module: Any) -> None:
    for name in ("write_tabular", "write_datasink"):
        setattr(module.LogicalPlanBuilder, name, _remembering_its_input(getattr(module.LogicalPlanBuilder, name)))


def _adapt_runner(module: Any) -> None:
    run_on_cluster = module.RayRunner.run

    def run(runner: Any, builder: Any) -> Any:
        write = getattr(builder, "_treadle_write", None)
        return run_on_cluster(runner, builder) if write is None else _write_here(runner, *write)

    module.RayRunner.run = run


def _remembering_its_input(add_write: Callable[..., Any]) -> Callable[..., Any]:
    def add_and_remember(query: Any, *arguments: Any, **options: Any) -> Any:
        builder = add_write(query, *arguments, **options)
        builder._treadle_write = query, lambda source: add_write(source, *arguments, **options)
        return builder

    return add_and_remember


def _write_here(runner: Any, query: Any, add_write: Callable[[Any], Any]) -> Any:
    from daft.io._generator import read_generator
    from daft.runners.native_runner import NativeRunner

    key = uuid.uuid4().hex
    _inputs[key] = list(runner.run_iter(query))
    try:
        # Daft would run several readers at once, and so would mix the partitions of a sorted frame.
        readers = iter([functools.partial(_read, key)])
        written, metadata = NativeRunner().run(add_write(read_generator(readers, query.schema())._builder))
    finally:
        del _inputs[key]
    return runner.put_partition_set_into_cache(written.value), metadata


def _read(key: str) -> Iterator[Any]:
    for partition in _inputs[key]:
        yield from partition.micropartition().get_record_batches()


ADAPTERS = {"daft.logical.builder": _adapt_builder, "daft.runners.ray_runner": _adapt_runner}
