"""Finds Dask's own writers in a graph, and makes each of them safe on a cluster, where a task may run twice.

A writer of whole files, such as Zarr's chunks, becomes a `Write`, whose files are staged. A writer that changes an
array, a table or a file in place becomes an `InDriver`. The driver is the only process that runs a step exactly once,
that can keep two steps from overlapping whatever fails, and that has the user's own target and not a copy of it.
"""

from __future__ import annotations

import copy
import functools
import os
import posixpath
import re
import uuid
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from typing import Any

from dask._task_spec import Alias, DataNode, GraphNode, NestedContainer, Task, TaskRef
from dask.utils import key_split
from fsspec import AbstractFileSystem, filesystem
from fsspec.core import OpenFile

from treadle._dask import targets
from treadle._dask.diversion import StagingFileSystem
from treadle._dask.nodes import InDriver, Key, Write
from treadle._dask.zarr_chunks import Block, StagedStore, block_of
from treadle._native import ObjectRef
from treadle._output.folder import Folder, absolute
from treadle._output.staging import Staging
from treadle._serialization.values.folders import changed_arrays
from treadle.exceptions import UnsupportedError

# The writers are known by name, because their modules need packages that may not be installed.
_OF_OPEN_FILES = {
    "dask.bag.avro._write_avro_part",
    "dask.bag.core._to_textfiles_chunk",
    "dask.dataframe.io.csv._write_csv",
    "dask.dataframe.io.json.write_json_partition",
}
_OF_FOLDERS = {
    "dask.dataframe.io.orc.arrow.ArrowORCEngine.write_partition",
    "dask.dataframe.io.parquet.arrow.ArrowDatasetEngine.aggregate_metadata",
    "dask.dataframe.io.parquet.arrow.ArrowDatasetEngine.write_metadata",
}
_OF_PARQUET = "dask.dataframe.io.parquet.core.ToParquetFunctionWrapper"
_OF_ARRAYS = "numpy.save"
_OF_FILES = {*_OF_OPEN_FILES, *_OF_FOLDERS, _OF_PARQUET, _OF_ARRAYS}
_STORE = "dask.array.core.load_store_chunk"
_OF_HDF = "dask.dataframe.io.hdf._pd_to_hdf"
_READER_OF_HDF = "dask.dataframe.io.hdf._read_hdf"
_IN_PLACE = {
    _STORE,
    _OF_HDF,
    "dask.dataframe.io.sql._to_sql_chunk",
    "xarray.backends.api._finalize_store",  # This flushes and closes the file that the driver has stored into.
}
_WRITERS = _OF_FILES | _IN_PLACE
# These call their first argument.
_CALLERS = {"dask.utils.apply", "dask.dataframe.io.sql._extra_deps"}


def make_safe(graph: Mapping[Key, Any], staging: Staging) -> dict[Key, Any]:
    """Returns the graph with its writers replaced, and makes the folders in which they will stage their files."""
    rewriter = _Rewriter(graph, staging)
    for key, node in graph.items():
        rewriter.add(key, node)
    rewriter.read_changed_files_here()
    rewriter.stage_zarr_blocks()
    rewriter.add_finished_targets()
    rewriter.mark_outputs()
    return rewriter.nodes


