"""Prepares a named run's worker for having each lookup of a path held up and judged by the extension."""

from __future__ import annotations

import contextlib
import functools
import linecache
import operator
import os
import signal
import sys
from collections.abc import Callable, Iterable
from importlib.machinery import PathFinder, SourceFileLoader
from typing import Any

from treadle import _native
from treadle._runtime_env import package_versions
from treadle._worker import own_globals

# Every search for a module or a package lists the script's folder, where a run often writes. What is found there is
# judged by `known_modules` instead.
_SEARCHERS = frozenset({"importlib.metadata", "importlib_metadata"})
# These quote only code that has been loaded, and so has counted already unless it is the script.
_QUOTERS = frozenset(
    {
        "_py_warnings",
        "asyncio.base_tasks",
        "inspect",
        "traceback",
        "tracemalloc",
        "treadle._serialization.code",
        "warnings",
    }
)
# Each machine has its own packages and settings, so only a driver on the same machine compares these.
_NODES_OWN = ("/etc", "/lib", "/lib64", "~/.config")
_CREDENTIALS = ("/run/secrets", "/var/run/secrets", "~/.aws", "~/.azure", "~/.config/gcloud")
_PARTS_OF_A_PREFIX = ("bin", "etc", "lib", "lib64", "share", "ssl", "pyvenv.cfg")


class _Lookup:
    """Python does not retry these calls after a signal, and `exists` or `glob` would take that for a missing file."""

    def __init__(self, function: Callable[..., Any], *, is_search: bool = False) -> None:
        functools.update_wrapper(self, function)
        self._function, self._is_search = function, is_search

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        call = functools.partial(_native.without_signals, functools.partial(self._function, *args, **kwargs))
        caller = sys._getframe().f_back
        is_search = self._is_search or (caller is not None and caller.f_globals.get("__name__") in _SEARCHERS)
        return _native.excusing_looks(call) if is_search else call()

    def __reduce__(self) -> tuple[Any, ...]:
        return operator.getitem, ((self._function,), 0)


def _excusing_source(function: Callable[..., Any]) -> Callable[..., Any]:
    """Tracebacks and warnings quote the script, and a fix to one of its stages must not cost the others."""

    @functools.wraps(function)
    def look(filename: object = None, *args: Any, **kwargs: Any) -> Any:
        call = functools.partial(function, filename, *args, **kwargs)
        caller = sys._getframe()
        while caller.f_back is not None and caller.f_globals.get("__name__") in (__name__, "linecache"):
            caller = caller.f_back
        is_quoted = str(filename).endswith(".py") and caller.f_globals.get("__name__") in _QUOTERS
        return _native.excusing_looks(call) if is_quoted else call()

    return look


def _excusing(function: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(function)
    def look(*args: Any, **kwargs: Any) -> Any:
        return _native.excusing_looks(functools.partial(function, *args, **kwargs))

    return look


def _recording_misses(find_spec: Callable[..., Any]) -> Callable[..., Any]:
    worker = os.getpid()

    def find(fullname: str, path: Iterable[object] | None = None, target: object = None) -> Any:
        # In a fork, the record's lock may be held by a thread that is not there.
        if (spec := find_spec(fullname, path, target)) is None and os.getpid() == worker:
            for folder in sys.path if path is None else path:
                if isinstance(folder, str):
                    with contextlib.suppress(FileNotFoundError):  # The current folder has been deleted.
                        _native.record_missed_module(os.path.join(os.path.abspath(folder), fullname.rpartition(".")[2]))
        if spec is not None and spec.has_location and os.getpid() == worker:
            _native.record_found_module(spec.origin)
            own_globals.follow(spec)
        return spec

    return functools.update_wrapper(find, find_spec)


def _spare_held_calls() -> None:
    """Native code would take a lookup that a signal has ended for a missing file. See `effects/signals.rs`."""
    builtin: Any = sys.modules["_signal"]
    set_handler, set_interrupting = builtin.signal, builtin.siginterrupt

    @functools.wraps(set_handler)
    def handle(number: int, handler: object, /) -> object:
        before = set_handler(number, handler)
        _native.note_pythons_handler(number)
        _native.spare_held_calls(number, True)
        return before

    @functools.wraps(set_interrupting)
    def interrupt(number: int, flag: int, /) -> None:
        set_interrupting(number, flag)
        _native.spare_held_calls(number, bool(flag))

    builtin.signal = handle
    builtin.siginterrupt = signal.siginterrupt = interrupt


def prepare(code_cache: str) -> None:
    _spare_held_calls()
    packages = package_versions.site_folders(sys.path)
    _native.excuse_packages([*packages, *map(os.path.realpath, packages)])
    roots = {"/usr", "/usr/local", sys.prefix, sys.base_prefix}
    installed = [os.path.join(root, part) for root in roots for part in _PARTS_OF_A_PREFIX]
    of_treadle = os.path.dirname(_native.__file__)
    unwatched = [*map(os.path.expanduser, _CREDENTIALS), of_treadle]
    _native.record_sightings(code_cache, [*map(os.path.expanduser, _NODES_OWN), *installed], unwatched)
    for name in ("access", "chdir", "listdir", "lstat", "readlink", "scandir", "stat"):
        setattr(os, name, wrapper := _Lookup(function := getattr(os, name)))
        for able in (os.supports_dir_fd, os.supports_effective_ids, os.supports_fd, os.supports_follow_symlinks):
            if function in able:
                able.add(wrapper)
    for name in ("checkcache", "updatecache"):
        setattr(linecache, name, _excusing_source(getattr(linecache, name)))
    # This writes bytecode, and first looks for each folder on the way.
    SourceFileLoader.set_data = _excusing(SourceFileLoader.set_data)  # type: ignore[method-assign]
    PathFinder.find_spec = _Lookup(_recording_misses(PathFinder.find_spec), is_search=True)  # type: ignore[method-assign]
