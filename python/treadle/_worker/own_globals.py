"""Notices that a named run's task has changed a global of one of the program's own modules.

Any later task of the worker may read that, and no key covers it. What a module holds once it has been imported is noted
by identity, so none of the program's code runs here. A `functools.cache` is not looked into, since it has its own keys.
The notes keep nothing alive but plain values: a file that the program drops must be flushed and closed at once.
"""

from __future__ import annotations

import gc
import sys
import weakref
from collections import deque
from collections.abc import Iterator
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import FunctionType, GetSetDescriptorType, MemberDescriptorType, ModuleType
from typing import Any, NamedTuple

from treadle._resuming.own_modules import is_own

# Each task pays for the comparison, so larger containers go only by their length, and the deepest are left out.
_MOST_ITEMS = 1000
_MOST_IN_ALL = 20_000
_CONTAINERS: tuple[Any, ...] = (dict, list, set, deque, tuple)
_LONGEST_KEPT_TEXT = 10_000
# These go by name, so that no worker has to import them.
_NAMESPACES = {("types", "SimpleNamespace"), ("argparse", "Namespace")}
_PLAIN_VALUES = {
    # A `bytearray` is kept whatever its size, since it has neither weak references nor a hash.
    *(("builtins", name) for name in ("int", "float", "complex", "range", "bytearray")),
    *(("datetime", name) for name in ("date", "datetime", "time", "timedelta")),
    *((module, "PosixPath") for module in ("pathlib", "pathlib._local")),
    ("decimal", "Decimal"),
    ("fractions", "Fraction"),
}


class _Note(NamedTuple):
    """What one holder held, by address."""

    holder: int
    length: int
    parts: list[int]
    # A new value may be given a freed one's address. So plain values are kept, and the end of others is watched for.
    kept: list[object]
    watched: list[weakref.ref[Any]]
    # A long text can be neither kept nor watched. Python computes its hash only once. These are by position.
    hashes: dict[int, int]


_modules: weakref.WeakValueDictionary[str, ModuleType] = weakref.WeakValueDictionary()
_noted: list[_Note] = []
_importing: list[ModuleType] = []
_has_changed = False


def follow(spec: ModuleSpec) -> None:
    """Call this for a module that is about to be imported."""
    if type(spec.loader) is SourceFileLoader and is_own(spec):
        spec.loader = _Loader(spec.loader.name, spec.loader.path)


class _Loader(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        global _noted
        has_changed_global()  # What the import itself does to other modules is covered by their text.
        _importing.append(module)
        try:
            super().exec_module(module)
            _modules[self.name] = module
        finally:
            _importing.remove(module)
            if not _importing and not _has_changed:
                _noted = list(_survey())


def has_changed_global() -> bool:
    """Implements `Hooks.has_changed_global`."""
    global _has_changed
    if not (_has_changed or _importing or _is_as_noted()):
        _has_changed = True
        _noted.clear()  # They may keep a large value that the program has dropped.
    return _has_changed


def _is_as_noted() -> bool:
    found: dict[int, object] = {id(it): it for it in _own_modules()}
    for note in _noted.copy():  # Another thread may clear them.
        if note.holder not in found:  # Its module is gone.
            continue
        length, parts = _contents(found[note.holder]) or (-1, [])
        if length != note.length or list(map(id, parts)) != note.parts or any(it() is None for it in note.watched):
            return False
        if any(not _is_text(parts[at]) or hash(parts[at]) != noted for at, noted in note.hashes.items()):
            return False
        found.update(zip(note.parts, parts, strict=True))
    return True


def _survey() -> Iterator[_Note]:
    """Each holder comes after the one that holds it."""
    pending: deque[object] = deque(_own_modules())
    seen, count = set[int](), 0
    while pending and count < _MOST_IN_ALL:
        if id(holder := pending.popleft()) not in seen and (contents := _contents(holder)):
            length, parts = contents
            seen.add(id(holder))
            pending += (it for it in parts if not issubclass(type(it), ModuleType))
            count += 10 + len(parts)
            watched = [weakref.ref(it) for it in parts if _of_class(type(it), "__weakrefoffset__")]
            hashes = {at: hash(it) for at, it in enumerate(parts) if _is_text(it) and not _is_plain(it)}
            yield _Note(id(holder), length, list(map(id, parts)), list(filter(_is_plain, parts)), watched, hashes)


def _own_modules() -> list[ModuleType]:
    return [module for it in _modules.valuerefs() if (module := it()) is not None]


def _contents(holder: Any) -> tuple[int, list[object]] | None:
    """Returns how many things it holds, and which, or `None` if it is not looked into."""
    kind = type(holder)
    if holder is sys.modules:
        return None
    for container in _CONTAINERS:
        if issubclass(kind, container):
            if (length := container.__len__(holder)) > _MOST_ITEMS:
                return length, []
            try:
                return length, [*container.__iter__(holder), *(dict.values(holder) if container is dict else ())]
            except RuntimeError:  # Another thread is changing it.
                return -1, []
    if kind is FunctionType and type(holder.__module__) is str and holder.__module__ in _modules:
        defaults = [*(holder.__defaults__ or ()), *(holder.__kwdefaults__ or {}).values()]
        parts = [it for it in defaults if issubclass(type(it), (dict, list, set, deque))]
        parts += _attributes(holder) if holder.__dict__ else []
        return (len(parts), parts) if parts or holder.__dict__ else None
    is_own_class = issubclass(kind, type) and _name_of(holder)[0] in _modules
    if is_own_class or issubclass(kind, ModuleType) or (name := _name_of(kind)) in _NAMESPACES or name[0] in _modules:
        return len(parts := _attributes(holder)), parts
    return None


def _attributes(holder: object) -> list[object]:
    # A class may have put its own code in the place of Python's `__dict__`.
    for kind in _of_class(type(holder), "__mro__"):
        getter = _of_class(kind, "__dict__").get("__dict__")
        if issubclass(type(getter), (GetSetDescriptorType, MemberDescriptorType)):
            try:
                variables = {**getter.__get__(holder).copy()}
            except Exception:  # A native proxy asks its target.
                break
            package = variables.get("__name__")
            return [it for name, it in variables.items() if not _is_added_by_python(name, it, package)]
    return gc.get_referents(holder)


def _is_added_by_python(name: object, value: object, package: object) -> bool:
    """Python adds submodules, and names such as `__warningregistry__`. It also fills an enum's `_value2member_map_`."""
    if type(name) is not str:
        return False
    if issubclass(type(value), ModuleType) and type(package) is str:
        return sys.modules.get(f"{package}.{name}") is value
    return name.endswith("__") or name in ("_value2member_map_", "_inverted_")


def _is_text(value: object) -> bool:
    return type(value) is str or type(value) is bytes


def _is_plain(value: Any) -> bool:
    if _is_text(value):
        return len(value) <= _LONGEST_KEPT_TEXT
    name = _name_of(type(value))
    is_numpy_scalar = name[0] == "numpy" and not _of_class(type(value), "__weakrefoffset__")
    return name in _PLAIN_VALUES or is_numpy_scalar


def _name_of(kind: type) -> tuple[str, str]:
    try:
        module = _of_class(kind, "__module__")
    except AttributeError:
        module = None
    return module if type(module) is str else "", _of_class(kind, "__name__")


def _of_class(kind: type, attribute: str) -> Any:
    """Reads it without asking the metaclass."""
    return vars(type)[attribute].__get__(kind)
