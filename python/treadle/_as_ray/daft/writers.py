"""Makes Daft's writers write each row once.

Daft submits a task again when its actor dies or is silent. Each attempt writes files with new names, or appends to a
data sink, so a killed attempt would leave a broken file and a paused one would add its rows later. So files are staged,
and those that Daft reports are committed. For a target that cannot be staged the cluster only computes the partitions,
and Daft's local engine streams them to the output from this process.

Iceberg and Delta Lake list the files that count, so their writers are left as they are.
"""

from __future__ import annotations

import contextlib
import functools
import os
import posixpath
import re
import uuid
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any

import fsspec

import treadle
from treadle._as_ray.daft.workers import Spool, announce, with_paths
from treadle._output.folder import StagingFolder, absolute, concurrently
from treadle._output.staging import Staging, on_each_machine
from treadle.exceptions import RayError

_FILES_IN_A_COMMIT = 64

# The saved partitions of each write that is under way. Daft may pickle a source, which would keep its refs for good.
_inputs: dict[str, list[Any]] = {}
# The id and the spool of the query that this thread is writing.
_writing: ContextVar[tuple[str, Spool] | None] = ContextVar("writing", default=None)


def _adapt_builder(module: Any) -> None:
    for name in ("write_tabular", "write_datasink"):
        setattr(module.LogicalPlanBuilder, name, _remembering_its_input(getattr(module.LogicalPlanBuilder, name)))


def _remembering_its_input(add_write: Callable[..., Any]) -> Callable[..., Any]:
    def add_and_remember(query: Any, *arguments: Any, **options: Any) -> Any:
        def add_again(source: Any, **changes: Any) -> Any:
            return add_write(source, *arguments, **options | changes)

        builder = add_again(query)
        builder._treadle_write = query, add_again, options
        return builder

    return add_and_remember


def _adapt_runner(module: Any) -> None:
    run_on_cluster, new_query_id = module.RayRunner.run, module.generate_query_name

    def run(runner: Any, builder: Any) -> Any:
        if not hasattr(builder, "_treadle_write"):
            return run_on_cluster(runner, builder)
        query, add_write, options = builder._treadle_write
        with Staging() as staging:
            if (output := _output_of(options)) and (folder := staging.shared_folder(*output)):
                return _write_on_workers(runner, functools.partial(add_write, query), options, staging, folder)
        return _write_here(runner, query, add_write)

    module.RayRunner.run = run
    module.generate_query_name = lambda: writing[0] if (writing := _writing.get()) else new_query_id()


def _adapt_flotilla(module: Any) -> None:
    stream_plan = module.FlotillaRunner.stream_plan

    def announce_and_stream(flotilla: Any, *arguments: Any) -> Any:
        if (writing := _writing.get()) is None:
            return (yield from stream_plan(flotilla, *arguments))
        treadle.get(flotilla.runner.__ray_call__.remote(announce, *writing))
        try:
            return (yield from stream_plan(flotilla, *arguments))
        finally:
            flotilla.runner.__ray_call__.remote(announce, writing[0], None)

    module.FlotillaRunner.stream_plan = announce_and_stream


def _output_of(options: dict[str, Any]) -> tuple[Any, str] | None:
    """Returns the file system and the folder of a write whose files can be staged."""
    if "root_dir" not in options:
        return None
    protocol, _, path = str(options["root_dir"]).rpartition("://")
    if protocol in ("", "file"):
        return fsspec.filesystem("file"), absolute(os.path.expanduser(path))
    s3 = options["io_config"].s3
    if protocol not in ("s3", "s3a", "s3n") or s3.credentials_provider:
        return None
    fs = fsspec.filesystem(
        "s3",
        anon=s3.anonymous,
        endpoint_url=s3.endpoint_url,
        key=s3.key_id,
        secret=s3.access_key,
        token=s3.session_token,
        profile=s3.profile_name,
        requester_pays=s3.requester_pays,
        use_ssl=s3.use_ssl,
        client_kwargs={"region_name": s3.region_name, "verify": None if s3.verify_ssl else False},
        config_kwargs={"s3": {"addressing_style": "virtual" if s3.force_virtual_addressing else "auto"}},
    )
    return fs, path.rstrip("/")


def _write_on_workers(
    runner: Any, plan_write: Callable[..., Any], options: dict[str, Any], staging: Staging, folder: StagingFolder
) -> Any:
    from daft.daft import WriteMode
    from daft.runners.partitioning import LocalPartitionSet
    from daft.runners.ray_runner import generate_query_name

    token = _writing.set((generate_query_name(), spool := Spool(folder)))
    try:
        listed, metadata = runner.run(
            plan_write(root_dir=spool.path, write_mode=WriteMode.Append, write_success_file=False)
        )
    finally:
        _writing.reset(token)
        with contextlib.suppress(RayError):
            treadle.get(on_each_machine(_REMOVE_SPOOL, spool))
    table = listed.value._get_merged_micropartition(plan_write().schema())
    files = list(map(spool.described, table.get_column_by_name("path").to_pylist()))
    staging.commit([files[start : start + _FILES_IN_A_COMMIT] for start in range(0, len(files), _FILES_IN_A_COMMIT)])
    targets = [file.target for file in files]
    if options["write_mode"] == WriteMode.Overwrite:
        _remove_old_files(folder, {folder.output}, set(targets), options["io_config"])
    elif options["write_mode"] == WriteMode.OverwritePartitions:
        _remove_old_files(folder, set(map(posixpath.dirname, targets)), set(targets), options["io_config"])
    if options.get("write_success_file"):
        folder.fs.pipe_file(f"{folder.output}/_SUCCESS", b"")
    written = LocalPartitionSet()
    written.set_partition_from_table(0, with_paths(table, targets))
    return runner.put_partition_set_into_cache(written), metadata


def _remove_old_files(folder: StagingFolder, overwritten: set[str], new: set[str], io_config: Any) -> None:
    """Daft lists the files, since it spares some, such as `_SUCCESS`."""
    from daft.daft import io_glob

    def files_in(path: str) -> list[str]:
        pattern = folder.fs.unstrip_protocol(re.sub(r"[*?[{}\\]", r"[\g<0>]", path)) + "/**"
        return [file["path"].partition("://")[2] for file in io_glob(pattern, io_config=io_config)]

    old = {path for paths in concurrently(files_in, list(overwritten)) for path in paths} - new
    concurrently(folder.fs.rm_file, [path for path in old if not path.startswith(folder.path)])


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


def _remove_spool(spool: Spool) -> None:
    spool.remove()


_REMOVE_SPOOL = treadle.remote(name="remove-spool", idempotent=True)(_remove_spool)

PATCHES = {
    "daft.logical.builder": _adapt_builder,
    "daft.runners.flotilla": _adapt_flotilla,
    "daft.runners.ray_runner": _adapt_runner,
}
