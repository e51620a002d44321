"""Tells what a library's object holds from what a read leaves in it, such as a cache, which its pickle has too."""

from __future__ import annotations

import copy
import sys
from typing import Any

# Each caches or decodes its `array`, and has no cells of its own.
_XARRAYS_WRAPPERS = {
    "xarray.core.indexing": ("MemoryCachedArray", "CopyOnWriteArray"),
    "xarray.coding.common": ("_ElementwiseFunctionArray",),
    "xarray.coding.strings": ("StackedBytesArray",),
    "xarray.coding.variables": ("BoolTypeArray", "NativeEndiannessArray"),
}


class Contents:
    """Describes objects, so that two descriptions of one have the same pickle unless something was written to it."""

    def __init__(self) -> None:
        # Each variable of xarray that was still in its file when it was first seen, and a copy that stays so.
        self._unread: dict[int, tuple[Any, Any]] = {}

    def of(self, part: Any) -> list[Any] | None:
        """Returns nothing for an object whose own pickle is all that is known."""
        if _is(part, "zarr", "Array", "Group"):
            return [part.store]  # The rest is caches and metadata.
        if _is(part, "zarr.abc.store", "Store"):
            return _fields_of(part, but="_is_open")
        if _is(part, "pandas.api.extensions", "ExtensionDtype"):
            return []
        if _is(part, "pandas.api.extensions", "ExtensionArray"):
            return [getattr(part, "_ndarray", None), *_fields_of(part, but="_cache")]
        if _is(part, "numpy.ma", "MaskedArray"):
            return [part.data, sys.modules["numpy.ma"].getmaskarray(part)]
        if _is(part, "scipy.sparse", "sparray", "spmatrix"):
            return _entries_of(part)
        if _is(part, "dask.array", "Array"):
            return [part.name]  # A write gives it another.
        if _is(part, "xarray", "Dataset"):
            return [dict(part.variables), part.attrs]
        if _is(part, "xarray", "DataArray"):
            return [part.variable, dict(part.coords.variables)]
        if _is(part, "xarray", "Variable"):
            return [part.dims, self._cells_of(part), part.attrs]
        return None

    def _cells_of(self, variable: Any) -> Any:
        """Returns nothing for cells that are as in their file. It reads only those that the program has read."""
        if id(variable) not in self._unread:
            if not _is_only_in_a_file(variable):
                return variable._data
            self._unread[id(variable)] = variable, copy.deepcopy(variable)
        is_unchanged = _is_only_in_a_file(variable) or variable.equals(copy.deepcopy(self._unread[id(variable)][1]))
        return None if is_unchanged else variable._data


def _is(part: Any, module: str, *classes: str) -> bool:
    library = sys.modules.get(module)
    return library is not None and isinstance(part, tuple(getattr(library, name, ()) for name in classes))


def _fields_of(part: Any, but: str) -> list[Any]:
    return [value for name, value in vars(part).items() if name != but]


def _entries_of(matrix: Any) -> list[Any] | None:
    try:
        cells = matrix.tocoo(copy=True)
    except ValueError:  # A matrix can hold cells that SciPy does not convert, such as float16.
        return None
    cells.sum_duplicates()  # A read may do this in place.
    return [cells.shape, cells.data, cells.row.astype(int), cells.col.astype(int)]


def _is_only_in_a_file(variable: Any) -> bool:
    cells = variable._data
    while any(_is(cells, module, *classes) for module, classes in _XARRAYS_WRAPPERS.items()):
        cells = cells.array
    return _is(cells, "xarray.core.indexing", "LazilyIndexedArray", "LazilyVectorizedIndexedArray")
