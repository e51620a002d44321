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
import itertools
import os
import posixpath
import uuid
from collections.abc import Callable, Iterable, Iterator
from contextvars import ContextVar
from types import SimpleNamespace
from typing import Any

import fsspec

import treadle
from treadle._as_ray.daft.readers import changed_files, escaped, local_outputs
from treadle._as_ray.daft.spools import Checkpoint, Spool
from treadle._as_ray.daft.workers import Handover, Writing, writing
from treadle._output.attempt import Staged
from treadle._output.folder import Folder, absolute, arrow_folder, concurrently, is_hidden
from treadle._output.markers import Entry
from treadle._output.marking import Marking
from treadle._output.staging import Batch, Staging
from treadle.exceptions import UnfinishedWriteError, UnsupportedError

# The saved partitions of each write that is under way. Daft may pickle a source, which would keep its refs for good.
_inputs: dict[str, list[Any]] = {}
# The checkpoints that this process has described, by their paths.
_checkpoints: dict[str, Checkpoint] = {}
# This is closed once the data sink that this thread is writing has been finalized.
_until_finalized: ContextVar[contextlib.ExitStack | None] = ContextVar("until_finalized", default=None)


def _adapt_checkpoints(module: Any) -> None:
    describe = module.CheckpointStoreConfig.object_store

    def describe_and_remember(path: str, io_config: Any) -> Any:
        _checkpoints[path] = Checkpoint(path, io_config)
        return describe(path, io_config)

    module.CheckpointStoreConfig = SimpleNamespace(object_store=describe_and_remember)


def _adapt_frames(module: Any) -> None:
    write_sink = module.DataFrame.write_sink

    @functools.wraps(write_sink)
    def write_and_seal(frame: Any, sink: Any) -> Any:
        with contextlib.ExitStack() as stack:
            stack.callback(_until_finalized.reset, _until_finalized.set(stack))
            return write_sink(frame, sink)

    module.DataFrame.write_sink = write_and_seal


def _adapt_builder(module: Any) -> None:
    for name in ("write_tabular", "write_datasink"):
        setattr(module.LogicalPlanBuilder, name, _remembering_its_input(getattr(module.LogicalPlanBuilder, name)))


def _remembering_its_input(add_write: Callable[..., Any]) -> Callable[..., Any]:
    def add_and_remember(query: Any, *arguments: Any, **options: Any) -> Any:
        def add_again(source: Any, **changes: Any) -> Any:
            return add_write(source, *arguments, **options | changes)

        builder = add_again(query)
        builder._treadle_write = query, add_again, arguments, options
        return builder

    return add_and_remember


def _adapt_runner(module: Any) -> None:
    run_on_cluster = module.RayRunner.run

    def run(runner: Any, builder: Any) -> Any:
        if not hasattr(builder, "_treadle_write"):
            return run_on_cluster(runner, builder)
        query, add_write, arguments, options = builder._treadle_write
        with Staging() as staging:
            if (output := _output_of(options)) and (folder := staging.callers_folder(*output)):
                return _write_on_workers(runner, functools.partial(add_write, query), options, staging, folder)
        # Another sink may keep nothing until it is finalized.
        is_sql = any(type(it).__module__ == "daft.io._sql" for it in arguments)
        return _write_here(runner, query, add_write, options, keeps_each_part=is_sql or _is_append(options))

    module.RayRunner.run = run


