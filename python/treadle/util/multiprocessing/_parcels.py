"""The pickles in which a script's globals, functions and classes reach a pool's processes.

Each global is a *parcel*, so a process loads only those that its calls lead to, and one that cannot be sent spoils no
other. Every object in a parcel has a number, and later parcels refer to it by that *place*. So together the parcels
keep every alias, as one pickle would. A function is pickled without its globals, which are found by their names.
"""

from __future__ import annotations

import enum
import hashlib
import os
import pickle
import re
import sys
import threading
import weakref
from collections.abc import Callable
from dataclasses import dataclass, field
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from cloudpickle import cloudpickle

from treadle._native import ObjectRef
from treadle._serialization.definitions import code as _code
from treadle._serialization.imports import loads
from treadle._serialization.pickling import ValuePickler
from treadle.actor import ActorHandle
from treadle.exceptions import SerializationError
from treadle.util.multiprocessing import _caches
from treadle.util.multiprocessing._caches import CACHED
from treadle.util.multiprocessing._fingerprints import Home, Path
from treadle.util.multiprocessing._modules import Modules, object_of_module
from treadle.util.multiprocessing._routines import codes_in
from treadle.util.multiprocessing._run_once import Record
from treadle.util.multiprocessing._top_level import TopLevel
from treadle.util.multiprocessing._views import Views, is_large_array


class Place(NamedTuple):
    parcel: bytes
    number: int


class Module(NamedTuple):
    name: str | None
    file: str | None


# A variable: a module's global, or an attribute of the function or class at a place.
Slot = tuple[Module | Place, str]


class Label(NamedTuple):
    """What a process must know to load a parcel."""

    id: bytes
    ref: ObjectRef[Any]
    order: int  # A parcel comes after those that it refers to.
    needs: frozenset[bytes]
    names: frozenset[Slot]  # The globals that its functions use.
    finds_any: bool  # Whether they may look up any global, as `globals()` can.
    records: list[Record]  # What may keep them from setting up a library.


class Catalog(NamedTuple):
    """What a process is told of the snapshot as it starts."""

    labels: list[Label]
    parcel_of: dict[Slot, bytes]
    definitions: list[Place]  # The top-level functions and the classes.
    modules: Modules
    used: frozenset[Path]  # The variables of those modules to whose objects the parcels refer.
    parted: list[Place]  # The arrays that shared memory in the driver, and do not in a process.
    parted_in_modules: list[Home]
    shared: list[Place]  # The objects of `ctypes` that lie in shared memory, and cannot be made read-only.
    start: bytes  # The parcel of the initializer and its arguments.
    argv: list[str]
    authkey: bytes  # A manager's proxies need it.
    top_level: TopLevel | None


@dataclass(eq=False)
class Contents:
    """A parcel's objects in this process. The first is its value."""

    objects: list[Any]
    needs: list[Any]  # The contents to which it refers.
    failure: str | None = field(default=None, kw_only=True)


# The parcels that this process has made or loaded.
contents: weakref.WeakValueDictionary[bytes, Contents] = weakref.WeakValueDictionary()
# In a pool's process, the functions of each module share one namespace, as they do after a fork.
namespaces: dict[Module, dict[str, Any]] = {}
# The program's own modules. A copy of one of their functions can use the module itself.
own: set[str | None] = set()

# Equal values of these types are interchangeable, unless a global is bound to one.
IMMUTABLE = frozenset({str, bytes, int, float, complex, bool, type(None), tuple, frozenset})
_FINDERS = frozenset({"globals", "eval", "exec"})
_LOCKS = {type(threading.Lock()): threading.Lock, type(threading.RLock()): threading.RLock}


def object_at(parcel: bytes, number: int) -> Any:
    if failure := contents[parcel].failure:
        raise SerializationError(failure)
    return contents[parcel].objects[number]