class _Rewriter:
    def __init__(self, graph: Mapping[Key, Any], staging: Staging) -> None:
        self.nodes = dict(graph)
        self._staging = staging
        self._zarr_blocks: list[tuple[Key, Any, Block]] = []
        self._as_fused: dict[Key, Any] = {}
        # The node that checks each delayed target.
        self._checks: dict[Key, Key] = {}
        self._changed_files: set[str] = set()
        # The writers of each folder of Parquet, one for each partition, and the modes that other files are opened in.
        self._tables: defaultdict[Folder, list[Any]] = defaultdict(list)
        self._modes: defaultdict[tuple[Folder, str], list[str]] = defaultdict(list)
        # Each target that `store` is to return, by its id, with the keys that give it.
        self._returned_targets: dict[int, tuple[Any, list[Key]]] = {}

    def add(self, key: Key, node: Any) -> None:
        writers = {name for task in _tasks_in(node) if (name := self._callee_of(task)) in _WRITERS}
        if not writers:
            return
        if node.has_subgraph() and (writers & _IN_PLACE or _has_work_after_a_writer(node, self._callee_of)):
            if not _has_work_after_a_writer(node, self._callee_of):
                self._as_fused.setdefault(key, node)
            parts = _unfused(key, node)
            self.nodes.update(parts)
            for part in parts.items():
                self.add(*part)
            return
        node = self._with_data(node)
        if _name_of(node.func) == _STORE:
            block = block_of(*map(_constant, (*node.args[1:3], node.kwargs.get("region"))))
            self._zarr_blocks += [(key, node, block)] if block else []
            node = self._with_target_checked(node)
        if _OF_HDF in writers:
            self._changed_files |= {
                os.path.realpath(_literal(task.args[2].args[1])) for task in _calls_of(_OF_HDF, node)
            }
        if _returns_its_target(node):
            target = _literal(node.args[1])
            self._returned_targets.setdefault(id(target), (target, []))[1].append(key)
            store = Task(key, node.func, *node.args, **node.kwargs | {"return_stored": False})
            self.nodes[key] = InDriver(key, _identity, store)
        elif writers & _IN_PLACE:
            self.nodes[key] = InDriver(key, _identity, node)
        elif (staged := self._staged(node)) is not node:
            self.nodes[key] = Write(key, _identity, staged)

    def _with_target_checked(self, store: Any) -> Any:
        """The check's result is stored anew, so that losing it cannot make the array be created again in mid-write."""
        if not (sources := Task(None, _identity, store.args[1]).dependencies):
            return store
        is_whole = isinstance(store.args[1], TaskRef | Alias)
        source = next(iter(sources)) if is_whole else store.key
        check = self._checks.setdefault(source, f"target-{uuid.uuid4().hex}")
        self.nodes[check] = InDriver(check, targets.checked, store.args[1])
        return Task(store.key, store.func, store.args[0], TaskRef(check), *store.args[2:], **store.kwargs)

    def read_changed_files_here(self) -> None:
        """HDF5 lets no other process open a file that is being written."""
        for key, node in self.nodes.items() if self._changed_files else ():
            paths = (os.path.realpath(_constant(task.args[0])[0]) for task in _calls_of(_READER_OF_HDF, node))
            if not isinstance(node, InDriver | Write) and not self._changed_files.isdisjoint(paths):
                self.nodes[key] = InDriver(key, _identity, node)

    def stage_zarr_blocks(self) -> None:
        """Takes each store from the driver that shares no file with a store which changes only a part of one."""
        in_parts = (block for _, _, block in self._zarr_blocks if not block.covers_whole_files())
        shared = {(block.path, name) for block in in_parts for name in block.files()}
        changed_arrays.update(map(os.path.realpath, {block.path for _, _, block in self._zarr_blocks}))
        for key, node, block in self._zarr_blocks:
            if (folder := self._staging.callers_folder(block.fs, block.path)) is None:
                continue
            if not block.covers_whole_files() or (shared and any((block.path, it) in shared for it in block.files())):
                self._staging.shut_out_others(folder, [f"{block.path}/{name}" for name in block.files()])
            else:
                loads = all(_literal(node.kwargs.get(option)) for option in ("return_stored", "load_stored"))
                store = _storing_with(StagedStore(block, folder, loads), self._as_fused.get(key, node))
                self.nodes[key] = Write(key, _identity, store)

    def add_finished_targets(self) -> None:
        """Other tasks can only be given a copy of a target, so that copy is made when every chunk has been stored."""
        for target, keys in self._returned_targets.values():
            whole = f"store-{uuid.uuid4().hex}"
            stores = [(f"{whole}-chunk", position) for position in range(len(keys))]
            for key, store in zip(keys, stores, strict=True):
                self.nodes[store] = self.nodes[key]
                self.nodes[key] = Alias(key, whole)
            self.nodes[whole] = InDriver(whole, _first, DataNode(None, target), *map(TaskRef, stores))

    def mark_outputs(self) -> None:
        """The other writers only replace files whose names the program has chosen, so a rerun can double nothing."""
        appended = defaultdict(list)
        for (folder, target), modes in self._modes.items():
            if all("a" in mode for mode in modes):
                appended[folder].append(target)
        for folder, paths in appended.items():
            self._staging.marking(folder).will_append(paths)
        for folder, writers in self._tables.items():
            names = functools.cache(functools.partial(_names_given_by, writers))
            replaces = functools.partial(lambda names, path: posixpath.basename(path) in names(), names)
            self._staging.marking(folder).will_add(replaces, is_lasting=True)

    def _with_data(self, node: Any) -> Any:
        """Puts the graph's own values into the node, so that it is given the user's target and not a copy."""
        data = {source: self._data(source) for source in node.dependencies}
        return node.substitute({source: value for source, value in data.items() if value is not None})

    def _data(self, key: Key) -> Any:
        """Returns the node that gives the key a value which is in this process, if there is one."""
        node = self.nodes.get(key)
        while isinstance(node, Alias):
            node = self.nodes.get(node.target)
        return node if isinstance(node, DataNode) and not isinstance(node.value, ObjectRef) else None

    def _callee_of(self, task: Any) -> str:
        name = _name_of(task.func)
        return _name_of(_literal(task.args[0])) if name in _CALLERS and task.args else name

    def _staged(self, node: Any) -> Any:
        """Returns the node with each of its writers diverted, or the node itself if none could be."""
        if not isinstance(node, Task):
            return node
        function, arguments = node.func, [*map(self._staged, node.args)]
        if node.has_subgraph():
            inner = {key: self._staged(task) for key, task in node.args[0].items()}
            if any(inner[key] is not task for key, task in node.args[0].items()):
                arguments[0] = inner
        elif (name := self._callee_of(node)) in _OF_FILES:
            is_called = _name_of(function) == name
            writer = function if is_called else _literal(arguments[0])
            if (folder := self._folder_of(name, writer, [*_literals_in(node)])) is not None:
                if is_called:
                    function = _Diverted(writer, folder)
                else:
                    arguments[0] = _Diverted(writer, folder)
        if function is node.func and all(new is old for new, old in zip(arguments, node.args, strict=True)):
            return node
        return Task(node.key, function, *arguments, **node.kwargs)

    def _folder_of(self, name: str, writer: Any, literals: list[Any]) -> Folder | None:
        def first(kind: type) -> Any:
            return next((it for it in literals if isinstance(it, kind)), None)

        if name == _OF_PARQUET:
            fs, output = writer.fs, writer.path
        elif name in _OF_FOLDERS:
            fs, output = first(AbstractFileSystem), first(str)
            if not output:
                return None  # This call only merges some of the metadata.
        elif name in _OF_OPEN_FILES:
            fs, output = first(OpenFile).fs, posixpath.dirname(first(OpenFile).path)
        elif literals[:1] and isinstance(literals[0], str) and re.fullmatch(r".*/\d+\.npy", literals[0]):
            fs, output = filesystem("file"), os.path.dirname(absolute(literals[0]))
        else:
            return None  # This call of `numpy.save` is the user's own, and not one of `to_npy_stack`.
        folder = self._staging.folder(fs, output)
        if name == _OF_PARQUET:
            self._tables[folder].append(writer)
        elif name in _OF_OPEN_FILES:
            self._modes[folder, first(OpenFile).path].append(first(OpenFile).mode)
        return folder


