"""Makes Modin's writers write each row once.

Modin appends to a file or a table from ordinary tasks, and rewrites whole files under their real names, so a task that
ran twice would double rows and damage files. So Modin's code for each partition runs in the calling process, on a
stand-in that leaves the work to a task. A file for each partition is staged. The text of a single CSV file is made by
tasks, and appended here. The rows come here only for a database, a bucket that the nodes cannot use, or an option that
a staged write could not obey.
"""

from __future__ import annotations

import collections
import contextlib
import itertools
import os
import posixpath
from collections.abc import Callable, Iterator
from functools import partial
from types import SimpleNamespace
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.core import url_to_fs

import treadle
from treadle._native import ObjectRef
from treadle._output.attempt import Attempt, Staged
from treadle._output.folder import Folder, arrow_folder
from treadle._output.markers import Entry
from treadle._output.marking import Marking
from treadle._output.staging import Batch, Staging

_WRITERS = ("to_csv", "to_parquet", "to_sql", "to_json_glob", "to_parquet_glob", "to_pickle_glob", "to_xml_glob")
_TEXTS_FOR_EACH_CPU = 2
_FILES_FOR_EACH_CPU = 2
# A task writes into an empty folder, so it cannot obey the options of pyarrow and fastparquet that concern what the
# output already has, or that are the caller's own ways to reach the files or to learn of them.
_UNSTAGED_OPTIONS = (
    "append",
    "existing_data_behavior",
    "file_visitor",
    "filesystem",
    "metadata_collector",
    "mkdirs",
    "open_with",
)


def _adapt_io(module: Any) -> None:
    module.SignalActor = _NoSignals()
    for name in _WRITERS:
        write = partial(_write, getattr(module.PandasOnRayIO, name), name.removesuffix("_glob"))
        setattr(module.PandasOnRayIO, name, staticmethod(write))


def _write(modins_writer: Callable[..., Any], method: str, /, qc: Any, **options: Any) -> Any:
    if hasattr(qc, "_modin_frame"):  # Modin passes a series as it is, and then writes it here by itself.
        qc = type(qc)(_LocalFrame(qc._modin_frame, method))
    with contextlib.ExitStack() as stack:
        if "a" in options.get("mode", "") and isinstance(path := options.get("path_or_buf"), str | os.PathLike):
            stack.enter_context(_appending_to(os.fspath(path), options, qc))
        return modins_writer(qc, **options)


@contextlib.contextmanager
def _appending_to(path: str, options: dict[str, Any], qc: Any) -> Iterator[None]:
    """A `*` in the path of a writer other than `to_csv` stands for each partition's number."""
    fs, target = url_to_fs(path, **options.get("storage_options") or {})
    frame: Any = getattr(qc, "_modin_frame", None)
    is_pattern = "*" in target and getattr(frame, "_method", "to_csv") != "to_csv"
    targets = [target.replace("*", str(it)) for it in range(len(frame._partitions))] if is_pattern else [target]
    with Marking(Folder(fs, posixpath.dirname(target.partition("*")[0] if is_pattern else target))) as marking:
        marking.will_append(targets)
        marking.enter()
        yield


class _LocalFrame:
    """Stands for one of Modin's frames. Each of its two ways to apply a function to whole rows applies it here."""

    def __init__(self, frame: Any, method: str) -> None:
        self._frame, self._method = frame, method

    def __getattr__(self, name: str) -> Any:
        return getattr(self._frame, name)

    @property
    def _partition_mgr_cls(self) -> _LocalFrame:
        return self

    def map_axis_partitions(self, *, map_func: Callable[..., Any], enumerate_partitions: bool, **_: Any) -> list[Any]:
        """Returns the partitions that the writer must wait for, of which there are none."""
        rows = [[_ref_of(partition) for partition in row] for row in self._frame._partitions]
        with Staging() as staging, contextlib.closing(_Files(self._method, staging)) as files:
            texts = _Texts(rows)
            for number, row in enumerate(rows):
                write = texts.write_next if self._method == "to_csv" else partial(files.write, row)
                frame = _joined(*treadle.get(row)) if self._method == "to_sql" else _having(self._method, write)
                map_func(frame, **{"partition_idx": number} if enumerate_partitions else {})
            files.collect(len(files.results))
            files.commit()
        return []

    def apply_full_axis(self, _axis: int, func: Any, enumerate_partitions: bool = False, **_: Any) -> Any:
        # This is done only when Modin would do it, because it can drop empty partitions, whose old files would stay.
        if self._frame._deferred_index or self._frame._deferred_column:
            self._frame._propagate_index_objs(axis=None)
        return SimpleNamespace(
            _partitions=self.map_axis_partitions(map_func=func, enumerate_partitions=enumerate_partitions)
        )