def namespace_of(module: Module, initial: dict[str, Any]) -> dict[str, Any]:
    """Also binds those of the `initial` names that are new."""
    imported = sys.modules.get(module.name or "") if module.name in own else None
    namespace = namespaces.setdefault(module, vars(imported) if imported else {})
    for name, value in initial.items():
        namespace.setdefault(name, value)
    return namespace


def module_of(namespace: dict[str, Any]) -> Module:
    """An imported module's file may be in another folder on each node. Scripts all have one name."""
    name = namespace.get("__name__")
    return Module(name, namespace.get("__file__") if name == "__main__" else None)


def travels_by_value(value: Any) -> bool:
    """Whether this is a function or a class that a process cannot import."""
    kind = type(value)
    if kind is CACHED:
        return not _caches.is_importable(value)
    is_definition = kind is FunctionType or (issubclass(kind, type) and value.__module__ != "builtins")
    return is_definition and not cloudpickle._should_pickle_by_reference(value)


def has_lasting_name(definition: Any) -> bool:
    """The standard pool refuses a lambda or a local function. Such a one is sent with its present variables."""
    return isinstance(definition, type) or "<" not in getattr(definition, "__qualname__", "<")


def attributes_of(definition: Any) -> dict[str, Any]:
    """Returns what a program can set on a function or a class."""
    if type(definition) is FunctionType:
        return vars(definition) | {"__defaults__": definition.__defaults__, "__kwdefaults__": definition.__kwdefaults__}
    members = cloudpickle._class_getstate(definition)[0] if isinstance(definition, type) else {}
    return {name: it for name, it in members.items() if name not in ("_abc_impl", "__slotnames__", "__module__")}


class Call:
    """Is unpickled as the result of a call."""

    def __init__(self, function: Callable[..., object], *arguments: object) -> None:
        self._reduced = function, arguments

    def __reduce__(self) -> Any:
        return self._reduced


class _GlobalsPickler(ValuePickler):
    """Leaves a function's globals out, and notes their names."""

    def __init__(self, is_sendable: Callable[[object], bool]) -> None:
        super().__init__()
        self._may_carry = is_sendable
        self.names: dict[Slot, dict[str, Any]] = {}
        self.finds_any = False
        self.views = Views()

    def _is_sent(self, array: object) -> bool:
        return False

    def _can_carry(self, entry: _caches.Entry) -> bool:
        """A process computes again what cannot be sent, such as a connection."""
        parts = (*entry[0], *entry[1].values(), entry[2])
        return all(type(it) in (int, float, str, bytes) or self._may_carry(it) for it in parts)

    def reducer_override(self, obj: Any) -> Any:
        kind = type(obj)
        if view := self.views.reduce(obj, self._is_sent):
            return view
        if obj is os.environ:
            return getattr, (os, "environ")
        if kind in _LOCKS:
            return _new_lock, (kind is not type(threading.Lock()),)
        if kind is threading.local:
            return kind, (), vars(obj).copy()
        if kind is weakref.WeakKeyDictionary:  # A function that `singledispatch` has made has one.
            return kind, (), None, None, iter(list(obj.items()))
        if kind is CACHED and travels_by_value(obj):
            return _caches.reduce(obj, obj.__wrapped__, [*filter(self._can_carry, _caches.entries_of(obj))])
        if _is_scripts_wrapper(obj):
            reduced = _code.with_own_cells(self._dynamic_function_reduce(obj))
        else:
            reduced = super().reducer_override(obj)
        match reduced:
            case (make, (CodeType() as code, dict(initial), *more), (_, {"__globals__": dict(used)} as state), *_):
                # Code that a library has generated, such as a named tuple's, has a private namespace.
                if "__package__" in initial or initial.get("__name__") == "__main__":
                    module = module_of(initial)
                    found = _found_at_run_time(obj)
                    self.names.update(((module, name), obj.__globals__) for name in (*used, *found))
                    self.finds_any |= bool(found)
                    state["__globals__"] = {}
                    # Unpickling may run such a method, before the parcels of its globals can be loaded.
                    if obj.__name__.startswith("__"):
                        carried = {name: it for name, it in used.items() if self._may_carry(it)}
                        state["_cloudpickle_submodules"].append(Call(namespace_of, module, carried))
                    return make, (code, Call(namespace_of, module, initial), *more), *reduced[2:]
            case (_, _, (dict(members), dict()), *_) if issubclass(kind, type):
                members.pop("__slotnames__", None)  # Python adds this when it first pickles an instance.
                self.names.update(_subclasses_in_script(obj))
        return reduced


