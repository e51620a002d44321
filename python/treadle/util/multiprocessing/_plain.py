"""Pickles items and results that consist only of builtin numbers, strings and containers.

They name no function, class or ref, so they need nothing of the snapshot, whose picklers cost more than a short call.
"""

from __future__ import annotations

import io
import pickle
from typing import NoReturn


class _NotPlainError(Exception):
    pass


def _refuse(_obj: object) -> NoReturn:
    raise _NotPlainError


class _Pickler(pickle.Pickler):
    # Pickle asks this about everything but the builtin types, before it runs any of a value's own code.
    reducer_override = staticmethod(_refuse)


def pickled_if_plain(value: object) -> bytes | None:
    file = io.BytesIO()
    try:
        _Pickler(file, pickle.HIGHEST_PROTOCOL, buffer_callback=_refuse).dump(value)
    except (_NotPlainError, RecursionError, pickle.PicklingError):
        return None
    return file.getvalue()
