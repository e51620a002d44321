"""Sends the state that the pickles of NumPy and of the standard library leave out without a word.

That is the attributes and contents of a subclass's instance, a mask's hardness, an array's byte order, and the shape of
a `memoryview`. A class that says for itself how it is pickled is obeyed.
"""

from __future__ import annotations

import contextlib
import copyreg
import dis
import enum
import sys
import weakref
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable
from functools import cached_property, partial
from types import FunctionType
from typing import Any

from treadle._serialization import own_modules
from treadle._serialization.repeatable import sets
from treadle._serialization.values import attributes as _attributes
from treadle._serialization.values import contents
from treadle._serialization.values.attributes import FORGETFUL, package_of
from treadle.exceptions import SerializationError

_PROTOCOL = 5
_REDUCE, _REDUCE_EX, _GETSTATE = object.__reduce__, object.__reduce_ex__, object.__getstate__
_STATE_HOOKS = frozenset({"__getstate__", "__setstate__"})
_HOOKS = _STATE_HOOKS | {"__reduce_ex__", "__reduce__"}
_BY_PRECEDENCE = ("__reduce_ex__", "__reduce__", "__getnewargs_ex__", "__getnewargs__")
_MAKING_HOOKS = frozenset(_BY_PRECEDENCE)
_FIRST_HOOK = frozenset(_BY_PRECEDENCE[:1])
_STANDARD = FORGETFUL | {"builtins"}
# Pickle passes a container's items through these.
_CHANNELS = frozenset({"__new__", "__setitem__", "__iter__", "items", "append", "extend"})
_CONTAINERS = (object, set, deque, OrderedDict, defaultdict, Counter)
_FindAuthor = Callable[[type, frozenset[str]], Any]
_names_in_libraries: weakref.WeakKeyDictionary[type, frozenset[object]] = weakref.WeakKeyDictionary()


def may_lose_state(kind: Any) -> bool:
    if kind in copyreg.dispatch_table:
        return False
    if _may_change_contents(kind) or _may_change_slots(kind):
        return True
    if _is_plain(kind):
        return False
    return issubclass(kind, getattr(sys.modules.get("numpy"), "ndarray", ())) or has_optional_parts(kind)


def has_optional_parts(kind: type) -> bool:
    return _is_forgetful_subclass(kind) or _extends_a_library(kind) or _may_change_contents(kind) or _may_pass_on(kind)


def reduce(value: Any, may_send: Callable[[object], bool]) -> Any:
    """Takes a value whose class `may_lose_state`. Returns None if its own pickle is complete."""
    numpy: Any = sys.modules.get("numpy")
    if issubclass(kind := type(value), getattr(numpy, "ndarray", ())):
        return _reduce_array(numpy, value, may_send)
    by = _author if _may_pass_on(kind) and _passes_on(value) else _pickled_by
    if _is_forgetful_subclass(kind, by):
        reduced = _reduce_with_class(numpy, value) or value.__reduce_ex__(_PROTOCOL)
        reduced = _with_attributes(reduced, _attributes.of(value), may_send)
    elif _extends_a_library(kind):
        reduced = _with_added_attributes(value, may_send)
    elif _may_change_slots(kind, by):
        reduced = _with_attributes(value.__reduce_ex__(_PROTOCOL), _attributes.of(value), lambda _: True)
    else:
        reduced = value.__reduce_ex__(_PROTOCOL)
    return _with_exact_contents(value, reduced, may_send) if _may_change_contents(kind, by) else reduced


def _is_plain(kind: Any) -> bool:
    return kind.__reduce__ is _REDUCE and kind.__reduce_ex__ is _REDUCE_EX and kind.__getstate__ is _GETSTATE


def _author(kind: type, hooks: frozenset[str]) -> Any:
    """Returns the first class that defines any of these methods."""
    return next((base for base in kind.__mro__ if any(name in vars(base) for name in hooks)), object)


def _pickled_by(kind: type, hooks: frozenset[str]) -> Any:
    """Returns the class that says how this one is pickled.

    Pickle prefers one hook to another wherever they are defined. So a mixin, such as `Enum`, overrules a builtin that
    comes before it and has only a lesser hook.
    """
    owners = (_author(kind, frozenset({name})) for name in _BY_PRECEDENCE if name in hooks)
    if package_of(first := _author(kind, hooks)) not in _STANDARD or first is object:
        return first
    called = next((it for it in owners if it is not object), object)
    return first if package_of(called) in _STANDARD else called


