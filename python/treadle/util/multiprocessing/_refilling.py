"""Gives a module's own object the contents of the driver's, since a library may have held it from the import on."""

from __future__ import annotations

import gc
from types import SimpleNamespace
from typing import Any

from treadle._serialization import own_modules

# With any of these, an instance is more than its attributes, or its death does something.
_HOOKS = ("__reduce__", "__reduce_ex__", "__getstate__", "__setstate__", "__new__", "__del__", "__slots__", "__hash__")


def refill(own: Any, objects: list[Any]) -> Any:
    """Puts `own` in the place of a parcel's value. Returns an object with its earlier contents, or else None."""
    drivers, kind = objects[0], type(own)
    is_container = kind in (dict, list, set)
    if not (is_container or _is_a_record(kind)) or _holds_itself(objects):
        return None
    first, second = (own, drivers) if is_container else (vars(own), vars(drivers))
    for container, contents in (first, second.copy()), (second, first.copy()):
        container.clear()
        container.extend(contents) if kind is list else container.update(contents)
    objects[:] = [own if it is drivers else it for it in objects]
    return drivers


def _is_a_record(kind: type) -> bool:
    return kind is SimpleNamespace or all(
        own_modules.is_own(base.__module__) and all(vars(base).get(it) is None for it in _HOOKS)
        for base in kind.__mro__[:-1] or [object]
    )


def _holds_itself(objects: list[Any]) -> bool:
    """A parcel does not list its tuples, nor the dicts of its instances."""
    listed, pending = set(map(id, objects)), objects
    while pending:
        held = {id(it): it for it in gc.get_referents(*pending)}
        if id(objects[0]) in held:
            return True
        unlisted = [it for key, it in held.items() if key not in listed and type(it) in (tuple, frozenset, dict)]
        pending = [it for it in unlisted if type(it) is not dict or "__name__" not in it]
        listed.update(map(id, pending))
    return False