class _Files:
    """Stands for the method of pandas that writes each partition's own file."""

    def __init__(self, method: str, staging: Staging) -> None:
        self._method, self._staging = method, staging
        self.results: list[list[ObjectRef[Any]]] = []
        self._finished: list[Batch] = []
        self._direct: Marking | None = None
        self._cpus = max(1, int(treadle.cluster_resources().get("CPU", 0)))

    def collect(self, count: int) -> None:
        """Waits for the oldest results, and has them held until the commit."""
        for staged, contents in self.results[:count]:
            files, size = treadle.get(staged)
            self._finished.append(self._staging.hold(Batch(files, contents), size))
        del self.results[:count]

    def commit(self) -> None:
        """Only Parquet's folder is a table, whose files may get other names in a rerun."""
        files = [file for batch in self._finished for file in batch.files]
        for folder in {file.folder for file in files} if self._method == "to_parquet" else ():
            self._staging.marking(folder).will_add({file.target for file in files}.__contains__)
        self._staging.commit(self._finished)

    def close(self) -> None:
        for staged, _ in self.results:
            treadle.cancel(staged)

    def write(self, row: list[ObjectRef[Any]], /, path: str, **options: Any) -> None:
        is_plain = options.get("mode", "w") == "w" and all(options.get(name) is None for name in _UNSTAGED_OPTIONS)
        if "::" not in path and options.get("filesystem") is None:
            fs, target = url_to_fs(path, **options.get("storage_options") or {})
            folder = self._staging.callers_folder(fs, posixpath.dirname(target))
            if folder and is_plain:
                if len(self.results) >= _FILES_FOR_EACH_CPU * self._cpus:
                    self.collect(self._cpus)
                options = options | {"storage_options": None}
                self.results.append(_STAGE.remote(folder, posixpath.basename(target), self._method, options, *row))
                return
            if folder:
                self._staging.shut_out_others(folder, [target])
        if self._method == "to_parquet" and self._direct is None:
            self._direct = self._staging.marking(_folder_of(path, options))
            self._direct.will_add(is_lasting=True)
            self._direct.enter(Entry("direct"))
        getattr(_joined(*treadle.get(row)), self._method)(path, **options)


class _Texts:
    """Stands for `to_csv` of each partition in turn. Tasks work ahead on the next few."""

    def __init__(self, rows: list[list[ObjectRef[Any]]]) -> None:
        self._rows = enumerate(rows)
        self._ahead: collections.deque[ObjectRef[Any]] = collections.deque()

    def write_next(self, path_or_buf: Any, **options: Any) -> None:
        count = 1 if self._ahead else _TEXTS_FOR_EACH_CPU * max(1, int(treadle.cluster_resources().get("CPU", 0)))
        for number, row in itertools.islice(self._rows, count):
            own_options = options | {"header": False} if number else options
            self._ahead.append(_FORMAT.remote(type(path_or_buf), own_options, *row))
        path_or_buf.write(treadle.get(self._ahead.popleft()))


def _folder_of(path: str, options: dict[str, Any]) -> Folder:
    if (fs := options.get("filesystem")) is None:
        fs, path = url_to_fs(path, **options.get("storage_options") or {})
    folder = posixpath.dirname(path)
    return Folder(fs, fs._strip_protocol(folder)) if isinstance(fs, AbstractFileSystem) else arrow_folder(fs, folder)


def _having(method: str, function: Callable[..., None]) -> Any:
    return SimpleNamespace(**{method: function})


def _ref_of(partition: Any) -> ObjectRef[Any]:
    """A partition may be made of several blocks, and may have operations that are yet to be applied."""
    if len(partition.list_of_blocks) > 1:
        partition = partition.force_materialization()
    partition.drain_call_queue()
    ref: ObjectRef[Any] = partition.list_of_blocks[0]
    return ref


def _joined(*row: Any) -> Any:
    import pandas

    return pandas.concat(row, axis=1)


def _stage(
    folder: Folder, name: str, method: str, options: dict[str, Any], *row: Any
) -> tuple[tuple[list[Staged], int], Any]:
    """pandas is given a path with the file's own name, since it may infer a compression or make a folder of it."""
    with Attempt() as attempt, attempt.stand_in_for(folder) as scratch:
        getattr(_joined(*row), method)(posixpath.join(scratch, name), **options)
    return (attempt.staged, attempt.size), attempt.contents


def _format(buffer_type: type, options: dict[str, Any], *row: Any) -> Any:
    _joined(*row).to_csv(buffer := buffer_type(), **options)
    return buffer.getvalue()


class _NoSignals:
    """Stands for the actor by which the partitions of `to_csv` would take turns."""

    def _itself(self, *_arguments: object, **_options: object) -> _NoSignals:
        return self

    options = remote = _itself
    send = wait = property(_itself)


_STAGE: Any = treadle.remote(name="write-partition", num_returns=2)(_stage)
_FORMAT: Any = treadle.remote(name="format-partition")(_format)

PATCHES = {"modin.core.execution.ray.implementations.pandas_on_ray.io.io": _adapt_io}