def _may_pass_on(kind: Any) -> bool:
    """Whether only a mixin's `__reduce_ex__` keeps a builtin base's pickle from being repaired."""
    return (
        type(kind.__reduce_ex__) is FunctionType
        and not issubclass(kind, enum.Enum)
        and package_of(_author(kind, _FIRST_HOOK)) not in _STANDARD
        and package_of(_pickled_by(kind, _MAKING_HOOKS - _FIRST_HOOK)) in _STANDARD
        and any(test(kind, _author) for test in (_is_forgetful_subclass, _may_change_slots, _may_change_contents))
    )


def _passes_on(value: Any) -> bool:
    """Whether the value's `__reduce_ex__` returns just what that of its builtin base does."""

    def parts(reduced: Any) -> object:
        make, arguments, state, items, pairs, set_state = _padded(reduced)
        arguments = [repr(it) if type(it) in (float, complex) else it for it in arguments]  # NaN equals nothing.
        return make, arguments, state, list(items or ()), list(pairs or ()), set_state

    base: Any = next(it for it in type(value).__mro__ if "__reduce_ex__" in vars(it) and package_of(it) in _STANDARD)
    with contextlib.suppress(Exception):  # The base may refuse the value, and not all parts can be compared.
        return parts(value.__reduce_ex__(_PROTOCOL)) == parts(base.__reduce_ex__(value, _PROTOCOL))
    return False


def _is_forgetful_subclass(kind: type, by: _FindAuthor = _pickled_by) -> bool:
    return package_of(kind) not in FORGETFUL and package_of(by(kind, _HOOKS)) in FORGETFUL


def _may_change_slots(kind: Any, by: _FindAuthor = _pickled_by) -> bool:
    """Pickle assigns slots through the class's own `__setattr__`."""
    return (
        type(kind.__setattr__) is FunctionType
        and hasattr(kind, "__slots__")
        and by(kind, _HOOKS) in (object, set, frozenset)
    )


def _may_change_contents(kind: Any, by: _FindAuthor = _pickled_by) -> bool:
    """Whether pickle would pass a builtin base's contents through methods that were not written for that."""
    if issubclass(kind, dict | list | set | deque):
        if (author := by(kind, _MAKING_HOOKS)) not in _CONTAINERS:
            return False
        if _may_be_its_own_dict(kind):
            return True
        channel = _author(kind, _CHANNELS if author is object else _CHANNELS | {"__init__", "update"})
        return package_of(channel) not in ("builtins", "collections") and not any(
            type(vars(it).get("__new__")) is type(object.__new__) and it not in (dict, list, *_CONTAINERS)
            for it in kind.__mro__  # An extension's class may keep more than its base shows.
        )
    if kind.__new__ is object.__new__ or (base := contents.immutable_base(kind)) in (None, kind):
        return False
    author = by(kind, _MAKING_HOOKS)
    is_named_tuple = base is tuple and getattr(kind.__getnewargs__, "__module__", None) == "collections"
    if author is not base and not (is_named_tuple and "_fields" in vars(author) and _is_plain(kind)):
        return False
    return kind.__new__ is not author.__new__


def _may_be_its_own_dict(kind: Any) -> bool:
    """A mapping may set `self.__dict__ = self`, and pickle would part its attributes from its items."""
    return (
        issubclass(kind, dict) and type(kind.__init__) is FunctionType and "__dict__" in kind.__init__.__code__.co_names
    )


def _be_own_dict(value: Any, _state: object) -> None:
    object.__setattr__(value, "__dict__", value)


def _padded(reduced: Any) -> Any:
    return (*reduced, None, None, None, None)[:6]