class _Diverted:
    """Calls a writer with a `StagingFileSystem` in place of its file system."""

    def __init__(self, writer: Any, folder: Folder) -> None:
        self._writer, self._folder = writer, folder

    def __call__(self, *arguments: Any, **keywords: Any) -> Any:
        writer, fs = self._writer, StagingFileSystem(self._folder)

        def diverted(value: Any) -> Any:
            if isinstance(value, OpenFile):
                if value.compression == "zip" and "a" in value.mode:
                    raise UnsupportedError(
                        f"Appending to {value.path} would hide the rows that it has, since it is a zip file. Write a "
                        "file for each partition, or use another compression, such as gzip."
                    )
                value = copy.copy(value)
                is_plain_text = "b" not in value.mode and not value.compression
                value.fs = StagingFileSystem(
                    self._folder, "".encode(value.encoding or "utf-8") if is_plain_text else b""
                )
            return fs if isinstance(value, AbstractFileSystem) else value

        if _name_of(writer) == _OF_PARQUET:
            writer = copy.copy(writer)
            writer.fs = fs
        elif _name_of(writer) == _OF_ARRAYS:
            target = posixpath.join(self._folder.path, os.path.basename(arguments[0]))
            with fs.open(target, "wb") as file:
                return writer(file, *arguments[1:], **keywords)
        return writer(*map(diverted, arguments), **keywords)


