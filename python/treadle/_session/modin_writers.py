"""Makes Modin's writers do their writing in the process that calls them, one partition at a time.

Modin appends to a file or a table from ordinary tasks, and rewrites whole files under their real names. A task may run
twice, and a paused attempt may wake after the writer has returned, so rows would be doubled and files damaged. The
cluster still computes the partitions.
"""

from __future__ import annotations

from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

_WRITERS = ("to_csv", "to_parquet", "to_sql", "to_json_glob", "to_parquet_glob", "to_pickle_glob", "to_xml_glob")


def _adapt_io(module: Any) -> None:
    module.SignalActor = _NoSignals()
    for name in _WRITERS:
        setattr(module.PandasOnRayIO, name, staticmethod(_writing_here(getattr(module.PandasOnRayIO, name))))


def _writing_here(write: Callable[..., Any]) -> Callable[..., Any]:
    def write_here(qc: Any, **options: Any) -> Any:
        if not hasattr(qc, "_modin_frame"):  # Modin passes a series as it is, and then writes it here by itself.
            return write(qc, **options)
        return write(type(qc)(_LocalFrame(qc._modin_frame)), **options)

    return write_here


class _LocalFrame:
    """Stands for one of Modin's frames. Each of its two ways to apply a function to whole rows applies it here."""

    def __init__(self, frame: Any) -> None:
        self._frame = frame

    def __getattr__(self, name: str) -> Any:
        return getattr(self._frame, name)

    @property
    def _partition_mgr_cls(self) -> _LocalFrame:
        return self

    def map_axis_partitions(self, *, map_func: Callable[..., Any], enumerate_partitions: bool, **_: Any) -> list[Any]:
        """Returns the partitions that the writer must wait for, of which there are none."""
        import pandas

        for number, row in enumerate(self._frame._partitions):
            rows = pandas.concat(self._frame._partition_mgr_cls.get_objects_from_partitions(row), axis=1)
            map_func(rows, **{"partition_idx": number} if enumerate_partitions else {})
        return []

    def apply_full_axis(self, _axis: int, func: Any, enumerate_partitions: bool = False, **_: Any) -> Any:
        # This is done only when Modin would do it, because it can drop empty partitions, whose old files would stay.
        if self._frame._deferred_index or self._frame._deferred_column:
            self._frame._propagate_index_objs(axis=None)
        return SimpleNamespace(
            _partitions=self.map_axis_partitions(map_func=func, enumerate_partitions=enumerate_partitions)
        )


class _NoSignals:
    """Stands for the actor by which the partitions of `to_csv` would take turns."""

    def _itself(self, *_arguments: object, **_options: object) -> _NoSignals:
        return self

    options = remote = _itself
    send = wait = property(_itself)


ADAPTERS = {"modin.core.execution.ray.implementations.pandas_on_ray.io.io": _adapt_io}
