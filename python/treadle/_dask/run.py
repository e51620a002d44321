"""Submits the stages of a plan, and holds each ref only while a stage that has yet to be submitted needs it.

A stage is submitted without waiting for its inputs, because the owner does that waiting. Only root stages, which have
no inputs to wait for, are held back, while the `Backlog` is full. Otherwise all of a job's data would be read or
generated before any of it was used and freed.
"""

from __future__ import annotations

import functools
import itertools
import sys
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Sequence
from types import GeneratorType, ModuleType
from typing import Any, NamedTuple

from dask._task_spec import Alias, DataNode, Task, TaskRef
from dask.tokenize import normalize_token, tokenize
from dask.utils import key_split

import treadle
from treadle import _native
from treadle._dask import generators, locks, settings
from treadle._dask.backlog import Backlog
from treadle._dask.callbacks import Progress
from treadle._dask.diversion import attempting
from treadle._dask.nodes import InDriver, Key, Persisted, Write
from treadle._dask.plan import Stage, Transposition
from treadle._dask.program import Program
from treadle._dask.siblings import Siblings, unpack
from treadle._native import LazyRefs, ObjectRef
from treadle._output.staging import Batch, Staging
from treadle._serialization.imports import import_module
from treadle.exceptions import RayTaskError

Step = Stage | Transposition

# Each CPU works on one chunk while the next is on its way to it.
_CHUNKS_FOR_EACH_CPU = 2
_BATCH = 1024

# A bag's `groupby` finds a key's partition by its token, and Dask's own token of a frozen set depends on the order of
# its members. That order differs between nodes if a member's hash comes from an address, as that of `None` does.
normalize_token.register(frozenset, lambda members: ("frozenset", sorted(map(tokenize, members))))
locks.install()


def run(
    steps: Sequence[Step], outputs: Collection[Key], staging: Staging, progress: Progress | None
) -> dict[Key, ObjectRef[Any]]:
    """Returns the outputs' refs once they are saved. A failure or an interrupt cancels the unfinished tasks."""
    tasks = _PendingTasks()
    try:
        return _Submitter(steps, outputs, tasks, staging, progress).submit_all()
    except BaseException:
        tasks.cancel()
        raise


