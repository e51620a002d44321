"""Turns a Dask graph into a list of stages, each of which becomes at most one task.

A chain of nodes is fused into one stage, and so are the nodes that work on the same chunk of collections that have the
same number of chunks. So what lies between two shuffles is one task for each partition, and only pieces are stored.
"""

from __future__ import annotations

import copy
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import Any, NamedTuple

from dask._task_spec import DataNode, GraphNode, Task, TaskRef, _execute_subgraph
from dask.order import order

from treadle._dask.nodes import Exchange, Gather, InDriver, Key, Persisted, Split, Write

Wanted = list[tuple[int, set[int]]]
"""For each exchange that reads a split, its offset there and the items that are gathered from it."""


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
    is_marked: bool
    """Whether a later life of a named run may adopt the stage."""

    @property
    def key(self) -> Key:
        key: Key = self.nodes[-1].key
        return key


class Transposition(NamedTuple):
    """An `Exchange` that runs as no task. The driver carries it out by regrouping the refs of the pieces."""

    key: Key
    inputs: list[Key]
    offsets: tuple[int, ...]


def plan(
    graph: Mapping[Key, Any], outputs: Collection[Key], retries: Mapping[Key, int], marked: Collection[Key]
) -> list[Stage | Transposition]:
    """Returns the work that the outputs need, inputs first, in the order that Dask expects to take the least memory."""
    # Dask does not require a node to know the key that it is filed under.
    nodes = {key: node if node.key == key else _renamed(node, key) for key, node in needed(graph, outputs).items()}
    readers: dict[Key, list[Key]] = {key: [] for key in nodes}
    for key, node in nodes.items():
        for source in node.dependencies:
            readers[source].append(key)
    exchanges = _whole_exchanges(nodes, readers, outputs)
    widths = {split: nodes[split].count for key in exchanges for split in nodes[key].splits}
    for key, wanted in _wanted_pieces(nodes, readers, exchanges).items():
        nodes[key] = Split(key, _keep_wanted, widths[key], nodes[key], wanted)
    position = {key: index for index, key in enumerate(nodes)}.__getitem__

    steps: dict[Key, Stage | Transposition] = {}
    sources: dict[Key, set[Key]] = {}
    for key, members in _fused(nodes, readers, {*outputs, *exchanges, *widths}, retries, marked).items():
        sources[key] = {source for node in members for source in node.dependencies}
        sources[key].difference_update(node.key for node in members)
        if key in exchanges:
            steps[key] = Transposition(key, nodes[key].splits, nodes[key].offsets)
            continue
        # Sibling stages list their inputs in the same order, which lets their owner wait for all of them at once.
        gathers = [node for node in members if not exchanges.isdisjoint(node.dependencies)]
        columns = [(node.exchange, index) for node in gathers for index in node.indexes]
        columns.sort(key=lambda column: position(column[0]))
        inputs = sorted(sources[key] - exchanges, key=position)
        steps[key] = Stage(members, inputs, columns, widths.get(key), retries.get(key, 0), key in marked)
    rank = order({key: Task(key, tuple, *map(TaskRef, inputs)) for key, inputs in sources.items()})
    return [steps[key] for key in sorted(steps, key=rank.__getitem__)]


def needed(graph: Mapping[Key, Any], outputs: Collection[Key], given: Collection[Key] = ()) -> dict[Key, Any]:
    """Returns the nodes that the outputs need besides the given keys, each after the nodes that it reads."""
    nodes: dict[Key, Any] = {}
    entered, done = set(given), set(given)
    stack = [key for key in outputs if key not in done]
    while stack:
        key = stack[-1]
        if key not in graph:
            raise KeyError(f"The graph needs the key {key!r}, and does not have it.")
        node = graph[key]
        if key not in entered:
            entered.add(key)
            sources = node.dependencies - entered
            stack += sources if len(sources) < 2 else [it for it in _in_order_of_use(node) if it in sources]
        elif stack.pop() not in done:
            if not node.dependencies <= done:
                raise RuntimeError(f"The graph has a cycle, which goes through the key {key!r}.")
            nodes[key] = node
            done.add(key)
    return nodes


