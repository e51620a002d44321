"""Reads the options and annotations of a computation. Dask's optimisers drop annotations, so they are read from the
graph as it was built.
"""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from numbers import Integral
from typing import Any

import dask
from dask._expr import Expr
from dask._task_spec import Task, convert_legacy_graph
from dask.delayed import Delayed
from dask.highlevelgraph import HighLevelGraph, MaterializedLayer

from treadle._dask import declines
from treadle._dask.nodes import Key
from treadle.exceptions import UnsupportedError

# These restrict where a task may run.
_DEMANDS = {"ray_remote_args", "resources", "workers", "executor"}
# Another scheduler obeys these. Any other option is ignored, as on Dask's own: libraries pass such options on.
_OTHERS_OPTIONS = {
    "actors",
    "asynchronous",
    "cache",
    "callbacks",
    "initializer",
    "pool",
    "ray_callbacks",
    "ray_persist",
}


def refuse_demands(graph: Any, options: Mapping[str, object]) -> None:
    """Refuses what says where or how a task must run, since Treadle would not obey it."""
    layers = _layers_of(graph)
    annotations = {*dask.get_annotations(), *(name for layer in layers for name in layer.annotations or ())}
    given = {name for name, value in options.items() if value is not None and value is not False}
    if refused := given & (_DEMANDS | _OTHERS_OPTIONS) | annotations & _DEMANDS:
        raise UnsupportedError(
            f"Treadle's scheduler for Dask does not support {', '.join(map(repr, sorted(refused)))}. Remove it. Work "
            "that needs a resource or a certain node can be a Treadle task, which a Dask task may call."
        )


def retries_of(nodes: Mapping[Key, Any], graph: Any, options: Mapping[str, object]) -> dict[Key, int]:
    """Returns how many times each of the nodes that were made from the graph is run again if it raises.

    A layer's own annotation counts before what is given for the whole computation. Nodes that Dask has fused have the
    largest of their numbers. Those with no retries are left out.
    """
    overall = options.get("retries") or dask.get_annotations().get("retries")
    retries = {key: _count(overall, key) for key in nodes} if overall else {}
    layers = _layers_of(graph)
    annotated = {
        key: _count(layer.annotations["retries"], key)
        for layer in layers
        if "retries" in (layer.annotations or ())
        for key in layer
    }
    if annotated:
        retries |= _after_rewriting(annotated, _nodes_as_built(layers), nodes)
    return {key: count for key, count in retries.items() if count}


def marked_in(nodes: Mapping[Key, Any], graph: Any) -> set[Key]:
    """Returns the nodes that a later life of a named run may adopt.

    A layer's own `resume` counts before that of the whole computation. A node that Dask has fused from marked and
    unmarked ones has no mark. Nor does a conversion mark the work that it takes over. Dask drops many annotations, so
    the whole computation has no mark once any work may have declined.
    """
    overall = False if declines.may_have_occurred() else dask.get_annotations().get("resume", False)
    layers = _layers_of(graph)
    if not overall and not any("resume" in (layer.annotations or ()) for layer in layers):
        return set()
    flattened = {id(layer) for built in _graphs_in(graph) for layer in _flattened_in(built)}

    def has_mark(layer: Any, key: Key) -> bool:
        is_marked = _is_mark((layer.annotations or {}).get("resume", overall), key)
        return is_marked and (id(layer) not in flattened or _is_mark(overall, key))

    is_unmarked = {key: int(not has_mark(layer, key)) for layer in layers for key in layer}
    is_unmarked = _after_rewriting(is_unmarked, _nodes_as_built(layers), nodes)
    return {key for key in nodes if (not is_unmarked[key] if key in is_unmarked else _is_mark(overall, key))}


def _flattened_in(graph: Any) -> Iterator[Any]:
    """Yields the layers that hold another collection's whole graph, as those of `to_delayed` and `to_dask_array` do.

    Dask gives such a layer the annotations of the conversion, wherever its work was built. Like a source it reads no
    other layer, but a source has only single steps that are named after it.
    """

    def is_foreign(name: str, key: Key, node: Any) -> bool:
        is_named = name in (key, key[0] if type(key) is tuple and key else key)
        return not is_named or (isinstance(node, Task) and node.has_subgraph())

    for name, layer in graph.layers.items():
        is_first = isinstance(layer, MaterializedLayer) and not graph.dependencies[name]
        if is_first and any(is_foreign(name, *item) for item in layer.items()):
            yield layer


def _is_mark(annotation: Any, key: Key) -> bool:
    mark = annotation(key) if callable(annotation) else annotation
    if not isinstance(mark, bool):
        raise TypeError(f"Dask's annotation 'resume' must be True or False, but is {mark!r}.")
    return mark


def _nodes_as_built(layers: list[Any]) -> Mapping[Key, Any]:
    built: Mapping[Key, Any] = convert_legacy_graph({key: node for layer in layers for key, node in layer.items()})
    return built


def _count(annotation: Any, key: Key) -> int:
    count = (annotation(key) if callable(annotation) else annotation) or 0
    if not isinstance(count, Integral) or count < 0:
        raise ValueError(f"Dask's 'retries' must be a whole number, zero or more, but is {count!r}.")
    return int(count)


def _after_rewriting(annotated: dict[Key, int], built: Mapping[Key, Any], nodes: Mapping[Key, Any]) -> dict[Key, int]:
    """Finds the nodes that now do the work of the annotated ones.

    A node that is gone was fused into its readers. A node that is new took over from the node that reads it.
    """
    readers: dict[Key, list[Key]] = {}
    for key, node in built.items():
        for source in node.dependencies:
            readers.setdefault(source, []).append(key)
    counts: dict[Key, int] = {}
    stack = sorted(annotated.items(), key=lambda item: item[1])  # The largest number reaches a node first.
    while stack:
        key, count = stack.pop()
        if key not in counts:
            counts[key] = count
            heirs = [it for it in nodes[key].dependencies if it not in built] if key in nodes else readers.get(key, [])
            stack += ((heir, count) for heir in heirs)
    return {key: count for key, count in counts.items() if key in nodes}


def _layers_of(graph: Any) -> list[Any]:
    """Returns each layer once, however many of the collections share it."""
    return list({id(layer): layer for built in _graphs_in(graph) for layer in built.layers.values()}.values())


def _graphs_in(graph: Any) -> Iterator[Any]:
    if isinstance(graph, HighLevelGraph):
        yield graph
    elif isinstance(graph, Expr):
        for expression in graph.walk():
            for operand in expression.operands:
                if isinstance(operand, HighLevelGraph | Delayed):
                    yield from _graphs_in(operand.dask if isinstance(operand, Delayed) else operand)
