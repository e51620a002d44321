"""Stages the files that Data writes to a folder or to S3, and commits those of the attempts that count.

A program's own sink, and a write to another store, cannot be staged. Every attempt at one of their tasks writes the
same file names, unless it writes several files, whose names depend on the rows. So such a write is a task of its own,
whose every attempt is given the same saved blocks.

Under a checkpoint a task notes its files before it stages them, and a rerun removes those of a note that is pending. So
the caller commits each task's files as it ends, and only then its note.

Data's readers skip a hidden name only at the top of what they read, so they are taught to skip markers and permits at
any depth.
"""

from __future__ import annotations

import contextlib
import copy
import dataclasses
import os
from collections.abc import Callable, Generator, Iterable, Iterator
from contextvars import ContextVar
from functools import partial
from types import SimpleNamespace
from typing import Any
from unittest import mock

from fsspec.implementations.local import LocalFileSystem

import treadle
from treadle._output import uploads
from treadle._output.attempt import Attempt, Staged
from treadle._output.errands import Errands, call_under, current_umask
from treadle._output.folder import Folder, absolute, arrow_folder, is_hidden, s3fs_like
from treadle._output.markers import Entry
from treadle._output.marking import Marking
from treadle._output.staging import Batch, Staging
from treadle.exceptions import UnfinishedWriteError

# That of the write which this thread has left to Data.
_marking: ContextVar[Marking] = ContextVar("marking")


class _Files(SimpleNamespace):
    def __sizeof__(self) -> int:
        """Data holds its tasks back by the size of the blocks that have yet to be taken."""
        return int(self.size)


def _stage(sink: Any, folder: Folder, blocks: Any, context: Any) -> _Files:
    """Data puts what this returns in the one block that the task gives."""
    from pyarrow import fs
    from ray.data._internal.planner.plan_write_op import PENDING_CHECKPOINTS_KWARG_NAME

    sink = copy.copy(sink)
    open_stream, sink.filesystem = sink.open_output_stream, fs.LocalFileSystem()

    def open_in_any_folder(path: str) -> Any:
        """A file's name may lead into a folder that only the real output has."""
        os.makedirs(os.path.dirname(path), exist_ok=True)
        return open_stream(path)

    sink.open_output_stream = open_in_any_folder
    with Attempt() as attempt, attempt.stand_in_for(folder) as scratch:
        sink.path, sink.try_create_dir = scratch, True
        sink.write(blocks, context)
    notes = context.kwargs.pop(PENDING_CHECKPOINTS_KWARG_NAME, [])  # The task would commit them next.
    return _Files(files=attempt.staged, contents=attempt.contents, size=attempt.size, notes=notes)


def _summary_of(block: Any) -> tuple[int, int, list[Staged], int, list[Any]]:
    staged = block["write_return"][0]
    return block["num_rows"][0], block["size_bytes"][0], staged.files, staged.size, staged.notes


def _contents_of(block: Any) -> Any:
    return block["write_return"][0].contents


def _commit(staging: Staging, marking: Marking, blocks: Iterable[Any], checkpoint: Any) -> tuple[int, int, list[None]]:
    """Returns the fields of Data's `WriteResult`."""
    from ray.data.checkpoint.checkpoint_writer import CheckpointWriter

    commit_note = checkpoint and CheckpointWriter.create(checkpoint).commit_checkpoint
    errands, waiting = Errands(), list[Batch]()
    all_rows = all_bytes = tasks = 0
    for block in blocks:
        rows, size, files, staged_bytes, notes = treadle.get(errands.start(_summary_of, block))
        all_rows, all_bytes, tasks = all_rows + rows, all_bytes + size, tasks + 1
        if notes:
            marking.enter(Entry("noted", checkpoint.checkpoint_path))
            staging.commit([Batch(files, block, _contents_of)])
            for note in notes:
                commit_note(note)
        else:
            waiting.append(staging.hold(Batch(files, block, _contents_of), staged_bytes))
    marking.will_add({file.target for batch in waiting for file in batch.files}.__contains__)
    staging.commit(waiting)
    return all_rows, all_bytes, [None] * tasks


def _folder_of(sink: Any) -> Folder:
    from pyarrow import fs

    if isinstance(given := sink.filesystem.unwrap(), fs.LocalFileSystem):
        return Folder(LocalFileSystem(), absolute(sink.path))
    if given.type_name == "s3" and (s3 := s3fs_like(given)):
        return Folder(s3, sink.path.rstrip("/"))
    return arrow_folder(given, sink.path)


