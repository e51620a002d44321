"""Sums up the variables of the program's own modules, so that two processes can tell where they differ.

A variable is a module's global, or a part of a class, a function, a record or a small dict that a variable holds. Equal
digests mean equal contents, and the same sharing of objects. What cannot be looked into is said to be so, and is never
taken for equal. An installed module's functions and classes count only by their names.
"""

from __future__ import annotations

import _abc  # type: ignore[import-not-found]
import abc
import contextlib
import contextvars
import enum
import functools
import hashlib
import inspect
import io
import logging
import os
import pickle
import struct
import sys
import threading
import types
import weakref
from collections.abc import Callable, Iterable
from pathlib import PurePath
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import cloudpickle

from treadle._native import ObjectRef
from treadle._serialization import own_modules
from treadle._serialization.values import attributes, file_views
from treadle.actor import ActorClass, ActorHandle
from treadle.remote_function import RemoteFunction
from treadle.util.multiprocessing._caches import CACHED, entries_of

# The way to a variable: a module's name, and then names of attributes and keys of items.
Path = tuple[str, ...]
# A variable, and the number of an object within it.
Home = tuple[Path, int]

# This step stands for the order of a dict's keys.
ORDER = "<order of keys>"
_MOST_KEYS, _DEEPEST = 200, 8
_SCALARS = frozenset({str, bytes, int, float, complex, bool, type(None), type(...), type(NotImplemented)})
_OF_THE_IMPORT = frozenset({"__file__", "__cached__", "__annotate__", "__annotate_func__"})
_PYTHONS_TABLES = frozenset(
    {"__all__", "__builtins__", "__path__", "__warningregistry__", "__slotnames__", "__dataclass_fields__"}
    | {"__annotations__", "__annotations_cache__", "__conditional_annotations__"}
)
_DATA = (dict, list, set, bytearray, types.SimpleNamespace)
_TABLES = frozenset({"Counter", "defaultdict", "deque", "OrderedDict", "array", "ndarray", "DataFrame", "Series"})
# Each process has its own path, streams, environment and log handlers.
_OF_THE_PROCESS = frozenset({"sys", "os", "posix", "logging", "threading", "random", "treadle"})
# A logger's links to the others, what it derives from them, and the settings that a process is given.
_OF_A_LOGGER = frozenset({"parent", "manager", "_cache", "level", "propagate", "disabled"})
# Each of these libraries fills this attribute as an object is read, from what is compared anyway.
_DERIVED = dict.fromkeys(("_cache", "_item_cache", "_cacher", "_references"), "pandas")


class Fingerprint(NamedTuple):
    digest: bytes
    obstacle: str | None = None  # The class of a part that cannot be compared.


class _IncomparableError(Exception):
    pass


def has_plain_loader(module: ModuleType) -> bool:
    """Whether the module is as `import` makes it anywhere. A test runner's hook, for one, rewrites the code."""
    loader = attributes.of(module).get("__loader__")
    return type(loader).__module__ in ("_frozen_importlib_external", "zipimport")


def installed_objects(names: Iterable[tuple[str, str]] | None = None) -> dict[int, tuple[str, str]]:
    """Returns the globals of Python's and of installed modules by their `id`, or only those of these names."""
    if names is not None:
        found = ((attributes.of(sys.modules.get(module)).get(name), module, name) for module, name in names)
        return {id(it): (module, name) for it, module, name in found}
    modules = {name: attributes.of(it) for name, it in sys.modules.copy().items() if not own_modules.is_own(name)}
    # Of several names, the one in Python's own modules or nearest the top of a package is likeliest to exist elsewhere.
    order = sorted(
        modules, key=lambda it: (it not in sys.stdlib_module_names, it.count("."), it != "sys"), reverse=True
    )
    return {
        id(it): (module, name)
        for module in order
        if modules[module].get("__name__") != "__main__"
        for name, it in modules[module].items()
        if name != "_" and not str(name).startswith("last_")  # An interactive session keeps its latest value there.
    }