def _output_of(options: dict[str, Any]) -> tuple[Any, str] | None:
    """Returns the file system and the folder of a write whose files can be staged."""
    if "root_dir" not in options:
        return None
    protocol, _, path = str(options["root_dir"]).rpartition("://")
    if (protocol := protocol.lower()) in ("", "file"):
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
    runner: Any, plan_write: Callable[..., Any], options: dict[str, Any], staging: Staging, folder: Folder
) -> Any:
    from daft.daft import WriteMode

    spool, handovers = Spool(uuid.uuid4().hex, folder, [*_checkpoints.values()]), list[Handover]()
    if folder.is_local:
        local_outputs.add(os.path.realpath(folder.path))
    plan = plan_write(root_dir=spool.path, write_mode=WriteMode.Append, write_success_file=False)
    committed: list[str] = []
    mode, marking = options["write_mode"], staging.marking(folder)
    if mode == WriteMode.Append:
        marking.will_add()  # Its names are new, so this is known before the query has run.
    elif spool.checkpoints:
        marking.will_skip_sealed_rows()

    def commit(tasks: list[Handover]) -> None:
        committed.extend(paths := [file.target for file in _files_of(tasks)])
        _note_changes(folder, paths)
        if mode == WriteMode.Overwrite:
            marking.overwrite()
        elif mode == WriteMode.OverwritePartitions:
            partitions = tuple({f"{posixpath.dirname(path)}/" for path in committed})
            marking.will_add(lambda path: path.startswith(partitions))
            marking.enter(Entry("overwrite"))
        elif paths:
            marking.will_add()
        staging.commit(list(map(_batch_of, tasks)))
        if spool.checkpoints and any(seals := treadle.get([task.seals for task in tasks])):
            marking.enter(Entry("seal"))
            concurrently(spool.copy_to_checkpoints, seals)
            if mode == WriteMode.Append:
                marking.finish()

    def commit_checkpointed() -> None:
        """A checkpoint is there to keep the work of the tasks that have finished, if their keys are known.

        The rerun of an overwrite would skip their rows and remove their files.
        """
        if mode == WriteMode.Append and spool.checkpoints and not any(task.seals_early for task in handovers):
            tasks = list(zip(handovers, treadle.get([task.seals for task in handovers]), strict=True))
            handovers[:] = [task for task, seals in tasks if not seals]
            commit([task for task, seals in tasks if seals])

    def make_room(tasks: list[Handover]) -> None:
        handovers.extend(tasks)
        commit_checkpointed()
        for position, task in enumerate(handovers):
            if task.size:
                batch = staging.set_aside(_batch_of(task))
                handovers[position] = task._replace(contents=batch.contents, size=0)

    try:
        listed, metadata = _spooling(Writing(spool, handovers, make_room), lambda: runner.run(plan))
    except Exception:
        commit_checkpointed()
        raise
    targets = listed.value._get_merged_micropartition(plan.schema()).get_column(0).to_pylist()
    uncommitted = [file.target for file in _files_of(handovers)]
    assert sorted(committed + uncommitted) == sorted(targets), "Daft lists the files of the tasks that count"
    overwritten = {folder.path} if mode == WriteMode.Overwrite else set(map(posixpath.dirname, targets))
    if mode != WriteMode.Append and spool.checkpoints:
        _spare_skipped_rows(spool.used_by(treadle.get([task.seals for task in handovers])), folder, overwritten)
    if mode == WriteMode.Overwrite:
        staging.shut_out_all_others(folder)
    commit(handovers)
    if mode != WriteMode.Append:
        old = _files_in(folder, overwritten, options["io_config"]) - set(targets)
        marking.check()  # A write that has taken this one's place had added nothing when those were listed.
        _note_changes(folder, old)
        concurrently(folder.fs.rm_file, list(old))
    if options.get("write_success_file"):
        folder.fs.pipe_file(f"{folder.path}/_SUCCESS", b"")
    return listed, metadata


def _spare_skipped_rows(checkpoints: list[Checkpoint], folder: Folder, overwritten: set[str]) -> None:
    """An overwrite seals only as it ends, so any seal is an earlier write's, and the query has skipped its rows."""

    def has_files(path: str) -> bool:
        folder.fs.invalidate_cache(path)
        return any(not is_hidden(it) and posixpath.basename(it) != "_SUCCESS" for it in folder.fs.find(path))

    if (sealed := [it.path for it in checkpoints if it.has_seals()]) and any(map(has_files, overwritten)):
        raise UnfinishedWriteError(
            f"An earlier write has recorded rows in the checkpoint {sealed[0]}. An overwrite would remove those from "
            f"{folder.path}, and not write them again. Nothing has been changed. Add the other rows with "
            'write_mode="append", or empty the checkpoint.'
        )


def _files_of(tasks: list[Handover]) -> list[Staged]:
    return [file for files in treadle.get([task.files for task in tasks]) for file in files]


def _note_changes(folder: Folder, paths: Iterable[str]) -> None:
    if folder.is_local:
        changed_files.update(map(os.path.realpath, paths))


def _spooling(write: Writing, run_query: Callable[[], Any]) -> Any:
    token = writing.set(write)
    try:
        return run_query()
    finally:
        writing.reset(token)


def _batch_of(task: Handover) -> Batch:
    return Batch(treadle.get(task.files), task.contents)


def _files_in(folder: Folder, overwritten: set[str], io_config: Any) -> set[str]:
    """Daft lists the files, since it spares some, such as `_SUCCESS` and markers."""
    from daft.daft import io_glob

    def files_in(path: str) -> list[str]:
        pattern = folder.fs.unstrip_protocol(escaped(path)) + "/**"
        return [file["path"].partition("://")[2] for file in io_glob(pattern, io_config=io_config)]

    return {path for paths in concurrently(files_in, list(overwritten)) for path in paths}


def _is_append(options: dict[str, Any]) -> bool:
    from daft.daft import WriteMode

    return bool(options.get("write_mode") == WriteMode.Append and not options.get("write_success_file"))