def _staged_folder(staging: Staging, sink: Any, folder: Folder) -> Folder | None:
    # A program's own sink may use its path in any way.
    if sink._skip_write or not (type(sink).__module__.startswith("ray.data.") and sink.supports_distributed_writes):
        return None
    if folder.is_local:
        return staging.folder(folder.fs, folder.path)
    is_plain_upload = uploads.has_uploads(folder.fs) and not sink.open_stream_args.get("metadata")
    return staging.callers_folder(folder.fs, folder.path) if is_plain_upload else None


def _has_notes(checkpoint: Any) -> bool:
    from pyarrow.fs import FileSelector
    from ray.data.datasource.path_util import _unwrap_protocol

    notes = FileSelector(_unwrap_protocol(checkpoint.checkpoint_path), allow_not_found=True)
    return bool(checkpoint.filesystem.get_file_info(notes))


def _restart(checkpoint: Any) -> None:
    """An overwrite removes the rows that earlier writes have noted, so it must not skip them."""
    from ray.data.checkpoint.load_checkpoint_callback import LoadCheckpointCallback

    if not checkpoint.delete_checkpoint_on_success:
        raise UnfinishedWriteError(
            f"An earlier write has noted rows in the checkpoint {checkpoint.checkpoint_path}. An overwrite would "
            'remove those, and not write them again. Add the other rows with mode="append", or empty the checkpoint.'
        )
    LoadCheckpointCallback(checkpoint)._delete_checkpoint()


@contextlib.contextmanager
def _keeping_checkpoint(checkpoint: Any) -> Iterator[None]:
    """Data would delete it as the last task ends, although the write has yet to finish."""
    from ray.data.checkpoint.load_checkpoint_callback import LoadCheckpointCallback

    if not (checkpoint and checkpoint.delete_checkpoint_on_success):
        yield
        return
    with mock.patch.object(checkpoint, "delete_checkpoint_on_success", False):
        yield
    with contextlib.suppress(OSError):
        LoadCheckpointCallback(checkpoint)._delete_checkpoint()


def _write_directly(write: Callable[[], None], checkpoint: Any, sink: Any, folder: Folder) -> None:
    with Marking(folder) as marking:
        marking.will_add(is_lasting=True)
        if not sink._skip_write and (not folder.is_local or os.path.isdir(folder.path)):
            marking.enter(
                Entry("direct"), Entry("tasks"), *[Entry("noted", checkpoint.checkpoint_path)] if checkpoint else []
            )
        token = _marking.set(marking)
        try:
            with mock.patch.object(sink, "on_write_complete", partial(_finish_and_call, sink.on_write_complete)):
                write()
        finally:
            _marking.reset(token)


def _finish_and_call(on_write_complete: Callable[[Any], None], result: Any) -> None:
    """A sink may list, move or remove its folder when the write is complete."""
    _marking.get().finish()
    on_write_complete(result)


def _patch_dataset(module: Any) -> None:
    write = module.Dataset.write_datasink

    def run_tasks(
        dataset: Any, sink: Any, *, ray_remote_args: Any = None, concurrency: int | None = None
    ) -> Generator[Any, None, None]:
        """Yields a ref to each task's block. Data's own method would keep all those blocks, and bring them here."""
        operator = module.Write(
            sink,
            input_dependencies=[dataset._logical_plan.dag],
            ray_remote_args=ray_remote_args or {},
            compute=module.TaskPoolStrategy(concurrency),
        )
        written = module.Dataset._from_parent(dataset, module.LogicalPlan(operator, dataset.context))
        written = module.Dataset.copy(written, _deep_copy=True)
        bundles, _, executor = written._execute_to_iterator()
        try:
            for bundle in bundles:
                yield from bundle.block_refs
        except BaseException:
            executor.shutdown(force=True)
            raise
        # `stats` asks this, which must not keep the blocks.
        summary = written.get_stats_summary()
        dataset._write_ds = SimpleNamespace(_has_computed_output=lambda: True, get_stats_summary=lambda **_: summary)

    def write_and_commit(dataset: Any, datasink: Any, **options: Any) -> None:
        from ray.data import SaveMode
        from ray.data.datasource import FilenameProvider
        from ray.data.datasource.file_datasink import _FileDatasink

        if not isinstance(datasink, _FileDatasink):
            write(dataset, datasink, **options)
            return
        folder = _folder_of(datasink)
        checkpoint = dataset.context.checkpoint_config
        if overwrites := datasink.mode == SaveMode.OVERWRITE:
            Marking(folder).stop_others()
            if checkpoint and _has_notes(checkpoint):
                _restart(checkpoint)
        datasink.on_write_start()  # This applies the `mode`, only once.
        with _keeping_checkpoint(checkpoint), Staging() as staging:
            if not (output := _staged_folder(staging, datasink, folder)):
                _write_directly(partial(write, dataset, datasink, **options), checkpoint, datasink, folder)
                return
            marking = staging.marking(output)
            if checkpoint and _has_notes(checkpoint):
                marking.will_resume(checkpoint.checkpoint_path)
            elif checkpoint:  # One that has been lost or emptied repairs nothing.
                marking.will_add(is_lasting=True)
            elif type(datasink.filename_provider) is FilenameProvider:
                marking.will_add()  # Its names are new, so this is known before the query has run.
            if overwrites:  # Its old files have gone already, so a later overwrite must find it from now on.
                marking.enter(Entry("lasting"), Entry("overwrite"))
            staged = copy.copy(datasink)
            staged.write = partial(_stage, datasink, output)
            staged._is_staged = True
            with contextlib.closing(run_tasks(dataset, staged, **options)) as blocks:
                result = module.WriteResult(*_commit(staging, marking, blocks, checkpoint))
        module.logger.info("Data sink %s finished. %d rows written.", datasink.get_name(), result.num_rows)
        datasink.on_write_complete(result)

    module.Dataset.write_datasink = write_and_commit


