"""The adapter of Prefect's `RayTaskRunner`, which uses two of Ray's private names."""

from collections.abc import Callable
from typing import Any

import treadle
from treadle._as_ray.adapter import Adapter
from treadle._as_ray.core.worker import global_worker
from treadle.runtime_context import RuntimeContext


def _on_completed(ref: treadle.ObjectRef[Any], callback: Callable[[object], object]) -> None:
    ref.future().add_done_callback(lambda future: callback(future.exception() or future.result()))


def _add_private_names(_module: object) -> None:
    treadle.ObjectRef._on_completed = _on_completed  # type: ignore[attr-defined]
    RuntimeContext.worker = global_worker  # type: ignore[attr-defined]


ADAPTER = Adapter(patches=[{"prefect_ray.task_runners": _add_private_names}])
