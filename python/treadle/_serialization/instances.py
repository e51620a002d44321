"""Sends the state that the pickles of NumPy and of the standard library leave out without a word.

That is the attributes of a subclass's instance, the hardness of a mask, an array's byte order, and the shape of a
`memoryview`. A class that says for itself how it is pickled is obeyed.
"""

from __future__ import annotations

import contextlib
import copyreg
import sys
from collections import OrderedDict, defaultdict
from collections.abc import Callable
from types import MemberDescriptorType
from typing import Any

from treadle._serialization.classes import without_caches
from treadle.exceptions import SerializationError

_PROTOCOL = 5
_REDUCE, _REDUCE_EX, _GETSTATE = object.__reduce__, object.__reduce_ex__, object.__getstate__
_HOOKS = frozenset({"__reduce_ex__", "__reduce__", "__getstate__", "__setstate__"})
# The packages whose classes pickle only their own contents, even for an instance of a subclass.
_FORGETFUL = frozenset(
    {"collections", "datetime", "decimal", "fractions", "ipaddress", "numpy", "pathlib", "random", "uuid", "zoneinfo"}
)


def may_lose_state(kind: Any) -> bool:
    is_plain = kind.__reduce__ is _REDUCE and kind.__reduce_ex__ is _REDUCE_EX and kind.__getstate__ is _GETSTATE
    if is_plain or kind in copyreg.dispatch_table:
        return False
    return issubclass(kind, getattr(sys.modules.get("numpy"), "ndarray", ())) or is_forgetful_subclass(kind)


def reduce(value: Any, may_send: Callable[[object], bool]) -> Any:
    """Takes a value whose class `may_lose_state`. Returns None if its own pickle is complete."""
    numpy: Any = sys.modules.get("numpy")
    if issubclass(type(value), getattr(numpy, "ndarray", ())):
        return _reduce_array(numpy, value, may_send)
    reduced = _reduce_with_class(numpy, value) or value.__reduce_ex__(_PROTOCOL)
    reduced = _with_attributes(reduced, _attributes_of(value), may_send)
    return _with_stored_pairs(value, reduced) if isinstance(value, OrderedDict | defaultdict) else reduced


def _with_stored_pairs(mapping: Any, reduced: Any) -> Any:
    """Pickle calls a subclass's `__setitem__` before it sets the attributes, so a cache evicts by its default size."""
    base: Any = OrderedDict if isinstance(mapping, OrderedDict) else dict
    whole: Any = reduced[2] if len(reduced) > 5 else (reduced[2], {}, [])
    # An attribute that could not be sent may be one that `__setitem__` fills.
    if type(mapping).__setitem__ is base.__setitem__ or whole[2]:
        return reduced
    return *reduced[:2], (base, list(base.items(mapping)), whole), None, None, _set_pairs_and_state


def _set_pairs_and_state(mapping: Any, state: tuple[Any, list[tuple[Any, Any]], Any]) -> None:
    base, pairs, whole = state
    base.clear(mapping)
    for key, item in pairs:
        base.__setitem__(mapping, key, item)
    _set_state(mapping, whole)


def is_forgetful_subclass(kind: type) -> bool:
    if _package_of(kind) in _FORGETFUL:
        return False
    for base in kind.__mro__:
        if not _HOOKS.isdisjoint(vars(base)):
            return _package_of(base) in _FORGETFUL
    return False


def _package_of(kind: type) -> str:
    return str(kind.__module__).partition(".")[0]


def _reduce_with_class(numpy: Any, value: Any) -> Any:
    """NumPy's scalars and generators come back as instances of NumPy's own class."""
    kind, make = type(value), copyreg._reconstructor  # type: ignore[attr-defined]
    base: Any = next(base for base in kind.__mro__ if _package_of(base) in _FORGETFUL)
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
        attributes: dict[str, Any] = _attributes_of(array) | own
        if issubclass(array._baseclass, numpy.memmap):  # A masked array keeps its data's attributes in three places.
            copies = {name: _without_file(attributes[name]) for name in ("_optinfo", "_basedict")}
            attributes = _without_file(attributes) | copies
        return _with_attributes(reduced, attributes, may_send)
    if is_masked and array._hardmask:
        return _with_attributes(array.__reduce_ex__(_PROTOCOL), {"_hardmask": True}, may_send)
    if author is not numpy.ndarray:
        return None
    attributes = {} if _package_of(kind) == "numpy" else _attributes_of(array)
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


def _attributes_of(value: object) -> dict[str, Any]:
    attributes = without_caches(value)
    for name, slot in _slots_of(type(value)).items():
        with contextlib.suppress(AttributeError):
            attributes[name] = slot.__get__(value)
    return attributes


def _slots_of(kind: type) -> dict[str, MemberDescriptorType]:
    bases = [
        base for base in reversed(kind.__mro__) if "__slots__" in vars(base) and _package_of(base) not in _FORGETFUL
    ]
    return {name: it for base in bases for name, it in vars(base).items() if type(it) is MemberDescriptorType}


def _with_attributes(reduced: Any, attributes: dict[str, Any], may_send: Callable[[object], bool]) -> Any:
    if not attributes or isinstance(reduced, str):
        return reduced
    make, arguments, state, items, pairs = [*reduced, None, None, None][:5]
    sent = {name: value for name, value in attributes.items() if may_send(value)}
    return make, arguments, (state, sent, sorted(attributes.keys() - sent.keys())), items, pairs, _set_state


def _set_state(value: Any, whole: tuple[Any, dict[str, Any], list[str]]) -> None:
    state, attributes, unsent = whole
    # A class without `__setstate__` has nothing in its state but attributes.
    if state is not None and hasattr(value, "__setstate__"):
        value.__setstate__(state)
    slots = _slots_of(type(value))
    for name, attribute in attributes.items():
        if name in slots:
            slots[name].__set__(value, attribute)
        else:
            vars(value)[name] = attribute
    if missing := [name for name in unsent if not hasattr(value, name)]:
        raise SerializationError(
            f"The attribute {missing[0]!r} of a {type(value).__qualname__} cannot be pickled, and its constructor does "
            "not make it. Give the class a __reduce__, or call treadle.util.register_serializer."
        )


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
