"""Numbers the vertices of a graph by their colours and their edges, whatever order they were given in.

This is colour refinement. Vertices stay in one cell for as long as they have the same edges to each cell. If a cell
with several vertices is left, any one of them is singled out, and the refinement goes on. That choice makes no
difference if the vertices are interchangeable, as they are in trees, rings and nearly all other graphs. They need not
be in a graph that looks the same from nearby everywhere, such as two rings of different lengths.
"""

from __future__ import annotations

import functools
from collections import defaultdict
from collections.abc import Iterable


def canonical_ranks(colours: list[int], edges: Iterable[tuple[int, int, int]]) -> list[int]:
    """Returns a different rank for each vertex. An edge is given as its source, its label and its target."""
    partition = _Partition(len(colours), edges)
    partition.split(0, dict(enumerate(colours)))
    partition.refine()
    for number in range(len(colours)):  # In the end there is a cell for each vertex.
        while len(partition.cells[number]) > 1:
            partition.add_cell({partition.cells[number].pop()})
            partition.refine()
    return partition.cell_of


class _Partition:
    def __init__(self, count: int, edges: Iterable[tuple[int, int, int]]) -> None:
        self.cells = [set(range(count))]
        self.cell_of = [0] * count
        self._pending = [0]
        self._neighbours: list[list[tuple[int, int]]] = [[] for _ in range(count)]
        weights_of = functools.cache(lambda label: (hash(f"from {label}"), hash(f"to {label}")))
        for source, label, target in edges:
            forwards, backwards = weights_of(label)
            self._neighbours[source].append((target, forwards))
            self._neighbours[target].append((source, backwards))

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