class Survey:
    """Walks modules one after another. An object belongs to the first variable that leads to it."""

    def __init__(self, installed: dict[int, tuple[str, str]], rewritten: set[str], folders: dict[str, str]) -> None:
        """Code is not compared in the `rewritten` modules. `folders` has the driver's name for each folder of code."""
        self.fingerprints: dict[Path, Fingerprint] = {}
        self.homes: dict[int, Home] = {}
        # The strings, numbers and tuples that are globals. A program may use one as a sentinel.
        self.constants: dict[int, Home] = {}
        self.objects: dict[Path, list[Any]] = {}
        # The earlier variables whose objects each variable holds.
        self.uses: dict[Path, set[Path]] = {}
        self.loggers: set[int] = set()
        self.installed_names: set[tuple[str, str]] = set()
        self.installed, self.rewritten, self.folders = installed, rewritten, folders

    def add(self, module: ModuleType) -> None:
        for name, value in parts_of(module).items():
            self._add((module.__name__, name), value)

    def name_of(self, value: Any) -> tuple[str, str] | None:
        """Returns an installed module's name for this object, unless it is data that can be compared whole."""
        if name := self.installed.get(id(value)):
            self.installed_names.add(name)
            kind = type(value)
            is_data = kind in _DATA or kind.__name__ in _TABLES or (_is_own(kind) and not issubclass(kind, type))
            return None if is_data and not _is_of_the_process(value, name) else name
        return None

    def _add(self, path: Path, value: Any) -> None:
        self.objects[path], self.uses[path] = [], set()
        digest = _Digest(self, path)
        is_new = id(value) not in self.homes and not self.name_of(value)
        is_holder = is_new and len(path) < _DEEPEST and _is_holder(value)
        try:
            if is_holder:
                digest.add_holder(value)
            else:
                digest.add(value)
            self.fingerprints[path] = Fingerprint(digest.hash.digest())
        except Exception as error:  # Reducing a value runs its own code, which may raise anything.
            obstacle = str(error) if type(error) is _IncomparableError else type(value).__qualname__
            self.fingerprints[path] = Fingerprint(type(value).__qualname__.encode(), obstacle)
        if len(path) == 2 and type(value) in (str, bytes, float, tuple, frozenset):
            self.constants.setdefault(id(value), (path, len(self.objects[path])))
            self.objects[path].append(value)
        if is_holder:
            for name, part in (parts := parts_of(value)).items():
                self._add((*path, name), part)
            if type(value) is dict:
                self.fingerprints[*path, ORDER] = Fingerprint(hashlib.sha256(ascii([*parts]).encode()).digest())


def digest_of(value: Any) -> bytes:
    """A value that cannot be compared has a digest that no other has."""
    (survey := Survey({}, set(), {}))._add(("",), value)
    found = survey.fingerprints.values()
    is_whole = not any(it.obstacle for it in found)
    return hashlib.sha256(ascii(survey.fingerprints).encode()).digest() if is_whole else os.urandom(32)


def _is_own(definition: Any) -> bool:
    if (module := definition.__module__) in ("abc", "types"):  # They put their name on the classes that others make.
        return (
            type(definition) is not FunctionType
            and getattr(sys.modules[module], definition.__name__, None) is not definition
        )
    return isinstance(module, str) and (module == "__main__" or own_modules.is_own(module))


def _is_loose_module(value: Any) -> bool:
    """Whether the program has made this module itself, as from a file of settings, so that no name leads to it."""
    if type(value) is not ModuleType or sys.modules.get(vars(value).get("__name__", "")) is value:
        return False
    return not own_modules.is_installed(str(vars(value).get("__file__")))


def _is_holder(value: Any) -> bool:
    """Whether the value's parts are variables, which an error can name and an initializer can assign one by one."""
    if (kind := type(value)) is dict:
        return len(value) <= _MOST_KEYS and all(type(it) is str and it != ORDER for it in value)
    if issubclass(kind, type):
        return _is_own(value)
    is_record = kind is types.SimpleNamespace or (kind.__module__, kind.__name__) == ("argparse", "Namespace")
    return is_record or _is_loose_module(value) or (_is_own(kind) and _native_base_of(kind) is object)


def _native_base_of(kind: type) -> type:
    """Returns the first base that is not written in Python, and so keeps its state outside of attributes."""
    return next(it for it in kind.__mro__ if it.__flags__ & (1 << 8) or not it.__flags__ & (1 << 9))


def parts_of(holder: Any) -> dict[str, Any]:
    if type(holder) is dict:
        return holder.copy()
    found = dict(vars(holder)) if issubclass(type(holder), type) else attributes.of(holder)
    return {name: it for name, it in found.items() if type(name) is str and not _is_machinery(holder, name, it)}