class _Submitter:
    """Submits each step in turn.

    A step is put aside while it follows a writer that has yet to have its effect, or a stage that may yet be retried.
    Under callbacks it waits for each of its inputs, since they expect to hear of a task only after those.
    """

    def __init__(
        self,
        steps: Sequence[Step],
        outputs: Collection[Key],
        tasks: _PendingTasks,
        staging: Staging,
        progress: Progress | None,
    ) -> None:
        self._steps, self._outputs, self._tasks, self._staging = steps, outputs, tasks, staging
        self._progress = progress
        # A key's value is a ref, the `LazyRefs` that a split returned, or `_Exchanged`.
        self._held: dict[Key, Any] = {}
        self._uses_left = Counter(itertools.chain(outputs, *map(_sources_of, steps)))
        self._ready_from_start: set[Key] = set()
        # The steps that were put aside, by a key that each still lacks, with the keys that are yet to be looked for.
        self._put_aside: defaultdict[Key, list[tuple[Step, list[Key]]]] = defaultdict(list)
        self._released: deque[tuple[Step, list[Key]]] = deque()
        cpus = max(1, int(treadle.cluster_resources().get("CPU", 0)))
        self._backlog = Backlog(_CHUNKS_FOR_EACH_CPU * cpus)
        # A commit takes no CPU, so nothing else would limit how many run at once.
        self._room_for_commits = cpus
        self._uncommitted: deque[tuple[Key, Any, Batch]] = deque()
        self._undeclared: list[Batch] = []
        self._settings, self._watch = settings.capture(), generators.Watch()
        self._turns = {step.key: turn for turn, step in enumerate(steps)}
        self._siblings: defaultdict[object, Siblings] = defaultdict(Siblings)

    def submit_all(self) -> dict[Key, ObjectRef[Any]]:
        if self._progress:
            data = {step.key for step in self._steps if isinstance(step, Stage) and _is_data(step)}
            self._progress.begin({step.key: _sources_of(step) for step in self._steps}, data)
        for step in self._steps:
            if isinstance(step, Stage):
                self._admit(step)
            else:
                self._backlog.add_alias(step.key, max(step.inputs, key=self._turns.__getitem__))
            self._released.append((step, _sources_of(step)))
            self._advance(timeout=0)
        while self._tasks:
            self._advance(timeout=None)
        self._watch.advance_originals()
        return {key: self._held[key] for key in self._outputs}

    def _admit(self, stage: Stage) -> None:
        """Enters the stage in the backlog. A root first waits for room there."""
        chunks = [key for key in _sources_of(stage) if key not in self._ready_from_start]
        if _is_data(stage) or (_is_alias(stage) and not chunks):
            self._ready_from_start.add(stage.key)
        elif _is_alias(stage):
            self._backlog.add_alias(stage.key, chunks[0])
        else:
            is_root = not chunks
            while is_root and self._backlog.is_full():
                self._advance(timeout=None)
            self._backlog.add(stage.key, chunks, is_root)

    def _advance(self, timeout: float | None) -> None:
        self._tasks.handle_finished(timeout)
        self._start_commits()
        self._submit_released()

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
        if self._progress:
            self._progress.finish(key, functools.partial(_result_in, value))
        self._released += self._put_aside.pop(key, ())

    def _use(self, key: Key) -> Any:
        self._uses_left[key] -= 1
        return self._held[key] if self._uses_left[key] else self._held.pop(key)

    def _submit(self, step: Step) -> None:
        if self._progress:
            self._progress.start(step.key)
        if isinstance(step, Transposition):
            self._hold(step.key, _Exchanged(tuple(map(self._use, step.inputs)), step.offsets))
        elif _is_data(step):
            with self._watch.sending():
                self._hold(step.key, _store(step.nodes[-1]))
        elif _is_alias(step):
            self._hold(step.key, self._use(step.inputs[0]))
        elif isinstance(step.nodes[-1], InDriver):
            inputs = list(map(self._use, step.inputs))
            self._tasks.after(inputs, functools.partial(self._run_here, step, inputs))
        else:
            # A split's refs are dropped together after its last reader, which is far cheaper than one at a time.
            columns = [self._use(exchange).column(index) for exchange, index in step.columns]
            self._start(step, [*columns, *map(self._use, step.inputs)])

    def _start(self, stage: Stage, arguments: list[Any]) -> None:
        key = stage.nodes[-1 if stage.pieces is None or len(stage.nodes) == 1 else -2].key
        name, exchanges = key_split(key), list(dict(stage.columns))
        only_piece = [Task(None, next, Task(None, iter, TaskRef(stage.key)))] if stage.pieces == 1 else []
        program = Program.of(stage.nodes + only_piece, [*exchanges, *stage.inputs])
        columns = [(exchanges.index(exchange), index) for exchange, index in stage.columns]
        siblings = self._siblings[key[0] if type(key) is tuple and key else name, len(program.constants)]
        is_write = isinstance(stage.nodes[-1], Write)
        work = tuple(program), columns, is_write, self._watch.era, self._turns[stage.key]
        # Dask's order varies, so the index of a chunk tells equal calls apart. A key's name may be random.
        essence = tuple(program), columns, is_write, key[1:] if type(key) is tuple else None
        packed = siblings.pack(work, program.constants, essence)
        function = _function_for(name, 2 if is_write else stage.pieces or 1, self._settings, _libraries_of(program))
        if stage.is_marked and not is_write:  # A write's files are staged anew in each life.
            function = function.options(resume=True)
        with self._watch.sending(program.constants):
            if is_write:
                first, returned = function.remote(*packed, *arguments)
            elif stage.pieces is None:
                first = returned = function.remote(*packed, *arguments)
            else:
                returned = function._cached_remote().func.call_lazily((*packed, *arguments), {})
                first = returned.at(0)
        retry = None
        if stage.retries:
            # Treadle's own `retry_exceptions` would share one number between exceptions and crashes.
            retry = functools.partial(self._start, stage._replace(retries=stage.retries - 1), arguments)
        if is_write:
            self._tasks.add(first, functools.partial(self._note_staged, stage.key, first, returned), retry)
        elif retry or self._progress:
            self._tasks.add(first, functools.partial(self._finish, stage.key, returned), retry)
        else:
            self._tasks.add(first, functools.partial(self._backlog.finish, stage.key), retry)
            self._hold(stage.key, returned)

    def _finish(self, key: Key, value: Any) -> None:
        self._backlog.finish(key)
        self._hold(key, value)

    def _note_staged(self, key: Key, written: ObjectRef[Any], contents: ObjectRef[Any]) -> None:
        value, files = treadle.get(written)
        self._undeclared.append(batch := Batch(files, contents))
        self._uncommitted.append((key, value, batch))

    def _start_commits(self) -> None:
        if self._uncommitted and self._room_for_commits:
            self._staging.declare(self._undeclared)
            self._undeclared.clear()
        while self._uncommitted and self._room_for_commits:
            self._commit(*self._uncommitted.popleft())

    def _commit(self, key: Key, value: Any, batch: Batch) -> None:
        self._room_for_commits -= 1
        commit = self._staging.start_commit(batch)

        def finish() -> None:
            commit.finish()
            # The value is stored anew, so that losing it can never make the writer run again.
            self._finish(key, treadle.put(value))
            self._room_for_commits += 1

        self._tasks.add(commit.task, finish, None)

    def _run_here(self, stage: Stage, inputs: list[Any]) -> None:
        for retries_left in range(stage.retries, -1, -1):
            values = treadle.get(inputs)
            self._siblings.clear()  # This stage may change an object that they have pickled.
            try:
                result = _execute(Program.of(stage.nodes, stage.inputs), values, is_write=False)
            except Exception:
                if not retries_left:
                    raise
            else:
                return self._finish(stage.key, treadle.put(result))