def _with_exact_contents(value: Any, reduced: Any, may_send: Callable[[object], bool]) -> Any:
    kind = type(value)
    make, arguments, state, items, pairs, set_state = _padded(reduced)
    if isinstance(value, set):
        return partial(contents.make_set, kind), (_members_of(set, value),), *reduced[2:]
    if base := contents.immutable_base(kind):
        arguments = (_members_of(base, value),) if base is frozenset else contents.arguments_of(base, value)
        return partial(contents.make_immutable, kind, make is kind), arguments, *reduced[2:]
    # The class may store what cannot be pickled, such as weak references, and show pickle something else.
    if not may_send(stored := contents.items_of(value)):
        return reduced
    # What the class has left out of its state, or what could not be sent, may be something that its methods fill.
    has_own_state = type(kind.__getstate__) is FunctionType
    is_incomplete = has_own_state or (set_state is _set_state and state[2])
    shown = (list(items or ()), list(pairs or ())) if is_incomplete else _worth_passing(value, items, pairs, may_send)
    setting = value.maxlen if isinstance(value, deque) else None
    if isinstance(value, defaultdict):
        setting = vars(defaultdict)["default_factory"].__get__(value)
    if kind.__dictoffset__ and vars(value) is value and _author(kind, _STATE_HOOKS) is object:
        state, set_state = True, _be_own_dict
    if make is kind:
        make, arguments = contents.make_container, (kind, *arguments)
    whole = stored, setting, shown, bool(is_incomplete), state, set_state
    return make, arguments, whole, None, None, _set_contents_and_state


def _members_of(base: Any, value: Any) -> sets.Members:
    """Returns what a set stores, in the order in which it shows that, since its constructor may record the order."""
    members = sets.Members(base.__iter__(value))
    if sets.has_own_order(type(value)):
        with contextlib.suppress(TypeError):  # It may show something else, which cannot be hashed.
            places = {it: place for place, it in enumerate(value)}
            members.sort(key=lambda it: places.get(it, len(places)))
    return members


def _worth_passing(value: Any, items: Any, pairs: Any, may_send: Callable[[object], bool]) -> tuple[Any, Any]:
    """Returns what pickle would pass through the container's methods, if they may make what cannot be copied.

    That is what an item leaves out of its own pickle, such as a link to its parent, or a key such as an `id`.
    """
    stored, is_mapping = contents.items_of(value), isinstance(value, dict)
    kinds = {type(it[1] if is_mapping else it) for it in stored}
    may_lack_parts = any(_is_programs(_pickled_by(it, _HOOKS)) for it in kinds)
    may_hide_keys = is_mapping and type(type(value).items) is FunctionType and all(type(it) is int for it, _ in stored)
    if (may_lack_parts or may_hide_keys) and may_send(shown := (list(items or ()), list(pairs or ()))):
        return shown
    return (), ()


def _has_only_new_keys(value: Any, stored: list[Any], pairs: list[Any]) -> bool:
    """Whether a mapping shows what the sender's did and stores the same values, under whatever keys."""
    own = [it for _, it in contents.items_of(value)]
    return list(value.items()) == pairs and own == [it for _, it in stored]


def _set_contents_and_state(value: Any, whole: tuple[list[Any], Any, Any, bool, Any, Any]) -> None:
    stored, setting, (items, pairs), is_incomplete, state, set_state = whole
    with contextlib.suppress(*() if is_incomplete else (Exception,)):  # The methods may need attributes.
        if items:
            value.extend(items)
        for key, item in pairs:
            value[key] = item
    with contextlib.suppress(Exception):  # So may `items`, and not all values can be compared.
        if pairs and _has_only_new_keys(value, stored, pairs):
            stored = contents.items_of(value)
    if isinstance(value, deque):
        deque.__init__(value, (), setting)
    elif isinstance(value, defaultdict):
        defaultdict.__init__(value, setting)
    contents.fill(value, stored)
    if state is not None:
        (set_state or set_own_state)(value, state)


def set_own_state(value: Any, state: Any) -> None:
    """Does what pickle does with a state."""
    if hasattr(type(value), "__setstate__"):
        value.__setstate__(state)
        return
    for part in state if type(state) is tuple else (state,):
        _attributes.assign(value, part or {})


def _is_programs(kind: type) -> bool:
    module = str(kind.__module__)
    return module == "__main__" or module not in sys.modules or own_modules.is_own(module)


def _extends_a_library(kind: type) -> bool:
    """Whether this is the program's subclass of a library's class, whose pickling never looks at a subclass's dict."""
    if not _is_programs(kind) or issubclass(kind, type | enum.Enum | BaseException):
        return False
    if package_of(author := _pickled_by(kind, _HOOKS)) in ("builtins", "treadle", *FORGETFUL) or _is_programs(author):
        return False
    hooks = [hook for name in _HOOKS if type(hook := getattr(kind, name, None)) is FunctionType]
    return not _is_plain(kind) and all({"__dict__", "vars"}.isdisjoint(it.__code__.co_names) for it in hooks)