def _is_machinery(holder: Any, name: str, value: object) -> bool:
    """Whether Python or a library keeps this here for itself."""
    kind = type(holder)
    if issubclass(kind, enum.EnumType | enum.Enum) and name[:1] == name[-1:] == "_" and name[1:2] != "_":
        return name != "_value_"
    if not issubclass(kind, type | ModuleType):
        return False
    frameworks = {attributes.package_of(it) for it in kind.__mro__ if not _is_own(it)} - sys.stdlib_module_names
    if name[:2] == name[-2:] == "__":
        is_method = type(value) in (FunctionType, classmethod, staticmethod)
        is_table = issubclass(type(value), dict | list | set) and name not in _PYTHONS_TABLES and not frameworks
        if name == "__doc__" and "__dataclass_fields__" in vars(holder):  # It may be made from the defaults' `repr`.
            return str(value).startswith(f"{holder.__name__}(")
        return name in _OF_THE_IMPORT or not (is_method or is_table or type(value) in _SCALARS)
    if issubclass(kind, ModuleType):
        is_submodule = type(value) is ModuleType and vars(value).get("__name__") == f"{holder.__name__}.{name}"
        return is_submodule or (not name.isidentifier() and name.startswith("@"))
    return name == "_abc_impl" or attributes.package_of(type(value)) in frameworks


class _Digest:
    def __init__(self, survey: Survey, path: Path, *, keeps_homes: bool = True) -> None:
        self._survey, self._path, self.hash = survey, path, hashlib.sha256()
        self._entered: set[int] = set()
        # The members of a set come in no order, so they cannot be numbered within the variable.
        self._homes, self._objects = (survey.homes, survey.objects[path]) if keeps_homes else ({}, [])

    def add_holder(self, holder: Any) -> None:
        self._number(holder)
        self._add_all(_head_of(holder) if issubclass(type(holder), type) else [type(holder)])

    def add(self, value: Any) -> None:
        kind, survey = type(value), self._survey
        if issubclass(kind, logging.Logger):
            survey.loggers.add(id(value))
        if kind in _SCALARS:
            self._add_scalars([value])
        elif kind is tuple:
            self._add_all(value)
        elif kind is frozenset:
            self._add_members(value)
        elif kind is CodeType:
            names = value.co_names, value.co_varnames, value.co_freevars
            self._add_all([value.co_qualname, value.co_code, value.co_consts, names, value.co_argcount])
        elif issubclass(kind, ModuleType) and not _is_loose_module(value):
            self._write("module", attributes.of(value).get("__name__"))
        elif issubclass(kind, PurePath):
            self._add_scalars([kind.__name__, str(value)])
        elif issubclass(kind, type) and not _is_own(value):
            self._write("class", value.__module__, value.__qualname__)
        elif kind is FunctionType and (name := _installed_name_of(value)):
            self._write("function", *name)
        elif kind.__module__ == "numpy.dtypes":
            self._write("dtype", repr(value))
        elif name := survey.name_of(value):
            self._write("installed", *name)
            if id(value) not in self._entered and not _is_of_the_process(value, name):
                self._entered.add(id(value))
                self._add_all(_omitted_by(value).items())
        elif home := self._homes.get(id(value)) or survey.homes.get(id(value)):
            earlier = survey.fingerprints.get(home[0], Fingerprint(b""))
            if earlier.obstacle:
                raise _IncomparableError(earlier.obstacle)
            survey.uses[self._path].add(home[0])
            self._write("same as", home, earlier.digest)
        else:
            self._number(value)
            self._add_contents(value)

    def _number(self, value: object) -> None:
        self._homes[id(value)] = self._path, len(self._objects)
        self._objects.append(value)  # This also keeps any other object from taking its `id`.

    def _add_contents(self, value: Any) -> None:
        kind = type(value)
        if kind is list:
            self._write("list")
            self._add_all(value.copy())
        elif kind is dict:
            self._write("dict")
            self._add_all(list(value))
            self._add_all(list(value.values()))
        elif kind is set:
            self._add_members(value.copy())
        elif kind is pickle.PickleBuffer or kind is bytearray:
            self._write("buffer", hashlib.sha256(value.raw() if kind is pickle.PickleBuffer else value).digest())
        else:
            self.add(kind)
            self._add_all(self._state_of(value))

    def _state_of(self, value: Any) -> Iterable[Any]:
        kind: Any = type(value)
        if kind is FunctionType:
            return self._state_of_function(value)
        if issubclass(kind, type):
            return [*_head_of(value), parts_of(value)]
        if kind is ModuleType:
            return [parts_of(value)]
        if look := _LOOKS.get(kind):
            return look(value)
        if mapping := _mapping_of(value):
            return [mapping]
        if issubclass(kind, ObjectRef | ActorHandle) or file_views.shared_memory_of(value):
            raise _IncomparableError(kind.__qualname__)
        if issubclass(kind, threading.local):
            return [vars(value)]
        # A class of the program's own may leave out of its pickle the very thing that has changed.
        if _is_own(kind) and _native_base_of(kind) is object:
            return [parts_of(value)]
        if issubclass(kind, set | frozenset):
            return [frozenset(value), attributes.of(value)]
        unpickled = [parts_of(value), _items_of(value)] if _is_own(kind) else [_omitted_by(value)]
        return [*_reduced(value), self._base_of(value), *unpickled]

    def _state_of_function(self, function: FunctionType) -> list[Any]:
        module = function.__globals__.get("__name__")
        if module == "functools" and "registry" in vars(function):  # `singledispatch` also keeps what it has looked up.
            return [dict(vars(function)["registry"])]
        code = function.__code__
        head = module, code.co_qualname if module in self._survey.rewritten else code
        names = function.__name__, function.__qualname__, function.__module__, function.__doc__
        return [head, names, function.__defaults__, function.__kwdefaults__, function.__closure__, vars(function)]

    def _base_of(self, array: Any) -> object:
        """Says which array that has been met this one is a view of."""
        if issubclass(type(array), getattr(sys.modules.get("numpy"), "ndarray", ())):
            return self._survey.homes.get(id(array.base))
        return None

    def _add_all(self, values: Iterable[Any]) -> None:
        values = list(values)
        self._write(len(values))
        if _SCALARS.issuperset(map(type, values)):
            self._add_scalars(values)
        else:
            for each in values:
                self.add(each)

    def _add_members(self, members: Any) -> None:
        if _SCALARS.issuperset(map(type, members)):
            self._write("set", sorted(map(_bytes_of, self._as_in_driver(members))))
            return
        digests = [_Digest(self._survey, self._path, keeps_homes=False) for _ in members]
        for digest, member in zip(digests, members, strict=True):
            digest.add(member)
        self._write("set", sorted(it.hash.digest() for it in digests))

    def _add_scalars(self, values: Iterable[Any]) -> None:
        self.hash.update(_bytes_of(self._as_in_driver(values)))

    def _as_in_driver(self, values: Iterable[Any]) -> list[Any]:
        """A node keeps a job's code in a folder of its own."""
        for here, there in self._survey.folders.items():
            values = [
                there + it[len(here) :] if type(it) is str and f"{it}{os.sep}".startswith(here + os.sep) else it
                for it in values
            ]
        return list(values)

    def _write(self, *words: object) -> None:
        self.hash.update(ascii(words).encode())


