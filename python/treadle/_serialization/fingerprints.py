"""Sums up a value's contents, to tell later, in the same process, whether another value has the same."""

from __future__ import annotations

import hashlib
import pickle
from types import SimpleNamespace
from typing import Any

from treadle._native import ObjectRef
from treadle._serialization.pickling import has_python_reducer

# The reducers of these packages only read their objects.
_HARMLESS_PACKAGES = ("collections", "dataclasses", "enum", "fractions", "numpy", "pandas", "pathlib", "uuid")


class _Pickler(pickle.Pickler):
    """Has no effects: it keeps no ref alive, and runs no reducer that a user may have written."""

    def reducer_override(self, obj: Any) -> Any:
        if obj is str:
            return NotImplemented
        if isinstance(obj, type):
            return str, ("class", obj.__qualname__, id(obj))
        if type(obj) is ObjectRef:
            return str, ("ref", obj.hex())
        if has_python_reducer(type(obj), _HARMLESS_PACKAGES):
            raise pickle.PicklingError
        return NotImplemented


def fingerprint(value: object) -> bytes | None:
    """Returns `None` if the contents cannot be read without effects. Equal values need not have equal fingerprints."""
    digest = hashlib.sha256()
    try:
        _Pickler(SimpleNamespace(write=digest.update), pickle.HIGHEST_PROTOCOL).dump(value)
    except Exception:  # An extension's reducer may raise anything.
        return None
    return digest.digest()
