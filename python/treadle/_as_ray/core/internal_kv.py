"""Stands in for `ray.experimental.internal_kv`. Each job has a store of its own, which its keeper holds.

Each process remembers what it has put, and gives that to a restarted keeper before it next uses the store.
"""

from __future__ import annotations

import threading
import uuid
from typing import Any

import treadle
from treadle._as_ray.core import keeper
from treadle._session import lifecycle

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


def _call(method: str, namespace: Text | None, key: Text, *arguments: Any) -> Any:
    return _client.call(method, _as_bytes(namespace or b""), _as_bytes(key), *arguments)


class _Client:
    _life: uuid.UUID | None

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._end_session()

    def call(self, method: str, namespace: bytes, key: bytes, *arguments: Any) -> Any:
        with self._lock:
            holder = keeper.find()
            if self._life is None:
                lifecycle.reset_at_shutdown(self)
            while not (answer := treadle.get(holder.call_in.remote(self._life, method, namespace, key, *arguments))):
                self._life = treadle.get(holder.restore.remote(self._own))
            if method == "put" and (arguments[1] or not answer[0]):
                self._own[namespace, key] = arguments[0]
            elif method == "delete":
                for own in [it for _, it in self._own if it.startswith(key)] if arguments[0] else [key]:
                    self._own.pop((namespace, own), None)
            return answer[0]

    def _end_session(self) -> None:
        self._life = None
        self._own: dict[tuple[bytes, bytes], bytes] = {}


_client = _Client()


def _as_bytes(text: Text) -> bytes:
    if not isinstance(text, str | bytes):
        raise TypeError(f"A key, a value or a namespace must be str or bytes, not {type(text).__name__}.")
    return text.encode() if isinstance(text, str) else text
