"""Stands for a Zarr store whose path leads to another folder here than it did for its sender.

That may be an equal copy, as on each machine's own disk, or another array, or nothing. Only the bytes can tell. So each
read is repeated by a task that sees the sender's folder, and its answer is given only if the two agree.
"""

from __future__ import annotations

import asyncio
import functools
import hashlib
from collections.abc import AsyncIterator, Iterable
from typing import Any, NoReturn

from zarr.abc.store import Store
from zarr.core.buffer import default_buffer_prototype
from zarr.storage import LocalStore

from treadle import _native
from treadle._serialization.imports import import_module
from treadle._serialization.values.sites import Site, site_of
from treadle.exceptions import UnsupportedError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


class CheckedCopy(Store):
    supports_writes = supports_deletes = False
    supports_listing = True

    def __init__(self, own: Any, site: Site, host: str, folder: str, recipe: tuple[Any, ...]) -> None:
        """The sender had the store at `folder` on `host`. `recipe` is how it was pickled."""
        super().__init__(read_only=True)
        self._own, self._site, self._host, self._folder, self._recipe = own, site, host, folder, recipe
        self._witnesses: list[str] | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        return self._recipe

    def __eq__(self, other: object) -> bool:
        return isinstance(other, CheckedCopy) and self._site == other._site

    def __hash__(self) -> int:
        return hash(self._site)

    def __str__(self) -> str:
        return str(self._own)

    def with_read_only(self, read_only: bool = False) -> Any:
        return self if read_only else self._check_writable()

    def _check_writable(self) -> NoReturn:
        raise self._refusal()

    async def set(self, key: str, value: Any) -> None:
        self._check_writable()

    async def delete(self, key: str) -> None:
        self._check_writable()

    async def get(self, key: str, prototype: Any = None, byte_range: Any = None) -> Any:
        content = await self._read("get", key, byte_range)
        return None if content is None else (prototype or default_buffer_prototype()).buffer.from_bytes(content)

    async def get_partial_values(self, prototype: Any, key_ranges: Iterable[tuple[str, Any]]) -> Any:
        return [await self.get(key, prototype, byte_range) for key, byte_range in key_ranges]

    async def exists(self, key: str) -> bool:
        return bool(await self._read("exists", key))

    def list(self) -> AsyncIterator[str]:
        return self._list("list")

    def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        return self._list("list_prefix", prefix)

    def list_dir(self, prefix: str) -> AsyncIterator[str]:
        return self._list("list_dir", prefix)

    async def _list(self, *request: Any) -> AsyncIterator[str]:
        for name in await self._read(*request):
            yield name

    async def _read(self, *request: Any) -> Any:
        senders = await asyncio.to_thread(self._ask_the_sender, request)
        try:
            own = await _answer(self._own, *request)
        except FileNotFoundError:
            raise self._refusal() from None
        if senders != _digest_of(own):
            raise self._refusal()
        return own

    def _ask_the_sender(self, request: tuple[Any, ...]) -> bytes | None:
        treadle = import_module("treadle")
        if self._witnesses is None:
            nodes = treadle.nodes() if self._host and _native.is_connected() else ()
            self._witnesses = [it["NodeID"] for it in nodes if it["Alive"] and it["NodeManagerAddress"] == self._host]
        for node_id in self._witnesses:
            ask = _asking().options(scheduling_strategy=NodeAffinitySchedulingStrategy(node_id, soft=True))
            if digest := treadle.get(ask.remote(self._site, self._folder, request)):
                self._witnesses = [node_id, *(it for it in self._witnesses if it != node_id)]
                return bytes(digest)
        return None

    def _refusal(self) -> UnsupportedError:
        return UnsupportedError(
            f"This process does not see the Zarr array at {self._own}, as the one that sent it does. Keep the array on "
            "a file system that all the nodes share, or in an object store. To use each machine's own, pass its path, "
            "and open it in the task."
        )


async def _answer(store: Any, method: str, *arguments: Any) -> Any:
    if method == "get":
        content = await store.get(arguments[0], default_buffer_prototype(), arguments[1])
        return None if content is None else content.to_bytes()
    if method == "exists":
        return await store.exists(*arguments)
    return sorted([name async for name in getattr(store, method)(*arguments)])


def _digest_of(answer: Any) -> bytes:
    return hashlib.sha256(answer).digest() if isinstance(answer, bytes) else repr(answer).encode()


def _senders_digest(site: Site, folder: str, request: tuple[Any, ...]) -> bytes | None:
    """Returns nothing if this node does not see the sender's folder either."""
    if not site.is_at(site_of(folder)):
        return None
    return _digest_of(asyncio.run(_answer(LocalStore(folder, read_only=True), *request)))


@functools.cache
def _asking() -> Any:
    return import_module("treadle").remote(name="check-zarr-copy", num_cpus=0, idempotent=True)(_senders_digest)
