"""Stages what `store` writes to a Zarr array, in which each chunk, or each shard of chunks, is a file.

A task that covers whole files needs nothing of their old content. So Zarr encodes its values into an empty array in
memory, and that array's files are staged. Zarr is imported only where the program has done so.
"""

from __future__ import annotations

import itertools
import posixpath
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple

from fsspec import filesystem
from fsspec.implementations.local import LocalFileSystem

from treadle._dask.diversion import current_attempt
from treadle._output.folder import Folder, absolute

# The files of other file systems, such as an archive or a cache, cannot be written by several processes.
_OBJECT_STORES = {"s3", "gs", "abfs"}


class Block(NamedTuple):
    """The part of a Zarr array that one task stores."""

    array: Any
    fs: Any
    path: str
    """The array's folder."""
    file_shape: tuple[int, ...]
    cells: tuple[range, ...] | None
    """The indexes along each axis, if the part is given by slices."""

    def covers_whole_files(self) -> bool:
        return self.cells is not None and all(
            cells.step == 1 and cells.start % side == 0 and (cells.stop % side == 0 or cells.stop == length)
            for cells, side, length in zip(self.cells, self.file_shape, self.array.shape, strict=True)
        )

    def files(self) -> Iterator[str]:
        """Yields the name, within the array's folder, of each file that the task may change."""
        spans = [
            range(min(cells[0], cells[-1]) // side, max(cells[0], cells[-1]) // side + 1) if cells else ()
            for cells, side in zip(self.cells or map(range, self.array.shape), self.file_shape, strict=True)
        ]
        return map(self.array.metadata.encode_chunk_key, itertools.product(*spans))


def block_of(target: Any, index: Any, region: Any) -> Block | None:
    """Describes a call of Dask's `load_store_chunk`, if its target is a Zarr array whose files can be staged."""
    if (place := place_of(target)) is None:
        return None
    try:
        file_shape = target.shards or target.chunks
    except NotImplementedError:  # The chunks have several sizes.
        return None
    return Block(target, *place, file_shape, _cells_of(target.shape, index, region))


def place_of(target: Any) -> tuple[Any, str] | None:
    """Returns the file system and the folder of a Zarr array that several processes can write."""
    zarr = sys.modules.get("zarr")
    if zarr is None or type(target) is not zarr.Array or not hasattr(target, "store_path") or target.read_only:
        return None
    store = target.store
    if type(store) is zarr.storage.LocalStore:
        fs, root = filesystem("file"), absolute(store.root)
    elif type(store) is not zarr.storage.FsspecStore:
        return None
    elif isinstance(getattr(store.fs, "sync_fs", None), LocalFileSystem):
        fs, root = store.fs.sync_fs, store.fs.sync_fs._strip_protocol(store.path)
    elif _OBJECT_STORES & {store.fs.protocol, *store.fs.protocol} and not hasattr(store.fs, "sync_fs"):
        fs = type(store.fs)(*store.fs.storage_args, **store.fs.storage_options | {"asynchronous": False})
        root = fs._strip_protocol(store.path)
    else:
        return None
    return fs, posixpath.join(root, target.path).rstrip("/")


def _cells_of(shape: tuple[int, ...], index: Any, region: Any) -> tuple[range, ...] | None:
    from dask.array.optimization import fuse_slice

    for slices in (index, region or index):
        if type(slices) is not tuple or [*map(type, slices)] != [slice] * len(shape):
            return None
    fused = fuse_slice(region, index) if region else index
    return tuple(range(length)[part] for part, length in zip(fused, shape, strict=True))


class StagedStore:
    """Stands for `load_store_chunk`, for a block that covers whole files."""

    def __init__(self, block: Block, folder: Folder, loads: bool) -> None:
        self._block, self._folder, self._loads = block, folder, loads

    def __call__(self, values: Any) -> Any:
        import zarr
        from dask.array.core import load_store_chunk

        block, folder, attempt = self._block, self._folder, current_attempt.get()
        encoded: dict[str, Any] = {}
        in_memory = zarr.storage.StorePath(zarr.storage.MemoryStore(encoded))
        array = zarr.Array(zarr.AsyncArray(block.array.metadata, in_memory, block.array._async_array._config))
        index = tuple(slice(cells.start, cells.stop) for cells in block.cells or ())
        result = load_store_chunk(values, array, index, None, False, self._loads, self._loads)
        for name, content in encoded.items():
            with attempt.open(folder, f"{block.path}/{name}") as file:
                file.write(content.as_numpy_array())
        # Zarr keeps no file for a chunk that has only the fill value.
        attempt.remove(folder, [f"{block.path}/{name}" for name in block.files() if name not in encoded])
        return result
