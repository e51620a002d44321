"""Stands in for `ray.experimental.internal_kv`. Each job has a store of its own, which its keeper holds."""

from __future__ import annotations

from typing import Any

import treadle
from treadle._as_ray.core import keeper

Text = str | bytes


def _internal_kv_initialized() -> bool:
    return treadle.is_initialized()


def _internal_kv_get(key: Text, *, namespace: Text | None = None) -> bytes | None:
    value: bytes | None = _call("get", namespace, key)
    return value


def _internal_kv_exists(key: Text, *, namespace: Text | None = None) -> bool:
    return _internal_kv_get(key, namespace=namespace) is not None


def _internal_kv_put(key: Text, value: Text, overwrite: bool = True, *, namespace: Text | None = None) -> bool:
    """Returns whether the key had a value already."""
    return bool(_call("put", namespace, key, _as_bytes(value), overwrite))


def _internal_kv_del(key: Text, *, del_by_prefix: bool = False, namespace: Text | None = None) -> int:
    """Returns how many keys were deleted."""
    return int(_call("delete", namespace, key, del_by_prefix))


def _internal_kv_list(prefix: Text, *, namespace: Text | None = None) -> list[bytes]:
    return list(_call("keys", namespace, prefix))


def _call(method: str, namespace: Text | None, key: Text, *arguments: object) -> Any:
    return treadle.get(getattr(keeper.find(), method).remote(_as_bytes(namespace or b""), _as_bytes(key), *arguments))


def _as_bytes(text: Text) -> bytes:
    if not isinstance(text, str | bytes):
        raise TypeError(f"A key, a value or a namespace must be str or bytes, not {type(text).__name__}.")
    return text.encode() if isinstance(text, str) else text