def _names_given_by(writers: list[Any]) -> set[str]:
    """Foretells the names of Parquet's files. The marking raises at its end if an unfinished write's have stayed.

    An append's names do not count. They are numbered from the count of the files that are there, so an append that
    replaced one would leave a gap, and the next would replace its last file.
    """
    names = {"_metadata", "_common_metadata"}
    for name_of, count in Counter(it.name_function for it in writers if not it.i_offset).items():
        names.update(map(posixpath.basename, map(name_of or "part.{}.parquet".format, range(count))))
    return names


def _storing_with(store: StagedStore, node: Any) -> Any:
    """Replaces the store in which a node ends, and keeps the work that Dask has fused with it."""
    if not node.has_subgraph():
        return Task(node.key, store, node.args[0])
    inner, last, *rest = node.args
    return Task(node.key, node.func, inner | {last: _storing_with(store, inner[last])}, last, *rest)


def _returns_its_target(node: Any) -> bool:
    """Whether the node stores a chunk into a target that this process has, and then gives the whole target."""
    if _name_of(node.func) != _STORE or isinstance(node.args[1], Task | TaskRef | Alias):
        return False
    return bool(_literal(node.kwargs.get("return_stored")) and not _literal(node.kwargs.get("load_stored")))


def _first(value: Any, *_awaited: Any) -> Any:
    return value


def _identity(value: Any) -> Any:
    return value


def _name_of(function: Any) -> str:
    """Returns the full name of a function, or of the class of any other object."""
    named = function if isinstance(getattr(function, "__qualname__", None), str) else type(function)
    return f"{getattr(named, '__module__', '')}.{named.__qualname__}"


def _literal(argument: Any) -> Any:
    return argument.value if isinstance(argument, DataNode) else argument


def _constant(argument: Any) -> Any:
    """Returns the argument's value if it is a literal, or a container of literals."""
    return argument() if isinstance(argument, NestedContainer) and not argument.dependencies else _literal(argument)


def _tasks_in(node: Any) -> Iterator[Any]:
    """Yields the node if it is a task, and each task that is nested or fused in it."""
    if isinstance(node, Task):
        yield node
        for inner in node.args[0].values() if node.has_subgraph() else node.args:
            if isinstance(inner, Task):
                yield from _tasks_in(inner)


def _calls_of(name: str, node: Any) -> Iterator[Any]:
    return (task for task in _tasks_in(node) if _name_of(task.func) == name)


def _literals_in(task: Any) -> Iterator[Any]:
    """Yields the task's constant arguments, including those in the list that it is to be applied to."""
    for argument in task.args:
        if isinstance(argument, Task) and _name_of(task.func) in _CALLERS:
            yield from _literals_in(argument)
        elif isinstance(argument, DataNode) or not isinstance(argument, GraphNode | TaskRef):
            yield _literal(argument)


def _has_work_after_a_writer(fused: Any, callee_of: Callable[[Any], str]) -> bool:
    """Whether something follows a writer within the node. It must not run until the writer's files are in place."""
    inner, last = fused.args[:2]
    return any(callee_of(task) in _WRITERS for key, node in inner.items() if key != last for task in _tasks_in(node))


def _unfused(key: Key, fused: Any) -> dict[Key, Any]:
    """Returns the nodes that Dask has fused into one. The last has the given key, and the others have new ones."""
    inner, last, input_keys, *inputs = fused.args
    inner = inner | {
        name: value if isinstance(value, GraphNode) else Alias(name, value.key)
        for name, value in zip(input_keys, inputs, strict=True)
        if isinstance(value, GraphNode | TaskRef)
    }
    constants = {name: value for name, value in zip(input_keys, inputs, strict=True) if name not in inner}
    names = {name: f"{key_split(name)}-{uuid.uuid4().hex}" for name in [*inner, *constants]} | {last: key}
    nodes = {names[name]: DataNode(names[name], value) for name, value in constants.items()}
    for name, node in inner.items():
        # An input's node reads the outer graph's keys, which are not renamed.
        if isinstance(node, Alias):
            nodes[names[name]] = Alias(names[name], node.target if name in input_keys else names[node.target])
        else:
            nodes[names[name]] = node.substitute({} if name in input_keys else names, key=names[name])
    return nodes
