"""A scheduler for Dask: call `enable_dask_on_treadle()`, and Dask's collections are computed on the cluster."""

from __future__ import annotations

import contextlib
import gc
from collections.abc import Iterator, Sequence
from contextvars import ContextVar
from typing import Any

import dask
from dask._task_spec import convert_legacy_graph
from dask.core import flatten
from dask.local import nested_get
from dask.utils import is_dataframe_like, is_series_like

import treadle
from treadle._dask.annotations import marked_in, refuse_demands, retries_of
from treadle._dask.callbacks import reporting
from treadle._dask.nodes import Key, Persisted
from treadle._dask.plan import plan
from treadle._dask.run import run
from treadle._dask.writers import make_safe
from treadle._native import ObjectRef
from treadle._output.staging import Staging
from treadle.exceptions import UnsupportedError

__all__ = [
    "disable_dask_on_ray",
    "disable_dask_on_treadle",
    "enable_dask_on_ray",
    "enable_dask_on_treadle",
    "get",
    "ray_dask_get",
]

_SHUFFLE_METHOD = "dataframe.shuffle.method"
_is_building_graph = ContextVar("is_building_graph", default=False)


# This puts Dask's graphs on the cluster, where TPC-H runs faster than on `dask.distributed`. The gain over
# Dask's local schedulers was not measured. It is off by default because it changes Dask's settings for the whole
# process. Turn it on in a program whose Dask work is to run on Treadle. See journal/dask.md.
def enable_dask_on_treadle() -> contextlib.AbstractContextManager[object]:
    """Makes Treadle Dask's scheduler from now on, or until the end of the block if it is used in a `with` statement."""
    # Dask's default is a shuffle through the files of one machine.
    settings: contextlib.AbstractContextManager[object] = dask.config.set({"scheduler": get, _SHUFFLE_METHOD: "tasks"})
    return settings


def disable_dask_on_treadle() -> None:
    """Lets Dask choose its scheduler again."""
    dask.config.set({"scheduler": None, _SHUFFLE_METHOD: None})


def get(graph: Any, keys: Any, **options: object) -> Any:
    """Computes the keys of a Dask graph on the cluster. Pass it to `compute` or `persist` as their `scheduler`.

    Only the results come to this process, and every other chunk is freed once the tasks that read it have ended. The
    first task that fails with no `retries` left has its error raised here, and the rest are cancelled.
    """
    refs = _compute(graph, keys, options)
    return nested_get(keys, dict(zip(refs, map(_writable, treadle.get(list(refs.values()))), strict=True)))


def _persist(collections: Sequence[Any], **options: Any) -> Any:
    """Implements Dask's `persist`. It returns once the chunks are saved, and the new collections hold refs to them."""

    def get_nodes(graph: Any, keys: list[Key], **unused: object) -> list[Persisted]:
        refs = _compute(graph, keys, unused)
        return [Persisted(key, refs[key]) for key in keys]

    with _building_graph():
        return dask.persist(*collections, traverse=False, scheduler=get_nodes, **options)


get.persist = _persist  # type: ignore[attr-defined]  # This is where Dask looks for it.


def _compute(graph: Any, keys: Any, options: dict[str, object]) -> dict[Key, ObjectRef[Any]]:
    refuse_demands(graph, options)
    outputs = dict.fromkeys(flatten([keys]))
    with contextlib.ExitStack() as callbacks, Staging() as staging:
        with _without_collections():
            with _building_graph():
                built = graph.__dask_graph__() if hasattr(graph, "__dask_graph__") else graph
                nodes = convert_legacy_graph(dict(built))
            _refuse_shuffles_on_disk(nodes)
            if progress := callbacks.enter_context(reporting(nodes)):
                nodes = convert_legacy_graph(nodes)
            nodes = make_safe(nodes, staging)
            if progress:
                progress.add_nodes(nodes)
            steps = plan(nodes, outputs, retries_of(nodes, graph, options), marked_in(nodes, graph))
        return run(steps, outputs, staging, progress)


@contextlib.contextmanager
def _without_collections() -> Iterator[None]:
    """The garbage collector would walk a growing graph again and again, while the cluster waits for its first task."""
    was_enabled = gc.isenabled()
    try:
        if was_enabled:
            gc.disable()
        yield
    finally:
        if was_enabled:
            gc.enable()


def _refuse_shuffles_on_disk(nodes: dict[Key, Any]) -> None:
    """Refuses a shuffle through local files, which would lose other machines' rows and repeat a retried task's rows."""
    if any(type(key) is tuple and len(key) == 1 and str(key[0]).startswith(("partd-", "zpartd-")) for key in nodes):
        raise UnsupportedError(
            "This graph shuffles through the files of one machine, which is not safe on a cluster. Call "
            "enable_dask_on_treadle() before you build it, and do not ask for the 'disk' shuffle."
        )


def _writable(result: Any) -> Any:
    """Copies a read-only result, because Dask's users expect to be able to change what `compute` returns."""
    is_read_only = getattr(getattr(result, "flags", None), "writeable", True) is False
    return result.copy() if is_read_only or is_dataframe_like(result) or is_series_like(result) else result


@contextlib.contextmanager
def _building_graph() -> Iterator[None]:
    token = _is_building_graph.set(True)
    try:
        yield
    finally:
        _is_building_graph.reset(token)


def _wants_our_shuffle() -> bool:
    """Whether the graph being built will run on Treadle.

    The configured scheduler counts too, because methods such as `to_csv` build their graphs before they call a
    scheduler.
    """
    return _is_building_graph.get() or dask.config.get("scheduler", None) is get


try:
    import dask.array
except ImportError:
    pass  # Without NumPy there are still bags and delayed calls.
else:
    from treadle._dask import rechunk

    rechunk.install(_wants_our_shuffle)

try:
    import dask.dataframe
except ImportError:
    pass  # Without pandas and pyarrow there are still arrays, bags and delayed calls.
else:
    from treadle._dask import overwrites, shuffle

    overwrites.install(_wants_our_shuffle)
    shuffle.install(_wants_our_shuffle)

ray_dask_get, enable_dask_on_ray, disable_dask_on_ray = get, enable_dask_on_treadle, disable_dask_on_treadle
