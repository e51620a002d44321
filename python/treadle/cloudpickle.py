"""Stands for the copy of cloudpickle that Ray bundles. Every name that is not defined here is cloudpickle's own."""

from __future__ import annotations

import pickle
from collections.abc import Callable
from typing import IO, Any

import cloudpickle

from treadle._serialization import pickling

BufferCallback = Callable[[pickle.PickleBuffer], object]


def dumps(obj: object, protocol: int | None = None, buffer_callback: BufferCallback | None = None) -> bytes:
    """Pickles `obj` as Treadle would, with any registered serializers. Other settings give cloudpickle's own pickle.

    A ref inside `obj` keeps its object for as long as this process lives.
    """
    if protocol in (None, -1, pickle.HIGHEST_PROTOCOL) and buffer_callback is None:
        return pickling.dumps(obj)
    pickled: bytes = cloudpickle.dumps(obj, protocol, buffer_callback)
    return pickled


def dump(
    obj: object, file: IO[bytes], protocol: int | None = None, buffer_callback: BufferCallback | None = None
) -> None:
    file.write(dumps(obj, protocol, buffer_callback))


dumps_debug = dumps


def __getattr__(name: str) -> Any:
    if name == "__path__":  # With this attribute, Python would take the module for a package.
        raise AttributeError(name)
    return getattr(cloudpickle, name)
