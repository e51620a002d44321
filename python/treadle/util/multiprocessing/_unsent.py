"""What stands for a global that could not be brought to a pool's process."""

from __future__ import annotations

from typing import NoReturn

from treadle.exceptions import SerializationError


def reason_of(unsent: Unsent) -> str:
    return str(object.__getattribute__(unsent, "reason"))


def _refuse(unsent: Unsent, *_arguments: object, **_keywords: object) -> NoReturn:
    raise SerializationError(reason_of(unsent))


class Unsent:
    """Says why it is not the value when it is used. Only `type` and `is` cannot be made to raise."""

    def __init__(self, reason: str) -> None:
        object.__getattribute__(self, "__dict__").update(reason=reason)

    __getattribute__ = _refuse
    __call__ = __bool__ = __str__ = __format__ = __len__ = __iter__ = __next__ = __contains__ = __eq__ = _refuse
    __setattr__ = __getitem__ = __setitem__ = __enter__ = __exit__ = __reduce_ex__ = __array__ = _refuse
    __hash__ = object.__hash__
