"""Numbers the vertices of a graph by their colours and their edges, whatever order they were given in.

Colour refinement keeps vertices in one cell for as long as they have the same edges to each cell. That settles nearly
all graphs. What is left is split into its components, which are ordered one by one and then sorted. In a graph that
will not split, each vertex of one cell is singled out in turn, and the order that gives the least hash is kept.

That search would decide graph isomorphism, so it has limits. Beyond them any vertex is singled out, which makes no
difference if the vertices are interchangeable.
"""

from __future__ import annotations

import functools
import itertools
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

_MOST_LEVELS = 12
# The search visits this many vertices and edges at most, besides those that one order needs. That takes a few seconds.
_MOST_STEPS = 1_000_000

# An edge is given as its source, its label and its target.
_Edge = tuple[int, int, int]


def canonical_ranks(colours: list[int], edges: list[_Edge]) -> tuple[list[int], bool]:
    """Returns a different rank for each vertex, and whether the search stayed within its limits."""
    search = _Search()
    return _ranks_in(search.order(_Graph(colours, edges), 0, is_extra=False)), search.is_complete


def _ranks_in(order: list[int]) -> list[int]:
    return sorted(range(len(order)), key=order.__getitem__)


class _Graph(NamedTuple):
    colours: list[int]
    edges: list[_Edge]

    def hash_in(self, order: list[int]) -> int:
        ranks = _ranks_in(order)
        edges = sorted((ranks[source], label, ranks[target]) for source, label, target in self.edges)
        return hash((*(self.colours[vertex] for vertex in order), *edges))

    def coloured_by(self, partition: _Partition) -> _Graph:
        """Returns a graph that says the same with few edges. Between two cells it may list those that are missing."""
        cells, cell_of, bundles = partition.cells, partition.cell_of, defaultdict(list)
        for edge in self.edges:
            bundles[cell_of[edge[0]], edge[1], cell_of[edge[2]]].append(edge)
        edges: list[_Edge] = []
        for (sources, label, targets), bundle in bundles.items():
            if 2 * len(bundle) <= (most := len(cells[sources]) * len(cells[targets])):
                edges += bundle
            elif len(bundle) < most:
                edges += set(itertools.product(cells[sources], [label], cells[targets])).difference(bundle)
        return _Graph(cell_of, edges)

    def components(self) -> list[tuple[list[int], _Graph]]:
        """Returns each component's vertices, and a graph in which those are numbered from 0."""
        groups, numbers = _Groups(len(self.colours)), []
        for source, _, target in self.edges:
            groups.join(source, target)
        found: dict[int, tuple[list[int], _Graph]] = defaultdict(lambda: ([], _Graph([], [])))
        for vertex, colour in enumerate(self.colours):
            vertices, graph = found[groups.leader_of(vertex)]
            numbers.append(len(vertices))
            vertices.append(vertex)
            graph.colours.append(colour)
        for source, label, target in self.edges:
            found[groups.leader_of(source)][1].edges.append((numbers[source], label, numbers[target]))
        return list(found.values())