def _is_scripts_wrapper(value: Any) -> bool:
    """Whether the script has put this in place of a module's function, under that function's name."""
    is_scripts = type(value) is FunctionType and value.__globals__.get("__name__") == "__main__"
    return is_scripts and not travels_by_value(value)


def _found_at_run_time(function: FunctionType) -> list[str]:
    """A function that uses `globals`, `eval`, `exec` or its own module may find any global, and so names them all."""
    namespace, used = function.__globals__, cloudpickle._extract_code_globals(function.__code__)
    module = sys.modules.get(namespace.get("__name__", ""), object())
    may_find_any = any(namespace[name] is module if name in namespace else name in _FINDERS for name in used) or (
        "__name__" in used and any("modules" in code.co_names for code in codes_in(function.__code__))
    )
    if may_find_any:
        return [name for name in namespace.copy() if not name.startswith("__")]
    # pandas looks up the names in a query, such as "a > @LIMIT".
    codes = [code for code in codes_in(function.__code__) if "query" in code.co_names or "eval" in code.co_names]
    texts = [it for code in codes for it in (*code.co_consts, *map(namespace.get, code.co_names)) if type(it) is str]
    return [name for text in texts for name in re.findall(r"@(\w+)", text)]


def _subclasses_in_script(kind: type) -> dict[Slot, dict[str, Any]]:
    """A class leads to its subclasses, since `__subclasses__` finds them."""
    script = vars(sys.modules["__main__"])
    subclasses: list[type] = type.__subclasses__(kind)
    return {(module_of(script), it.__name__): script for it in subclasses if script.get(it.__name__) is it}


def _new_lock(is_reentrant: bool) -> object:
    """After a fork, each process has a lock of its own."""
    return threading.RLock() if is_reentrant else threading.Lock()


@dataclass
class Summary:
    digest: object
    error: Exception | None = None
    names: dict[Slot, dict[str, Any]] = field(default_factory=dict)  # Each comes with its namespace.
    definitions: list[Any] = field(default_factory=list)


class Summaries:
    """Sums up values as they are now, to tell later whether they have changed. Each is pickled only once.

    A function or a class inside a value counts only by its identity if it `is_fixed`, and is then listed.
    """

    def __init__(self, is_fixed: Callable[[Any], bool]) -> None:
        self.is_fixed = is_fixed
        self._known: dict[int, tuple[object, Summary]] = {}
        # The large arrays in these values. A view of one may be packed before it.
        self.bases: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()

    def of(self, value: object) -> Summary:
        if id(value) not in self._known:
            self._known[id(value)] = value, Summary(None)  # A value may lead back to itself.
            self._known[id(value)] = value, Summarizer(self, value).summary()
        return self._known[id(value)][1]

    def digest(self, value: object) -> object:
        return id(value) if self.is_fixed(value) else self.of(value).digest

    def is_sendable(self, value: object) -> bool:
        return self.of(value).error is None


class Summarizer(_GlobalsPickler):
    def __init__(self, summaries: Summaries, value: object) -> None:
        super().__init__(summaries.is_sendable)
        self._is_fixed, self._value, self._definitions = summaries.is_fixed, value, list[Any]()
        self._bases = summaries.bases

    def summary(self) -> Summary:
        digest = hashlib.sha256()
        try:
            pickled, *buffers = self.parts(self._value)
        except Exception as error:  # Pickling runs the value's own code, which may raise anything.
            return Summary(id(self._value), error.with_traceback(None))
        for part in (pickled, *(buffer.raw() for buffer in buffers)):
            digest.update(part)
        return Summary(digest.digest(), None, self.names, self._definitions)

    def reducer_override(self, obj: Any) -> Any:
        if issubclass(type(obj), ObjectRef | ActorHandle):
            return int, (id(obj),)  # Pickling it would keep its object alive.
        if obj is not self._value and self._is_fixed(obj):
            self._definitions.append(obj)
            return int, (id(obj),)
        if is_large_array(obj):
            self._bases[id(obj)] = obj
        return super().reducer_override(obj)