def _with_added_attributes(value: Any, may_send: Callable[[object], bool]) -> Any:
    """An attribute that the library's code names is the library's to send, to make again or to leave out."""
    reduced, known = value.__reduce_ex__(_PROTOCOL), _names_in_library(type(value))
    added = {name: it for name, it in _attributes.of(value).items() if name not in known}
    if not added or isinstance(reduced, str):
        return reduced
    make, arguments, state, items, pairs, set_state = _padded(reduced)
    sent = {name: it for name, it in added.items() if may_send(it)}
    hidden = [name for name in added if name not in sent and hasattr(type(value), name)]
    found: list[object] = []
    if type(make) is FunctionType and make.__module__ != "copyreg":
        make, arguments = _make_or_find, (found, make, arguments)
    return make, arguments, (state, set_state, type(value), sent, hidden, found), items, pairs, _set_added_attributes


def _make_or_find(found: list[object], make: Any, arguments: Any) -> Any:
    """A function such as `getLogger` returns an object that this process keeps, whose attributes are its own."""
    value, unshared = make(*arguments), object()
    if sys.getrefcount(value) > sys.getrefcount(unshared):
        found.append(value)
    return value


def _set_added_attributes(value: Any, whole: tuple[Any, Any, type, dict[str, Any], list[str], list[object]]) -> None:
    state, set_state, kind, sent, hidden, found = whole
    if state is not None:
        (set_state or set_own_state)(value, state)
    if type(value) is kind and not found:  # A library may send a stand-in of another class.
        _set_state(value, (None, sent, hidden))


def _names_in_library(kind: type) -> frozenset[object]:
    if kind not in _names_in_libraries:
        members = [it for base in kind.__mro__ if not _is_programs(base) for it in vars(base).items()]
        functions = [it.fget if type(it) is property else it for _, it in members]
        codes = [it.__code__ for it in functions if type(it) is FunctionType]
        used = (name for it in codes for name in (*it.co_names, *it.co_consts) if type(name) is str)
        _names_in_libraries[kind] = frozenset({*used, *(name for name, _ in members)})
    return _names_in_libraries[kind]


def _reduce_with_class(numpy: Any, value: Any) -> Any:
    """NumPy's scalars and generators come back as instances of NumPy's own class."""
    kind, make = type(value), copyreg._reconstructor  # type: ignore[attr-defined]
    base: Any = next(base for base in kind.__mro__ if package_of(base) in FORGETFUL)
    if issubclass(base, getattr(numpy, "number", ())):
        return make, (kind, base, base(value))
    if base.__module__.startswith("numpy.random") and base.__name__ in ("Generator", "RandomState"):
        return make, (kind, base, value._bit_generator), value.__getstate__()
    return None


def _reduce_array(numpy: Any, array: Any, may_send: Callable[[object], bool]) -> Any:
    kind: Any = type(array)
    if kind is numpy.ndarray and array.dtype.byteorder in "=|":
        return None
    masked: Any = sys.modules.get("numpy.ma.core")
    is_masked = issubclass(kind, getattr(masked, "MaskedArray", ()))
    author = next(base for base in kind.__mro__ if not _HOOKS.isdisjoint(vars(base)))
    if is_masked and author is masked.MaskedArray:
        mask = array._mask
        own = {"_mask": _Writable(mask) if isinstance(mask, numpy.ndarray) else mask, "_sharedmask": False}
        if _has_default_fill_value(masked, array):
            own["_fill_value"] = None
        reduced = _writable_view, (numpy.ndarray.view(array, type=numpy.ndarray), kind)
        attributes: dict[str, Any] = _attributes.of(array) | own
        if issubclass(array._baseclass, numpy.memmap):  # A masked array keeps its data's attributes in three places.
            copies = {name: _without_file(attributes[name]) for name in ("_optinfo", "_basedict")}
            attributes = _without_file(attributes) | copies
        return _with_attributes(reduced, attributes, may_send)
    if is_masked and array._hardmask:
        return _with_attributes(array.__reduce_ex__(_PROTOCOL), {"_hardmask": True}, may_send)
    if author is not numpy.ndarray:
        return None
    attributes = {} if package_of(kind) == "numpy" else _attributes.of(array)
    if issubclass(kind, numpy.memmap):
        attributes = _without_file(attributes)
    if array.dtype.byteorder in "=|":
        return _with_attributes(array.__reduce_ex__(_PROTOCOL), attributes, may_send) if attributes else None
    # NumPy's unpickling would swap the bytes, unless they seem to be in this machine's order.
    same_bytes = numpy.ndarray.view(array, array.dtype.newbyteorder("="), numpy.ndarray)
    if kind is numpy.ndarray:
        return numpy.ndarray.view, (same_bytes, array.dtype)
    return _with_attributes((_writable_view, (same_bytes, kind, array.dtype)), attributes, may_send)


