"""Prepares a named run's worker for having each lookup of a path held up and judged by the extension."""

from __future__ import annotations

import functools
import operator
import os
import sys
from collections.abc import Callable
from importlib.machinery import PathFinder
from typing import Any

from treadle import _native

# Every search for a module or a package lists the script's folder, where a run often writes. What is found there is
# judged by `known_modules` instead.
_SEARCHERS = frozenset({"importlib.metadata", "importlib_metadata"})


class _Lookup:
    """Python does not retry these calls after a signal, and `exists` or `glob` would take that for a missing file."""

    def __init__(self, function: Callable[..., Any], *, is_search: bool = False) -> None:
        functools.update_wrapper(self, function)
        self._function, self._is_search = function, is_search

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        call = functools.partial(_native.without_signals, functools.partial(self._function, *args, **kwargs))
        caller = sys._getframe().f_back
        is_search = self._is_search or (caller is not None and caller.f_globals.get("__name__") in _SEARCHERS)
        return _native.search_for_modules(call) if is_search else call()

    def __reduce__(self) -> tuple[Any, ...]:
        return operator.getitem, ((self._function,), 0)


def prepare() -> None:
    for name in ("access", "listdir", "lstat", "readlink", "scandir", "stat"):
        setattr(os, name, wrapper := _Lookup(function := getattr(os, name)))
        for able in (os.supports_dir_fd, os.supports_effective_ids, os.supports_fd, os.supports_follow_symlinks):
            if function in able:
                able.add(wrapper)
    PathFinder.find_spec = _Lookup(PathFinder.find_spec, is_search=True)  # type: ignore[method-assign]
