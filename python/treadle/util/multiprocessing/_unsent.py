"""What stands for a global that could not be brought to a pool's process."""

from __future__ import annotations

import contextlib
import operator
import types
from typing import Any, NoReturn

from treadle._serialization.imports import import_module
from treadle.exceptions import SerializationError

# A class's module and its qualified name.
KindName = tuple[str, str]


def kind_of(value: object) -> KindName:
    return str(type(value).__module__), type(value).__qualname__


def _refuse(unsent: Unsent, *_arguments: object, **_keywords: object) -> NoReturn:
    raise SerializationError(object.__getattribute__(unsent, "reason"))


class Unsent:
    """Says why it is not the value when it is used. `isinstance` answers as it would for the value, or raises too."""

    def __init__(self, reason: str, kind: KindName) -> None:
        object.__getattribute__(self, "__dict__").update(reason=reason, kind=kind)

    def __getattribute__(self, name: str) -> Any:
        if name == "__class__":
            module, qualname = object.__getattribute__(self, "kind")
            for kind in vars(types).values() if module == "builtins" else ():
                if isinstance(kind, type) and kind.__qualname__ == qualname:
                    return kind
            with contextlib.suppress(ImportError, AttributeError):
                if type(kind := operator.attrgetter(qualname)(import_module(module))) is not Unsent:
                    return kind
        _refuse(self)

    __call__ = __bool__ = __str__ = __format__ = __len__ = __iter__ = __next__ = __contains__ = __eq__ = _refuse
    __setattr__ = __getitem__ = __setitem__ = __enter__ = __exit__ = __reduce_ex__ = __array__ = _refuse
    __hash__ = object.__hash__