def _patch_planner(module: Any) -> None:
    """A sink that is not staged writes under the caller's umask too."""
    plan = module.generate_write_fn

    def plan_under_umask(*arguments: Any, **options: Any) -> Any:
        umask, write = current_umask(), plan(*arguments, **options)
        return lambda blocks, context: call_under(umask, write, blocks, context)

    module.generate_write_fn = plan_under_umask


def _patch_recovery(module: Any) -> None:
    """Sent by value, Data's task would need Ray's helpers in a worker that has yet to import Data."""
    module.clean_pending_checkpoints = module._clean_pending_checkpoints_task._definition.target
    module._clean_pending_checkpoints_task = treadle.remote(num_cpus=0)(_recover)


def _recover(path: str, fs: Any, *output: Any) -> Any:
    """A late attempt, or half a move in a bucket, leaves a pending copy of a committed note. Its files must stay."""
    from pyarrow.fs import FileSelector
    from ray.data.checkpoint import checkpoint_filter as module

    notes = {it.path for it in fs.get_file_info(FileSelector(path, allow_not_found=True))}
    for copy_of_one in notes & {
        f"{it.removesuffix('.parquet')}{module.PENDING_CHECKPOINT_SUFFIX}.parquet" for it in notes
    }:
        fs.delete_file(copy_of_one)
    return module.clean_pending_checkpoints(path, fs, *output)


def _names_files_by_rows(operator: Any) -> bool:
    sink = getattr(operator, "datasink_or_legacy_datasource", None)
    ways = ("partition_cols", "max_rows_per_file", "write_row_to_file")
    return any(getattr(sink, way, None) for way in ways) and not getattr(sink, "_is_staged", False)


def _patch_fusion(module: Any) -> None:
    rule = module.FuseOperators
    can_fuse, can_join_reducer = rule._can_fuse, rule._can_fuse_map_into_shuffle_reduce

    def unless_it_names_files(decide: Any) -> Any:
        return lambda self, later, *args, **kwargs: (
            not _names_files_by_rows(self._op_map.get(later)) and decide(self, later, *args, **kwargs)
        )

    rule._can_fuse = unless_it_names_files(can_fuse)
    rule._can_fuse_map_into_shuffle_reduce = unless_it_names_files(can_join_reducer)


def _patch_listing_by_level(module: Any) -> None:
    expand = module._expand_directory

    def expand_committed(path: str, *args: Any, **kwargs: Any) -> Any:
        found = expand(path, *args, **kwargs)
        files = [it for it in found.files if not is_hidden(it.path)]
        return dataclasses.replace(found, files=files, subdirs=[it for it in found.subdirs if not is_hidden(it)])

    module._expand_directory = expand_committed


def _patch_whole_listing(module: Any) -> None:
    expand = module._expand_directory

    def expand_committed(path: str, *args: Any, **kwargs: Any) -> Any:
        return [(file, size) for file, size in expand(path, *args, **kwargs) if not is_hidden(file)]

    module._expand_directory = expand_committed


PATCHES = {
    "ray.data._internal.datasource_v2.common.indexing_utils": _patch_listing_by_level,
    "ray.data._internal.logical.rules.operator_fusion": _patch_fusion,
    "ray.data._internal.planner.plan_write_op": _patch_planner,
    "ray.data.checkpoint.checkpoint_filter": _patch_recovery,
    "ray.data.dataset": _patch_dataset,
    "ray.data.datasource.file_meta_provider": _patch_whole_listing,
}
