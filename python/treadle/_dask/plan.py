"""Turns a Dask graph into a list of stages, each of which becomes at most one task.

A chain of nodes is fused into one stage, and so are the nodes that work on the same chunk of collections that have the
same number of chunks. So what lies between two shuffles is one task for each partition, and only pieces are stored.
"""

from __future__ import annotations

import copy
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

from dask._task_spec import DataNode, Task, TaskRef
from dask.order import order

from treadle._dask.nodes import Exchange, Gather, InDriver, Key, Persisted, Split, Write


class Stage(NamedTuple):
    """The graph nodes that one task runs."""

    nodes: list[Any]
    """The stage's nodes, each after the nodes that it reads. Only the last is read by other stages."""
    inputs: list[Key]
    """The keys of the stages whose whole results this stage reads."""
    columns: list[tuple[Key, int]]
    """The key of each exchange that this stage reads, with the index of the pieces that it reads there."""
    pieces: int | None
    """If the stage ends in a `Split`, the number of pieces that it returns. Each piece is a separate object."""
    retries: int
    """How many times the stage is run again if it raises."""

    @property
    def key(self) -> Key:
        key: Key = self.nodes[-1].key
        return key


class Transposition(NamedTuple):
    """An `Exchange` that runs as no task. The driver carries it out by regrouping the refs of the pieces."""

    key: Key
    inputs: list[Key]


def plan(graph: Mapping[Key, Any], outputs: Collection[Key], retries: Mapping[Key, int]) -> list[Stage | Transposition]:
    """Returns the work that the outputs need, inputs first, in the order that Dask expects to take the least memory."""
    nodes = _needed(graph, outputs)
    readers: dict[Key, list[Key]] = {key: [] for key in nodes}
    for key, node in nodes.items():
        for source in node.dependencies:
            readers[source].append(key)
    exchanges = {key for key in nodes if _is_whole_shuffle(key, nodes, readers, outputs)}
    widths = {split: nodes[key].width for key in exchanges for split in nodes[key].splits}
    position = {key: index for index, key in enumerate(nodes)}.__getitem__

    steps: dict[Key, Stage | Transposition] = {}
    sources: dict[Key, set[Key]] = {}
    for key, members in _fused(nodes, readers, {*outputs, *exchanges, *widths}, retries).items():
        sources[key] = {source for node in members for source in node.dependencies}
        sources[key].difference_update(node.key for node in members)
        if key in exchanges:
            steps[key] = Transposition(key, nodes[key].splits)
            continue
        # Sibling stages list their inputs in the same order, which lets their owner wait for all of them at once.
        gathers = [node for node in members if not exchanges.isdisjoint(node.dependencies)]
        columns = [(node.exchange, index) for node in gathers for index in node.indexes]
        columns.sort(key=lambda column: position(column[0]))
        inputs = sorted(sources[key] - exchanges, key=position)
        steps[key] = Stage(members, inputs, columns, widths.get(key), retries.get(key, 0))
    rank = order({key: Task(key, tuple, *map(TaskRef, inputs)) for key, inputs in sources.items()})
    return [steps[key] for key in sorted(steps, key=rank.__getitem__)]


def _needed(graph: Mapping[Key, Any], outputs: Collection[Key]) -> dict[Key, Any]:
    """Returns the nodes that the outputs need, each after the nodes that it reads."""
    nodes: dict[Key, Any] = {}
    entered: set[Key] = set()
    stack = list(outputs)
    while stack:
        key = stack[-1]
        if key not in graph:
            raise KeyError(f"The graph needs the key {key!r}, and does not have it.")
        node = graph[key]
        if key not in entered:
            entered.add(key)
            stack += node.dependencies - entered
        elif stack.pop() not in nodes:
            if not node.dependencies <= nodes.keys():
                raise RuntimeError(f"The graph has a cycle, which goes through the key {key!r}.")
            # Dask does not require a node to know the key that it is filed under.
            nodes[key] = node if node.key == key else _renamed(node, key)
    return nodes


def _fused(
    nodes: Mapping[Key, Any], readers: Mapping[Key, list[Key]], stored: set[Key], retries: Mapping[Key, int]
) -> dict[Key, list[Any]]:
    """Returns each stage's nodes, by the key of its last node. A key in `stored` is always the last of its stage."""
    chunk_counts = Counter(key[0] for key in nodes if type(key) is tuple and key)

    def is_same_chunk(key: Key, reader: Key) -> bool:
        if type(key) is not tuple or type(reader) is not tuple or len(key) < 2:
            return False
        return key[1:] == reader[1:] and chunk_counts[key[0]] == chunk_counts[reader[0]] > 1

    def can_fuse(key: Key, reader: Key) -> bool:
        """Whether a node may join its reader's stage. Other inputs stay separate, so that they run in parallel."""
        if isinstance(nodes[reader], InDriver):
            return False
        if key in retries or reader in retries:
            # A stage is retried whole, so only the operations on one chunk share their retries, as they do in Dask.
            return retries.get(key) == retries.get(reader) and is_same_chunk(key, reader)
        return is_same_chunk(key, reader) or (len(nodes[reader].dependencies) == 1 and len(readers[key]) == 1)

    last_of: dict[Key, Key] = {}
    for key in reversed(list(nodes)):
        stages = {last_of[reader] for reader in readers[key]}
        may_be_inner = key not in stored and not isinstance(nodes[key], DataNode | Persisted | Write | InDriver)
        fuses = may_be_inner and len(stages) == 1 and all(can_fuse(key, reader) for reader in readers[key])
        last_of[key] = stages.pop() if fuses else key
    members: defaultdict[Key, list[Any]] = defaultdict(list)
    for key, node in nodes.items():
        members[last_of[key]].append(node)
    return members


def _renamed(node: Any, key: Key) -> Any:
    node = copy.copy(node)  # Dask's own `copy` fails for its lists and dicts.
    node.key = key
    return node


def _is_whole_shuffle(
    key: Key, nodes: Mapping[Key, Any], readers: Mapping[Key, list[Key]], outputs: Collection[Key]
) -> bool:
    """Whether the key is an `Exchange` whose shuffle Dask has not rewritten. A rewritten one runs as a plain task."""
    if not isinstance(nodes[key], Exchange) or key in outputs:
        return False
    gathers = [nodes[reader] for reader in readers[key]]
    return (
        all(isinstance(nodes[it], Split) and len(readers[it]) == 1 and it not in outputs for it in nodes[key].splits)
        and all(isinstance(gather, Gather) for gather in gathers)
        and len({gather.index for gather in gathers}) == len(gathers)
    )
