"""Has the driver run the delayed calls that give a target of `store`, so that it fills the target and not a copy.

Those are the last call, and any that the target is plainly taken from, as by `file["x"]`. The calls before them run on
the nodes, which may have disks that the driver lacks. The driver has copies of their results, and a store that changes
such a copy raises. Only a call whose result cannot be sent, such as an open file, is made again in the driver.
"""

from __future__ import annotations

import hashlib
import io
import operator
import sys
import uuid
from collections.abc import Callable, Iterable
from types import SimpleNamespace
from typing import Any

import cloudpickle
from dask._task_spec import Alias, DataNode, Task, TaskRef
from dask.utils import methodcaller

from treadle._dask.nodes import InDriver, Kept, Key, Write
from treadle._dask.program import Program
from treadle._native import ObjectRef
from treadle.exceptions import UnsupportedError

_ONLY_A_COPY = (
    "The target of store is part of what a task has loaded, so only a copy of it can be filled. "
    "Open the target in a delayed call of its own, or pass the target itself."
)


def keep(
    nodes: dict[Key, Any], stores: dict[Key, list[Key]], chunks: list[Key], with_data: Callable[[Any], Any]
) -> None:
    """Replaces those calls in `nodes`. `stores` has the keys of each store's target, and `chunks` of what is stored."""
    targets = {target for its_own in stores.values() for target in its_own}

    def is_plain(key: Key) -> bool:
        return isinstance(nodes.get(key), Alias | Task) and not isinstance(nodes[key], InDriver | Write)

    def is_delayed(key: Key) -> bool:
        return isinstance(key, str) and is_plain(key)  # The chunks of collections have other keys.

    def reach(starts: Iterable[Key], admits: Callable[[Key], bool], onward: Callable[[Any], Any]) -> set[Key]:
        found, stack = set[Key](), list(starts)
        while stack:
            if (key := stack.pop()) not in found and admits(key):
                found.add(key)
                stack += onward(nodes[key])
        return found

    if not (holders := reach(targets, is_delayed, _receiver_of)):
        return
    inputs = operator.attrgetter("dependencies")
    loaders = reach(chunks, is_plain, inputs) - holders
    kept = reach(targets, lambda key: is_delayed(key) and key not in loaders, inputs)
    calls = {key for key in kept if not isinstance(nodes[key], Alias)}
    copies = {it: f"copy-{uuid.uuid4().hex}" for key in calls for it in inputs(nodes[key]) & loaders}
    on_nodes = {key: f"{key}-{uuid.uuid4().hex}" for key in kept - holders}
    last = reach(targets, is_delayed, lambda node: inputs(node) if isinstance(node, Alias) else ())
    received = _Copies({*stores}, last & calls)
    for key in kept - calls - holders:
        nodes[on_nodes[key]] = Alias(on_nodes[key], on_nodes.get(nodes[key].target, nodes[key].target))
    for key in calls:
        call = (original := with_data(nodes[key])).substitute(copies)
        if sent := on_nodes.get(key):
            nodes[sent] = Task(sent, _if_sendable, *_postponed(original.substitute(on_nodes)))
            call = Task(None, received.add_or_call, TaskRef(sent), *_postponed(call))
        nodes[key] = Kept(key, received.made, DataNode(None, key), call)
    nodes.update({copy: Kept(copy, received.add, TaskRef(key)) for key, copy in copies.items()})
    nodes.update({key: InDriver(key, received.stored, DataNode(None, key), nodes[key].args[0]) for key in stores})


def _postponed(call: Any) -> tuple[Any, ...]:
    """Returns the arguments from which a task can make the call, or not."""
    keys = list(call.dependencies)
    return DataNode(None, Program.of([call], keys)), *map(TaskRef, keys)


class _Unsendable:
    """Stands for a result that only the process which has made it can use."""


def _if_sendable(call: Program, *inputs: Any) -> Any:
    if any(it is _Unsendable for it in inputs):
        return _Unsendable
    return result if _digest_of(result := call.run(inputs)) else _Unsendable


def _digest_of(value: Any) -> bytes | None:
    """Returns None if the value has no pickle, or holds a mapped file that a copy would not write to."""
    numpy, digest = sys.modules.get("numpy"), hashlib.sha256()

    class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
        def persistent_id(self, part: Any) -> bytes | None:
            if numpy and isinstance(part, numpy.memmap) and part.mode in ("r+", "w+"):
                raise TypeError
            return part.binary() if isinstance(part, ObjectRef) else None  # A pickled ref would never be freed.

    try:
        Pickler(SimpleNamespace(write=digest.update), buffer_callback=lambda it: digest.update(it.raw())).dump(value)
    except Exception:  # Each class refuses in its own way.
        return None
    return digest.digest()


class _Copies:
    """The results of tasks from which the driver makes one graph's targets."""

    def __init__(self, stores: set[Key], targets: set[Key]) -> None:
        self._unfinished, self._unmade = stores, targets
        self._values: list[Any] = []
        self._watched: dict[int, tuple[Any, bytes | None]] = {}

    def add(self, copy: Any) -> Any:
        self._values.append(copy)
        return copy

    def add_or_call(self, copy: Any, call: Program, *inputs: Any) -> Any:
        return call.run(inputs) if copy is _Unsendable else self.add(copy)

    def made(self, key: Key, value: Any) -> Any:
        if key in self._unmade:
            _refuse_if_part_of(value, *self._values)
            # That search knows where these libraries keep their cells, so the copies need not stay in memory.
            if type(value).__module__.partition(".")[0] not in ("numpy", "zarr", "h5py"):
                self._watched = {id(copy): (copy, _digest_of(copy)) for copy in self._values} | self._watched
            self._unmade.remove(key)
            if not self._unmade:
                self._values.clear()
        return value

    def stored(self, key: Key, result: Any) -> Any:
        self._unfinished.discard(key)
        # A copy that no longer has a pickle has opened the file or the connection that it writes to.
        if not self._unfinished and any(_digest_of(it) not in (old, None) for it, old in self._watched.values()):
            raise UnsupportedError(_ONLY_A_COPY)
        return result


def _receiver_of(node: Any) -> Any:
    """Returns the keys of what the node takes an item or an attribute of, or calls a method of."""
    if isinstance(node, Alias):
        return node.dependencies
    takes_part = node.func is operator.getitem or node.func is getattr or isinstance(node.func, methodcaller)
    return Task(None, tuple, *node.args[:1]).dependencies if takes_part else ()


def _refuse_if_part_of(target: Any, *copies: Any) -> None:
    """Raises if the target's cells are in the memory of one of the copies."""
    numpy, store = sys.modules["numpy"], getattr(target, "store", None) if copies else None

    class Search(cloudpickle.Pickler):  # type: ignore[misc]
        def persistent_id(self, part: Any) -> int | None:
            is_array = isinstance(part, numpy.ndarray)
            is_viewed = is_array and isinstance(target, numpy.ndarray) and numpy.may_share_memory(part, target)
            # Only a Zarr array that is not in memory is known to be written as well through a copy.
            is_copy = part is target if store is None else part is store and type(store).__name__ == "MemoryStore"
            if is_viewed or is_copy:
                raise UnsupportedError(_ONLY_A_COPY)
            return 0 if is_array else None

    Search(io.BytesIO()).dump(copies)
