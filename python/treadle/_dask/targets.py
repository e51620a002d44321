"""Has the driver run the delayed calls that give a target of `store`, so that it fills the target and not a copy.

A target may be part of what any call before it gives. But a call that also makes the data stays on the nodes, which may
have disks that the driver lacks, unless the target is plainly taken from its result, as by `file["x"]`.
"""

from __future__ import annotations

import operator
import uuid
from collections.abc import Callable, Iterable
from typing import Any

from dask._task_spec import Alias, Task, TaskRef
from dask.utils import methodcaller

from treadle._dask.nodes import InDriver, Kept, Key, Write


def keep(
    nodes: dict[Key, Any],
    targets: list[Key],
    chunks: list[Key],
    with_data: Callable[[Any], Any],
    admit: Callable[..., Any],
) -> None:
    """Replaces those calls in `nodes`. `chunks` are the keys of what is stored.

    `admit` is given each call's result, and for a target also the copies that it is made from. It returns the result.
    """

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
    # These are the copies that each target is made from.
    given = {
        target: {
            copies[it] for key in reach([target], kept.__contains__, inputs) for it in inputs(nodes[key]) & {*copies}
        }
        for target in reach(targets, is_delayed, lambda node: inputs(node) if isinstance(node, Alias) else ())
    }
    for key in calls:
        call = with_data(nodes[key]).substitute(copies)
        nodes[key] = Kept(key, admit, call, *map(TaskRef, given.get(key, ())))
    nodes.update({copy: Kept(copy, admit, TaskRef(key)) for key, copy in copies.items()})


def _receiver_of(node: Any) -> Any:
    """Returns the keys of what the node takes an item or an attribute of, or calls a method of."""
    if isinstance(node, Alias):
        return node.dependencies
    takes_part = node.func is operator.getitem or node.func is getattr or isinstance(node.func, methodcaller)
    return Task(None, tuple, *node.args[:1]).dependencies if takes_part else ()
