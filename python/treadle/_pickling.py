"""How values that have no faster path become bytes."""

import pickle
from collections.abc import Callable

import cloudpickle

from treadle.exceptions import SerializationError


def dumps(value: object, buffer_callback: Callable[[pickle.PickleBuffer], object] | None = None) -> bytes:
    try:
        pickled: bytes = cloudpickle.dumps(value, 5, buffer_callback)
    except (TypeError, pickle.PicklingError) as error:
        raise SerializationError(
            f"Could not serialize a value of type {type(value).__name__}: {error}. Arguments, results and whatever a "
            "remote function or class refers to must be picklable: make locks, files and the like where they are used."
        ) from error
    return pickled
