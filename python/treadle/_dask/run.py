"""Submits the stages of a plan, and holds each ref only while a stage that has yet to be submitted needs it.

A stage is submitted without waiting for its inputs, because the owner does that waiting. Only root stages, which have
no inputs to wait for, are held back. Otherwise all of a job's data would be read or generated before any of it was used
and freed.
"""

from __future__ import annotations

import functools
import itertools
import sys
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Sequence
from types import GeneratorType
from typing import Any

from dask._task_spec import Alias, DataNode
from dask.tokenize import normalize_token, tokenize
from dask.utils import key_split

import treadle
from treadle import _native
from treadle._dask.nodes import InDriver, Key, Persisted, Write
from treadle._dask.plan import Stage, Transposition
from treadle._dask.staging import Staging, collecting
from treadle._native import ObjectRef
from treadle._serialization.imports import import_module

Step = Stage | Transposition

# Each CPU runs one root stage while the next is on its way to it.
_ROOTS_FOR_EACH_CPU = 2
_BATCH = 1024

# A bag's `groupby` finds a key's partition by its token, and Dask's own token of a frozen set depends on the order of
# its members. That order differs between nodes if a member's hash comes from an address, as that of `None` does.
normalize_token.register(frozenset, lambda members: ("frozenset", sorted(map(tokenize, members))))


def run(steps: Sequence[Step], outputs: Collection[Key], staging: Staging) -> dict[Key, ObjectRef[Any]]:
    """Returns the outputs' refs once they are saved. A failure or an interrupt cancels the unfinished tasks."""
    tasks = _PendingTasks()
    try:
        return _Submitter(steps, outputs, tasks, staging).submit_all()
    except BaseException:
        tasks.cancel()
        raise


class _Submitter:
    """Submits each step in turn. A step that follows a writer is put aside until the writer has had its effect."""

    def __init__(self, steps: Sequence[Step], outputs: Collection[Key], tasks: _PendingTasks, staging: Staging) -> None:
        self._steps, self._outputs, self._tasks, self._staging = steps, outputs, tasks, staging
        # A key's value is a ref, the refs that a split returned, or for an exchange a list of such lists.
        self._held: dict[Key, Any] = {}
        self._uses_left = Counter(itertools.chain(outputs, *map(_sources_of, steps)))
        self._ready_from_start: set[Key] = set()
        # The steps that were put aside, by a key that each still lacks, with the keys that are yet to be looked for.
        self._put_aside: defaultdict[Key, list[tuple[Step, list[Key]]]] = defaultdict(list)
        self._released: deque[tuple[Step, list[Key]]] = deque()

    def submit_all(self) -> dict[Key, ObjectRef[Any]]:
        for step in self._steps:
            self._released.append((step, _sources_of(step)))
            self._submit_released()
        while self._tasks or self._released:
            self._submit_released()
            if self._tasks:
                self._tasks.forget_finished(timeout=None)
        return {key: self._held[key] for key in self._outputs}

    def _submit_released(self) -> None:
        while self._released:
            step, sources = self._released.popleft()
            while sources and sources[-1] in self._held:
                sources.pop()
            if sources:
                self._put_aside[sources[-1]].append((step, sources))
            else:
                self._submit(step)

    def _hold(self, key: Key, value: Any) -> None:
        self._held[key] = value
        self._released += self._put_aside.pop(key, ())

    def _use(self, key: Key) -> Any:
        self._uses_left[key] -= 1
        return self._held[key] if self._uses_left[key] else self._held.pop(key)

    def _submit(self, step: Step) -> None:
        if isinstance(step, Transposition):
            self._hold(step.key, list(map(self._use, step.inputs)))
        elif isinstance(step.nodes[-1], DataNode | Persisted):
            self._hold(step.key, _store(step.nodes[-1]))
            self._ready_from_start.add(step.key)
        elif isinstance(step.nodes[-1], InDriver):
            inputs = list(map(self._use, step.inputs))
            self._tasks.after(inputs, functools.partial(self._run_here, step, inputs))
        elif all(isinstance(node, Alias) for node in step.nodes):
            self._hold(step.key, self._use(step.inputs[0]))
            if step.inputs[0] in self._ready_from_start:
                self._ready_from_start.add(step.key)
        else:
            self._submit_task(step)

    def _submit_task(self, stage: Stage) -> None:
        is_root = not stage.columns and self._ready_from_start.issuperset(stage.inputs)
        self._tasks.wait_for_room() if is_root else self._tasks.forget_finished()
        # A split's refs are dropped together after its last reader, which is far cheaper than one at a time.
        columns = [[pieces[index] for pieces in self._use(exchange)] for exchange, index in stage.columns]
        returned = _start(stage, list(map(self._use, stage.inputs)), columns)
        self._tasks.add(returned if stage.pieces is None else returned[0], is_root)
        if isinstance(stage.nodes[-1], Write):
            self._tasks.after([returned], functools.partial(self._commit, stage.key, returned))
        else:
            self._hold(stage.key, returned)

    def _commit(self, key: Key, written: ObjectRef[Any]) -> None:
        value, files = treadle.get(written)
        self._staging.commit(files)
        # The value is stored anew, so that losing it can never make the writer run again.
        self._hold(key, treadle.put(value))

    def _run_here(self, stage: Stage, inputs: list[ObjectRef[Any]]) -> None:
        self._hold(stage.key, treadle.put(_execute(stage, [], *treadle.get(inputs))))


