"""Calls the callbacks that are registered with Dask, such as a `ProgressBar`. To them each step of a plan is a task."""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import Any

from dask.cache import Cache
from dask.callbacks import Callback, local_callbacks, unpack_callbacks

from treadle._dask.nodes import Key


@contextlib.contextmanager
def reporting(graph: dict[Key, Any]) -> Iterator[Progress | None]:
    """Starts the callbacks, if there are any. They may change the graph."""
    # A `Cache` changes no answer, and would only have every chunk sent to this process.
    callbacks = [it for it in [*Callback.active] if not isinstance(getattr(it[0], "__self__", None), Cache)]
    if not callbacks:
        yield None
        return
    progress, has_failed = Progress(graph, callbacks), True
    with local_callbacks(), contextlib.ExitStack() as started:
        for start, *_, finish in callbacks:
            if start:
                start(graph)
            if finish:
                started.callback(lambda finish: finish(graph, progress.state, has_failed), finish)
        yield progress
        has_failed = False


class Progress:
    """Keeps the `state` that Dask's local schedulers show to callbacks. Its `cache` is empty, as no chunk is here."""

    def __init__(self, graph: dict[Key, Any], callbacks: list[Any]) -> None:
        self.state: dict[str, Any] = {}
        self._graph = graph
        _, self._on_plan, self._before, self._after, _ = unpack_callbacks(callbacks)
        # tqdm's bar only counts, so no result is fetched for it.
        self._needs_results = any(getattr(it, "__module__", None) != "tqdm.dask" for it in self._after)

    def add_nodes(self, nodes: Mapping[Key, Any]) -> None:
        """A callback may look up any key that it is told of."""
        self._graph.update({key: node for key, node in nodes.items() if key not in self._graph})

    def begin(self, sources: Mapping[Key, list[Key]], data: Collection[Key]) -> None:
        dependents: dict[Key, set[Key]] = {key: set() for key in sources}
        for key, inputs in sources.items():
            for source in inputs:
                dependents[source].add(key)
        self.state.update(
            dependencies={key: set(inputs) for key, inputs in sources.items()},
            dependents=dependents,
            waiting={key: set(inputs).difference(data) for key, inputs in sources.items() if key not in data},
            waiting_data={key: set(readers) for key, readers in dependents.items()},
            cache={},
            ready=[],
            running=set(),
            finished=set(),
            released=set(),
        )
        for callback in self._on_plan:
            callback(self._graph, self.state)

    def start(self, key: Key) -> None:
        if self.state["waiting"].pop(key, None) is not None:
            self.state["running"].add(key)
            for callback in self._before:
                callback(key, self._graph, self.state)

    def finish(self, key: Key, fetch: Callable[[], Any]) -> None:
        if key not in (state := self.state)["running"]:
            return
        state["running"].remove(key)
        state["finished"].add(key)
        for reader in state["dependents"][key]:
            state["waiting"][reader].remove(key)
        for source in state["dependencies"][key]:
            state["waiting_data"][source].remove(key)
            if not state["waiting_data"][source]:
                state["released"].add(source)
        result = fetch() if self._needs_results else None
        for callback in self._after:
            callback(key, result, self._graph, state, None)