def _bytes_of(scalars: object) -> bytes:
    """With no memo, the bytes do not say which equal strings are one object."""
    pickler = pickle.Pickler(file := io.BytesIO(), 5)
    pickler.fast = True
    pickler.dump(scalars)
    return file.getvalue()


def _installed_name_of(function: FunctionType) -> tuple[str, str] | None:
    module, name = function.__module__, function.__qualname__
    if isinstance(module, str) and not _is_own(function):
        with contextlib.suppress(KeyError, TypeError):
            found = functools.reduce(lambda it, step: vars(it)[step], name.split("."), sys.modules[module])
            return (module, name) if found is function else None  # type: ignore[comparison-overlap]
    return None


def _head_of(kind: type) -> list[Any]:
    registered = _abc._get_dump(kind)[0] if issubclass(type(kind), abc.ABCMeta) and "_abc_impl" in vars(kind) else ()
    names = frozenset(it().__qualname__ for it in registered if it())
    return [kind.__module__, kind.__qualname__, type(kind), kind.__bases__, names]


def _reduced(value: Any) -> list[Any]:
    try:
        reducer = cloudpickle.Pickler.dispatch_table.get(type(value))
        reduced = reducer(value) if reducer else value.__reduce_ex__(5)
    except Exception as error:
        raise _IncomparableError(type(value).__qualname__) from error
    if isinstance(reduced, str):
        return [reduced]
    if attributes.package_of(type(value)) == "pandas":  # Its arrays pickle what they have derived.
        reduced = [*reduced[:2], *map(_without_cache, reduced[2:3]), *reduced[3:]]
    return [*reduced[:3], *(None if items is None else list(items) for items in reduced[3:5])]