def _sources_of(step: Step) -> list[Key]:
    return [*step.inputs, *(exchange for exchange, _ in step.columns)] if isinstance(step, Stage) else [*step.inputs]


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
    if "dask.dataframe" in sys.modules:
        import_module("treadle._dask.hashing")
    remaining = iter(arguments)
    values: dict[Key, Any] = {}
    for (exchange, index), length in zip(stage.columns, column_lengths, strict=True):
        values.setdefault(exchange, {})[index] = list(itertools.islice(remaining, length))
    values.update(zip(stage.inputs, remaining, strict=True))
    last_reader = {key: node for node in stage.nodes for key in node.dependencies}
    with collecting() as files:
        for node in stage.nodes:
            values[node.key] = node({key: values[key] for key in node.dependencies})
            for key in node.dependencies:
                if last_reader[key] is node:
                    del values[key]
    if isinstance(stage.nodes[-1], Write):
        return values[stage.key], files
    result = values[stage.key][0] if stage.pieces == 1 else values[stage.key]
    # A generator cannot be stored, and a task that returns one has its items taken for the task's results.
    return iter(list(result)) if isinstance(result, GeneratorType) else result


class _PendingTasks:
    """The tasks of one graph that have been submitted, and have not been seen to end."""

    def __init__(self) -> None:
        self._most_roots = _ROOTS_FOR_EACH_CPU * max(1, int(treadle.cluster_resources().get("CPU", 0)))
        self._completions = _native.CompletionQueue()
        self._tokens = itertools.count()
        self._refs: dict[int, ObjectRef[Any]] = {}  # One return of each task, by its token.
        self._roots: set[int] = set()  # The tokens of the tasks that had no inputs to wait for.
        self._sequels: dict[int, tuple[list[ObjectRef[Any]], Callable[[], None]]] = {}

    def __bool__(self) -> bool:
        return bool(self._refs or self._sequels)

    def after(self, refs: list[ObjectRef[Any]], sequel: Callable[[], None]) -> None:
        """Has the sequel called in this thread once all the refs are ready."""
        if refs:
            token = next(self._tokens)
            self._sequels[token] = refs, sequel
            self._completions.watch(refs[-1], token)
        else:
            sequel()

    def add(self, ref: ObjectRef[Any], is_root: bool) -> None:
        token = next(self._tokens)
        self._refs[token] = ref
        self._completions.watch(ref, token)
        if is_root:
            self._roots.add(token)

    def forget_finished(self, timeout: float | None = 0) -> None:
        """Forgets the tasks that have ended, and raises the error of any that failed."""
        for token in self._completions.take(_BATCH, timeout):
            if token in self._sequels:
                refs, sequel = self._sequels.pop(token)
                self.after(refs[:-1], sequel)
                continue
            self._roots.discard(token)
            ref = self._refs.pop(token)
            if _native.failure_of(ref):
                treadle.get(ref)

    def wait_for_room(self) -> None:
        self.forget_finished()
        while len(self._roots) >= self._most_roots:
            self.forget_finished(timeout=None)

    def cancel(self) -> None:
        while self._refs and treadle.is_initialized():
            treadle.cancel(self._refs.popitem()[1])