def _has_default_fill_value(masked: Any, array: Any) -> bool:
    """NumPy stores the default when it is first read, as by `repr`, and a result must not show whether it has been."""
    stored, default = array._fill_value, masked._check_fill_value(None, array.dtype)
    return type(stored) is type(default) and (stored.dtype, stored.tobytes()) == (default.dtype, default.tobytes())


def _without_file(attributes: dict[str, Any]) -> dict[str, Any]:
    return {name: it for name, it in attributes.items() if name not in ("_mmap", "filename", "offset", "mode")}


class _Writable:
    """Is unpickled as an array that may be changed, which one that is read in place may not."""

    def __init__(self, array: Any) -> None:
        self._array = array

    def __reduce__(self) -> tuple[Any, ...]:
        return _writable_view, (self._array, type(self._array))


def _writable_view(array: Any, kind: type, dtype: Any = None) -> Any:
    array = array if dtype is None else array.view(dtype)
    return (array if array.flags.writeable else array.copy("K")).view(type=kind)


def _with_attributes(reduced: Any, attributes: dict[str, Any], may_send: Callable[[object], bool]) -> Any:
    if not attributes or isinstance(reduced, str):
        return reduced
    make, arguments, state, items, pairs = [*reduced, None, None, None][:5]
    sent = {name: value for name, value in attributes.items() if may_send(value)}
    return make, arguments, (state, sent, sorted(attributes.keys() - sent.keys())), items, pairs, _set_state


def _set_state(value: Any, whole: tuple[Any, dict[str, Any], list[str]]) -> None:
    state, attributes, unsent = whole
    # A class without `__setstate__` has nothing in its state but attributes.
    if state is not None and hasattr(type(value), "__setstate__"):
        value.__setstate__(state)
    _attributes.assign(value, attributes)
    # A default in the class must not pass for the instance's own attribute.
    made = _attributes.of(value) if unsent else {}
    if missing := [it for it in unsent if it not in made and not _is_made_on_demand(type(value), it)]:
        raise SerializationError(
            f"The attribute {missing[0]!r} of a {type(value).__qualname__} cannot be pickled, and its constructor does "
            "not make it. Give the class a __reduce__, or call treadle.util.register_serializer."
        )


def _is_made_on_demand(kind: type, name: str) -> bool:
    """Whether this is a cached property, or is None until a method that has looked at it assigns something."""
    if (default := getattr(kind, name, kind)) is not None:
        return type(default) is cached_property
    members = [it for base in kind.__mro__ for key, it in vars(base).items() if key != "__init__"]
    for method in (it.fget if type(it) is property else it for it in members):
        steps = list(dis.get_instructions(method)) if type(method) is FunctionType else []
        uses = [at for at, it in enumerate(steps) if it.argval == name and it.opname.endswith("_ATTR")]
        is_assigned = any(steps[at].opname == "STORE_ATTR" and steps[at - 2].opname.startswith("CALL") for at in uses)
        if is_assigned and steps[uses[0]].opname == "LOAD_ATTR":
            return True
    return False


def reduce_view(view: memoryview) -> tuple[Any, ...]:
    """A view of plain bytes arrives as `bytes`. Any other keeps its items and its shape, or is refused."""
    form = view.format.removeprefix("<" if sys.byteorder == "little" else ">")  # `ctypes` names the native order.
    if form == "B" and view.ndim == 1:
        return bytes, (view.tobytes(),)
    arguments = view.tobytes(), form, view.shape
    with contextlib.suppress(TypeError, ValueError):
        if _cast(*arguments).itemsize == view.itemsize:
            return _cast, arguments
    raise TypeError(f"a memoryview of {view.format!r} with the shape {view.shape} cannot be rebuilt. Send an array")


def _cast(data: bytes, form: Any, shape: Any) -> Any:
    return memoryview(data).cast(form) if len(shape) == 1 else memoryview(data).cast(form, shape)
