"""Turns the nodes of a stage into a flat list of calls, and runs that list.

Dask's nodes are slow to pickle, and a fused one sorts its inner graph whenever it is called. The calls have numbers in
place of keys, and their constants are listed apart, where `siblings` can see which of them other stages share.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any, NamedTuple

from dask._task_spec import Alias, DataNode, GraphNode, Task, TaskRef, _execute_subgraph

from treadle._dask.keys import checking
from treadle._dask.nodes import Key
from treadle._dask.plan import needed
from treadle._dask.shortcuts import faster

_Call = tuple[tuple[int, ...], tuple[str, ...]]
"""The slots of a function and of its arguments, and the names of those last arguments that are keywords."""


class Program(NamedTuple):
    """Each value has a slot. The inputs and then the calls' results count up from 0, and the constants down from -1."""

    constants: list[Any]
    calls: list[_Call]
    result: int

    @classmethod
    def of(cls, nodes: Sequence[Any], inputs: Sequence[Key]) -> Program:
        """Returns the program that gives the last node's value. Each node must come after those that it reads."""
        compiler, slots = _Compiler(len(inputs)), {key: slot for slot, key in enumerate(inputs)}
        for node in nodes:
            slots[node.key] = compiler.slot_of(node, slots)
        return cls(compiler.constants, compiler.calls, slots[nodes[-1].key])

    def run(self, inputs: Sequence[Any]) -> Any:
        """Drops each value after the last call that reads it."""
        values = [*inputs, *[None] * len(self.calls), *reversed(self.constants)]
        last_readers = {slot: own for own, (slots, _) in enumerate(self.calls, len(inputs)) for slot in slots}
        for own, (slots, names) in enumerate(self.calls, len(inputs)):
            values[own] = _call(names, *[values[slot] for slot in slots])
            for slot in slots:
                if last_readers[slot] == own and slot != self.result:
                    values[slot] = None
        return values[self.result]


class _Compiler:
    def __init__(self, input_count: int) -> None:
        self.constants: list[Any] = []
        self.calls: list[_Call] = []
        self._input_count = input_count

    def slot_of(self, node: Any, slots: dict[Key, int]) -> int:
        """Adds whatever gives the value of a node or of an argument."""
        if not isinstance(node, GraphNode):
            return slots[node.key] if isinstance(node, TaskRef) else self._constant(node)
        behaviour = type(node).__call__
        if behaviour is Alias.__call__:
            return slots[node.target]
        if behaviour is DataNode.__call__:
            return self._constant(node.value)
        if behaviour is not Task.__call__:
            keys = list(node.dependencies)
            node = Task(None, _call_node, DataNode(None, node), keys, *map(TaskRef, keys))
        if node.func is _execute_subgraph and type(node.args[0]) is dict:
            inner, last, names, *given = node.args
            known = {name: self.slot_of(value, slots) for name, value in zip(names, given, strict=True)}
            for key, part in needed(inner, [last], known).items():
                known[key] = self.slot_of(part, known)
            return known[last]
        arguments = [self.slot_of(argument, slots) for argument in (*node.args, *node.kwargs.values())]
        self.calls.append(((self._constant(node.func), *arguments), tuple(node.kwargs)))
        return self._input_count + len(self.calls) - 1

    def _constant(self, value: Any) -> int:
        self.constants.append(value)
        return -len(self.constants)


def _call(names: tuple[str, ...], function: Any, *arguments: Any) -> Any:
    positional = len(arguments) - len(names)
    return checking(faster(function))(*arguments[:positional], **dict(zip(names, arguments[positional:], strict=True)))


def _call_node(node: Any, keys: list[Key], *values: Any) -> Any:
    return node(dict(zip(keys, values, strict=True)))
