"""Holds what Ray keeps on its head node: the key-value store, and the actors that outlive the workers that make them.

The driver starts one keeper for each job that uses a library of Ray's. If only workers have imported one, the first of
them to need a keeper starts it.
"""

from __future__ import annotations

import contextlib
import pickle
from collections.abc import Callable
from typing import Any

import treadle
from treadle import _native
from treadle._session import lifecycle
from treadle.actor import get_own_actor
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

_NAME, _NAMESPACE = "keeper", "treadle"


class Keeper:
    def __init__(self) -> None:
        self._values: dict[bytes, dict[bytes, bytes]] = {}

    def create(self, create: Callable[[], Any]) -> Any:
        return _kept(create())

    def get(self, namespace: bytes, key: bytes) -> bytes | None:
        return self._values.get(namespace, {}).get(key)

    def put(self, namespace: bytes, key: bytes, value: bytes, overwrite: bool) -> bool:
        values = self._values.setdefault(namespace, {})
        existed = key in values
        if overwrite or not existed:
            values[key] = value
        return existed

    def keys(self, namespace: bytes, prefix: bytes) -> list[bytes]:
        return [key for key in self._values.get(namespace, {}) if key.startswith(prefix)]

    def delete(self, namespace: bytes, key: bytes, is_prefix: bool) -> int:
        keys = self.keys(namespace, key) if is_prefix else [key]
        return sum(self._values.get(namespace, {}).pop(each, None) is not None for each in keys)


_KEEPER: Any = treadle.remote(Keeper)


def start_with_each_job() -> None:
    if find not in lifecycle.after_init:
        lifecycle.after_init.append(find)
    if _native.is_connected() and not _native.identity()["is_worker"]:
        find()


def find() -> Any:
    with contextlib.suppress(ValueError):
        return get_own_actor(_NAME, _NAMESPACE)
    here = NodeAffinitySchedulingStrategy(_native.identity()["node_id"], soft=True)
    named = _KEEPER.options(name=_NAME, namespace=_NAMESPACE, get_if_exists=True, scheduling_strategy=here)
    return _kept(named.remote())


def create_for_job(create: Callable[[], Any]) -> Any:
    """Calls `create` in a process that lasts as long as the job, and keeps the actor that it returns."""
    lifecycle.ensure_connected()
    return treadle.get(find().create.remote(create)) if _native.identity()["is_worker"] else _kept(create())


def _kept(actor: Any) -> Any:
    pickle.dumps(actor)  # A ref that is pickled with plain `pickle` keeps its object for as long as its owner lives.
    return actor
