"""Notices `dask.annotate(resume=False)` as it is made, since a dataframe or a conversion keeps no trace of it."""

from __future__ import annotations

import gc
from collections.abc import Mapping
from typing import Any

import dask.base
from dask._expr import Expr
from dask.highlevelgraph import Layer


def _declines(annotations: Mapping[str, object]) -> bool:
    return annotations.get("resume", True) is not True


class _Watched:
    """Stands for the variable that `annotate` sets, by whatever name the program has imported that."""

    def __init__(self, variable: Any) -> None:
        self._variable, self.get, self.reset = variable, variable.get, variable.reset
        # Nothing says how the work was built that is already there.
        kinds = {id(it): it for it in map(type, gc.get_objects())}.values()
        is_late = any(type.__subclasscheck__(base, it) for base in (Expr, Layer) for it in kinds)
        self.has_declined = is_late or _declines(dask.get_annotations())

    def set(self, annotations: Mapping[str, object]) -> Any:
        self.has_declined |= _declines(annotations)
        return self._variable.set(annotations)


_watched = vars(dask.base)["_annotations"] = _Watched(dask.base._annotations)


def may_have_occurred() -> bool:
    return _watched.has_declined