def _without_cache(state: Any) -> Any:
    if type(state) is tuple:
        return tuple(it for it in map(_without_cache, state) if type(it) is not dict or it)  # Cython may omit that.
    return {name: it for name, it in state.items() if name != "_cache"} if type(state) is dict else state


def _is_of_the_process(value: Any, name: tuple[str, str]) -> bool:
    return not _OF_THE_PROCESS.isdisjoint({name[0].partition(".")[0], attributes.package_of(type(value))})


def _omitted_by(value: Any) -> dict[str, Any]:
    """Returns the attributes of an installed class's instance, which its pickle may omit."""
    try:
        found = dict(sorted(attributes.of(value).items()))
    except AttributeError:  # A native class, such as `TypeVar`, may have a dict that it does not show.
        return {}
    if issubclass(type(value), logging.Logger):
        kept = [it for it in value.handlers if not _only_prints(it)]
        return {name: it for name, it in found.items() if name not in _OF_A_LOGGER} | {"handlers": kept}
    packages = {attributes.package_of(it) for it in type(value).__mro__}
    return {
        name: it for name, it in found.items() if _DERIVED.get(name) not in packages and not _is_derived(value, name)
    }


def _is_derived(value: Any, name: str) -> bool:
    """Whether a `cached_property` still has what it computes. Only Python's own can be run with no effect."""
    member = inspect.getattr_static(type(value), name, None)
    if type(member) is not functools.cached_property or member.func.__module__ not in sys.stdlib_module_names:
        return False
    return bool(member.func(value) == vars(value)[name])


def _only_prints(handler: Any) -> bool:
    """Whether no call could read from this handler what has been logged."""
    is_plain = attributes.package_of(type(handler)) == "logging" and not handler.filters
    if issubclass(type(handler), logging.StreamHandler):
        return is_plain and not issubclass(type(handler.stream), io.StringIO)
    return is_plain and not hasattr(handler, "buffer")


def _items_of(value: Any) -> list[Any]:
    if issubclass(type(value), dict):
        return [*dict.items(value)]
    return list.copy(value) if issubclass(type(value), list) else []


def _mapping_of(value: Any) -> str | None:
    """A mapped file may be huge, so it counts by what file it is."""
    if mapping := file_views.mapping_of(value):
        return repr(mapping)
    is_memmap = type(value) is getattr(sys.modules.get("numpy"), "memmap", None)
    if is_memmap and value.mode == "r" and type(value.base).__name__ == "mmap":
        file = os.stat(value.filename)
        return repr((file.st_size, file.st_mtime_ns, value.offset, value.shape, value.strides, value.dtype))
    return None


def _look_at_file(file: Any) -> list[Any]:
    if not isinstance(file.name, str):
        raise _IncomparableError(type(file).__qualname__)
    return [file.name, file.mode, file.closed or (file.readable() and file.tell())]


def _look_at_cell(cell: CellType) -> list[Any]:
    with contextlib.suppress(ValueError):  # It is empty.
        return [cell.cell_contents]
    return []


# The state of objects that no pickle shows, or shows wrongly.
_LOOKS: dict[type, Callable[[Any], Iterable[Any]]] = {
    CACHED: lambda it: [it.__wrapped__, it.cache_parameters(), [*entries_of(it)]],
    CellType: _look_at_cell,
    **dict.fromkeys((RemoteFunction, ActorClass), lambda it: [it._definition.target, it._options]),
    contextvars.ContextVar: lambda it: [it.name, *([it.get()] if it in contextvars.copy_context() else [])],
    struct.Struct: lambda it: [it.format],
    type(threading.Lock()): lambda _: [],
    type(threading.RLock()): lambda _: [],
    types.MemberDescriptorType: lambda it: [it.__name__],
    types.GetSetDescriptorType: lambda it: [it.__name__],
    types.MethodType: lambda it: [it.__func__, it.__self__],
    weakref.ref: lambda it: [it()],
    weakref.WeakKeyDictionary: lambda it: it.items(),
    weakref.WeakValueDictionary: lambda it: it.items(),
    weakref.WeakSet: lambda it: [frozenset(it)],
    **dict.fromkeys((io.TextIOWrapper, io.BufferedReader, io.BufferedWriter), _look_at_file),
}