class Packer(_GlobalsPickler):
    """Is pickled as one parcel. `place_of` finds the objects that are in earlier parcels, and `home_of` in modules."""

    def __init__(
        self,
        value: object,
        summaries: Summaries,
        place_of: Callable[[object], Place | None],
        home_of: Callable[[object], Home | None],
    ) -> None:
        super().__init__(summaries.is_sendable)
        self._value, self._place_of, self._home_of, self._bases = value, place_of, home_of, summaries.bases
        self.objects: dict[int, Any] = {}
        self.needs: set[bytes] = set()

    def __reduce__(self) -> Any:
        return tuple, (self.pack(),)

    def _is_sent(self, array: object) -> bool:
        return (
            id(array) in self._bases or id(array) in self.objects or bool(self._place_of(array) or self._home_of(array))
        )

    def pack(self) -> tuple[bytes, list[Any]]:
        pickled, *buffers = self.parts((self._value, _Listing(self.objects)))
        return pickled, buffers

    def persistent_id(self, obj: Any) -> object:
        if (place := self._place_of(obj)) is not None:
            self.needs.add(place.parcel)
            return Call(object_at, *place)
        is_numbered = type(obj) not in IMMUTABLE and has_identity(obj)
        if (is_numbered or (obj is self._value and type(obj) in IMMUTABLE)) and (home := self._home_of(obj)):
            if travels_by_value(obj) and obj.__module__ == "__main__":  # A result must name it as the driver's own.
                self.objects[id(obj)] = obj
            return Call(object_of_module, *home)
        if is_numbered:
            self.objects[id(obj)] = obj
        return None


class _Listing:
    """Is unpickled as the objects that were pickled before it."""

    def __init__(self, objects: dict[int, Any]) -> None:
        self._objects = objects

    def __reduce__(self) -> Any:
        return list, (tuple(self._objects.values()),)


def has_identity(obj: Any) -> bool:
    """What a process has by itself is not numbered, so that no parcel needs another for its sake."""
    kind = type(obj)
    if kind is FunctionType or kind is CACHED or issubclass(kind, type):
        return travels_by_value(obj) or _is_scripts_wrapper(obj)
    if kind is BuiltinFunctionType:
        return not isinstance(obj.__self__, ModuleType | type | None)
    is_own = issubclass(kind, ModuleType | CodeType | enum.Enum | pickle.PickleBuffer | Call | _Listing)
    return not is_own and kind.__module__ != "numpy.dtypes"


class PlacingPickler(ValuePickler):
    """Pickles a value as a copy, except for the functions and classes that have a place."""

    def __init__(self, place_of: Callable[[Any], Place | None]) -> None:
        super().__init__()
        self._place_of = place_of

    def reducer_override(self, obj: Any) -> Any:
        kind = type(obj)
        if (kind is FunctionType or kind is CACHED or issubclass(kind, type)) and (place := self._place_of(obj)):
            return object_at, tuple(place)
        return super().reducer_override(obj)


class Message(NamedTuple):
    """A function or some arguments, with what the process must have before it unpickles those."""

    pickled: bytes
    buffers: list[Any]
    needs: list[bytes]
    labels: list[Label]  # Those of the parcels that were made after the snapshot.
    # The slots that the driver has changed, each with its parcel, and whether it now has another, unequal object.
    changes: dict[Slot, tuple[bytes, bool]]
    is_later: bool  # Whether it is to see the driver's changes.
    outdated: list[bytes]  # The parcels with a copy of shared memory that has been written to since.

    def value(self) -> Any:
        return loads(self.pickled, self.buffers)