def _write_here(
    runner: Any, query: Any, add_write: Callable[[Any], Any], options: dict[str, Any], *, keeps_each_part: bool
) -> Any:
    """Under a checkpoint, each task's rows are written and sealed by themselves if the output allows that."""
    from daft.runners.partitioning import LocalPartitionSet

    output = _folder_at(str(options["root_dir"]), options["io_config"]) if "root_dir" in options else None
    spool, handovers = Spool(uuid.uuid4().hex, None, [*_checkpoints.values()]), list[Handover]()
    partitions = _spooling(Writing(spool, handovers), lambda: list(runner.run_iter(query)))
    unsealed = {task.call: task.seals for task in handovers if treadle.get(task.seals)}
    parts: dict[bytes, list[Any]] = {}
    for partition in partitions if unsealed and keeps_each_part else ():
        parts.setdefault(partition.partition().task_id(), []).append(partition)
    results = LocalPartitionSet()
    with contextlib.ExitStack() as own:
        (_until_finalized.get() or own).enter_context(_marking_and_sealing(spool, unsealed, output, options))
        for call, part in (parts or {b"": partitions}).items():
            written, metadata = _stream_to_output(part, query.schema(), add_write)
            for result in written.value.values():
                results.set_partition(results.num_partitions(), result)
            if call in unsealed:
                spool.copy_to_checkpoints(treadle.get(unsealed.pop(call)))
    return runner.put_partition_set_into_cache(results), metadata


@contextlib.contextmanager
def _marking_and_sealing(
    spool: Spool, unsealed: dict[bytes, Any], output: Folder | None, options: dict[str, Any]
) -> Iterator[None]:
    """Surrounds a write by Daft's local engine. A data sink has no folder, so its marker is in the checkpoint's."""
    from daft.daft import WriteMode

    used = spool.used_by(treadle.get([*unsealed.values()]))
    with contextlib.ExitStack() as stack:
        of_checkpoints = [stack.enter_context(Marking(it)) for it in itertools.starmap(_folder_at, used)]
        for marking in of_checkpoints:
            marking.will_add(is_lasting=True)
        if output:
            marking = stack.enter_context(Marking(output))
            if spool.checkpoints:
                marking.will_skip_sealed_rows()
            if options["write_mode"] != WriteMode.Append:
                _spare_skipped_rows(used, output, {output.path})
            marking.overwrite() if options["write_mode"] == WriteMode.Overwrite else marking.will_add()
            marking.enter(Entry("lasting"), Entry("direct"), *[Entry("seal")] * bool(used))
        for marking in of_checkpoints:
            marking.enter(Entry("seal"))
        yield
        for seals in unsealed.values():
            spool.copy_to_checkpoints(treadle.get(seals))


def _folder_at(path: str, io_config: Any) -> Folder:
    """Daft's engine can neither read nor delete a marker, so a store that only it can reach is refused."""
    from daft.filesystem import _resolve_paths_and_filesystem

    protocol, _, rest = path.rpartition("://")
    if protocol.lower() in ("", "file"):
        return Folder(fsspec.filesystem("file"), absolute(os.path.expanduser(rest)))
    with contextlib.suppress(NotImplementedError):
        (resolved,), fs = _resolve_paths_and_filesystem(f"{protocol.lower()}://{rest}", io_config)
        if not resolved.startswith("gvfs://"):  # That file system can only add files.
            return arrow_folder(fs, resolved)
    raise UnsupportedError(
        f"Only Daft's engine can reach {protocol}://, so a write that failed there would leave no marker, and its "
        "rerun would double rows. Nothing has been written. If the store has an S3 endpoint, use s3:// with "
        "S3Config(endpoint_url=...). Otherwise write to a folder, and copy that to the store."
    )


def _stream_to_output(partitions: list[Any], schema: Any, add_write: Callable[[Any], Any]) -> Any:
    from daft.io._generator import read_generator
    from daft.runners.native_runner import NativeRunner

    _inputs[key := uuid.uuid4().hex] = partitions
    try:
        # Daft would run several readers at once, and so would mix the partitions of a sorted frame.
        return NativeRunner().run(add_write(read_generator(iter([functools.partial(_read, key)]), schema)._builder))
    finally:
        del _inputs[key]


def _read(key: str) -> Iterator[Any]:
    for partition in _inputs[key]:
        yield from partition.micropartition().get_record_batches()


PATCHES = {
    "daft.checkpoint": _adapt_checkpoints,
    "daft.dataframe.dataframe": _adapt_frames,
    "daft.logical.builder": _adapt_builder,
    "daft.runners.ray_runner": _adapt_runner,
}
