"""Finds the refs that nothing in this process can reach, except through the functions that the worker has cached.

It works as Python's collector does: an object whose count is more than the links from the functions' own objects is
held from outside, as by a module or a thread, and so is all that it leads to. Whatever cannot be looked into counts as
outside, which can only keep an object for longer.
"""

from __future__ import annotations

import gc
import sys
from collections import Counter
from types import CodeType, ModuleType
from typing import Any

from treadle._native import ObjectRef
from treadle._serialization import pickling
from treadle._serialization.definitions import own_members
from treadle._serialization.repeatable import class_history

_LEAVES = frozenset({str, bytes, int, float, bool, type(None), CodeType, ModuleType})
_CONTAINERS: tuple[Any, ...] = (dict, list, tuple, set, frozenset)
# A quick search leaves out what would take it beyond this many objects, such as a model that the function has loaded.
_QUICK_OBJECTS = 1000


def take_class_copies(has_captured: bool) -> dict[type, dict[str, Any]]:
    """Implements `Hooks.take_class_copies`."""
    copies = class_history.take_copies()
    if not has_captured:
        return copies
    return {kind: own_members.adopt(kind, it, pickling.digest_of_members(it)) for kind, it in copies.items()}


def refs_inside(functions: list[object], is_quick: bool) -> tuple[list[ObjectRef[Any]], list[ObjectRef[Any]]]:
    """Implements `Hooks.refs_inside`."""
    inside, links = _walk(functions, is_quick)
    links.update(map(id, functions))  # The cache has one more reference to each.
    inside[0] = object()  # Its count is what this search itself adds.
    counts = dict(zip(inside, map(sys.getrefcount, inside.values()), strict=True))
    refs = {key: each for key, each in inside.items() if type(each) is ObjectRef}
    level = [inside.pop(key) for key, count in counts.items() if count - counts[0] > links[key]]
    while level:
        level = [inside.pop(key) for key in map(id, _referents(level)) if key in inside]
    return [ref for key, ref in refs.items() if key in inside], [ref for key, ref in refs.items() if key not in inside]


def _walk(functions: list[object], is_quick: bool) -> tuple[dict[int, Any], Counter[int]]:
    """Returns the objects that the functions lead to, by their ids, and how many links lead to each from the others."""
    inside: dict[int, Any] = {}
    links: Counter[int] = Counter()
    level: list[Any] = [functions]
    while level:
        found = [each for each in _referents(level) if type(type(each)) is not type or type(each) not in _LEAVES]
        links.update(map(id, found))
        new = {id(each): each for each in found if id(each) not in inside and not _is_imported(each)}
        if is_quick:
            new = {key: each for key, each in new.items() if not _is_bulky(each)}
            if len(inside) + len(new) > _QUICK_OBJECTS:
                break
        inside |= new
        level = list(new.values())
    return inside, links


def _is_bulky(value: Any) -> bool:
    kind = next((kind for kind in _CONTAINERS if issubclass(type(value), kind)), None)
    return kind is not None and kind.__len__(value) > _QUICK_OBJECTS


def _referents(level: list[Any]) -> list[Any]:
    """NumPy does not show the collector what its arrays hold. A view holds only its base."""
    found = gc.get_referents(*level)
    ndarray = getattr(sys.modules.get("numpy"), "ndarray", None)
    for array in [each for each in level if type(each) is ndarray and each.dtype.kind == "O"]:
        found += array.flat if array.base is None else [array.base]
    return found


def _is_imported(value: Any) -> bool:
    """Whether this is a module's namespace or one of its classes, beyond which lies the whole interpreter."""
    if type(value) is dict:
        return _namespace(value.get("__name__")) is value
    return issubclass(type(value), type) and _namespace(vars(value).get("__module__")).get(value.__name__) is value


def _namespace(module: object) -> dict[str, Any]:
    found = sys.modules.get(module) if type(module) is str else None
    return object.__getattribute__(found, "__dict__") if issubclass(type(found), ModuleType) else {}
