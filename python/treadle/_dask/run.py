"""Submits the stages of a plan, and holds each ref only while a stage that has yet to be submitted needs it.

A stage is submitted without waiting for its inputs, because the owner does that waiting. Only root stages, which have
no inputs to wait for, are held back. Otherwise all of a job's data would be read or generated before any of it was used
and freed.
"""

from __future__ import annotations

import functools
import itertools
from collections import Counter
from collections.abc import Collection, Sequence
from typing import Any

from dask._task_spec import Alias, DataNode
from dask.utils import key_split

import treadle
from treadle import _native
from treadle._dask.nodes import Key, Persisted
from treadle._dask.plan import Stage, Transposition
from treadle._native import ObjectRef

# Each CPU runs one root stage while the next is on its way to it.
_ROOTS_FOR_EACH_CPU = 2
_BATCH = 1024


def run(steps: Sequence[Stage | Transposition], outputs: Collection[Key]) -> dict[Key, ObjectRef[Any]]:
    """Returns the outputs' refs once they are saved. A failure or an interrupt cancels the unfinished tasks."""
    tasks = _PendingTasks()
    try:
        refs = _submit(steps, outputs, tasks)
        tasks.wait_for_all()
    except BaseException:
        tasks.cancel()
        raise
    return refs


def _submit(steps: Sequence[Stage | Transposition], outputs: Collection[Key], tasks: _PendingTasks) -> dict[Key, Any]:
    # A key's value is a ref, the refs that a split returned, or for an exchange a list of such lists.
    held: dict[Key, Any] = {}
    uses_left = Counter(itertools.chain(outputs, *(step.inputs for step in steps)))
    uses_left.update(exchange for step in steps if isinstance(step, Stage) for exchange, _ in step.columns)
    ready_from_start: set[Key] = set()

    def use(key: Key) -> Any:
        uses_left[key] -= 1
        return held[key] if uses_left[key] else held.pop(key)

    for step in steps:
        if isinstance(step, Transposition):
            held[step.key] = list(map(use, step.inputs))
        elif isinstance(step.nodes[-1], DataNode | Persisted):
            held[step.key] = _store(step.nodes[-1])
            ready_from_start.add(step.key)
        elif all(isinstance(node, Alias) for node in step.nodes):
            held[step.key] = use(step.inputs[0])
            if step.inputs[0] in ready_from_start:
                ready_from_start.add(step.key)
        else:
            is_root = not step.columns and ready_from_start.issuperset(step.inputs)
            tasks.wait_for_room() if is_root else tasks.forget_finished()
            # A split's refs are dropped together after its last reader, which is far cheaper than one at a time.
            columns = [[pieces[index] for pieces in use(exchange)] for exchange, index in step.columns]
            held[step.key] = _start(step, list(map(use, step.inputs)), columns)
            tasks.add(held[step.key] if step.pieces is None else held[step.key][0], is_root)
            del columns
    return {key: held[key] for key in outputs}


def _store(node: Any) -> ObjectRef[Any]:
    value = node.object_ref if isinstance(node, Persisted) else node.value
    return value if isinstance(value, ObjectRef) else treadle.put(value)


def _start(stage: Stage, inputs: list[ObjectRef[Any]], columns: list[list[ObjectRef[Any]]]) -> Any:
    named = stage.nodes[-1 if stage.pieces is None or len(stage.nodes) == 1 else -2]
    function = _function_for(key_split(named.key), stage.pieces or 1)
    returned = function.remote(stage, list(map(len, columns)), *itertools.chain(*columns, inputs))
    if stage.pieces is None:
        return returned
    # The garbage collector soon stops tracking a tuple of refs, whereas it would walk a list again and again.
    return (returned,) if stage.pieces == 1 else tuple(returned)


@functools.lru_cache(maxsize=1024)
def _function_for(name: str, returns: int) -> Any:
    """Returns a remote function for one kind of stage, since an owner estimates a task's duration by its function."""
    return treadle.remote(name=name, num_returns=returns)(_execute)


def _execute(stage: Stage, column_lengths: list[int], *arguments: Any) -> Any:
    remaining = iter(arguments)
    values: dict[Key, Any] = {}
    for (exchange, index), length in zip(stage.columns, column_lengths, strict=True):
        values.setdefault(exchange, {})[index] = list(itertools.islice(remaining, length))
    values.update(zip(stage.inputs, remaining, strict=True))
    last_reader = {key: node for node in stage.nodes for key in node.dependencies}
    for node in stage.nodes:
        values[node.key] = node({key: values[key] for key in node.dependencies})
        for key in node.dependencies:
            if last_reader[key] is node:
                del values[key]
    return values[stage.key][0] if stage.pieces == 1 else values[stage.key]


class _PendingTasks:
    """The tasks of one graph that have been submitted, and have not been seen to end."""

    def __init__(self) -> None:
        self._most_roots = _ROOTS_FOR_EACH_CPU * max(1, int(treadle.cluster_resources().get("CPU", 0)))
        self._completions = _native.CompletionQueue()
        self._tokens = itertools.count()
        self._refs: dict[int, ObjectRef[Any]] = {}  # One return of each task, by its token.
        self._roots: set[int] = set()  # The tokens of the tasks that had no inputs to wait for.

    def add(self, ref: ObjectRef[Any], is_root: bool) -> None:
        token = next(self._tokens)
        self._refs[token] = ref
        self._completions.watch(ref, token)
        if is_root:
            self._roots.add(token)

    def forget_finished(self, timeout: float | None = 0) -> None:
        """Forgets the tasks that have ended, and raises the error of any that failed."""
        for token in self._completions.take(_BATCH, timeout):
            self._roots.discard(token)
            ref = self._refs.pop(token)
            if _native.failure_of(ref):
                treadle.get(ref)

    def wait_for_room(self) -> None:
        self.forget_finished()
        while len(self._roots) >= self._most_roots:
            self.forget_finished(timeout=None)

    def wait_for_all(self) -> None:
        while self._refs:
            self.forget_finished(timeout=None)

    def cancel(self) -> None:
        while self._refs and treadle.is_initialized():
            treadle.cancel(self._refs.popitem()[1])
