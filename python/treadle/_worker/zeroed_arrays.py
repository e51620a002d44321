"""Has NumPy fill new arrays with zeros from the moment that it is imported, so that a rerun gives the same bytes."""

from __future__ import annotations

import sys

from treadle import _native

_NUMPY_CORES = ("numpy._core._multiarray_umath", "numpy.core._multiarray_umath")


class _Watcher:
    """Is asked first about every import, and finds nothing. NumPy imports many of its modules after its core."""

    def __init__(self) -> None:
        self._is_done = False

    def find_spec(self, *_request: object, **_options: object) -> None:
        for name in () if self._is_done else _NUMPY_CORES:
            core = getattr(sys.modules.get(name), "__dict__", {})
            if "_ARRAY_API" in core and not getattr(core.get("__spec__"), "_initializing", False):
                _native.zero_new_arrays(core["_ARRAY_API"])
                self._is_done = True


def install() -> None:
    watcher = _Watcher()
    watcher.find_spec()  # The zygote may have imported NumPy.
    sys.meta_path.insert(0, watcher)