def _result_in(held: Any) -> Any:
    """The pieces of an exchange are left where they are."""
    return treadle.get(held) if isinstance(held, ObjectRef) else None


class _Exchanged:
    """The pieces of an exchange. If a column has the same index in every split, none of its refs is made."""

    def __init__(self, splits: tuple[LazyRefs, ...], offsets: tuple[int, ...]) -> None:
        self._splits, self._offsets, self._is_even = splits, offsets, len(set(offsets)) == 1

    def column(self, index: int) -> _native.Merged:
        if self._is_even:
            return _native.Merged(self._splits, self._offsets[0] + index, as_runs=True)
        refs = (pieces.at(offset + index) for pieces, offset in zip(self._splits, self._offsets, strict=True))
        return _native.Merged(tuple(refs), 0, as_runs=True)


def _is_data(stage: Stage) -> bool:
    return isinstance(stage.nodes[-1], DataNode | Persisted)


def _is_alias(stage: Stage) -> bool:
    return all(isinstance(node, Alias) for node in stage.nodes)


def _sources_of(step: Step) -> list[Key]:
    return [*step.inputs, *(exchange for exchange, _ in step.columns)] if isinstance(step, Stage) else [*step.inputs]


def _store(node: Any) -> ObjectRef[Any]:
    value = node.object_ref if isinstance(node, Persisted) else node.value
    return value if isinstance(value, ObjectRef) else treadle.put(value)


def _libraries_of(program: Program) -> tuple[ModuleType, ...]:
    """Returns pandas if the program is sure to import it."""
    modules = (str(getattr(constant, "__module__", "")) for constant in program.constants if callable(constant))
    return (sys.modules["pandas"],) if any(name.startswith("dask.dataframe.") for name in modules) else ()


