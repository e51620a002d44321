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
from treadle._output.folder import Folder, absolute, concurrently
from treadle._output.staging import Batch, Staging

# The saved partitions of each write that is under way. Daft may pickle a source, which would keep its refs for good.
_inputs: dict[str, list[Any]] = {}
# The checkpoints that this process has described, by their paths.
_checkpoints: dict[str, Checkpoint] = {}
# What is to be sealed once the data sink that this thread is writing has been finalized.
_after_finalizing: ContextVar[list[Callable[[], None]] | None] = ContextVar("after_finalizing", default=None)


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
        token = _after_finalizing.set(postponed := list[Callable[[], None]]())
        try:
            result = write_sink(frame, sink)
        finally:
            _after_finalizing.reset(token)
        for seal in postponed:
            seal()
        return result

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
        return _write_here(runner, query, add_write, keeps_each_part=is_sql or _is_append(options))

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

    def commit(tasks: list[Handover]) -> None:
        files = _files_of(tasks)
        committed.extend(paths := [file.target for file in files])
        _note_changes(folder, paths)
        if spool.checkpoints and any(treadle.get(task.seals) for task in tasks):
            _commit_and_seal(staging, spool, tasks)
        else:
            with staging.adding_once(files):
                staging.commit(map(_batch_of, tasks))

    def commit_checkpointed() -> None:
        """A checkpoint is there to keep the work of the tasks that have finished, if their keys are known."""
        if spool.checkpoints and not any(task.seals_early for task in handovers):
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
    if options["write_mode"] == WriteMode.Overwrite:
        staging.shut_out_all_others(folder)
    commit(handovers)
    if options["write_mode"] == WriteMode.Overwrite:
        _remove_old_files(folder, {folder.path}, set(targets), options["io_config"])
    elif options["write_mode"] == WriteMode.OverwritePartitions:
        _remove_old_files(folder, set(map(posixpath.dirname, targets)), set(targets), options["io_config"])
    if options.get("write_success_file"):
        folder.fs.pipe_file(f"{folder.path}/_SUCCESS", b"")
    return listed, metadata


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


def _commit_and_seal(staging: Staging, spool: Spool, tasks: list[Handover]) -> None:
    """Commits each task's files, and then its seals. Those whose rows may be in any task's files come last."""
    tasks = sorted(tasks, key=lambda task: task.seals_early)
    batches, unsealed = list(map(_batch_of, tasks)), list[contextlib.ExitStack]()
    with contextlib.ExitStack() as whole:
        intents = [whole.enter_context(contextlib.ExitStack()) for _ in tasks]
        for intent, batch in zip(intents, batches, strict=True):
            intent.enter_context(staging.adding_once(batch.files, has_checkpoint=True))
        in_order = zip(tasks, intents, strict=True)

        def seal_next() -> None:
            task, intent = next(in_order)
            unsealed.append(intent)
            seals = treadle.get(task.seals)
            # A rerun skips sealed rows, so it must not take their file for a repeat of one that happens to be equal.
            while seals and unsealed:
                unsealed.pop().close()
            spool.copy_to_checkpoints(seals)

        staging.commit(batches, after_each=seal_next)


def _remove_old_files(folder: Folder, overwritten: set[str], new: set[str], io_config: Any) -> None:
    """Daft lists the files, since it spares some, such as `_SUCCESS`."""
    from daft.daft import io_glob

    def files_in(path: str) -> list[str]:
        pattern = folder.fs.unstrip_protocol(escaped(path)) + "/**"
        return [file["path"].partition("://")[2] for file in io_glob(pattern, io_config=io_config)]

    old = {path for paths in concurrently(files_in, list(overwritten)) for path in paths} - new
    _note_changes(folder, old)
    concurrently(folder.fs.rm_file, list(old))


def _is_append(options: dict[str, Any]) -> bool:
    from daft.daft import WriteMode

    return bool(options.get("write_mode") == WriteMode.Append and not options.get("write_success_file"))


def _write_here(runner: Any, query: Any, add_write: Callable[[Any], Any], *, keeps_each_part: bool) -> Any:
    """Under a checkpoint, each task's rows are written and sealed by themselves if the output allows that."""
    from daft.runners.partitioning import LocalPartitionSet

    spool, handovers = Spool(uuid.uuid4().hex, None, [*_checkpoints.values()]), list[Handover]()
    partitions = _spooling(Writing(spool, handovers), lambda: list(runner.run_iter(query)))
    unsealed = {task.call: task.seals for task in handovers if treadle.get(task.seals)}
    parts: dict[bytes, list[Any]] = {}
    for partition in partitions if unsealed and keeps_each_part else ():
        parts.setdefault(partition.partition().task_id(), []).append(partition)
    results = LocalPartitionSet()
    for call, part in (parts or {b"": partitions}).items():
        written, metadata = _stream_to_output(part, query.schema(), add_write)
        for result in written.value.values():
            results.set_partition(results.num_partitions(), result)
        if call in unsealed:
            spool.copy_to_checkpoints(treadle.get(unsealed.pop(call)))

    def seal_the_rest() -> None:
        for seals in unsealed.values():
            spool.copy_to_checkpoints(treadle.get(seals))

    if (postponed := _after_finalizing.get()) is None:
        seal_the_rest()
    else:
        postponed.append(seal_the_rest)
    return runner.put_partition_set_into_cache(results), metadata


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
