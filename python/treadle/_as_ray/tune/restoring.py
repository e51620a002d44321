"""A restored trial's results have its old parameters, which Tune saves again and sends to the trial.

The refs among those died with the earlier run, and Treadle refuses to send such refs. So they are read as nil ones.
"""

import io
import pickle
from typing import Any

from treadle import _native
from treadle._native import ObjectRef
from treadle.exceptions import StaleReferenceError


def _usable_ref_or_nil(name: bytes, _was_pickled_by_hand: bool = False) -> ObjectRef[Any]:
    ref = _native.ref_named(name)
    try:
        _native.name_of_ref(ref)
    except StaleReferenceError:
        return ObjectRef.nil()
    return ref


class _Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        is_ref = (module, name) == (_native.__name__, "_restore_ref")
        return _usable_ref_or_nil if is_ref else super().find_class(module, name)


def _load(_decoder: object, encoded: dict[str, str]) -> Any:
    return _Unpickler(io.BytesIO(bytes.fromhex(encoded["value"]))).load()


def _replace_decoder(serialization: Any) -> None:
    serialization.TuneFunctionDecoder._from_cloudpickle = _load


PATCHES = {"ray.tune.utils.serialization": _replace_decoder}