@functools.lru_cache(maxsize=1024)
def _function_for(
    name: str, returns: int, drivers_settings: settings.Captured, libraries: tuple[ModuleType, ...]
) -> Any:
    """Returns a remote function for one kind of stage, since an owner estimates a task's duration by its function.

    The settings are part of the function, so they are not sent again with each task. So are the libraries, so that
    a new worker is forked with them already imported.
    """
    function = functools.partial(_execute_under, drivers_settings)
    vars(function).update(libraries=libraries)
    return treadle.remote(name=name, num_returns=returns)(function)


def _execute_under(drivers_settings: settings.Captured, prefix: bytes, rest: list[Any], *arguments: Any) -> Any:
    program, columns, is_write, era, turn = unpack(prefix, rest)
    exchanges: defaultdict[int, dict[int, Any]] = defaultdict(dict)
    for (exchange, index), pieces in zip(columns, arguments, strict=False):
        exchanges[exchange][index] = pieces
    with generators.checking_draws(turn, era), settings.applied(drivers_settings):
        return _execute(Program(*program), [*exchanges.values(), *arguments[len(columns) :]], is_write=is_write)


class _ExitError(Exception):
    """Stands for a task's `SystemExit`, which would end the worker, and so count as a crash and be retried."""


def _execute(program: Program, inputs: Sequence[Any], *, is_write: bool) -> Any:
    if "dask.dataframe" in sys.modules:
        import_module("treadle._dask.hashing")
        import_module("treadle._dask.filters")
    with attempting() as attempt:
        try:
            result = program.run(inputs)
        except SystemExit as request:
            raise _ExitError(request.code) from request
    if is_write:
        return (result, attempt.staged), attempt.contents
    # A generator cannot be stored, and a task that returns one has its items taken for the task's results.
    return iter(list(result)) if isinstance(result, GeneratorType) else result


class _Running(NamedTuple):
    ref: ObjectRef[Any]
    """One of the task's returns."""
    on_success: Callable[[], None]
    retry: Callable[[], None] | None


class _PendingTasks:
    """The tasks of one graph that have been submitted, and have not been seen to end."""

    def __init__(self) -> None:
        self._completions = _native.CompletionQueue()
        self._tokens = itertools.count()
        self._running: dict[int, _Running] = {}
        self._sequels: dict[int, tuple[list[ObjectRef[Any]], Callable[[], None]]] = {}

    def __bool__(self) -> bool:
        return bool(self._running or self._sequels)

    def after(self, refs: list[ObjectRef[Any]], sequel: Callable[[], None]) -> None:
        """Has the sequel called in this thread once all the refs are ready."""
        if refs:
            token = next(self._tokens)
            self._sequels[token] = refs, sequel
            self._completions.watch(refs[-1], token)
        else:
            sequel()

    def add(self, ref: ObjectRef[Any], on_success: Callable[[], None], retry: Callable[[], None] | None) -> None:
        token = next(self._tokens)
        self._running[token] = _Running(ref, on_success, retry)
        self._completions.watch(ref, token)

    def handle_finished(self, timeout: float | None) -> None:
        """Calls what follows each task that has ended, and raises the error of any that failed and has no retry."""
        for token in self._completions.take(_BATCH, timeout):
            if token in self._sequels:
                refs, sequel = self._sequels.pop(token)
                self.after(refs[:-1], sequel)
                continue
            ref, sequel, retry = self._running.pop(token)
            try:
                if _native.failure_of(ref):
                    treadle.get(ref)
            except RayTaskError as error:
                if retry is None:
                    if isinstance(error.cause, _ExitError):
                        raise SystemExit(*error.cause.args) from error
                    raise
                sequel = retry
            sequel()

    def cancel(self) -> None:
        while self._running and treadle.is_initialized():
            treadle.cancel(self._running.popitem()[1].ref)