def _in_order_of_use(node: Any) -> dict[Key, None]:
    """A set's order differs in each process, and a named run recognises a stage only if it is built in the same way."""
    if not isinstance(node, Task):
        return dict.fromkeys(node.dependencies)
    keys: dict[Key, None] = {}
    arguments = *node.args, *node.kwargs.values()
    if node.func is _execute_subgraph and type(node.args[0]) is dict:  # Dask took these arguments from a set.
        inner, last, names, *values = node.args
        given = dict(zip(names, values, strict=True))
        used = (key for part in needed(inner, [last], given).values() for key in _in_order_of_use(part))
        arguments = tuple(given[key] for key in used if key in given)
    for argument in arguments:
        if isinstance(argument, TaskRef):
            keys[argument.key] = None
        elif isinstance(argument, GraphNode):
            keys |= _in_order_of_use(argument)
    return keys if len(keys) == len(node.dependencies) else keys | dict.fromkeys(node.dependencies)


def _fused(
    nodes: Mapping[Key, Any],
    readers: Mapping[Key, list[Key]],
    stored: set[Key],
    retries: Mapping[Key, int],
    marked: Collection[Key],
) -> dict[Key, list[Any]]:
    """Returns each stage's nodes, by the key of its last node. A key in `stored` is always the last of its stage."""
    chunk_counts = Counter(key[0] for key in nodes if type(key) is tuple and key)

    def is_same_chunk(key: Key, reader: Key) -> bool:
        if type(key) is not tuple or type(reader) is not tuple or len(key) < 2:
            return False
        return key[1:] == reader[1:] and chunk_counts[key[0]] == chunk_counts[reader[0]] > 1

    def can_fuse(key: Key, reader: Key) -> bool:
        """Whether a node may join its reader's stage. Other inputs stay separate, so that they run in parallel."""
        if isinstance(nodes[reader], InDriver) or (key in marked) != (reader in marked):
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


def _whole_exchanges(nodes: Mapping[Key, Any], readers: Mapping[Key, list[Key]], outputs: Collection[Key]) -> set[Key]:
    """Returns the exchanges that Dask has not rewritten. Any other runs as a plain task, and needs its splits whole."""

    def is_gathered(key: Key) -> bool:
        gathers = [nodes[reader] for reader in readers[key]]
        return all(isinstance(it, Gather) for it in gathers) and len({it.index for it in gathers}) == len(gathers)

    def is_exchanged(key: Key) -> bool:
        return isinstance(nodes[key], Split) and key not in outputs and whole.issuperset(readers[key])

    whole = {key for key in nodes if isinstance(nodes[key], Exchange) and key not in outputs and is_gathered(key)}
    while broken := {key for key in whole if not all(map(is_exchanged, nodes[key].splits))}:
        whole -= broken
    return whole


def _wanted_pieces(
    nodes: Mapping[Key, Any], readers: Mapping[Key, list[Key]], exchanges: set[Key]
) -> dict[Key, Wanted]:
    """Returns the pieces that are read, for each split that has lost some of its gathers, as to a slice."""
    reads: defaultdict[Key, Wanted] = defaultdict(list)
    for key in exchanges:
        indexes = {index for gather in readers[key] for index in nodes[gather].indexes}
        for split, offset in zip(nodes[key].splits, nodes[key].offsets, strict=True):
            reads[split].append((offset, indexes))
    return {
        split: parts for split, parts in reads.items() if sum(len(indexes) for _, indexes in parts) < nodes[split].count
    }


def _keep_wanted(_count: int, pieces: Iterable[Any], wanted: Wanted) -> list[Any]:
    kept = {offset + index for offset, indexes in wanted for index in indexes}
    return [piece if index in kept else None for index, piece in enumerate(pieces)]