class _Search:
    def __init__(self) -> None:
        self._steps_left = _MOST_STEPS
        self.is_complete = True

    def order(self, graph: _Graph, level: int, *, is_extra: bool) -> list[int]:
        """Lists the vertices. `is_extra` says whether the search has another order to fall back on."""
        if len(set(graph.colours)) == len(graph.colours):
            return _ranks_in(graph.colours)
        self._steps_left -= is_extra * (len(graph.colours) + len(graph.edges))
        partition = _Partition(graph.colours, graph.edges)
        if level == _MOST_LEVELS:
            self.is_complete = False
            partition.single_out_any()
        if len(partition.cells) == len(graph.colours):
            return _ranks_in(partition.cell_of)
        graph = graph.coloured_by(partition)
        if len(components := graph.components()) == 1:
            cell = min((cell for cell in partition.cells if len(cell) > 1), key=len)
            return self._best_order(graph, cell, level + 1, is_extra=is_extra)
        ordered = []
        for vertices, component in components:
            order = self.order(component, level + 1, is_extra=is_extra)
            ordered.append((component.hash_in(order), [vertices[number] for number in order]))
        return [vertex for _, vertices in sorted(ordered) for vertex in vertices]

    def _best_order(self, graph: _Graph, cell: set[int], level: int, *, is_extra: bool) -> list[int]:
        orders: dict[int, list[int]] = {}
        interchangeable, tried = _Groups(len(graph.colours)), set[int]()
        for vertex in cell:
            if orders and self._steps_left < len(graph.colours) + len(graph.edges):
                self.is_complete = False
                break
            if interchangeable.leader_of(vertex) in tried:
                continue
            colours = [*graph.colours[:vertex], -1, *graph.colours[vertex + 1 :]]
            order = self.order(_Graph(colours, graph.edges), level, is_extra=is_extra or bool(orders))
            # Two orders with one hash show a symmetry of the graph.
            for one, other in zip(order, orders.setdefault(graph.hash_in(order), order), strict=True):
                interchangeable.join(one, other)
            tried = {interchangeable.leader_of(each) for each in (*tried, vertex)}
        return orders[min(orders)]


class _Groups:
    """Disjoint sets of vertices."""

    def __init__(self, count: int) -> None:
        self._leaders = list(range(count))

    def leader_of(self, vertex: int) -> int:
        while (leader := self._leaders[vertex]) != vertex:
            self._leaders[vertex] = self._leaders[leader]
            vertex = self._leaders[leader]
        return vertex

    def join(self, one: int, other: int) -> None:
        self._leaders[self.leader_of(one)] = self.leader_of(other)


class _Partition:
    """The cells that colour refinement leaves. Their numbers do not depend on those of the vertices."""

    def __init__(self, colours: list[int], edges: Iterable[_Edge]) -> None:
        count = len(colours)
        self.cells = [set(range(count))]
        self.cell_of = [0] * count
        self._pending = [0]
        self._neighbours: list[list[tuple[int, int]]] = [[] for _ in range(count)]
        weights_of = functools.cache(lambda label: (hash(f"from {label}"), hash(f"to {label}")))
        for source, label, target in edges:
            forwards, backwards = weights_of(label)
            self._neighbours[source].append((target, forwards))
            self._neighbours[target].append((source, backwards))
        self.split(0, dict(enumerate(colours)))
        self.refine()

    def single_out_any(self) -> None:
        for number in range(len(self.cell_of)):  # In the end there is a cell for each vertex.
            while len(self.cells[number]) > 1:
                self.add_cell({self.cells[number].pop()})
                self.refine()

    def refine(self) -> None:
        """Splits cells until all the vertices of each have the same edges to every cell."""
        while self._pending:
            weights: dict[int, dict[int, int]] = defaultdict(lambda: defaultdict(int))
            for vertex in self.cells[self._pending.pop()]:
                for other, weight in self._neighbours[vertex]:
                    if len(self.cells[number := self.cell_of[other]]) > 1:
                        weights[number][other] += weight
            for number in sorted(weights):
                self.split(number, weights[number])

    def split(self, number: int, weights: dict[int, int]) -> None:
        """Splits a cell by the weights that some of its vertices have.

        The largest part keeps the cell's number, and so need not be looked at again. That bounds the time to n log n.
        """
        groups = defaultdict(set)
        for vertex, weight in weights.items():
            groups[weight].add(vertex)
            self.cells[number].remove(vertex)
        parts = sorted([self.cells[number], *(groups[weight] for weight in sorted(groups))], key=len)
        self.cells[number] = parts.pop()
        for part in filter(None, parts):
            self.add_cell(part)

    def add_cell(self, vertices: set[int]) -> None:
        for vertex in vertices:
            self.cell_of[vertex] = len(self.cells)
        self._pending.append(len(self.cells))
        self.cells.append(vertices)
